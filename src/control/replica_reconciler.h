// Makes this server's replicas, and the groups that it leads, match the directory.
//
// Creating a replica is harmless, and any copy of the directory will do for that. Deleting one, or
// changing a group's members, waits until the planner has said that the copy is the newest: an old
// one, from an old disk or a lagging peer, would undo what came after it. Both also wait until the
// copy is on the disk, so that no restart makes a deleted replica again from an older one.
// control/former_replicas.h does the deleting.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "balance/layout.h"
#include "control/graceful_shutdown.h"
#include "control/identity.h"
#include "control/settings.h"
#include "control/slow_server_detector.h"
#include "replica/host.h"
#include "routing/directory.h"

namespace roamtree::control {

class ReplicaReconciler {
 public:
  ReplicaReconciler(const ControlSettings& settings, const Clock& clock, replica::Host& host,
                    const net::Transport& transport, const routing::Directory& directory,
                    const Identity& identity, const GracefulShutdown& graceful_shutdown,
                    const SlowServerDetector& slow_server_detector);

  void tick(bool directory_is_current);
  pb::AuditAnswer audit(const pb::AuditQuery& query);

 private:
  // A group that the directory wants here.
  struct Assignment {
    std::vector<PeerId> members;
    // Since when the wanted leader has kept up with this server's log.
    Instant caught_up_since = kNever;
    PeerId handed_to = kNobody;
    Instant handed_over_at{};
    int recent_handovers = 0;
    Instant may_hand_over_at{};
    // While this server is slow and another member seems quick: the entry that it must store first.
    std::optional<replica::LogIndex> trial_entry;
    // The nonce of the last audit that this server proposed.
    uint64_t audit_proposed = 0;
    // An audit costs every replica a pass over the group's state, so at most one is proposed in
    // each tick.
    Instant may_audit_at{};
  };

  void create_replicas();
  bool may_found(const pb::Directory::Group& group) const;
  bool hand_over_if_slow(replica::Replica& replica, Assignment& assignment);
  // The member that should lead in this server's place, or kNobody.
  PeerId wanted_leader(const replica::Replica& replica, const Assignment& assignment) const;
  bool is_being_helped() const;
  void return_leadership(replica::Replica& replica, Assignment& assignment);

  const ControlSettings& settings_;
  const Clock& clock_;
  replica::Host& host_;
  const net::Transport& transport_;
  const routing::Directory& directory_;
  const Identity& identity_;
  const GracefulShutdown& graceful_shutdown_;
  const SlowServerDetector& slow_server_detector_;
  const PeerId self_;
  // The version of the directory that `assignments_` was drawn from.
  uint64_t version_ = 0;
  // The planner has confirmed some directory of this process.
  bool has_been_current_ = false;
  balance::FailureDomains domains_;
  std::map<GroupId, Assignment> assignments_;
};

}  // namespace roamtree::control
