// Finds the replicas that must be replaced though their servers answer.
//
// A server whose disk is hung or full, or that loses its large packets, goes on reporting. So a
// member is judged by what its leader sees of it. It is *stalled* while it is neither caught up nor
// getting further, in the log or in a snapshot. One that stays so for `repair_after` is replaced,
// and its server is put on probation, during which it is given no replica.
//
// A group that takes no writes cannot show that a disk is hung. So if the server has got no further
// in any group meanwhile, all its replicas are replaced. Each replacement adds entries to a log,
// and as soon as the server stores one of those, its other replicas are left alone.
//
// When a new member is not getting its copy of the group, the sender may be at fault as well as the
// receiver. So half way through the new member's wait, another member is made leader.
//
// Three things keep this from making matters worse:
//  - Any progress counts, however slow. Neither overload nor a long copy is a stall.
//  - Members are measured against what is committed. A group that commits nothing blames nobody.
//  - If over a third of the servers are in trouble at once, the wait is as long as in an outage.
//
// Servers that are silent are left to the planner's own rule. What is known of the others that are
// in trouble passes from one planner to the next, by way of the members of group 0 (pb::Stalls).
// Otherwise, restarting the planner's server every so often would put their repair off for good.
// A verdict is passed on before it is acted on, since replacing the replica removes the evidence.
// If word of it is lost all the same, the next planner infers it from the replacement.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "balance/cluster_view.h"

namespace roamtree::balance {

class StallDetector {
 public:
  StallDetector(const Settings& settings, const ClusterView& cluster_view)
      : settings_(settings), cluster_view_(cluster_view), updated_at_(cluster_view.now()) {}

  // Call after each ClusterView::advance. The rest is answered as of then.
  void update(const pb::Directory& directory);
  bool must_replace(GroupId group, PeerId member) const;
  bool is_on_probation(PeerId server) const;
  // For how long the server has stored nothing in any group, though one of them has entries for it.
  Duration stall_of(PeerId server) const;
  // Whether the group's leader may be the reason why its newcomer gets no copy.
  bool must_change_leader(const pb::Directory::Group& group) const;

  // What the next planner needs to carry on.
  pb::Stalls describe() const;
  // The description that was inherited, with its present age.
  std::optional<pb::Stalls> inherited(Instant now) const;
  // Carries on from the latest description that arrives before the cluster view is complete.
  void inherit(const pb::Stalls& stalls, const pb::Directory& directory, Instant now);

 private:
  struct Replica {
    // An index in the log, and then the stored chunks of a snapshot.
    using Position = std::pair<uint64_t, uint64_t>;

    // Returns whether the replica has got further than ever before.
    bool observe(const pb::MemberProgress& progress);

    Position last;
    Position furthest;
    // How often it has fallen back, by a restart or a copy begun again, since it was furthest.
    int setbacks = 0;
    // Both are counted only while the group has a leader, and `heard_for` only while the server is
    // also being heard from.
    Duration stalled_for{};
    Duration heard_for{};
    // Who led the group when the stall began.
    PeerId stalled_under = kNobody;
  };
  struct Server {
    Instant advanced_at{};
    // Making up lost ground counts here too.
    Instant stored_at{};
    // The longest present stall of those of its replicas that are not waiting for a copy.
    Duration longest_stall{};
    Instant probation_ends{};
    // The server has stored nothing since well before one of its replicas was given up.
    bool has_failed = false;
    // By then the members of group 0 have been told of the last change in the verdict.
    Instant may_replace_at{};
  };

  void observe(const pb::Directory::Group& group, const ClusterView::Group& led, Duration passed);
  std::set<PeerId> servers_to_describe() const;
  bool is_trouble_widespread(const pb::Directory& directory) const;
  void give_up(const pb::Directory::Group& group, PeerId member, const Replica& replica);

  const Settings& settings_;
  const ClusterView& cluster_view_;
  Instant updated_at_;
  // The inherited description, and when it was made.
  pb::Stalls inherited_;
  std::optional<Instant> inherited_from_;
  std::map<GroupId, std::map<PeerId, Replica>> replicas_;
  std::map<PeerId, Server> servers_;
  std::set<std::pair<GroupId, PeerId>> given_up_;
};

}  // namespace roamtree::balance
