#include "home/move/moved_holds.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// A write that meets a hold as it ends waits for what is owed. A read's grace is longer.
constexpr int64_t kMostOwedMs = 50;

// How far synchronised clocks are ahead of the latest time that the group may come to go by. That
// is its latest vote, or after an outage the time that its logged lead gives.
int64_t least_wall_lead_ms(const Leadership& leadership) {
  const pb::Timekeeping* logged = leadership.clocks().timekeeping();
  const bool has_lead = logged != nullptr && logged->has_synchronised_lead_ms();
  int64_t least_ms = has_lead ? logged->synchronised_lead_ms() : net::kFarthestMs;
  const HeardMembers heard = leadership.clocks().heard();
  const Votes votes = leadership.clocks().votes_of(heard);
  for (const Votes::Vote& vote : votes.all()) {
    if (!vote.clock->stamp.is_synchronised) continue;
    least_ms = std::min(least_ms, vote.wall_lead_ms());
  }
  return least_ms;
}

}  // namespace

pb::PresentTime present_time_of(const Leadership& source) {
  pb::PresentTime present;
  const uint64_t stamp_ms = source.clocks().attested_ms();
  const uint64_t time_ms = std::max(source.time_ms(), stamp_ms);
  const uint64_t owed_ms = source.group().hold_shift().owed_ms(time_ms);
  // While the debt is due, it has been taken off the stamps already.
  const bool is_due = source.group().hold_shift().due_ms(stamp_ms) != 0;
  present.set_earliest_ms(std::max(time_ms - owed_ms, is_due ? stamp_ms : 0));
  const HeardMembers heard = source.clocks().heard();
  const Votes votes = source.clocks().votes_of(heard);
  if (!votes.has_majority()) return present;
  const std::optional<int64_t> synchronised_ms = votes.synchronised_lead_ms();
  present.set_wall_lead_ms(synchronised_ms.value_or(votes.wall_lead_ms()) +
                           static_cast<int64_t>(owed_ms));
  present.set_is_synchronised(synchronised_ms.has_value());
  return present;
}

std::optional<int64_t> shift_for(const pb::PresentTime& source, Leadership& target) {
  const std::optional<uint64_t> start_ms = target.hold_start_ms();
  if (!start_ms) return std::nullopt;
  if (planted(Bug::kMoveHoldsUnshifted)) return 0;
  // The last stamp may be beyond every vote, if it was reckoned over members that were paused.
  const auto beyond_ms = static_cast<int64_t>(std::max(target.present_ms(), *start_ms) - *start_ms);
  // A time is rounded down, so the target's may be a millisecond further on.
  int64_t shift_ms = static_cast<int64_t>(*start_ms) + 1 + beyond_ms -
                     static_cast<int64_t>(std::min(source.earliest_ms(), kLatestExpiryMs));
  if (source.is_synchronised() && present_time_of(target).is_synchronised()) {
    const int64_t by_walls_ms =
        std::clamp<int64_t>(source.wall_lead_ms(), -net::kFarthestMs, net::kFarthestMs) -
        least_wall_lead_ms(target);
    // Leads compare votes. A further move would count from a last stamp that is beyond those.
    const auto beyond_votes_ms = static_cast<int64_t>(
        target.present_ms() - std::min(target.clocks().earliest_ms(), *start_ms));
    // Wall clocks may only narrow what has been measured, since one of them may be wrong.
    shift_ms = std::min(shift_ms, by_walls_ms + beyond_votes_ms);
  }
  // An end that is a moment too late is not worth changing.
  if (shift_ms <= 0 && shift_ms >= -kClockToleranceMs) return 0;
  RT_REACHED("time: a move shifted its holds");
  return shift_ms;
}

void apply_shift(int64_t shift_ms, const Leadership& target, pb::Slice& offer) {
  const bool may_owe = shift_ms > 0 && shift_ms <= kMostOwedMs;
  // Nothing can be owed to an end that a stamp has reached already.
  group::shift_holds(offer, shift_ms, may_owe ? target.time_ms() : UINT64_MAX);
}

}  // namespace roamtree::home
