// How a damaged copy's checkpoint is made whole from other copies, before its log is replayed.
//
// A replay over a *hole*, a range whose rows are lost, is a guess: a write that reads a lost row
// may change rows elsewhere. So a copy asks each other copy, its *donor*, on two topics:
//
//   1. VERSIONS. The donor lists its nodes' versions. All replicas draw the same versions from one
//      counter. So if the donor has a later version of a node, which was drawn before the asker's
//      checkpoint, the asker's disk has dropped a write, and that node is a hole too. A donor
//      whose checkpoint is earlier first replays its log that far. One whose checkpoint is later
//      also says how the writes in between ended, so that the asker need not guess at those
//      (control/guided_replay.h). If the asker's digest is right with the donors' versions in place
//      of its old nodes, it has found them all.
//   2. ROWS. The donor gives the rows of each hole as they were at the asker's checkpoint. If its
//      own checkpoint is earlier, it replays its log that far, and leaves out all that it had to
//      guess. If it is later, it gives only the leaves that have not changed since.
//
// `roamtree rescue` carries the questions and the replies (admin/group_salvage.h). The asker alone
// remembers how far it has got, so any message may be lost or repeated.
#pragma once

#include <map>
#include <utility>

#include "control/replacement_rows.h"
#include "control/salvaged_group.h"
#include "proto/salvage.pb.h"

namespace roamtree::control {

// The asker's side. `group` is always the copy as it was last recovered with `corrections`.
class Mending {
 public:
  const Corrections& corrections() const { return corrections_; }
  bool has_begun() const { return !places_.empty(); }
  bool has_found_every_old_node() const { return has_found_every_old_node_; }
  // The caller must add the checkpoint's position to each.
  std::vector<pb::MendingQuestion> questions(const SalvagedGroup& group) const;
  // Returns whether the group must be recovered anew.
  [[nodiscard]] bool take(const pb::MendingReply& reply, const SalvagedGroup& group,
                          const store::DamagedStore& store);

 private:
  void take_versions(const pb::MendingReply& reply, const store::DamagedStore& store);
  bool adds_up_with_later_versions(const store::DamagedStore& store) const;
  void take_rows(const pb::MendingReply& reply);

  Corrections corrections_;
  // For each old node, the latest version from before the checkpoint that a donor has listed.
  std::map<NodeId, pb::MendingReply::NodeVersion> later_versions_;
  bool has_found_every_old_node_ = false;
  // A recovery reads the whole copy, so it waits until a donor has no more to give.
  bool has_unused_corrections_ = false;
  // Where each donor's last reply ended.
  std::map<std::pair<pb::MendingQuestion::Topic, uint64_t>, pb::MendingQuestion> places_;
};

// The donor's side. For ROWS, `group` has been replayed up to the asker's checkpoint, or not at all
// if `is_later`. So has `replayed`, unless it is null. Returns nothing if a read fails.
pb::MendingReply list_versions(const pb::MendingQuestion& question,
                               const store::DamagedStore& store, const SalvagedGroup* replayed);
std::optional<pb::MendingReply> lend_rows(const pb::MendingQuestion& question, SalvagedGroup& group,
                                          bool is_later, size_t bytes);
// Says that the donor knows none of those rows.
pb::MendingReply lend_nothing(const pb::MendingQuestion& question);

}  // namespace roamtree::control
