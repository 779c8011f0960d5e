// Disposes of the replicas that the directory no longer gives this server.
//
// The directory says where a group should be, and not that it is there. So a former replica is
// deleted only on evidence: a leader that serves, with a majority of sound replicas
// (base/soundness.h) whose logs have got as far. If the group has carried on without some of this
// copy's history, the copy is set aside for the operator. Until either is known, it is kept.
#pragma once

#include <map>
#include <set>

#include "net/transport.h"
#include "replica/host.h"
#include "routing/directory.h"

namespace roamtree::control {

class FormerReplicas {
 public:
  FormerReplicas(const Clock& clock, replica::Host& host, net::Transport& transport,
                 const routing::Directory& directory)
      : clock_(clock), host_(host), transport_(transport), directory_(directory) {}

  // Call it only while the directory is the newest, and is on the disk.
  void tick();
  void receive(PeerId from, const pb::ServerStatus& status);

 private:
  void dispose_of(GroupId group);
  void dispose_by_reports(const replica::Replica& replica, const pb::Directory::Group& listed);
  bool has_missed_a_rescue(GroupId group) const;
  void destroy(GroupId group);

  const Clock& clock_;
  replica::Host& host_;
  net::Transport& transport_;
  const routing::Directory& directory_;
  // The present round of questions: when it ends, whom it has asked, and their answers.
  Instant round_ends_at_{};
  std::set<PeerId> asked_;
  std::map<PeerId, pb::ServerStatus> answers_;
};

}  // namespace roamtree::control
