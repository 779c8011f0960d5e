#include "home/time/member_clocks.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// A reading is reused for this long, which spares each write the reading of three clocks.
constexpr Duration kRefreshInterval = 5ms;
// No hold is dated by a vote that is further ahead. One that only drifts is anchored sooner.
constexpr int64_t kMostDatingLeadMs = 2 * kClockToleranceMs;
// No vote bears another out for longer than this after it was heard. It is over a heartbeat.
constexpr Duration kLongestSupport = 100ms;

uint64_t as_time_ms(int64_t ms) { return std::clamp<int64_t>(ms, 0, kLatestExpiryMs); }

// How far another's clock has got since its last packet is reckoned by this server's.
int64_t time_of(const Votes::Vote& vote, Instant now, double rate = 1) {
  const Duration silence = now - vote.clock->heard_at;
  return vote.clock->stamp.ms + vote.offset_ms + static_cast<int64_t>(silence * rate / 1ms);
}

// The most by which a majority of the votes can be ahead of the home's steady clock. That clock may
// have skipped since a vote was heard, and would then seem to be borne out by it. So no vote is
// advanced by more than the youngest votes that make a majority. A skip during a round trip looks
// like a slow packet, so a vote gets the benefit of a longer round trip only if that recurs.
int64_t most_supported_ms(const Votes& votes, Instant now) {
  const auto silence_ms = [&](const Votes::Vote& vote) {
    return (now - vote.clock->heard_at) / 1ms;
  };
  const int64_t believed_ms = std::min<int64_t>(
      -votes.reached_by_most([&](const Votes::Vote& vote) { return -silence_ms(vote); }),
      kLongestSupport / 1ms);
  return votes.reached_by_most([&](const Votes::Vote& vote) {
    return vote.most_ahead_ms() - vote.clock->slowdown_ms -
           std::max<int64_t>(silence_ms(vote) - believed_ms, 0);
  });
}

}  // namespace

HeardMembers MemberClocks::heard() const {
  const Instant since = std::max(term_began_at_, clock_.now() - kVoteLife);
  HeardMembers heard;
  for (const PeerId member : replica_.members()) {
    const std::optional<net::HeardClock> clock = transport_.clock_of(member);
    if (!clock || clock->heard_at < since) continue;
    heard.push_back({member, *clock});
  }
  return heard;
}

std::optional<SteadyTime> MemberClocks::steady_time_at(PeerId member, uint64_t time_ms) const {
  const pb::Timekeeping* logged = timekeeping();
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
  // A new group takes its first time from its anchors, since a steady clock may say anything.
  const bool has_time = timekeeping() != nullptr || group_.time().now_ms() != 0;
  if (!has_time || !votes.has_majority()) return reading;

  const auto reached_at_rate = [&](double rate) {
    const uint64_t reached_ms = as_time_ms(
        votes.reached_by_most([&](const Votes::Vote& vote) { return time_of(vote, now, rate); }));
    return reached_ms - group_.hold_shift().due_ms(reached_ms);
  };
  reading.attested_ms = reached_at_rate(0);
  reading.earliest_ms = reached_at_rate(1 - replica_.drift_margin());
  reading.latest_ms = 0;
  for (const Votes::Vote& vote : votes.all()) {
    reading.latest_ms = std::max(reading.latest_ms, as_time_ms(time_of(vote, now)));
  }
  reading.hold_start_ms = date_for_holds(votes, now);
  return reading;
}

// After an outage the time may be taken to be that of synchronised clocks less their logged lead.
// So a vote that has fallen behind that counts as if it had not.
std::optional<uint64_t> MemberClocks::date_for_holds(const Votes& votes, Instant now) const {
  int64_t logged_lead_ms = 0;
  int64_t most_lag_ms = 0;
  if (timekeeping() != nullptr && timekeeping()->has_synchronised_lead_ms()) {
    logged_lead_ms = timekeeping()->synchronised_lead_ms();
    const std::optional<int64_t> lead_ms = votes.synchronised_lead_ms();
    if (!lead_ms || *lead_ms > logged_lead_ms + kClockToleranceMs) return std::nullopt;
    most_lag_ms = std::max<int64_t>(*lead_ms - logged_lead_ms, 0);
  }
  const int64_t most_ms = most_supported_ms(votes, now);
  uint64_t date_ms = 0;
  for (const Votes::Vote& vote : votes.all()) {
    if (vote.least_ahead_ms() <= most_ms + kMostDatingLeadMs) {
      const int64_t lag_ms =
          std::clamp<int64_t>(vote.wall_lead_ms() - logged_lead_ms, 0, most_lag_ms);
      date_ms = std::max(date_ms, as_time_ms(time_of(vote, now) + lag_ms));
    } else if (vote.member == transport_.self() || replica_.answered_by(vote.member)) {
      RT_REACHED("time: no hold could be dated until a vote had been anchored");
      return std::nullopt;
    }
  }
  return date_ms;
}

uint64_t MemberClocks::since_reading_ms() const {
  const int64_t then_ms = reading().own_ms;
  if (!shares_readings_) return clock_.steady().ms - then_ms;
  if (shared_own_ms_ < then_ms) shared_own_ms_ = clock_.steady().ms;
  return *shared_own_ms_ - then_ms;
}

std::optional<uint64_t> MemberClocks::hold_start_ms() const {
  const std::optional<uint64_t> start_ms = reading().hold_start_ms;
  return start_ms ? std::optional(*start_ms + since_reading_ms()) : std::nullopt;
}

}  // namespace roamtree::home
