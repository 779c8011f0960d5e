#include "net/peer_clock.h"

#include <algorithm>

#include "base/features.h"

namespace roamtree::net {
namespace {

// How long a stamp is believed. Replicas of one group hear each other far more often than this.
constexpr Duration kStampLife = 10s;
// Longer than a heartbeat. An older stamp is not echoed, since clocks that drift would blur it.
constexpr Duration kEchoLife = 100ms;
// A peer's clock may drift by one part in this many, and step by a second, across its restart.
constexpr int kDriftDivisor = 8;
constexpr Duration kLargestStep = 1s;
// A peer's word on a jump is cut to this, so that sums of times cannot overflow.
constexpr std::chrono::milliseconds kLargestJump = std::chrono::years(1000);

}  // namespace

void PeerClock::add_stamp(pb::Packet& packet, const Clock& local) {
  packet.set_wall_ms(to_unix_ms(local.wall()));
  const ClockDoubts doubts = local.doubts();
  packet.clear_leaps_ms();
  uint32_t presumed = 0;
  for (const Leap& leap : doubts.leaps) {
    presumed |= uint32_t{leap.is_presumed} << (packet.leaps_ms_size() / 2);
    packet.add_leaps_ms(to_unix_ms(leap.from));
    packet.add_leaps_ms(to_unix_ms(leap.to));
  }
  packet.set_presumed_leaps(presumed);
  packet.set_ignored_jump_ms(doubts.ignored_jump.count());
  packet.set_clock_lag_ms(doubts.most_lag.count());
  packet.set_clock_standing(static_cast<uint32_t>(doubts.standing));
}

void PeerClock::read_stamps(const pb::Packet& packet, Instant now, const Clock& local) {
  // A packet to a client has no stamp, and tells only how far the server is from its peers.
  if (packet.wall_ms() == 0) {
    distance_ = {.its_nearest = packet.nearest_ms() * 1ms};
    return;
  }
  heard_at_ = now;
  wall_when_heard_ = from_unix_ms(packet.wall_ms());
  read_doubts(packet);
  if (packet.echoed_wall_ms() == 0) return;
  const uint64_t now_ms = to_unix_ms(local.wall());
  // An echo of a time that is yet to come is of an earlier process, or from before a step back.
  if (packet.echoed_wall_ms() > now_ms + kEchoLife / 1ms) return;
  local_skip_ms_ = packet.skipped_at_restart_ms();
  last_echo_ = from_unix_ms(packet.echoed_wall_ms());
  // When the peer read its clock, this server's clock had already passed the echo.
  local_lead_ = last_echo_ - *wall_when_heard_;
  if (doubts_.standing != ClockStanding::kStarting) {
    last_counted_ = {now, from_unix_ms(now_ms - local_lead_.count())};
  }
  const uint64_t age_ms = now_ms - std::min(now_ms, packet.echoed_wall_ms());
  distance_ = {std::min<uint64_t>(age_ms, kStampLife / 1ms) * 1ms, packet.nearest_ms() * 1ms};
}

void PeerClock::read_doubts(const pb::Packet& packet) {
  const bool was_starting = doubts_.standing == ClockStanding::kStarting;
  doubts_.standing = static_cast<ClockStanding>(
      std::min(packet.clock_standing(), static_cast<uint32_t>(ClockStanding::kStarting)));
  doubts_.ignored_jump =
      std::clamp(std::chrono::milliseconds(packet.ignored_jump_ms()), -kLargestJump, kLargestJump);
  doubts_.most_lag = std::chrono::milliseconds(packet.clock_lag_ms());
  doubts_.are_told = FeatureLevel{packet.feature_level()} >= kShiftedHolds;
  if (was_starting && doubts_.standing != ClockStanding::kStarting) {
    if (const std::optional<Leap> leap = measure_restart()) leap_at_restart_ = leap;
  }
  // A clock that has gone back again has skipped nothing.
  if (leap_at_restart_ &&
      packet.wall_ms() < to_unix_ms(leap_at_restart_->to) - kLargestStep / 1ms) {
    leap_at_restart_.reset();
  }
  doubts_.leaps.clear();
  const int count = std::min<int>(packet.leaps_ms_size() / 2, kMostLeaps);
  for (int index = 0; index < count; index++) {
    doubts_.leaps.push_back({from_unix_ms(packet.leaps_ms(2 * index)),
                             from_unix_ms(packet.leaps_ms(2 * index + 1)),
                             (packet.presumed_leaps() >> index & 1) != 0});
  }
  // The peer may tell of that leap itself.
  const auto is_that_leap = [&](const Leap& told) {
    return told.from < leap_at_restart_->to && told.to > leap_at_restart_->from;
  };
  if (leap_at_restart_ && std::ranges::none_of(doubts_.leaps, is_that_leap)) {
    doubts_.leaps.insert(doubts_.leaps.begin(), *leap_at_restart_);
  }
}

std::optional<Leap> PeerClock::measure_restart() const {
  if (!last_counted_) return std::nullopt;
  const auto gap = std::chrono::round<std::chrono::milliseconds>(heard_at_ - last_counted_->at);
  // In unsigned numbers, since the peer may say anything.
  const uint64_t expected_ms = to_unix_ms(last_counted_->wall) + gap.count();
  const uint64_t slack_ms = (kLargestStep + gap / kDriftDivisor) / 1ms;
  if (to_unix_ms(*wall_when_heard_) <= expected_ms + slack_ms) return std::nullopt;
  return Leap{from_unix_ms(expected_ms), *wall_when_heard_};
}

void PeerClock::add_echo(pb::Packet& packet, Instant now) const {
  if (wall_when_heard_ && now - heard_at_ <= kEchoLife) {
    packet.set_echoed_wall_ms(to_unix_ms(*wall_at(now)));
    const std::optional<Leap> leap =
        doubts_.standing == ClockStanding::kStarting ? measure_restart() : std::nullopt;
    packet.set_skipped_at_restart_ms(leap ? to_unix_ms(leap->to) - to_unix_ms(leap->from) : 0);
  }
}

std::optional<WallTime> PeerClock::wall_at(Instant now) const {
  const Duration age = now - heard_at_;
  if (!wall_when_heard_ || age > kStampLife) return std::nullopt;
  return *wall_when_heard_ + std::chrono::duration_cast<std::chrono::milliseconds>(age);
}

}  // namespace roamtree::net
