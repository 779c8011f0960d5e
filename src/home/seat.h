// One term of leading one group: what a home and its parts need to read the group, to log
// commands for it, and to answer in its name.
#pragma once

#include <optional>

#include "home/context.h"
#include "home/group.h"
#include "home/heat.h"
#include "home/leases.h"
#include "home/member_clocks.h"
#include "replica/replica.h"

namespace roamtree::home {

class Seat {
 public:
  Seat(Context& shared, replica::Replica& led, const Group& state)
      : context(shared),
        replica(led),
        group(state),
        term(led.term()),
        leases(shared.settings.leases, led.drift_margin(), shared.mailroom, state.id(), raw(term)) {
  }

  bool is_held() const { return replica.leads() && replica.term() == term; }
  // Stamps the command with the time, and logs it if the replica will take it now.
  std::optional<replica::LogIndex> propose(pb::Command& command);
  // While the seat is held, whether a command proposed from it has been applied.
  bool has_applied(replica::LogIndex index) const { return replica.applied_index() >= index; }
  // A reply from this home, with corrections if the caller's hints led elsewhere first.
  pb::Reply& answer(const pb::Continuation& continuation, const Holding& holding);
  // How far the group's time is ahead of its members' clocks; zero unless it plainly is.
  std::chrono::milliseconds time_ahead() const;
  // Whether it is so far ahead that holds are refused, since each would last that much too long.
  bool refuses_holds() const {
    return time_ahead() / 1ms > static_cast<int64_t>(group.retention_ms());
  }

  Context& context;
  replica::Replica& replica;
  const Group& group;
  const replica::Term term;
  Heat heat;
  Leases leases;
  MemberClocks clocks{context, replica};
};

}  // namespace roamtree::home
