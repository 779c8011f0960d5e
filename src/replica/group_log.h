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

// Where the records that hold a group's entries are.
class EntryPlaces {
 public:
  // A record holds the entries in [first, end), which replace all from `first` on.
  void add(raft::Index first, raft::Index end, store::LogPosition position);
  void forget_through(raft::Index index);
  void clear() { places_.clear(); }
  std::optional<store::LogPosition> oldest() const;

 private:
  struct Place {
    raft::Index first;
    store::LogPosition position;
  };
  std::deque<Place> places_;
  raft::Index end_{};
};

// Every record names the cluster and the server that wrote it.
struct LogOwner {
  uint64_t cluster = 0;
  PeerId server = kNobody;
};

// What a replay of the shared log has said about one group so far.
struct ReplayedLog {
  // kFatal for a newer format. A record that makes no sense loses the entries before it.
  store::Status add(store::LogPosition position, std::string_view bytes);
  // Takes those of the group's records from beyond a hole in the log that leave no gap after its
  // checkpoint, and appends them to the log again.
  void add_from_beyond_hole(const std::vector<std::string>& records, store::Log& log, GroupId group,
                            PeerId self);
  // Forgets everything if it is another cluster's log. Another server's entries are as good as this
  // one's, but its votes are not, so they count as an old disk's. Returns whether it was either.
  bool disown_unless(const LogOwner& own);
  // Keeps only entries that carry on from the checkpoint, and hands them over.
  raft::Saved take_after(const raft::SnapshotInfo& checkpoint);
  raft::LogPosition last() const;

  // Only the entries and their positions, as one record. Nonsense decodes as an empty log.
  std::string encode() const;
  static ReplayedLog decode(std::string_view bytes);

  // Not `established` if anything that this replica once held is known to be missing.
  raft::HardState hard_state;
  // Empty if every record is from a program that wrote no names.
  LogOwner owner;
  // What the node store held when the last record was written.
  raft::Index checkpointed{};
  raft::LogPosition before_entries;
  std::deque<raft::Entry> entries;
  EntryPlaces places;

 private:
  bool holds(raft::LogPosition position) const;
  void restart_after(raft::LogPosition position);
  void drop_through(raft::Index index);
};

class GroupLog {
 public:
  // Makes all earlier records of the group void.
  static store::LogPosition forget(store::Log& log, const LogOwner& owner, GroupId group);

  // Carries on from a replay, after its `take_after`.
  GroupLog(store::Log& log, const LogOwner& owner, GroupId group, ReplayedLog replayed);

  void write(const raft::Write& write, const raft::Raft& raft);

  bool has_synced_write() const {
    return !unsynced_.empty() && log_.is_durable(unsynced_.front().position);
  }
  // The latest of them.
  raft::WriteId take_synced_writes();

  // A durable checkpoint holds everything up to `index`.
  void checkpointed(raft::Index index);
  // The oldest record that will be needed once all that has been appended is durable.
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
  EntryPlaces places_;
  store::LogPosition latest_{};
  // The last record that stated the generations, and whether the next one must.
  store::LogPosition generations_at_{};
  bool restate_generations_ = true;
  std::deque<Unsynced> unsynced_;
  // Kept for their buffers.
  pb::LogRecord record_;
  std::string bytes_;
};

}  // namespace roamtree::replica
