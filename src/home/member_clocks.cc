#include "home/member_clocks.h"

#include <algorithm>
#include <utility>

namespace roamtree::home {
namespace {

// A reading is reused for this long, which spares each write the reading of three clocks.
constexpr Duration kRefreshInterval = 5ms;
// A member's clock is ignored after this much silence, which is many heartbeats. A member that died
// with a wrong clock must not make a majority with another whose clock goes wrong later.
constexpr Duration kReadingLife = 1s;
// The usual gap between heartbeats. No drift is added to a reading this fresh, since that would
// lengthen every hold.
constexpr Duration kUsualSilence = 100ms;
// The other members' clocks are known only as of their packets' departure, and no packet is later
// than this. A home whose clock is further ahead of theirs takes its own to be wrong.
constexpr uint64_t kMostStalenessMs = 5000;
// A hold that must be dated by the others' clocks alone is given this much more.
constexpr uint64_t kUsualStalenessMs = 20;
// A clock that is no further ahead than this is simply believed, since right ones differ a little.
constexpr uint64_t kMostUndisputedLeadMs = 20;
// A difference up to this is no leap. When one clock leaps, the majority's time may pass from one
// right clock to another, and those are known only to within the delay of a packet.
constexpr uint64_t kLeastLeapMs = 500;
// A logged lead may be off by this before it is logged again. It is less than the least leap.
constexpr uint64_t kLeadSlackMs = 250;

uint64_t excess(uint64_t a, uint64_t b) { return a - std::min(a, b); }

}  // namespace

MemberClocks::Reading MemberClocks::read() const {
  Reading reading{.stale_at = clock_.now() + kRefreshInterval, .logged_ms = group_.time().now_ms()};
  const auto times = read_clocks(Err::kEarly);
  if (times.size() >= majority()) reading.earliest_ms = times[times.size() - majority()];
  const uint64_t own_ms = to_unix_ms(clock_.wall());
  const uint64_t believed_ms = std::max(own_ms, reading.earliest_ms);
  const uint64_t furthest_ms = times.empty() ? 0 : times.back();
  if (times.size() == 2) reading.later_of_two_ms = furthest_ms;
  if (leap()) reading.earliest_ms = 0;
  absl::InlinedVector<uint64_t, 4> lags_ms;
  for (const PeerId member : replica_.members()) {
    if (member != transport_.self() && transport_.silence_of(member) >= kReadingLife) continue;
    reading.lead = std::max(reading.lead, transport_.clock_lead_over(member));
    const ClockDoubts doubts = transport_.clock_doubts_of(member);
    if (doubts.standing != ClockStanding::kStarting) lags_ms.push_back(doubts.most_lag.count());
  }
  // Of two clocks, the later one dates a hold.
  std::ranges::sort(lags_ms);
  if (!lags_ms.empty()) reading.lag_ms = lags_ms[(lags_ms.size() - 1) / 2];
  if (furthest_ms <= believed_ms + kMostUndisputedLeadMs && furthest_ms > own_ms) {
    reading.undisputed_ms = furthest_ms;
  }
  reading.is_disputed = furthest_ms > believed_ms + kMostUndisputedLeadMs || may_leap_unlogged();
  return reading;
}

uint64_t MemberClocks::furthest_after_jump_ms() const {
  uint64_t furthest_ms = 0;
  for (const PeerId member : replica_.members()) {
    const std::optional<uint64_t> told_ms = read_clock(member, Err::kLate);
    const std::chrono::milliseconds jump = transport_.clock_doubts_of(member).ignored_jump;
    if (told_ms && jump > 0ms) furthest_ms = std::max(furthest_ms, *told_ms + jump.count());
  }
  return furthest_ms;
}

// A member that is silent, or whose program tells of no jumps, may have made the same jump.
bool MemberClocks::may_leap_unlogged_beyond(uint64_t time_ms) const {
  const uint64_t limit_ms = time_ms + kLeastLeapMs;
  if (group_.level() >= kShiftedHolds || furthest_after_jump_ms() <= limit_ms) return false;
  const auto stays = [&](PeerId member) {
    const std::optional<uint64_t> told_ms = read_clock(member, Err::kLate);
    const ClockDoubts doubts = transport_.clock_doubts_of(member);
    return told_ms && doubts.are_told &&
           *told_ms + std::max(doubts.ignored_jump, 0ms).count() <= limit_ms;
  };
  return std::cmp_less(std::ranges::count_if(replica_.members(), stays), majority());
}

raft::ReadTicket MemberClocks::answered_by_all() const {
  raft::ReadTicket by_all = raft::ReadTicket::max();
  for (const PeerId member : replica_.members()) {
    if (transport_.silence_of(member) >= kReadingLife) continue;
    by_all = std::min(by_all, replica_.answered_by(member).value_or(by_all));
  }
  return by_all;
}

uint64_t MemberClocks::reached_by_majority_ms(Err side) const {
  const auto times = read_clocks(side);
  return times.size() >= majority() ? times[times.size() - majority()] : 0;
}

std::optional<Leap> MemberClocks::leap() const {
  if (!next_leap_end_ms() && group_.clock_leads().leads().empty()) return std::nullopt;
  const uint64_t to_ms = reached_by_majority_ms(Err::kEarly);
  const uint64_t from_ms = reached_by_majority_ms(Err::kEarlyWithoutLeaps);
  if (from_ms == 0 || to_ms <= from_ms + kLeastLeapMs) return std::nullopt;
  return Leap{from_unix_ms(from_ms), from_unix_ms(to_ms)};
}

std::pair<uint64_t, uint64_t> MemberClocks::rows_times_ms() const {
  const auto times = read_clocks(Err::kEarly);
  if (times.size() < majority()) return {};
  const std::optional<Leap> coming = leap();
  // Clocks that are behind the group's time may return at any moment.
  const uint64_t time_ms = std::max(
      group_.time().now_ms(), coming ? to_unix_ms(coming->from) : times[times.size() - majority()]);
  // A third clock outvotes a wrong one.
  if (times.size() != 2) return {0, time_ms};
  const auto without_leaps = read_clocks(Err::kEarlyWithoutLeaps);
  const uint64_t later_ms = without_leaps.empty() ? 0 : without_leaps.back();
  if (later_ms <= time_ms + kLeadSlackMs) return {0, time_ms};
  return {time_ms, later_ms};
}

bool MemberClocks::may_go_back() const {
  return std::ranges::any_of(replica_.members(), [&](PeerId member) {
    return transport_.clock_doubts_of(member).ignored_jump < 0ms;
  });
}

bool MemberClocks::have_passed_a_leap() const {
  const std::optional<uint64_t> end_ms = next_leap_end_ms();
  return end_ms && *end_ms <= earliest_ms();
}

std::vector<Leap> MemberClocks::leaps_of(PeerId member) const {
  std::vector<Leap> leaps = transport_.clock_doubts_of(member).leaps;
  const WallTime logged = from_unix_ms(group_.time().now_ms());
  // The group has logged the other clock's leap as a lead, so this one has made all of it since.
  for (Leap& leap : leaps) {
    const std::chrono::milliseconds length = leap.to - leap.from;
    // A leap that the group's time has passed counts only if the lead was measured at its end.
    const auto bears_it_out = [&](const pb::ClockLeads::Lead& lead) {
      return std::chrono::abs(length - std::chrono::milliseconds(lead.ms())) <= 1s &&
             (logged < leap.to || std::chrono::abs(from_unix_ms(lead.at_ms()) - leap.to) <= 1s);
    };
    if (leap.is_presumed && leap.from < logged &&
        std::ranges::any_of(group_.clock_leads().leads(), bears_it_out)) {
      leap = {logged, logged + length, /*is_presumed=*/true};
    }
  }
  std::erase_if(leaps, [&](const Leap& leap) {
    return leap.is_presumed && to_unix_ms(leap.from) + kLeastLeapMs < group_.time().now_ms();
  });
  return leaps;
}

std::optional<uint64_t> MemberClocks::next_leap_end_ms() const {
  if (group_.level() < kShiftedHolds) return std::nullopt;
  std::optional<uint64_t> next_ms;
  for (const PeerId member : replica_.members()) {
    for (const Leap& leap : leaps_of(member)) {
      const uint64_t end_ms = to_unix_ms(leap.to);
      if (end_ms > group_.time().now_ms()) next_ms = std::min(end_ms, next_ms.value_or(end_ms));
    }
  }
  return next_ms;
}

const pb::ClockLeads::Lead& MemberClocks::logged_lead(PeerId member) const {
  const auto& leads = group_.clock_leads().leads();
  const auto lead = std::ranges::find(leads, raw(member), &pb::ClockLeads::Lead::member);
  return lead == leads.end() ? pb::ClockLeads::Lead::default_instance() : *lead;
}

uint64_t MemberClocks::leapt_ms(PeerId member) const {
  uint64_t sum_ms = 0;
  for (const Leap& leap : leaps_of(member)) {
    const uint64_t from_ms = to_unix_ms(leap.from);
    if (from_ms >= logged_lead(member).at_ms()) sum_ms += excess(to_unix_ms(leap.to), from_ms);
  }
  return sum_ms;
}

uint64_t MemberClocks::skipped_ms(PeerId member, uint64_t told_ms) const {
  const uint64_t logged_ms = group_.time().now_ms();
  const uint64_t beyond_ms = excess(told_ms, logged_ms);
  uint64_t skipped = 0;
  for (const Leap& leap : leaps_of(member)) {
    const uint64_t length_ms =
        excess(std::min(told_ms, to_unix_ms(leap.to)), std::max(logged_ms, to_unix_ms(leap.from)));
    skipped += std::min(length_ms, beyond_ms - skipped);
  }
  // A clock that is not even half its lead beyond the logged time has been put right, unless it was
  // no further beyond when the lead was measured. The group's time then stands still, and the lead
  // is over clocks that are behind it.
  const uint64_t lead_ms = logged_lead(member).ms();
  const uint64_t at_ms = logged_lead(member).at_ms();
  const bool has_not_gone_back =
      logged_ms <= at_ms + kLeadSlackMs && at_ms <= told_ms + kLeadSlackMs;
  if (lead_ms == 0 || (beyond_ms < lead_ms / 2 && !has_not_gone_back)) return skipped;
  return std::clamp(lead_ms + leapt_ms(member), skipped, beyond_ms);
}

std::optional<pb::ClockLeads> MemberClocks::changed_leads(bool only_leaps) const {
  // Every home asks this often, so the usual answer reads no clock.
  const auto is_close = [&](PeerId member) {
    return std::chrono::abs(transport_.clock_lead_over(member)) <=
           std::chrono::milliseconds(kLeadSlackMs);
  };
  if (group_.clock_leads().leads().empty() && !next_leap_end_ms() &&
      std::ranges::all_of(replica_.members(), is_close)) {
    return std::nullopt;
  }
  const uint64_t early_ms = reached_by_majority_ms(Err::kEarly);
  if (group_.level() < kShiftedHolds || early_ms == 0) return std::nullopt;
  const uint64_t late_ms = reached_by_majority_ms(Err::kLatest);
  // Without a word from all, the earlier clocks may be the wrong ones.
  const size_t heard = read_clocks(Err::kEarly).size();
  const bool knows_majority = heard == replica_.members().size() && heard > 2 && !only_leaps;
  const uint64_t logged_ms = group_.time().now_ms();
  pb::ClockLeads wanted;
  bool has_changed = false;
  for (const PeerId member : replica_.members()) {
    pb::ClockLeads::Lead lead = logged_lead(member);
    if (const std::optional<uint64_t> told_ms = read_clock(member, Err::kEarly)) {
      uint64_t least_ms = excess(*told_ms, late_ms);
      if (!knows_majority) least_ms = std::min(least_ms, lead.ms() + leapt_ms(member));
      const uint64_t most_ms = excess(read_clock(member, Err::kLatest).value_or(0), early_ms);
      const bool has_grown = least_ms > std::max(lead.ms() + kLeadSlackMs, kLeastLeapMs);
      // A lead that was measured behind the logged time would pass for one that has been put right.
      const bool has_passed_a_standstill = lead.ms() != 0 && late_ms + kLeastLeapMs < logged_ms &&
                                           lead.at_ms() < logged_ms && logged_ms <= *told_ms;
      const bool has_shrunk = most_ms + kLeadSlackMs < lead.ms() && !only_leaps;
      if (has_grown || has_shrunk || has_passed_a_standstill) {
        has_changed = true;
        lead.set_member(raw(member));
        lead.set_ms(has_grown ? least_ms : has_shrunk ? most_ms : lead.ms() + leapt_ms(member));
        lead.set_at_ms(*told_ms);
      }
    }
    if (lead.ms() > kLeastLeapMs) *wanted.add_leads() = lead;
  }
  return has_changed ? std::optional(wanted) : std::nullopt;
}

uint64_t MemberClocks::latest_ms(Duration tolerance) const {
  const std::chrono::milliseconds lead = reading().lead;
  const WallTime own = clock_.wall() - (lead.count() > tolerance / 1ms ? lead : 0ms);
  return std::max({to_unix_ms(own), earliest_ms(), reading().undisputed_ms});
}

uint64_t MemberClocks::unsettled_ms(Duration most) const {
  const uint64_t later_ms = reading().later_of_two_ms;
  return later_ms <= earliest_ms() + most / 1ms ? later_ms : 0;
}

uint64_t MemberClocks::median_of(Err side) const {
  const auto times = read_clocks(side);
  const uint64_t own = to_unix_ms(clock_.wall());
  const uint64_t median = times.empty() ? own : times[times.size() / 2];
  if (own >= median && own - median <= kMostStalenessMs) return own;
  const bool is_own_wrong = own > median || median - own > kUsualStalenessMs;
  return is_own_wrong ? median + kUsualStalenessMs : median;
}

bool MemberClocks::are_fresh() const {
  size_t heard = 0;
  for (const PeerId member : replica_.members()) {
    if (member == transport_.self() || transport_.silence_of(member) < kUsualSilence) heard++;
  }
  return heard >= majority() && earliest_ms() != 0 && !leap();
}

// How far another's clock has got since its last packet is reckoned by this server's monotonic one,
// which may be off by the margin.
std::optional<uint64_t> MemberClocks::read_clock(PeerId member, Err side) const {
  const bool is_self = member == transport_.self();
  const Duration silence = is_self ? 0ns : transport_.silence_of(member);
  const std::optional<WallTime> time = transport_.wall_clock_of(member);
  if (!time || silence >= kReadingLife) return std::nullopt;
  // A lone member may never hear another clock.
  if (transport_.clock_doubts_of(member).standing == ClockStanding::kStarting &&
      replica_.members().size() > 1) {
    return std::nullopt;
  }
  const double margin = replica_.drift_margin();
  const auto doubt = std::chrono::round<std::chrono::milliseconds>(silence * margin / (1 - margin));
  switch (side) {
    case Err::kEarly:
      return to_unix_ms(*time - doubt);
    case Err::kEarlyWithoutLeaps:
      return to_unix_ms(*time - doubt) - skipped_ms(member, to_unix_ms(*time - doubt));
    case Err::kLatest:
      return to_unix_ms(std::max(*time, clock_.wall() - transport_.clock_lead_over(member)) +
                        doubt);
    case Err::kLateIfAnswering:
      // The word of a member that answers nothing may be from before a pause.
      if (!is_self && !replica_.answered_by(member)) return std::nullopt;
      break;
    case Err::kLate:
      break;
  }
  return to_unix_ms(silence < kUsualSilence ? *time : *time + doubt);
}

absl::InlinedVector<uint64_t, 4> MemberClocks::read_clocks(Err side) const {
  absl::InlinedVector<uint64_t, 4> times;
  for (const PeerId member : replica_.members()) {
    if (const std::optional<uint64_t> time_ms = read_clock(member, side)) times.push_back(*time_ms);
  }
  std::ranges::sort(times);
  return times;
}

}  // namespace roamtree::home
