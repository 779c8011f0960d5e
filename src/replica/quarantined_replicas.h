// The replicas that a server has had to give up, kept until they are known to have a replacement.
//
// Each is its node store as it was, and the entries of its log after that store's checkpoint. Raft
// never sees one again, except that the replica which takes its place remembers how far its log
// reached (raft::Start). If no replacement comes, `roamtree rescue` salvages them.
//
// One is deleted only when the same group, in the same era, has refilled this server's replica.
// When one is released for any other reason, its files are left for the operator.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replica/checkpoint.h"
#include "replica/group_log.h"
#include "replica/trouble.h"
#include "store/lifetime.h"
#include "store/quarantine.h"

namespace roamtree::replica {

// What can be read of one.
struct Remains {
  // Blocks, so it is for work that the Quarantine runs.
  static Remains read(store::Quarantine& quarantine, store::QuarantineId id, uint64_t cluster);
  // Of the last of `entries`, or else of the checkpoint.
  raft::LogPosition usable_end() const;

  std::unique_ptr<store::DamagedStore> store;
  // A new replica's, if the store's own is lost or foreign.
  Checkpoint checkpoint;
  // Those that carry on from the checkpoint.
  std::vector<raft::Entry> entries;
  // How far the replica had got. It is beyond `usable_end` if a checkpoint was lost.
  raft::LogPosition end;
  // The store belongs to another group or cluster.
  bool is_foreign = false;
};

class QuarantinedReplicas {
 public:
  struct Copy {
    // Never the same for two.
    uint64_t serial = 0;
    // The rest is unknown until it has been read.
    bool is_read = false;
    raft::LogPosition end;
    // Its checkpoint's.
    raft::Index committed{};
    bool is_foreign = false;
  };

  // Lists what is on the disk, which blocks.
  QuarantinedReplicas(store::Quarantine& quarantine, Trouble trouble);

  // Begins to read those that were on the disk. Call it, once or often, before anything below.
  void start(uint64_t cluster);
  // Takes the group's store, whose NodeStore is gone. The log's records must stay while `is_busy`.
  void add(GroupId group, const ReplayedLog& log);
  // The server's replica of the group has caught up, and its log ends here.
  void release_replaced(GroupId group, raft::LogPosition end);
  // The server no longer has a replica of the group.
  void release_unwanted(GroupId group);

  const std::map<store::QuarantineId, Copy>& copies() const { return copies_; }
  // Whether any copy, of one group or of all, is still being written or read.
  bool is_busy(std::optional<GroupId> group = std::nullopt) const;
  // The furthest that any of the group's had got.
  raft::LogPosition end_of(GroupId group) const;

 private:
  store::QuarantineId choose_slot(GroupId group);
  void read(store::QuarantineId id);
  void remove(store::QuarantineId id, store::Quarantine::Fate fate);
  store::Done<store::Status> reporter();

  store::Quarantine& quarantine_;
  Trouble trouble_;
  // Zero until `start`.
  uint64_t cluster_ = 0;
  std::map<store::QuarantineId, Copy> copies_;
  uint64_t last_serial_ = 0;
  store::Lifetime lifetime_;
};

}  // namespace roamtree::replica
