// All the replicas on one server, and the log and the cache that they share. A turn goes:
//
//   host.receive(from, message);  // any number
//   host.apply();
//   ...                           // read from the replicas, and propose
//   deadline = host.flush();
//   transport.flush();
//
// Everything runs on the loop's thread, and every callback from the disk must be followed by a
// turn. A pointer to a Replica or its machine is valid until the next `apply` or `destroy`, or the
// end of the turn.
//
// A replica whose store is damaged goes into quarantine. An empty one takes its place, and Raft
// refills it.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "replica/checkpoint_scheduler.h"
#include "replica/context.h"
#include "replica/log_scrubber.h"
#include "replica/quarantined_replicas.h"
#include "replica/replica.h"
#include "replica/restart_token.h"
#include "replica/scrubber.h"
#include "store/disk.h"

namespace roamtree::replica {

class Host {
 public:
  // Replays the log, which blocks, and begins to open every replica on the disk. `random` must not
  // repeat the draws of an earlier start. If `refusal` is not ok, it is the host's failure, and the
  // disk is left as it is.
  Host(const Settings& settings, const Clock& clock, Random& random, store::Disk& disk,
       net::Transport& transport, MachineFactory make_machine, store::Status refusal = {});
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  // Call it before the first turn.
  void set_guard(CopyGuard& guard) { context_.guard = &guard; }

  // Returns null if this server has no replica of the group, or is still opening it.
  Replica* find(GroupId group) const;
  // The open replicas, in order of group. `apply` and `destroy` change the list.
  const std::vector<Replica*>& replicas() const { return open_; }
  // These two include replicas that are being opened.
  bool holds(GroupId group) const { return slots_.contains(group); }
  std::vector<GroupId> groups() const;
  // Whether every replica that was on the disk at the start has been opened or discarded.
  bool has_started() const;
  const DiskRoom& disk_room() const { return context_.room; }
  // Before any is open: the latest era that a replica of this cluster on the disk has entered.
  Era latest_era_on_disk(uint64_t cluster) const;
  // Before any is open: whether a replica on the disk is of this cluster.
  bool has_data_of(uint64_t cluster) const;
  // The checkpoint of a replica that waits for the server to learn its cluster. Null unless the log
  // shows that it is this server's own.
  const Checkpoint* own_checkpoint_of(GroupId group) const;
  // Before any is open: whether each has been read, and is of the identity's cluster, and of a
  // group and an era that the identity knows of.
  bool is_explained_by(const pb::Identity& identity) const;
  // Keeps a copy of the server's identity in the log, ahead of all that is logged from now on.
  void log_identity(const pb::Identity& identity);
  // Before any is open: the last such copy that the start has found, serialized, or "".
  std::string logged_identity() const;
  // Whether the log, at the start, showed that this server's replica had been established and had
  // not been given up. No store that was only copied here has such records.
  bool was_logged_as_member(GroupId group) const;

  // Creates an empty replica of the group, unless one exists. Either way, gives the replica its
  // raft::Hint: which `members` to ask, and whether it may found the group if they all turn out to
  // be empty. The call is cheap to repeat.
  void create(GroupId group, std::vector<PeerId> members, bool may_found);
  // Call this once every replica that belongs here has been created. Any other group whose entries
  // the start found in the log was deleted on purpose.
  void forget_vanished() { vanished_.clear(); }
  // Deletes the replica, so that a later replica of the same group sees nothing of it. A crash may
  // undo the call. It does nothing while a damaged replica is on its way into quarantine.
  void destroy(GroupId group);
  // Each deletes a copy, all of which must be known to be safe elsewhere, to make room for a new
  // one. An empty replica takes the place of an open one.
  void give_up(GroupId group);
  void give_up(store::QuarantineId id) { quarantined_.give_up(id); }
  // Puts an open replica into quarantine, as if it were damaged.
  void withdraw(GroupId group, const std::string& why);
  // For a rescue: replaces an open, empty replica by one that begins a new era from the store that
  // `write_store` writes, and trusts that store. The disk's Quarantine runs `write_store`. If it
  // fails, the replica is empty again.
  void restore(GroupId group, Era era, store::Quarantine::Work write_store);

  // Passes a message to its group's replica, which may move bytes out of it.
  void receive(PeerId from, pb::ReplicaMessage& message);
  // An optional call, early in a turn: sends the entries received so far to the disk, and applies
  // committed entries while the disk works. A turn has one batch, so `flush` then leaves later
  // entries to the next turn.
  void head_start();
  // Applies what is committed.
  void apply();
  // Runs the timers, hands new entries to the log as one batch, posts messages, and starts loads
  // and checkpoints. Returns when the next turn is due.
  Instant flush();
  // Links send once in each `gap`, so the log need be synced no more often. The interval is a
  // little shorter, so that a follower's entries seldom wait although its leader's packets come
  // unevenly.
  void pace_syncs(Duration gap) { sync_interval_ = gap * 3 / 4; }

  // Not ok once the disk has failed. The host then does nothing more, and the server must stop.
  const store::Status& failure() const { return failure_; }
  // How long the oldest unfinished write to the log, or read of nodes, had been running at `as_of`.
  Duration wait_for_disk(Instant as_of) const;
  Duration wait_for_checkpoints(Instant now) const { return checkpoint_scheduler_.stall(now); }
  // How long the log's last write took, until the loop heard of it. Each write is reported once:
  // the result is then zero until the next.
  Duration take_sync_time() { return std::exchange(sync_time_, {}); }
  const NodeCache& cache() const { return context_.cache; }
  const store::Log& log() const { return context_.log; }
  const QuarantinedReplicas& quarantined() const { return quarantined_; }
  uint64_t bytes_scrubbed() const { return scrubber_.bytes_read(); }
  uint64_t bytes_scrubbed_at_full_speed() const {
    return scrubber_.bytes_read_at_full_speed() + log_scrubber_.bytes_read();
  }
  // As LogScrubber::read.
  bool read_log(Instant since) { return log_scrubber_.read(since); }
  Duration scrub_age(GroupId group) const { return scrubber_.age_of(group, context_.clock.now()); }
  // How many replicas have gone into quarantine since the start.
  uint64_t replicas_lost() const { return replicas_lost_; }

 private:
  // A replica at any stage of opening. It waits in turn for its predecessor to be safe in
  // quarantine, for the record at `forgotten_at` to be durable, and for its store to open.
  struct Slot {
    const raft::Hint& hint() const { return replica != nullptr ? replica->hint() : origin.hint; }
    void set_hint(raft::Hint hint);
    bool lacks_room() const { return opened && opened->status.code == store::Status::kNoRoom; }

    // An earlier replica's records have yet to be made void.
    bool must_forget = false;
    // The record that voids an earlier replica's. No store may exist until it is durable.
    std::optional<store::LogPosition> forgotten_at;
    // The replica was found at the start and is not open yet, so nobody knows which records it
    // needs.
    bool found_on_disk = false;
    // The replica before this one was given up for a rescue of this era.
    Era later_era{};
    store::Quarantine::Work write_store;
    Replica::Origin origin;
    std::optional<store::Result<Checkpoint>> opened;
    std::unique_ptr<Replica> replica;
  };

  void replay_log();
  // Returns when to call again.
  Instant flush_log(Instant now);
  void log_synced(const store::Status& status);
  void load_token();
  void save_token();
  Instant retry_for_room(Instant now);
  void open_store(GroupId group, Slot& slot);
  void continue_opening(GroupId group, Slot& slot);
  void keep_if_vanished(GroupId group);
  void keep_stranded(GroupId group, Slot& slot);
  bool enter_known_era(GroupId group, Slot& slot);
  void forget_records(GroupId group, Slot& slot);
  void rebuild(GroupId group, const Slot& slot, const store::Status& error);
  void replace_by_empty(GroupId group, const Slot& slot, bool keeps_copy);
  void close(GroupId group);
  void destroy_store(GroupId group);
  void release_quarantined();
  void fail_if_fatal(const store::Status& status);

  store::Disk& disk_;
  store::Status failure_;
  Context context_;
  RestartToken token_{disk_, context_.log, context_.transport.self()};
  // What the token says.
  std::vector<GroupId> vouched_;
  std::vector<GroupId> cold_;
  CheckpointScheduler checkpoint_scheduler_{context_};
  Scrubber scrubber_{context_};
  LogScrubber log_scrubber_{context_};
  QuarantinedReplicas quarantined_{disk_.quarantine(),
                                   [this](const store::Status& status) { fail_if_fatal(status); }};
  uint64_t replicas_lost_ = 0;
  std::vector<Replica*> open_;
  std::map<GroupId, Slot> slots_;
  // What the log said at the start of the groups that had no store.
  std::map<GroupId, ReplayedLog> vanished_;
  std::map<GroupId, LogOwner> logged_members_;
  Instant retry_at_ = Instant::min();
  bool had_head_start_ = false;
  Duration sync_interval_{};
  Instant next_sync_at_ = Instant::min();
  // When the log's batch in flight, if any, was sent.
  Instant batch_sent_at_ = context_.clock.now();
  Duration sync_time_{};
  store::Lifetime lifetime_;
};

}  // namespace roamtree::replica
