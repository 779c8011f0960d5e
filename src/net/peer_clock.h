// What a server knows of another server's wall clock, and of the round trip to that server.
//
// Servers stamp each packet between them with their own wall clock, and echo the receiver's last
// stamp, advanced by the time for which they held it. The stamp gives the peer's time, and the age
// of the echo gives the round trip, so neither needs a message of its own.
#pragma once

#include <chrono>
#include <optional>

#include "base/clock.h"
#include "proto/packet.pb.h"

namespace roamtree::net {

// How far away another server is, as of its last packet.
struct Distance {
  Duration round_trip{};
  // That server's shortest round trip to any of its own peers.
  Duration its_nearest{};
};

class PeerClock {
 public:
  static void add_stamp(pb::Packet& packet, const Clock& local);
  // Learns from a stamped packet that came from the peer at `now`. `local` is this server's clock.
  void read_stamps(const pb::Packet& packet, Instant now, const Clock& local);
  // Echoes the peer's last stamp in a packet for it, if that stamp is recent.
  void add_echo(pb::Packet& packet, Instant now) const;

  // What the peer's wall clock says at `now`. Empty if its last stamp came long ago, or never.
  std::optional<WallTime> wall_at(Instant now) const;
  // As of its last stamp. A peer cannot know of a leap that its clock made while it rebooted, so
  // that is measured here.
  const ClockDoubts& doubts() const { return doubts_; }
  // How much the peer last said that this server's clock had skipped while it restarted.
  uint64_t local_skip_ms() const { return local_skip_ms_; }
  // This server's wall clock had passed this time when the peer last echoed it.
  WallTime last_echo() const { return last_echo_; }
  // A lower bound on how far this server's wall clock is ahead of the peer's.
  std::chrono::milliseconds local_lead() const { return local_lead_; }
  // Empty until the peer has echoed a stamp.
  std::optional<Distance> distance() const { return distance_; }

 private:
  struct Stamp {
    Instant at;
    WallTime wall;
  };

  void read_doubts(const pb::Packet& packet);
  std::optional<Leap> measure_restart() const;

  Instant heard_at_{};
  std::optional<WallTime> wall_when_heard_;
  ClockDoubts doubts_;
  // The most that the peer's clock can have said, when it was last heard and was not starting.
  // It comes from a round trip, so that a late packet cannot pass for a leap.
  std::optional<Stamp> last_counted_;
  std::optional<Leap> leap_at_restart_;
  uint64_t local_skip_ms_ = 0;
  WallTime last_echo_{};
  std::chrono::milliseconds local_lead_{};
  std::optional<Distance> distance_;
};

}  // namespace roamtree::net
