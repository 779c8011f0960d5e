// One term of leading one group: what a home and its parts need to read the group, to log
// commands for it, and to answer in its name.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "home/context.h"
#include "home/group.h"
#include "home/heat.h"
#include "home/leases.h"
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
  // A time that a majority of the members' clocks have reached, so that one bad clock cannot push
  // the group's. Zero if too few have been heard.
  uint64_t majority_time_ms();
  // What a time to live counts from. The majority's time errs by being early, and this by being
  // late, so that no row expires too soon.
  uint64_t ttl_start_ms() const;
  // False after a pause or a cut, until enough members have spoken that a write could commit.
  bool knows_the_time() const;

  Context& context;
  replica::Replica& replica;
  const Group& group;
  const replica::Term term;
  Heat heat;
  Leases leases;

 private:
  enum class Err { kEarly, kLate };

  size_t majority() const { return replica.members().size() / 2 + 1; }
  // Of the members that have been heard lately, in order.
  absl::InlinedVector<uint64_t, 4> read_clocks(Err side) const;

  uint64_t time_ms_ = 0;
  Instant time_expires_{};
};

}  // namespace roamtree::home
