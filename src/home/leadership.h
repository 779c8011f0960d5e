// One term of leading one group: what a home and its parts need to read the group, to log
// commands for it, and to answer in its name.
#pragma once

#include <optional>

#include "balance/heat.h"
#include "group/group.h"
#include "home/context.h"
#include "home/leases.h"
#include "home/member_clocks.h"
#include "replica/replica.h"

namespace roamtree::home {

class Leadership {
 public:
  Leadership(Context& shared, replica::Replica& led, const group::Group& state)
      : context(shared),
        replica(led),
        group(state),
        term(led.term()),
        leases(shared.settings.leases, led.drift_margin(), shared.transport, state.id(),
               raw(term)) {}

  bool is_held() const { return replica.leads() && replica.term() == term; }
  // Stamps the command with the time, and logs it if the replica will take it now.
  std::optional<replica::LogIndex> propose(pb::Command& command);
  // While the leadership is held, whether a command proposed from it has been applied.
  bool has_applied(replica::LogIndex index) const { return replica.applied_index() >= index; }
  // A reply from this home, with corrections if the caller's hints led elsewhere first.
  pb::Reply& answer(const pb::Continuation& continuation, const group::OwnedBranch& owned);
  // How far the group's time is ahead of its members' clocks; zero unless it plainly is.
  std::chrono::milliseconds time_ahead() const;
  // Whether it is so far ahead that holds are refused, since each would last that much too long.
  bool refuses_holds() const {
    return time_ahead() / 1ms > static_cast<int64_t>(group.retention_ms());
  }

  Context& context;
  replica::Replica& replica;
  const group::Group& group;
  const replica::Term term;
  balance::Heat heat;
  Leases leases;
  MemberClocks clocks{context, replica};
};

}  // namespace roamtree::home
