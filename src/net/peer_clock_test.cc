#include "net/peer_clock.h"

#include <gtest/gtest.h>

namespace roamtree::net {
namespace {

struct LocalClock : Clock {
  Instant now() const override { return Instant{elapsed}; }
  WallTime wall() const override { return from_unix_ms(1'000'000'000'000) + elapsed; }

  std::chrono::milliseconds elapsed{};
};

class PeerClockTest : public testing::Test {
 protected:
  void hear(std::chrono::milliseconds error, ClockStanding standing) {
    pb::Packet packet;
    packet.set_wall_ms(to_unix_ms(local.wall() + error));
    packet.set_echoed_wall_ms(to_unix_ms(local.wall()));
    packet.set_clock_standing(static_cast<uint32_t>(standing));
    peer.read_stamps(packet, local.now(), local);
  }
  uint64_t echoed_skip_ms() const {
    pb::Packet packet;
    peer.add_echo(packet, local.now());
    return packet.skipped_at_restart_ms();
  }

  LocalClock local;
  PeerClock peer;
};

TEST_F(PeerClockTest, MeasuresWhatAPeersClockSkipsInAReboot) {
  hear(-30s, ClockStanding::kUnconfirmed);
  local.elapsed += 3s;
  hear(0s, ClockStanding::kStarting);
  EXPECT_EQ(echoed_skip_ms(), 30'000U);
  hear(0s, ClockStanding::kUnconfirmed);
  EXPECT_EQ(peer.doubts().leaps, (std::vector<Leap>{{local.wall() - 30s, local.wall()}}));
}

TEST_F(PeerClockTest, AnEchoOfAnEarlierProcessWhoseClockWasAheadIsNoAnswer) {
  pb::Packet packet;
  packet.set_wall_ms(to_unix_ms(local.wall() + 1h));
  packet.set_echoed_wall_ms(to_unix_ms(local.wall() + 1h));
  peer.read_stamps(packet, local.now(), local);
  EXPECT_LT(peer.last_echo(), local.wall());
}

TEST_F(PeerClockTest, ALongOutageIsNoLeap) {
  hear(0s, ClockStanding::kConfirmed);
  local.elapsed += 1h;
  hear(0s, ClockStanding::kStarting);
  EXPECT_EQ(echoed_skip_ms(), 0U);
  hear(0s, ClockStanding::kUnconfirmed);
  EXPECT_TRUE(peer.doubts().leaps.empty());
}

}  // namespace
}  // namespace roamtree::net
