// One group's records in the shared log (docs/formats/replica.md): writing them, reading them back,
// and knowing which are still needed.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/replica.pb.h"
#include "raft/raft.h"
#include "store/log.h"

namespace roamtree::replica {

// Maps a group's Raft entries to the positions of the records that hold them in the shared log.
class EntryLocations {
 public:
  // A record holds the entries in [first, end), which replace all from `first` on.
  void add(raft::Index first, raft::Index end, store::LogPosition position);
  void forget_through(raft::Index index);
  void clear() { locations_.clear(); }
  std::optional<store::LogPosition> oldest() const;

 private:
  struct Location {
    raft::Index first;
    store::LogPosition position;
  };
  std::deque<Location> locations_;
  raft::Index end_{};
};

// Every record names the cluster and the server that wrote it.
struct LogOwner {
  uint64_t cluster = 0;
  PeerId server = kNobody;
};

// Consecutive entries of a log, and the position of the one before them.
struct EntryRun {
  raft::LogPosition last() const;

  raft::LogPosition before;
  std::vector<raft::Entry> entries;
};

// One group's records from beyond a hole that damage left in the shared log. As in a replay,
// entries are dropped once a later record says that the node store holds them. So this takes no
// more memory than the server did when it ran, however long the log.
class RecordsBeyondHole {
 public:
  // Ignores a record that `own` did not write. Its cluster may be zero, for any.
  void add(std::string_view bytes, const LogOwner& own);
  // Removes the oldest record.
  std::optional<pb::LogRecord> take();
  // The index of the node store's checkpoint, by the last record.
  uint64_t in_store() const { return in_store_; }

 private:
  // Stands for all the records that were dropped: what they said, without their entries.
  std::optional<pb::LogRecord> dropped_;
  std::deque<pb::LogRecord> records_;
  uint64_t in_store_ = 0;
};

// What a replay of the shared log has said about one group so far.
struct ReplayedLog {
  // Replays one record. Returns kFatal for a newer format. A malformed record gives kDamaged, and
  // discards the entries before it.
  store::Status add(store::LogPosition position, std::string_view bytes);
  // Those of the records that leave no gap after the group's checkpoint are replayed, and appended
  // to the log again. The others are appended as `stranded`. One more record follows, even if there
  // was none, and says that the replica is not established.
  void add_from_beyond_hole(RecordsBeyondHole records, store::Log& log, GroupId group);
  // Forgets everything if another cluster wrote this log. If another server of this cluster wrote
  // it, its entries are usable but its votes are not, so the log is treated as an old disk's.
  // Returns true in either case.
  bool discard_if_foreign(const LogOwner& own);
  // Returns the state that Raft starts from, with only the entries that continue the checkpoint.
  raft::Saved take_after(const raft::SnapshotInfo& checkpoint);
  raft::LogPosition last() const;
  // Like `last`, but also counts stranded entries.
  raft::LogPosition furthest() const;
  // All the entries, stranded or not.
  std::vector<EntryRun> runs() const;

  // Encodes only the entries, stranded or not, and their positions, as one record. Malformed bytes
  // decode as an empty log.
  std::string encode() const;
  static ReplayedLog decode(std::string_view bytes);

  // `established` is false if anything that this replica once held is known to be missing.
  raft::HardState hard_state;
  // Empty if every record is from a program that wrote no names.
  LogOwner owner;
  // The index of the node store's checkpoint when the last record was written.
  raft::Index checkpointed{};
  // The last entry that was known to be committed.
  raft::EntryId committed;
  raft::LogPosition before_entries;
  std::deque<raft::Entry> entries;
  EntryLocations locations;
  // Records whose entries lie beyond a gap. Raft cannot use them, but a rescue may, if another
  // server's copy fills the gap.
  std::vector<std::string> stranded;
  // As in Host::log_identity.
  std::string identity;

 private:
  bool holds(raft::LogPosition position) const;
  void restart_after(raft::LogPosition position);
  void drop_through(raft::Index index);
};

// Writes a running replica's Raft state to the shared log, and reports which writes are durable.
class GroupLog {
 public:
  // Appends a record that voids all earlier records of the group.
  static store::LogPosition forget(store::Log& log, const LogOwner& owner, GroupId group);

  // A record that holds nothing else. To an older program it is that of a deleted replica.
  static std::string record_of_identity(const LogOwner& owner, const std::string& identity);

  // Carries on from a replay, after its `take_after`.
  GroupLog(store::Log& log, const LogOwner& owner, GroupId group, ReplayedLog replayed);

  void write(const raft::Write& write, const raft::Raft& raft);

  bool has_synced_write() const {
    return !unsynced_.empty() && log_.is_durable(unsynced_.front().position);
  }
  // Removes the writes that have become durable, and returns the ID of the latest.
  raft::WriteId take_synced_writes();

  // Notes that a durable checkpoint holds everything up to `index`.
  void checkpointed(raft::Index index);
  // The position of the oldest record that the group will need once all that has been appended is
  // durable. The shared log must not be released beyond this pin.
  store::LogPosition pin() const;
  // Moves the pin to the end of the log, by writing again what no checkpoint can take over.
  void rewrite(const raft::Raft& raft);

 private:
  struct Unsynced {
    raft::WriteId id;
    store::LogPosition position;
  };

  void set_entries(raft::Index first, raft::Index end, const raft::Raft& raft);
  void append();

  store::Log& log_;
  const LogOwner owner_;
  const GroupId group_;
  raft::HardState hard_state_;
  raft::Index checkpointed_;
  raft::EntryId committed_;
  EntryLocations locations_;
  store::LogPosition latest_{};
  // The last record that stated the generations, and whether the next one must.
  store::LogPosition generations_at_{};
  bool restate_generations_ = true;
  std::deque<Unsynced> unsynced_;
  // These are members only so that their buffers are reused.
  pb::LogRecord record_;
  std::string bytes_;
};

}  // namespace roamtree::replica
