// For tests: one replica with a disk that completes late and a clock of its own. Its state machine
// is just the index that it has applied.
#pragma once

#include <deque>
#include <memory>

#include "raft/raft.h"

namespace roamtree::raft::testing {

// Functions take the true time. Only the Raft sees the server's own clock.
class Server {
 public:
  Server(PeerId server, const Settings& settings, Random& random)
      : id(server), settings_(settings), random_(random) {}

  const PeerId id;
  Saved disk;
  Hint hint;
  Duration sync_time = 1ms;
  // What its wall clock said when the story began. Without one, generations do not go by the time.
  std::optional<WallTime> wall_at_zero;
  double clock_rate = 1;
  bool paused = false;
  // Null while the server is down.
  std::unique_ptr<Raft> raft;
  Index applied{};

  Instant clock(Instant now) const;
  // When this server's clock will show `shown`.
  Instant true_time(Instant shown) const;
  bool serves_reads(Instant now) const {
    return raft && raft->may_serve_reads(clock(now), applied);
  }

  void start(Instant now, Assurance assurance = Assurance::kNone);
  // As a salvaged replica does.
  void start_without_recovery(Instant now);
  // Kills the process and starts another, with a restart token if the last deserved one.
  void restart_process(Instant now);
  // The disk keeps this many steps of the unsynced writes. Each field and each entry is a step.
  void crash(size_t steps_kept = 0);
  void set_hint(Hint latest);

  void begin_write(const Write& write, Instant now);
  void finish_writes(Instant now);
  // Saves the applied state, and compacts all but `entries_kept` of the entries that it covers.
  void checkpoint(uint64_t entries_kept = 0);
  void install(const SnapshotInfo& snapshot);

 private:
  struct UnsyncedWrite {
    Write write;
    std::vector<Entry> entries;
    Instant done_at;
  };

  void store(UnsyncedWrite& unsynced, size_t& steps_left);

  const Settings& settings_;
  Random& random_;
  std::deque<UnsyncedWrite> unsynced_;
};

}  // namespace roamtree::raft::testing
