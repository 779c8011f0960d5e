#include "home/member_clocks.h"

#include <algorithm>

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

std::chrono::milliseconds jump_ahead(const ClockDoubts& doubts) {
  return std::max(doubts.ignored_jump, 0ms);
}

}  // namespace

MemberClocks::Reading MemberClocks::read() const {
  Reading reading{.stale_at = clock_.now() + kRefreshInterval};
  const auto times = read_clocks(Err::kEarly);
  if (times.size() >= majority()) reading.earliest_ms = times[times.size() - majority()];
  const uint64_t own_ms = to_unix_ms(clock_.wall());
  const uint64_t believed_ms = std::max(own_ms, reading.earliest_ms);
  const uint64_t furthest_ms = times.empty() ? 0 : times.back();
  std::chrono::milliseconds largest_jump = jump_ahead(clock_.doubts());
  for (const PeerId member : replica_.members()) {
    if (transport_.silence_of(member) >= kReadingLife) continue;
    reading.lead = std::max(reading.lead, transport_.clock_lead_over(member));
    largest_jump = std::max(largest_jump, jump_ahead(transport_.clock_doubts_of(member)));
  }
  if (furthest_ms <= believed_ms + kMostUndisputedLeadMs && furthest_ms > own_ms) {
    reading.undisputed_ms = furthest_ms;
  }
  reading.is_disputed = furthest_ms > believed_ms + kMostUndisputedLeadMs || largest_jump > 0ms;
  return reading;
}

raft::ReadTicket MemberClocks::answered_by_all() const {
  raft::ReadTicket by_all = raft::ReadTicket::max();
  for (const PeerId member : replica_.members()) {
    if (transport_.silence_of(member) >= kReadingLife) continue;
    by_all = std::min(by_all, replica_.answered_by(member).value_or(by_all));
  }
  return by_all;
}

uint64_t MemberClocks::latest_ms(Duration tolerance) const {
  const std::chrono::milliseconds lead = reading().lead;
  const WallTime own = clock_.wall() - (lead.count() > tolerance / 1ms ? lead : 0ms);
  return std::max({to_unix_ms(own), earliest_ms(), reading().undisputed_ms});
}

uint64_t MemberClocks::median_of(Err side) const {
  const auto times = read_clocks(side);
  const uint64_t own =
      to_unix_ms(clock_.wall() + (side == Err::kAfterJumps ? jump_ahead(clock_.doubts()) : 0ms));
  const uint64_t median = times.empty() ? own : times[times.size() / 2];
  if (own >= median && own - median <= kMostStalenessMs) return own;
  const bool is_own_wrong = own > median || median - own > kUsualStalenessMs;
  return is_own_wrong ? median + kUsualStalenessMs : median;
}

bool MemberClocks::are_fresh() const {
  const std::optional<WallTime> jump_at = clock_.doubts().recent_jump_at;
  size_t heard = 0;
  for (const PeerId member : replica_.members()) {
    const bool is_self = member == transport_.self();
    const Duration silence = is_self ? 0ns : transport_.silence_of(member);
    if (silence < kUsualSilence) heard++;
    if (jump_at && !is_self && silence < kReadingLife &&
        !transport_.has_answered_since(member, *jump_at)) {
      return false;
    }
  }
  return heard >= majority() && earliest_ms() != 0;
}

// How far another's clock has got since its last packet is reckoned by this server's monotonic one,
// which may be off by the margin.
absl::InlinedVector<uint64_t, 4> MemberClocks::read_clocks(Err side) const {
  absl::InlinedVector<uint64_t, 4> times;
  for (const PeerId member : replica_.members()) {
    const Duration silence = member == transport_.self() ? 0ns : transport_.silence_of(member);
    std::optional<WallTime> time = transport_.wall_clock_of(member);
    if (!time || silence >= kReadingLife) continue;
    const ClockDoubts doubts = transport_.clock_doubts_of(member);
    // A lone member may never hear another clock.
    if (doubts.standing == ClockStanding::kStarting && replica_.members().size() > 1) continue;
    if (side == Err::kAfterJumps) {
      // The word of a member that answers nothing may be from before a pause.
      if (member != transport_.self() && !replica_.answered_by(member)) continue;
      *time += jump_ahead(doubts);
    }
    const double margin = replica_.drift_margin();
    const auto doubt =
        std::chrono::round<std::chrono::milliseconds>(silence * margin / (1 - margin));
    if (side == Err::kEarly) {
      times.push_back(to_unix_ms(*time - doubt));
    } else {
      times.push_back(to_unix_ms(silence < kUsualSilence ? *time : *time + doubt));
    }
  }
  std::ranges::sort(times);
  return times;
}

}  // namespace roamtree::home
