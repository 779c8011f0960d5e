// The replicas that a server has had to give up, kept until they are known to have a replacement.
//
// A quarantined replica consists of its node store as it was, and the entries of its log after that
// store's checkpoint. Raft never uses it again, except that its replacement remembers how far its
// log reached (raft::Start), and begins in its era. If the group cannot fill a replacement,
// `roamtree rescue` salvages the quarantined replicas.
//
// A quarantined replica is deleted only when the same group, in the same era and history, has
// refilled this server's replica at least as far, or when the replacement needs its room and a
// sound majority has all of it (control/replicas_in_the_way.h). If it is released for any other
// reason, its files are left for the operator.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replica/checkpoint.h"
#include "replica/copy_guard.h"
#include "replica/error_handler.h"
#include "replica/group_log.h"
#include "store/lifetime.h"
#include "store/quarantine.h"

namespace roamtree::replica {

// What can still be read of a quarantined replica.
struct QuarantinedData {
  // This blocks, so call it only from work that the Quarantine runs.
  static QuarantinedData read(store::Quarantine& quarantine, store::QuarantineId id,
                              uint64_t cluster);
  static QuarantinedData read(std::unique_ptr<store::DamagedStore> store, GroupId group,
                              uint64_t cluster);
  // The position of the last of `entries`, or of the checkpoint if there are none.
  raft::LogPosition usable_end() const;

  std::unique_ptr<store::DamagedStore> store;
  // Empty, like a new replica's, if the store's checkpoint is lost or foreign.
  Checkpoint checkpoint;
  // The entries that continue the checkpoint.
  std::vector<raft::Entry> entries;
  // All the entries of its log, also those beyond a gap, or without their checkpoint.
  std::vector<EntryRun> runs;
  // How far the replica had got. It is beyond `usable_end` if a checkpoint was lost.
  raft::LogPosition end;
  // The replica had acknowledged nothing beyond `end`.
  bool end_is_sure = false;
  // The store belongs to another group or cluster.
  bool is_foreign = false;
  // The last entry that the replica knew to be committed.
  raft::EntryId known_committed;
};

class QuarantinedReplicas {
 public:
  struct Copy {
    // Distinguishes this copy from every other, also from an earlier one in the same slot.
    uint64_t serial = 0;
    // The fields below are unknown until the copy has been read.
    bool is_read = false;
    raft::LogPosition end;
    // The last index in the copy's checkpoint.
    raft::Index committed{};
    // Its store is another group's or cluster's, or could not be read. Nobody knows what it is
    // worth.
    bool must_be_kept = false;
    bool end_is_sure = false;
    bool is_foreign = false;
    uint64_t disk_bytes = 0;
    raft::EntryId known_committed;
  };

  // Lists what is on the disk, which blocks.
  QuarantinedReplicas(store::Quarantine& quarantine, ErrorHandler on_error);

  // Begins to read the copies that were on the disk. Call this before any method below; repeating
  // it is harmless.
  void start(uint64_t cluster);
  // Quarantines the group's store, whose NodeStore has been destroyed, together with `log`. The
  // group's records must stay in the shared log while `is_busy`.
  void add(GroupId group, const ReplayedLog& log);
  // Like `add`, for entries alone. The group's store, if there is one, stays where it is.
  void add_entries(GroupId group, const ReplayedLog& log);
  // Releases the group's copies because the server's replica has caught up. Its log ends at `end`.
  // `guard`, unless it is null, has the last word on each deletion.
  void release_replaced(GroupId group, raft::LogPosition end, const raft::TermHistory& terms,
                        CopyGuard* guard);
  // Releases the group's copies because the server no longer has a replica of the group.
  void release_unwanted(GroupId group);
  // Deletes a copy, all of which is known to be safe elsewhere.
  void give_up(store::QuarantineId id) { remove(id, store::Quarantine::Fate::kDelete); }

  // Whether the group's store or entries have yet to reach the quarantine.
  bool is_adding(GroupId group) const;
  // An addition that found no room on the disk waits for `retry`.
  bool lacks_room() const;
  void retry();

  const std::map<store::QuarantineId, Copy>& copies() const { return copies_; }
  // Whether any copy, of one group or of all, is still being written or read.
  bool is_busy(std::optional<GroupId> group = std::nullopt) const;
  // The furthest log position that any of the group's copies had reached. Empty if this server may
  // have acknowledged more than they show.
  std::optional<raft::LogPosition> end_of(GroupId group) const;
  // The latest era that any of the group's copies had entered.
  Era era_of_copies(GroupId group) const;

 private:
  struct Addition {
    store::QuarantineId id;
    std::string note;
    bool has_store = false;
    bool lacks_room = false;
  };

  void begin(Addition addition);
  void write(uint64_t serial);
  store::QuarantineId choose_slot(GroupId group);
  void read(store::QuarantineId id);
  void remove(store::QuarantineId id, store::Quarantine::Fate fate);
  store::Done<store::Status> reporter();

  store::Quarantine& quarantine_;
  ErrorHandler on_error_;
  // Zero until `start`.
  uint64_t cluster_ = 0;
  std::map<store::QuarantineId, Copy> copies_;
  // Those that are not durable yet, by their copies' serials.
  std::map<uint64_t, Addition> additions_;
  uint64_t last_serial_ = 0;
  store::Lifetime lifetime_;
};

}  // namespace roamtree::replica
