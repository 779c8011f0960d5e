// Asks the homes of all groups which keys they hold, for a server that is about to let go of some
// rows (control/last_copies.h). Servers of every release answer. A home tells what its group has
// committed, and so what a majority of that group has.
//
// The homes answer at different moments, and may all miss a slice that is moving. So the answers of
// several rounds are added up.
#pragma once

#include "control/held_keys.h"
#include "replica/host.h"
#include "routing/directory.h"
#include "routing/routes.h"

namespace roamtree::control {

// Those keys of a copy of `group` that none of `owners` holds at their epoch or a later one.
Holdings unaccounted_by(const routing::Routes& owners, GroupId group, const Holdings& holdings);

class KeyCensus {
 public:
  KeyCensus(const Clock& clock, Random& random, net::Transport& transport, replica::Host& host,
            const routing::Directory& directory)
      : clock_(clock), random_(random), transport_(transport), host_(host), directory_(directory) {}

  // The same, by the homes' answers. If there are any, this asks again when that is due.
  Holdings find_unaccounted(GroupId group, const Holdings& holdings);
  void receive(const pb::RescueAnswer& answer);

 private:
  void ask();

  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  replica::Host& host_;
  const routing::Directory& directory_;

  uint64_t nonce_ = 0;
  routing::Routes owners_;
  Instant forget_at_ = Instant::min();
  int rounds_ = 0;
  Instant ask_at_ = Instant::min();
};

}  // namespace roamtree::control
