// Disposes of the replicas that the directory no longer gives this server.
//
// The directory says where a group should be, and not that it is there. So a former replica is
// deleted only on evidence (control/successors.h). If the group has carried on without some of this
// copy's history, the copy is set aside for the operator. Until either is known, it is kept.
// Keys that have left the group since need evidence of their own (control/last_copies.h).
#pragma once

#include "control/last_copies.h"
#include "control/successors.h"
#include "net/transport.h"
#include "replica/host.h"
#include "routing/directory.h"

namespace roamtree::control {

class FormerReplicas {
 public:
  FormerReplicas(Successors& successors, LastCopies& last_copies, replica::Host& host,
                 net::Transport& transport, const routing::Directory& directory)
      : successors_(successors),
        last_copies_(last_copies),
        host_(host),
        transport_(transport),
        directory_(directory) {}

  // Call it only while the directory is the newest, and is on the disk.
  void tick();

 private:
  void dispose_of(GroupId group);
  void dispose_by_reports(const replica::Replica& replica, const pb::Directory::Group& listed);
  bool has_missed_a_rescue(GroupId group) const;
  void destroy(GroupId group);

  Successors& successors_;
  LastCopies& last_copies_;
  replica::Host& host_;
  net::Transport& transport_;
  const routing::Directory& directory_;
};

}  // namespace roamtree::control
