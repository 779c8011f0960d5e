// Counts the replicas that are being copied to new members. Each server may send, and receive, only
// a few at once.
#pragma once

#include <algorithm>
#include <map>

#include "balance/cluster_view.h"
#include "balance/stall_detector.h"

namespace roamtree::balance {

// Whether the group has yet to give a vote to members that it was given in addition. Nobody is
// leaving such a group.
inline bool is_growing(const pb::Directory::Group& group, const ClusterView::Group& led) {
  return group.members_size() > kUsualReplicas &&
         led.report.voters_size() + led.report.demoted_size() < group.members_size();
}

class Transfers {
 public:
  Transfers(const Settings& settings, const ClusterView& cluster_view, const StallDetector& stalls,
            const pb::Directory& directory)
      : settings_(settings), cluster_view_(cluster_view) {
    for (const pb::Directory::Group& group : directory.groups()) {
      const ClusterView::Group* led = cluster_view.led(GroupId{group.id()});
      if (led == nullptr || (group.leaving().empty() && !is_growing(group, *led))) continue;
      for (const PeerId member : members_of(group)) {
        // A newcomer may have its copy long before it can be given a vote.
        const bool has_copy = std::ranges::count(led->report.voters(), raw(member)) != 0 ||
                              std::ranges::count(led->report.in_step(), raw(member)) != 0;
        // A copy that has stalled must not use up the room that its own replacement needs.
        if (stalls.must_replace(GroupId{group.id()}, member)) continue;
        if (!has_copy && cluster_view.is_present(member)) begin(group, member);
      }
    }
    has_planned_any_ = false;
  }

  // Only a leader can change its group's members, so a group without one is left as it is.
  bool can_send(const pb::Directory::Group& group) {
    const ClusterView::Group* led = cluster_view_.led(GroupId{group.id()});
    return group.founded() && led != nullptr && sending_[led->leader] < settings_.copies_out;
  }
  bool can_receive(PeerId server) const {
    const auto receiving = receiving_.find(server);
    return receiving == receiving_.end() || receiving->second < settings_.copies_in;
  }
  void begin(const pb::Directory::Group& group, PeerId target) {
    sending_[cluster_view_.led(GroupId{group.id()})->leader]++;
    receiving_[target]++;
    has_planned_any_ = true;
  }
  // Whether this plan has begun any.
  bool has_planned_any() const { return has_planned_any_; }

 private:
  const Settings& settings_;
  const ClusterView& cluster_view_;
  std::map<PeerId, int> sending_;
  std::map<PeerId, int> receiving_;
  bool has_planned_any_ = false;
};

}  // namespace roamtree::balance
