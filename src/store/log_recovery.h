// Rebuilds the log from whatever its files hold after a crash or damage. This blocks, and runs at
// start-up.
//
// Only one batch is ever in flight. So an intact block of a *later* batch proves that a broken one
// had been durable, and that is how damage is told from a torn tail.
//
// A block that cannot be read is a hole like one that fails its checksum. At the log's end it may
// be a whole batch, so there it counts as damage and not as a tear.
//
// Nothing beyond a hole is erased. The log carries on after the last block on the disk, with a
// batch that names the last one before the hole as its predecessor. That one write both saves what
// was salvaged and drops the rest, so no crash can come between the two.
#pragma once

#include <cstdint>
#include <vector>

#include "store/disk.h"
#include "store/log.h"
#include "store/segments.h"

namespace roamtree::store {

struct RecoveredLog {
  // Replay began at `released`. The next batch goes at `end`, and follows `last_checksum`. No block
  // from `end` on is left on the disk.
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
                                 const Log::Visit& beyond_hole);

}  // namespace roamtree::store
