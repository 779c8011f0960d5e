// Gives up an old copy of a group when it has the room that the present one needs.
//
// A snapshot is built beside the store that it replaces, a damaged store is kept until it has been
// replaced, and a delete must be logged and checkpointed before it frees anything. On a disk with
// no room for that, the replica would never catch up. So the old copy, open or quarantined, is
// deleted, and the replica is refilled as if its disk had been wiped. All of these must hold:
//
//  - The replica has waited for room for some seconds, and no other copy is being taken.
//  - A sound majority has all of the copy (control/successors.h).
//  - The keys that have left the group since are safe too (control/last_copies.h).
//  - No member of that majority could be giving up its own copy on the strength of this one.
//  - The group as it is now will then fit. Otherwise an old copy is better than none.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/last_copies.h"
#include "control/successors.h"
#include "replica/host.h"

namespace roamtree::control {

class ReplicasInTheWay {
 public:
  ReplicasInTheWay(const Clock& clock, Successors& successors, LastCopies& last_copies,
                   replica::Host& host, const net::Transport& transport,
                   const routing::Directory& directory)
      : clock_(clock),
        successors_(successors),
        last_copies_(last_copies),
        host_(host),
        transport_(transport),
        directory_(directory) {}

  void tick();

 private:
  // The copies of one group that can safely go.
  struct Candidate {
    uint64_t gain_bytes() const { return freed_bytes - std::min(freed_bytes, needed_bytes); }

    GroupId group{};
    bool includes_replica = false;
    std::vector<store::QuarantineId> quarantined;
    uint64_t freed_bytes = 0;
    uint64_t needed_bytes = 0;
  };

  std::optional<Candidate> examine(const replica::Replica& replica);
  bool has_no_last_copy(const Candidate& candidate);
  void give_up(const Candidate& candidate);

  const Clock& clock_;
  Successors& successors_;
  LastCopies& last_copies_;
  replica::Host& host_;
  const net::Transport& transport_;
  const routing::Directory& directory_;
  std::map<GroupId, Instant> waiting_since_;
  Instant next_at_{};
};

}  // namespace roamtree::control
