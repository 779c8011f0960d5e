#include "home/time/anchoring.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// Operations on holds wait for as long as one vote is ahead, so no patience goes beyond this.
constexpr int64_t kMostSpreadMs = 1000;

bool is_bounded(const net::HeardClock& clock) { return clock.echoed_ms != 0; }

// A vote that no round trip has bounded is given no benefit of the doubt.
int64_t farthest_ahead_ms(const Votes::Vote& vote) {
  return is_bounded(*vote.clock) ? vote.most_ahead_ms() : vote.least_ahead_ms();
}

}  // namespace

Anchoring::Anchoring(const raft::Membership& members, const HeardMembers& heard, uint64_t logged_ms,
                     const SteadyTime& own, pb::Timekeeping& timekeeping)
    : members_(members),
      heard_(heard),
      logged_ms_(static_cast<int64_t>(logged_ms) - own.ms),
      own_(own),
      timekeeping_(timekeeping) {}

// No hold counts from before the latest stamp, so the time may always go on from there.
Anchoring::Bounds Anchoring::bounds() const {
  const Bounds logged{logged_ms_, logged_ms_, own_.wall_lead_ms - logged_ms_, own_.is_synchronised};
  const Votes cast = votes();
  if (!cast.has_majority()) return logged;
  const int64_t least_ms = cast.reached_by_most(&Votes::Vote::least_ahead_ms);
  const int64_t most_ms = cast.reached_by_most(&Votes::Vote::most_ahead_ms);
  const std::optional<int64_t> synchronised_ms = cast.synchronised_lead_ms();
  Bounds time{least_ms, most_ms, synchronised_ms.value_or(cast.wall_lead_ms()),
              synchronised_ms.has_value()};
  if (cast.all().size() == cast.majority()) time = vouched_for(cast, time);
  return time.most_ms + kClockToleranceMs < logged_ms_ ? logged : time;
}

// A later vote counts as far as the synchronised clocks would vouch for it after an outage.
Anchoring::Bounds Anchoring::vouched_for(const Votes& cast, const Bounds& time) const {
  if (!time.is_synchronised || !timekeeping_.has_synchronised_lead_ms()) return time;
  const int64_t lead_ms = timekeeping_.synchronised_lead_ms();
  // Each wall clock speaks only for itself, or one wrong machine could vouch for its own vote.
  const int64_t vouched_ms = cast.reached_by_most([&](const Votes::Vote& vote) {
    return farthest_ahead_ms(vote) + vote.wall_lead_ms() - lead_ms;
  });
  for (const Votes::Vote& vote : cast.all()) {
    const int64_t excess_ms = std::max<int64_t>(lead_ms - vote.wall_lead_ms(), 0);
    const Bounds later{vote.least_ahead_ms() - excess_ms, vote.most_ahead_ms() - excess_ms,
                       vote.wall_lead_ms() + excess_ms, vote.clock->stamp.is_synchronised};
    const int64_t gain_ms = later.least_ms - time.most_ms;
    if (later.is_synchronised && gain_ms > kClockToleranceMs && later.least_ms <= vouched_ms) {
      return later;
    }
  }
  return time;
}

bool Anchoring::needs_anchor(const HeardMember& member, const Bounds& time,
                             int64_t most_ahead_ms) const {
  const std::optional<int64_t> offset_ms = offset_of(member.id, member.clock.stamp, &timekeeping_);
  return !offset_ms || member.clock.least_ahead_ms + *offset_ms > time.most_ms + most_ahead_ms ||
         member.clock.most_ahead_ms + *offset_ms < time.least_ms - kClockToleranceMs;
}

bool Anchoring::is_voter(const pb::Timekeeping::Anchor& anchor) const {
  return members_.is_voter(PeerId{anchor.member()});
}

bool Anchoring::must_anchor_all() const {
  return votes().counts_former_voters() || must_shed_an_anchor(members_, timekeeping_);
}

bool Anchoring::is_needed() const {
  const Bounds time = bounds();
  const auto has_need = [&](const HeardMember& member) {
    return needs_anchor(member, time, kClockToleranceMs);
  };
  return must_anchor_all() || std::ranges::any_of(heard_, has_need);
}

bool Anchoring::begin_anew(std::optional<int64_t> lead_ms, bool trusts_any_clock) {
  timekeeping_.clear_anchors();
  const auto is_trusted = [&](const HeardMember& member) {
    return trusts_any_clock || member.clock.stamp.is_synchronised;
  };
  if (!lead_ms ||
      std::cmp_less_equal(std::ranges::count_if(heard_, is_trusted), members_.voters.size() / 2)) {
    return false;
  }
  for (const HeardMember& member : heard_) {
    if (is_trusted(member)) set_anchor(member, member.clock.stamp.wall_lead_ms - *lead_ms);
  }
  if (!is_backed_by_most_members()) {
    timekeeping_.clear_anchors();
    return false;
  }
  // Two votes that are ahead would decide the time as soon as the third fell silent.
  if (votes().counts_demoted()) mend(/*is_patient=*/false, least_ms());
  return true;
}

// If members are demoted or not anchored, two votes may decide the time. Wall clocks must not do so
// with fewer than a majority of all the members, so a third has to agree.
bool Anchoring::is_backed_by_most_members() const {
  const Votes cast = votes();
  const size_t half = (members_.voters.size() + members_.demoted.size()) / 2;
  if (cast.majority() > half) return true;
  const int64_t decided_ms = cast.reached_by_most(&Votes::Vote::least_ahead_ms);
  const auto agrees = [&](const Votes::Vote& vote) {
    return farthest_ahead_ms(vote) >= decided_ms - kClockToleranceMs;
  };
  return std::cmp_greater(std::ranges::count_if(cast.all(), agrees), half);
}

void Anchoring::mend(bool is_patient, int64_t least_before_ms) {
  const Bounds time = bounds();
  const int anchored = timekeeping_.anchors_size();
  const bool can_outvote = votes().all().size() > votes().majority();
  const int64_t most_ahead_ms = is_patient && !can_outvote ? kMostSpreadMs : kClockToleranceMs;
  if (must_anchor_all()) {
    // All are anchored anew, so that no vote is ahead of one that has dated a hold.
    if (!std::ranges::all_of(heard_, is_bounded, &HeardMember::clock)) return;
    timekeeping_.clear_anchors();
  }
  for (const HeardMember& member : heard_) {
    const net::HeardClock& clock = member.clock;
    if (!is_bounded(clock) || !needs_anchor(member, time, most_ahead_ms)) continue;
    const int64_t safe_ms = std::min(time.least_ms, least_before_ms) - clock.most_ahead_ms;
    const int64_t by_walls_ms = clock.stamp.wall_lead_ms - time.wall_lead_ms;
    const bool is_possible =
        safe_ms < by_walls_ms && by_walls_ms <= time.most_ms - clock.least_ahead_ms;
    const bool are_synchronised = time.is_synchronised && clock.stamp.is_synchronised;
    RT_REACHED("time: a member was anchored");
    set_anchor(member, is_possible && are_synchronised ? by_walls_ms : safe_ms);
  }
  // A member that has lost its vote keeps its anchor until another takes its place. To anchor it
  // again when it returns would lose a round trip.
  if (timekeeping_.anchors_size() == anchored) return;
  auto& anchors = *timekeeping_.mutable_anchors();
  const auto is_former = [&](const pb::Timekeeping::Anchor& anchor) { return !is_voter(anchor); };
  anchors.erase(std::remove_if(anchors.begin(), anchors.end(), is_former), anchors.end());
}

void Anchoring::set_anchor(const HeardMember& member, int64_t offset_ms) {
  auto& anchors = *timekeeping_.mutable_anchors();
  const auto found = std::ranges::find(anchors, raw(member.id), &pb::Timekeeping::Anchor::member);
  pb::Timekeeping::Anchor& anchor = found != anchors.end() ? *found : *anchors.Add();
  anchor.set_member(raw(member.id));
  anchor.set_steady_id(member.clock.stamp.id);
  anchor.set_offset_ms(offset_ms);
}

}  // namespace roamtree::home
