// The real Disk: a data directory (docs/formats/data-directory.md), and the threads that work on
// it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>

#include "store/disk.h"

namespace roamtree::store {

// The threads and bounds of a real data directory.
struct DirectorySettings {
  // Reads of nodes that may wait for the disk at once. Threads start when first needed.
  size_t read_threads = 4;
  // Stores that may be writing at once. More of them would delay the log's syncs.
  size_t write_threads = 2;
  // Address space for each store. It grows when it must.
  uint64_t first_map_bytes = 256 << 20;
  // A store with fewer bytes of nodes than this does not save their fingerprints
  // (store/fingerprint_table.h), and is read whole when it is opened.
  uint64_t least_bytes_to_save_fingerprints = 2 << 20;
  // The size of each of the two files that hold room for the log (store/direct_log_files.h). If it
  // is zero, none is held.
  uint64_t held_segment_bytes = 0;
  // The folder for the restart token (store/token_file.h). If it is empty, none is kept.
  std::filesystem::path token_folder;
  // For all stores together: saved fingerprints that are also kept in memory, which is enough for 8
  // GB of nodes and comes out of the node cache; and LMDB's buffers between two commits.
  size_t max_kept_fingerprint_bytes = 48 << 20;
  size_t max_kept_buffer_bytes = 64 << 20;
};

// Creates the directory if it must, and holds it against other servers until the Disk is destroyed.
Result<std::unique_ptr<Disk>> open_directory(const std::filesystem::path& path, Post post,
                                             const DirectorySettings& settings = {});

}  // namespace roamtree::store
