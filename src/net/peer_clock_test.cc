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
  // Both times are relative to the local clock. An echo of zero is none.
  void hear(uint64_t id, int64_t stamp_ms, int64_t echo_ms) {
    pb::Packet packet;
    PeerClock::add_stamp(packet, {.id = id, .ms = local.steady().ms + stamp_ms});
    if (echo_ms != 0) packet.set_echoed_steady_ms(local.steady().ms + echo_ms);
    peer.read_stamps(packet, local.now(), local);
  }
  HeardClock heard() const { return peer.heard().value_or(HeardClock()); }

  LocalClock local;
  PeerClock peer;
};

TEST_F(PeerClockTest, ARoundTripBoundsThePeersClock) {
  hear(7, 5000, -40);
  EXPECT_EQ(heard().least_ahead_ms, 4999);
  EXPECT_EQ(heard().most_ahead_ms, 5041);
}

TEST_F(PeerClockTest, AnEchoOfAnEarlierClockThatWasAheadIsNoAnswer) {
  hear(7, 0, 3'600'000);
  EXPECT_EQ(heard().echoed_ms, 0);
}

TEST_F(PeerClockTest, NoRoundTripFromBeforeARebootBoundsTheNewClock) {
  hear(7, 0, -1);
  hear(8, -30'000, 0);
  EXPECT_EQ(heard().least_ahead_ms, -30'001);
  EXPECT_EQ(heard().echoed_ms, 0);
}

// The local clock has stood still for 300 ms in between.
TEST_F(PeerClockTest, NorOneFromBeforeAPause) {
  hear(7, 0, -1);
  hear(7, 300, 0);
  EXPECT_LE(heard().least_ahead_ms, heard().most_ahead_ms);
}

TEST_F(PeerClockTest, AnOvertakenStampIsIgnoredButAClockThatStaysEarlierIsNot) {
  hear(7, 0, 0);
  hear(7, -5000, 0);
  EXPECT_EQ(heard().least_ahead_ms, -1);
  local.elapsed += 1s;
  hear(7, -5000, 0);
  EXPECT_EQ(heard().least_ahead_ms, -5001);
}

}  // namespace
}  // namespace roamtree::net
