#include "net/peer_clock.h"

#include <algorithm>
#include <utility>

namespace roamtree::net {
namespace {

// How long a stamp is believed. Replicas of one group hear each other far more often than this.
constexpr Duration kStampLife = 10s;
// Longer than a heartbeat. An older stamp is not echoed, since clocks that drift would blur it.
constexpr Duration kEchoLife = 100ms;
// For this long a stamp is not replaced by an earlier one, which it has overtaken. A clock that
// stays earlier has gone back with its whole machine, to a snapshot.
constexpr Duration kLongestOvertaking = 1s;
// Stamps and echoes are rounded down.
constexpr int64_t kRoundingMs = 1;

int64_t bounded(uint64_t ms) { return static_cast<int64_t>(std::min<uint64_t>(ms, kFarthestMs)); }

}  // namespace

void PeerClock::add_stamp(pb::Packet& packet, const SteadyTime& local) {
  packet.set_steady_ms(local.ms);
  packet.set_steady_id(local.id);
  packet.set_wall_lead_ms(local.wall_lead_ms);
  packet.set_wall_is_synchronised(local.is_synchronised);
}

void PeerClock::read_stamps(const pb::Packet& packet, Instant now, const Clock& local) {
  // A packet to a client has no stamp, and tells only how far the server is from its peers.
  if (packet.steady_ms() == 0) {
    distance_ = {.its_nearest = packet.nearest_ms() * 1ms};
    return;
  }
  const int64_t local_ms = local.steady().ms;
  // An overtaken packet tells nothing new.
  if (heard_ && heard_->stamp.id == packet.steady_id() &&
      bounded(packet.steady_ms()) < heard_->stamp.ms &&
      now - heard_->heard_at < kLongestOvertaking) {
    return;
  }
  note_stamp(packet, now, local_ms);
  const int64_t echoed_ms = bounded(packet.echoed_steady_ms());
  // An echo of a time that is yet to come is of an earlier steady clock.
  if (echoed_ms == 0 || echoed_ms > local_ms + kEchoLife / 1ms) return;
  measured_at_ = now;
  heard_->echoed_ms = echoed_ms;
  heard_->most_ahead_ms = heard_->stamp.ms - echoed_ms + kRoundingMs;
  note_slowdown(echoed_ms, local_ms);
  distance_ = {std::clamp<int64_t>(local_ms - echoed_ms, 0, kStampLife / 1ms) * 1ms,
               packet.nearest_ms() * 1ms};
}

void PeerClock::note_slowdown(int64_t echoed_ms, int64_t local_ms) {
  const int64_t trip_ms = std::max<int64_t>(local_ms - echoed_ms, 0);
  if (echoed_ms >= later_trip_ended_ms_) {
    earlier_trip_ms_ = std::exchange(later_trip_ms_, trip_ms);
    later_trip_ended_ms_ = local_ms;
  }
  heard_->slowdown_ms = std::max<int64_t>(trip_ms - earlier_trip_ms_.value_or(trip_ms), 0);
}

// An earlier round trip is forgotten, since this machine may have been paused with its clocks.
void PeerClock::note_stamp(const pb::Packet& packet, Instant now, int64_t local_ms) {
  const SteadyTime stamp{packet.steady_id(), bounded(packet.steady_ms()),
                         std::clamp<int64_t>(packet.wall_lead_ms(), -kFarthestMs, kFarthestMs),
                         packet.wall_is_synchronised()};
  heard_.emplace();
  heard_->stamp = stamp;
  heard_->heard_at = now;
  heard_->least_ahead_ms = stamp.ms - local_ms - kRoundingMs;
}

void PeerClock::add_echo(pb::Packet& packet, Instant now) const {
  if (heard_ && now - heard_->heard_at <= kEchoLife) {
    packet.set_echoed_steady_ms(heard_->stamp.ms + (now - heard_->heard_at) / 1ms);
  }
}

std::optional<WallTime> PeerClock::wall_at(Instant now) const {
  if (!heard_ || now - heard_->heard_at > kStampLife) return std::nullopt;
  const SteadyTime& stamp = heard_->stamp;
  return WallTime((stamp.ms + stamp.wall_lead_ms + (now - heard_->heard_at) / 1ms) * 1ms);
}

}  // namespace roamtree::net
