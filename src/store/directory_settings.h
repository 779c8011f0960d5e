// The threads and bounds of a real data directory.
#pragma once

#include <cstddef>
#include <cstdint>

namespace roamtree::store {

struct DirectorySettings {
  // Reads of nodes that may wait for the disk at once. Threads start when first needed.
  size_t read_threads = 4;
  // Stores that may be writing at once. More of them would delay the log's syncs.
  size_t write_threads = 2;
  // Address space for each store. It grows when it must.
  uint64_t first_map_bytes = 256 << 20;
};

}  // namespace roamtree::store
