#include "home/member_clocks.h"

#include <algorithm>

namespace roamtree::home {
namespace {

// A reading is reused for this long, which spares each write the reading of three clocks.
constexpr Duration kRefreshInterval = 5ms;
// Below the feature level kAnchoredTime nothing mends a vote that strays. So one that is further
// ahead than this keeps no operation waiting, and dates no hold if it is outvoted.
constexpr uint64_t kMostUnanchoredLeadMs = 1000;

uint64_t as_time_ms(int64_t ms) { return std::clamp<int64_t>(ms, 0, kLatestExpiryMs); }

// The clocks of release 0.4.0 can jump, so they may not take the time far beyond the home's.
bool may_have_leapt(const HeardMembers& members, uint64_t time_ms, int64_t own_ms) {
  const auto is_old = [](const HeardMember& member) { return member.clock.stamp.id == 0; };
  return time_ms > as_time_ms(own_ms) + kMostUnanchoredLeadMs &&
         std::ranges::any_of(members, is_old);
}

}  // namespace

HeardMembers MemberClocks::heard() const {
  const Instant since = std::max(term_began_at_, clock_.now() - kVoteLife);
  HeardMembers heard;
  for (const PeerId member : replica_.members()) {
    const std::optional<net::HeardClock> clock = transport_.clock_of(member);
    // The clock of an older program may have made a jump that the group has not allowed for.
    if (clock && clock->heard_at >= since && clock->leapt_to_ms <= group_.time().now_ms()) {
      heard.push_back({member, *clock});
    }
  }
  return heard;
}

std::optional<SteadyTime> MemberClocks::steady_time_at(PeerId member, uint64_t time_ms) const {
  const pb::Timekeeping* logged = group_.time().timekeeping();
  if (logged == nullptr || earliest_ms() == 0) return std::nullopt;
  const pb::Timekeeping::Anchor* anchor = find_anchor(member, *logged);
  if (anchor == nullptr) return std::nullopt;
  return SteadyTime{.id = anchor->steady_id(),
                    .ms = static_cast<int64_t>(time_ms) - anchor->offset_ms()};
}

MemberClocks::Reading MemberClocks::read() const {
  HeardMembers members = heard();
  const Instant now = clock_.now();
  Reading reading{.stale_at = now + kRefreshInterval, .own_ms = clock_.steady().ms};
  // The home's own vote is this one reading, with nothing added. The process may stall between any
  // two readings, and a sum of several could count that time twice.
  for (auto& [id, clock] : members) {
    if (id != transport_.self()) continue;
    clock.stamp.ms = reading.own_ms;
    clock.heard_at = now;
  }
  const Votes votes = votes_of(members);
  const bool is_anchored = group_.level() >= kAnchoredTime;
  // A new group takes its first time from its anchors, since a steady clock may say anything.
  const bool has_time = is_anchored ? group_.time().timekeeping() != nullptr : group_.has_begun();
  if (!has_time || !votes.has_majority()) return reading;

  // How far another's clock has got since its last packet is reckoned by this server's.
  const auto time_of = [&](const Votes::Vote& vote, double rate) {
    const Duration silence = now - vote.clock->heard_at;
    return vote.clock->stamp.ms + vote.offset_ms + static_cast<int64_t>(silence * rate / 1ms);
  };
  const double least_rate = 1 - replica_.drift_margin();
  reading.earliest_ms = as_time_ms(
      votes.reached_by_most([&](const Votes::Vote& vote) { return time_of(vote, least_rate); }));
  if (!is_anchored && may_have_leapt(members, reading.earliest_ms, reading.own_ms)) {
    reading.earliest_ms = 0;
    return reading;
  }
  const uint64_t limit_ms = is_anchored ? UINT64_MAX : reading.earliest_ms + kMostUnanchoredLeadMs;
  reading.latest_ms = 0;
  for (const Votes::Vote& vote : votes.all()) {
    const uint64_t vote_ms = as_time_ms(time_of(vote, 1));
    if (vote_ms <= limit_ms) reading.latest_ms = std::max(reading.latest_ms, vote_ms);
    if (vote_ms <= limit_ms || votes.all().size() == votes.majority()) {
      reading.latest_vote_ms = std::max(reading.latest_vote_ms, vote_ms);
    }
  }
  // Nor does anything lift votes that are behind the group's time. They might catch up at a stroke.
  if (is_anchored || group_.time().now_ms() <= limit_ms) reading.margin_ms = margin_ms(votes);
  return reading;
}

// After an outage, the time may be taken to be that of synchronised clocks less their logged lead.
std::optional<uint64_t> MemberClocks::margin_ms(const Votes& votes) const {
  const pb::Timekeeping* logged = group_.time().timekeeping();
  if (logged == nullptr || !logged->has_synchronised_lead_ms()) return 0;
  const std::optional<int64_t> lead_ms = votes.synchronised_lead_ms();
  if (!lead_ms || *lead_ms > logged->synchronised_lead_ms() + kClockToleranceMs)
    return std::nullopt;
  return std::max<int64_t>(*lead_ms - logged->synchronised_lead_ms(), 0);
}

uint64_t MemberClocks::since_reading_ms() const {
  const int64_t then_ms = reading().own_ms;
  return clock_.steady().ms - then_ms;
}

std::optional<uint64_t> MemberClocks::hold_start_ms() const {
  if (!reading().margin_ms) return std::nullopt;
  return reading().latest_vote_ms + since_reading_ms() + *reading().margin_ms;
}

}  // namespace roamtree::home
