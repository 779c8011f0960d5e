// The one rule by which a server may delete a copy of a group that nothing here has replaced.
//
// It takes positive evidence: a leader that serves, with a majority of sound replicas
// (base/soundness.h) on other servers, whose logs have got as far as the copy. Those are the copy's
// *successors*. This asks the group's members for their status, and judges by their answers.
#pragma once

#include <map>
#include <set>

#include "net/transport.h"
#include "replica/replica.h"
#include "routing/directory.h"

namespace roamtree::control {

// How far a copy of a group has got.
struct Extent {
  static Extent of(const replica::Replica& replica) {
    return {{replica.last_term(), replica.last_index()}, replica.known_committed()};
  }
  bool is_reached_by(const pb::ReplicaReport& other) const;

  raft::LogPosition last;
  raft::EntryId committed;
};

class Successors {
 public:
  // Its pointers are valid until the next `tick` or `receive`.
  struct Evidence {
    bool is_enough() const;

    // Null unless one serves.
    const pb::ReplicaReport* leader = nullptr;
    std::map<PeerId, const pb::ReplicaReport*> successors;
  };

  Successors(const Clock& clock, net::Transport& transport, const routing::Directory& directory)
      : clock_(clock), transport_(transport), directory_(directory) {}

  // Forgets the answers that are too old. Call it before `find`, in the same turn.
  void tick();
  void receive(PeerId from, const pb::ServerStatus& status);
  // Returns what is known so far, and asks the members that have not been asked lately.
  Evidence find(const pb::Directory::Group& listed, const Extent& copy);

 private:
  const Clock& clock_;
  net::Transport& transport_;
  const routing::Directory& directory_;
  // The present round of questions: when it ends, whom it has asked, and their answers.
  Instant round_ends_at_{};
  std::set<PeerId> asked_;
  std::map<PeerId, pb::ServerStatus> answers_;
};

}  // namespace roamtree::control
