#include "raft/testing/server.h"

namespace roamtree::raft::testing {

Instant Server::clock(Instant now) const {
  return Instant{duration_cast<Duration>(now.time_since_epoch() * clock_rate) + raw(id) * 1007ms};
}

Instant Server::true_time(Instant shown) const {
  return Instant{duration_cast<Duration>((shown - clock(Instant{})) / clock_rate)};
}

void Server::start(Instant now, Assurance assurance) {
  RT_CHECK(!raft);
  Start start{id, disk, hint, assurance};
  if (wall_at_zero) {
    start.wall = *wall_at_zero + std::chrono::floor<std::chrono::milliseconds>(now - Instant{});
  }
  raft = std::make_unique<Raft>(std::move(start), settings_, random_, clock(now));
  applied = disk.snapshot.last.index;
}

void Server::start_without_recovery(Instant now) {
  RT_CHECK(!raft);
  const Start start{.self = id, .saved = disk, .hint = hint, .is_salvaged = true};
  raft = std::make_unique<Raft>(start, settings_, random_, clock(now));
  applied = disk.snapshot.last.index;
}

void Server::restart_process(Instant now) {
  const bool has_token = raft->deserves_token();
  crash();
  start(now, has_token ? Assurance::kRestartToken : Assurance::kNone);
}

void Server::crash(size_t steps_kept) {
  for (UnsyncedWrite& unsynced : unsynced_) store(unsynced, steps_kept);
  unsynced_.clear();
  raft.reset();
  paused = false;
}

void Server::set_hint(Hint latest) {
  hint = std::move(latest);
  if (raft) raft->set_hint(hint);
}

void Server::begin_write(const Write& write, Instant now) {
  UnsyncedWrite unsynced{.write = write, .done_at = now + sync_time};
  for (Index index = write.first; index < write.end; ++index) {
    unsynced.entries.push_back(raft->entry(index));
  }
  unsynced_.push_back(std::move(unsynced));
}

void Server::finish_writes(Instant now) {
  for (; !unsynced_.empty() && unsynced_.front().done_at <= now; unsynced_.pop_front()) {
    size_t all = SIZE_MAX;
    store(unsynced_.front(), all);
    raft->synced(unsynced_.front().write.id, clock(now));
  }
}

void Server::store(UnsyncedWrite& unsynced, size_t& steps_left) {
  const auto step = [&] { return steps_left > 0 && steps_left-- > 0; };
  const Write& write = unsynced.write;
  if (write.hard_state && step()) disk.hard_state = *write.hard_state;
  if (write.reset && step()) disk.entries.clear();
  Index index = write.first;
  for (Entry& entry : unsynced.entries) {
    if (!step()) return;
    if (disk.entries.empty() || index < disk.first_index) disk.first_index = index;
    RT_CHECK(index <= disk.first_index + disk.entries.size());
    disk.entries.resize(index - disk.first_index);
    disk.entries.push_back(std::move(entry));
    ++index;
  }
  disk.committed = write.committed;
}

void Server::checkpoint(uint64_t entries_kept) {
  if (applied == Index{0}) return;
  disk.snapshot = raft->snapshot_info(applied);
  if (raw(applied) > entries_kept) raft->compact(applied - entries_kept);
}

void Server::install(const SnapshotInfo& snapshot) {
  if (snapshot.last.index <= applied) return;
  disk.snapshot = snapshot;
  applied = snapshot.last.index;
  raft->install_snapshot(snapshot);
}

}  // namespace roamtree::raft::testing
