// Retirement: how a cluster that has shrunk gets rid of the groups that it made while it was large.
//
//   1. Mark. While there are more groups than the servers that stay should have, the planner marks
//      some as *retiring* in the directory. That is never undone; a cluster that grows again gets
//      new groups. Groups 0 and 1 never retire.
//   2. Empty. The planner orders a retiring group to give its keys away, by ordinary moves
//      (home/move/mover.h). Retry records, pins and decisions go with their keys, as always.
//   3. Close. When the group has no branch left, sealed or not, its home logs `Close`. From then on
//      it refuses every slice.
//   4. Unlist. A little after its leader has reported that, the planner takes the group out of the
//      directory, and its servers delete their replicas. The group is now *retired*. Its number is
//      never used again, so the directory needs no record of it.
//
// Invariant: when group 0 applies a directory without the group, its top branch already has a later
// route for every key that the group ever held. That is because a source drops a branch only once
// its new route is recorded there, and both are in one log.
//
// What may still name a retired group:
//
//   - A route. Whoever meets one backs up to the top branch, as the group's home would have done.
//   - A branch that its source has sealed for it, without hearing the outcome. The source asks
//   group
//     0, which knows by the invariant: the slice was adopted if its keys have later routes.
//   - A replica on a disk that was away. It is deleted if it shows that the group had no keys left.
//     Otherwise it is set aside, since after a restore from disks of different ages it may be the
//     only copy. It cannot serve meanwhile, for the keys' later epochs fail its history check.
//   - A rescue, which may bring back a copy from before `Close`. Nothing is unlisted during one,
//   and
//     afterwards only a leader that took part in it is believed.
//
// See journal/retiring-groups.md.
#pragma once

#include <map>

#include "balance/cluster_view.h"

namespace roamtree::balance {

// Step 1.
void mark_surplus_groups(pb::Directory& directory, size_t groups_per_server);

class Retirement {
 public:
  Retirement(const Settings& settings, const ClusterView& cluster_view)
      : settings_(settings), cluster_view_(cluster_view) {}

  // Takes steps 1 and 4.
  void plan(pb::Directory& next);
  // Whether the group is retiring, and has lately got further. A draining server waits for such a
  // group to go, which saves copying it. One that is empty, and is kept for its watchers, may stay
  // for minutes, and costs nothing to copy.
  bool is_going(GroupId group) const;

 private:
  struct Progress {
    uint64_t fewest_pages = UINT64_MAX;
    Instant shrank_at{};
    Instant closed_since = kNever;
    // Since when it has had no keys, without being reported as closed.
    Instant lingers_since = kNever;
  };

  bool is_closed(const pb::Directory::Group& group) const;

  const Settings& settings_;
  const ClusterView& cluster_view_;
  std::map<GroupId, Progress> retiring_;
};

}  // namespace roamtree::balance
