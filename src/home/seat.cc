#include "home/seat.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// Spares each write the reading of three clocks.
constexpr Duration kTimeLife = 5ms;
// Many heartbeats. A member that died with a wrong clock must not second another that goes wrong.
constexpr Duration kVoiceLife = 1s;
// Between heartbeats. Doubting such readings would lengthen every hold.
constexpr Duration kUsualSilence = 100ms;
// The others' clocks are known only as of their packets' departure. A home whose own is further
// ahead of theirs than any packet is late takes its own to be wrong.
constexpr uint64_t kMostStalenessMs = 5000;
// A hold that must be dated by the others' clocks alone is given this much more.
constexpr uint64_t kUsualStalenessMs = 20;

}  // namespace

std::optional<replica::LogIndex> Seat::propose(pb::Command& command) {
  if (!is_held()) return std::nullopt;
  command.set_time_ms(majority_time_ms());
  using enum raft::EntryKind;
  return replica.propose(command.SerializeAsString(),
                         command.has_feature_level() ? kUpgrade : kCommand);
}

pb::Reply& Seat::answer(const pb::Continuation& continuation, const Holding& holding) {
  pb::Reply& reply = context.walker.answer(continuation);
  reply.set_congested(context.congested);
  if (context.load.crowded && walk::policy_of(continuation) == Policy::kAdaptive) {
    reply.set_crowded_group(raw(group.id()));
  }
  if (!continuation.detoured()) return reply;
  describe_leader(replica, *reply.mutable_leader());
  if (group.id() != kTopGroup) {
    *reply.mutable_route() = walk::make_route(holding.branch.range, {group.id(), holding.epoch});
  }
  return reply;
}

uint64_t Seat::majority_time_ms() {
  const Instant now = context.clock.now();
  if (now < time_expires_) return time_ms_;
  const auto times = read_clocks(Err::kEarly);
  time_ms_ = times.size() < majority() ? 0 : times[times.size() - majority()];
  time_expires_ = now + kTimeLife;
  return time_ms_;
}

uint64_t Seat::ttl_start_ms() const {
  if (planted(Bug::kCountTtlFromGroupTime)) return 0;
  const auto times = read_clocks(Err::kLate);
  const uint64_t own = to_unix_ms(context.clock.wall());
  const uint64_t median = times.empty() ? own : times[times.size() / 2];
  if (own >= median && own - median <= kMostStalenessMs) return own;
  const bool is_own_wrong = own > median || median - own > kUsualStalenessMs;
  return is_own_wrong ? median + kUsualStalenessMs : median;
}

bool Seat::knows_the_time() const {
  const net::Mailroom& mailroom = context.mailroom;
  const size_t heard = std::ranges::count_if(replica.members(), [&](PeerId member) {
    return member == mailroom.self() || mailroom.silence_of(member) < kUsualSilence;
  });
  return heard >= majority();
}

// How far another's clock has got since its last packet is reckoned by this server's monotonic one,
// which may be off by the margin.
absl::InlinedVector<uint64_t, 4> Seat::read_clocks(Err side) const {
  const net::Mailroom& mailroom = context.mailroom;
  absl::InlinedVector<uint64_t, 4> times;
  for (const PeerId member : replica.members()) {
    const Duration silence = member == mailroom.self() ? 0ns : mailroom.silence_of(member);
    const std::optional<WallTime> time = mailroom.wall_clock_of(member);
    if (!time || silence >= kVoiceLife) continue;
    const double margin = replica.drift_margin();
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
