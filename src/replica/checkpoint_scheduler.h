// Keeps a server's memory and its shared log within their bounds. The scheduler chooses which
// groups to checkpoint, compacts their Raft logs, and applies backpressure to them when the disk
// does not keep up: by degrees at first (dirty_pacer.h), and at the bounds by stopping them.
#pragma once

#include <span>

#include "replica/context.h"
#include "replica/dirty_pacer.h"
#include "replica/replica.h"

namespace roamtree::replica {

class CheckpointScheduler {
 public:
  explicit CheckpointScheduler(Context& context) : context_(context) {}

  // Call this after every replica has been flushed, and before the log is. `all_open` says that
  // only `replicas` need the shared log, so that older records may be released. Returns when to
  // call again.
  Instant run(std::span<Replica* const> replicas, bool all_open, Instant now);
  // For how long the oldest unfinished checkpoint has been running. Zero unless that is far longer
  // than a working disk would take.
  Duration stall(Instant now) const;

 private:
  void compact_logs(std::span<Replica* const> replicas, Instant now);
  bool apply_backpressure(std::span<Replica* const> replicas, size_t entry_bytes);
  void start_checkpoints(std::span<Replica* const> replicas, size_t entry_bytes, Instant now);
  size_t max_log_bytes() const;
  void note_stall(std::span<Replica* const> replicas);
  bool pins_log(const Replica& replica, size_t slack = 0) const;
  void rewrite_pinned_records(std::span<Replica* const> replicas);
  void release_log(std::span<Replica* const> replicas);

  Context& context_;
  DirtyPacer pacer_{context_};
  Instant next_run_{};
  bool under_backpressure_ = false;
  // When the oldest running checkpoint began.
  Instant stalled_since_ = kNever;
};

}  // namespace roamtree::replica
