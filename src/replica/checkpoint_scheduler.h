// Keeps a server's memory and its shared log within their bounds: chooses which groups to
// checkpoint, has them forget old entries, and backpressure them when the disk does not keep up.
#pragma once

#include <span>

#include "replica/context.h"
#include "replica/replica.h"

namespace roamtree::replica {

class CheckpointScheduler {
 public:
  explicit CheckpointScheduler(Context& context) : context_(context) {}

  // Call it when every replica has been flushed, and before the log is. `all_open` says that nobody
  // but these needs the log. Returns when to call it again.
  Instant run(std::span<Replica* const> replicas, bool all_open, Instant now);

 private:
  void compact_logs(std::span<Replica* const> replicas, Instant now);
  bool apply_backpressure(std::span<Replica* const> replicas, size_t entry_bytes);
  void start_checkpoints(std::span<Replica* const> replicas, size_t entry_bytes, Instant now);
  bool pins_log(const Replica& replica, size_t slack = 0) const;
  void rewrite_pinned_records(std::span<Replica* const> replicas);
  void release_log(std::span<Replica* const> replicas);

  Context& context_;
  Instant next_run_{};
  bool braking_ = false;
};

}  // namespace roamtree::replica
