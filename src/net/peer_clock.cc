#include "net/peer_clock.h"

#include <algorithm>

namespace roamtree::net {
namespace {

// How long a stamp is believed. Replicas of one group hear each other far more often than this.
constexpr Duration kStampLife = 10s;
// Longer than a heartbeat. An older stamp is not echoed, since clocks that drift would blur it.
constexpr Duration kEchoLife = 100ms;
// A peer's word on a jump is cut to this, so that sums of times cannot overflow.
constexpr std::chrono::milliseconds kLargestJump = std::chrono::years(1000);

}  // namespace

void PeerClock::add_stamp(pb::Packet& packet, const Clock& local) {
  packet.set_wall_ms(to_unix_ms(local.wall()));
  const ClockDoubts doubts = local.doubts();
  packet.set_ignored_jump_ms(doubts.ignored_jump.count());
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
  doubts_.ignored_jump =
      std::clamp(std::chrono::milliseconds(packet.ignored_jump_ms()), -kLargestJump, kLargestJump);
  doubts_.standing = static_cast<ClockStanding>(
      std::min(packet.clock_standing(), static_cast<uint32_t>(ClockStanding::kStarting)));
  if (packet.echoed_wall_ms() == 0) return;
  last_echo_ = from_unix_ms(packet.echoed_wall_ms());
  // When the peer read its clock, this server's clock had already passed the echo.
  local_lead_ = last_echo_ - *wall_when_heard_;
  const uint64_t now_ms = to_unix_ms(local.wall());
  const uint64_t age_ms = now_ms - std::min(now_ms, packet.echoed_wall_ms());
  distance_ = {std::min<uint64_t>(age_ms, kStampLife / 1ms) * 1ms, packet.nearest_ms() * 1ms};
}

void PeerClock::add_echo(pb::Packet& packet, Instant now) const {
  if (wall_when_heard_ && now - heard_at_ <= kEchoLife) {
    packet.set_echoed_wall_ms(to_unix_ms(*wall_at(now)));
  }
}

std::optional<WallTime> PeerClock::wall_at(Instant now) const {
  const Duration age = now - heard_at_;
  if (!wall_when_heard_ || age > kStampLife) return std::nullopt;
  return *wall_when_heard_ + std::chrono::duration_cast<std::chrono::milliseconds>(age);
}

}  // namespace roamtree::net
