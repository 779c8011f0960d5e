// What a server knows of another server's steady clock, and of the round trip to that server.
//
// Servers stamp each packet between them with their own steady clock (group/group_time.h), and echo
// the receiver's last stamp, advanced by the time for which they held it. The stamp gives the
// peer's time, and the age of the echo gives the round trip, so neither needs a message of its own.
#pragma once

#include <chrono>
#include <optional>

#include "base/clock.h"
#include "proto/packet.pb.h"

namespace roamtree::net {

// No two clocks that a packet tells of are further apart, so sums of a few cannot overflow.
inline constexpr int64_t kFarthestMs = int64_t{1} << 50;

// How far away another server is, as of its last packet.
struct Distance {
  Duration round_trip{};
  // That server's shortest round trip to any of its own peers.
  Duration its_nearest{};
};

// A server's steady clock, as another has last heard of it.
struct HeardClock {
  SteadyTime stamp;
  Instant heard_at{};
  // It is between these two ahead of the hearer's steady clock, however long the packets took.
  int64_t least_ahead_ms = 0;
  int64_t most_ahead_ms = 2 * kFarthestMs;
  // The round trip that gave the second began after the hearer's steady clock had said this.
  int64_t echoed_ms = 0;
  // How much longer that round trip seemed than one which ended before it began. The hearer's clock
  // may have skipped by as much.
  int64_t slowdown_ms = 0;
};

class PeerClock {
 public:
  static void add_stamp(pb::Packet& packet, const SteadyTime& local);
  // Learns from a packet that came from the peer at `now`. `local` is this server's clock.
  void read_stamps(const pb::Packet& packet, Instant now, const Clock& local);
  // Echoes the peer's last stamp in a packet for it, if that stamp is recent.
  void add_echo(pb::Packet& packet, Instant now) const;

  const std::optional<HeardClock>& heard() const { return heard_; }
  // What the peer's wall clock says at `now`. Empty if its last stamp came long ago, or never.
  std::optional<WallTime> wall_at(Instant now) const;
  // Empty until the peer has echoed a stamp.
  std::optional<Distance> distance() const { return distance_; }
  Instant measured_at() const { return measured_at_; }

 private:
  void note_stamp(const pb::Packet& packet, Instant now, int64_t local_ms);
  void note_slowdown(int64_t echoed_ms, int64_t local_ms);

  std::optional<HeardClock> heard_;
  std::optional<Distance> distance_;
  Instant measured_at_{};
  // The lengths of the last two round trips that did not overlap, and when the later ended.
  std::optional<int64_t> earlier_trip_ms_;
  std::optional<int64_t> later_trip_ms_;
  int64_t later_trip_ended_ms_ = 0;
};

}  // namespace roamtree::net
