#include "home/move/moved_holds.h"

#include <algorithm>
#include <cstdlib>

#include "base/probes.h"
#include "home/anchoring.h"

namespace roamtree::home {

pb::PresentTime present_time_of(const Leadership& source) {
  pb::PresentTime present;
  present.set_earliest_ms(source.time_ms());
  const HeardMembers heard = source.clocks().heard();
  const Votes votes = source.clocks().votes_of(heard);
  if (!votes.has_majority()) return present;
  const std::optional<int64_t> synchronised_ms = votes.synchronised_lead_ms();
  present.set_wall_lead_ms(synchronised_ms.value_or(votes.wall_lead_ms()));
  present.set_is_synchronised(synchronised_ms.has_value());
  return present;
}

std::optional<int64_t> shift_for(const pb::PresentTime& source, Leadership& target, Duration age) {
  const std::optional<uint64_t> start_ms = target.hold_start_ms();
  if (!start_ms) return std::nullopt;
  if (planted(Bug::kMoveHoldsUnshifted)) return 0;
  // A time is rounded down, so the target's may be a millisecond further on.
  const int64_t safe_ms = static_cast<int64_t>(*start_ms) + 1 - age / 1ms -
                          static_cast<int64_t>(std::min(source.earliest_ms(), kLatestExpiryMs));
  const pb::PresentTime own = present_time_of(target);
  int64_t own_lead_ms = own.wall_lead_ms();
  // After an outage the target's time may be as late as its logged lead makes it.
  const pb::Timekeeping* logged = target.group().time().timekeeping();
  if (logged != nullptr && logged->has_synchronised_lead_ms()) {
    own_lead_ms = std::min(own_lead_ms, logged->synchronised_lead_ms());
  }
  const int64_t by_walls_ms =
      std::clamp<int64_t>(source.wall_lead_ms(), -net::kFarthestMs, net::kFarthestMs) - own_lead_ms;
  const bool are_synchronised = source.is_synchronised() && own.is_synchronised();
  const int64_t shift_ms = prefers_wall_clocks(safe_ms - by_walls_ms, are_synchronised)
                               ? std::min(by_walls_ms, safe_ms)
                               : safe_ms;
  // An end that is a moment too late is not worth changing.
  if (shift_ms <= 0 && shift_ms >= -kClockToleranceMs) return 0;
  RT_REACHED("time: a move shifted its holds");
  return shift_ms;
}

}  // namespace roamtree::home
