// Rebuilds the log from whatever its files hold after a crash or damage. This blocks, and runs at
// start-up.
//
// Only one batch is ever in flight. So an intact block of a *later* batch proves that a broken one
// had been durable, and that is how damage is told from a torn tail.
#pragma once

#include <cstdint>
#include <vector>

#include "store/disk.h"
#include "store/log.h"
#include "store/segments.h"

namespace roamtree::store {

struct RecoveredLog {
  // The batches in [released, end) were replayed. No block from `end` on is left on the disk.
  uint64_t released = 0;
  uint64_t end = 0;
  uint64_t last_checksum = 0;
  // Whether durable batches were lost.
  bool damaged = false;
  std::vector<Segment> live;
  std::vector<Segment> free;
};

// Fails only with kFatal.
Result<RecoveredLog> recover_log(LogFiles& files, const Log::Replay& replay,
                                 const Log::Replay& beyond_hole = nullptr);

}  // namespace roamtree::store
