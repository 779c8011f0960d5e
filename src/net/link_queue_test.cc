#include "net/link_queue.h"

#include <gtest/gtest.h>

namespace roamtree::net {
namespace {

class LinkQueueTest : public testing::Test {
 protected:
  void hear(Duration round_trip) { queue.note_round_trip(round_trip, /*usual=*/1ms, now); }
  void hear_standing_queue(Duration round_trip) {
    for (int packet = 0; packet < 4; packet++) {
      now += 50ms;
      hear(round_trip);
    }
  }
  bool refuses(size_t unread_bytes, size_t owed_bytes = 0, size_t shares = 1) const {
    return queue.is_too_long(unread_bytes, owed_bytes, shares, now);
  }

  LinkQueue queue;
  Instant now = Instant{} + 1h;
};

TEST_F(LinkQueueTest, TheLateEchoesThatAStalledServerReadsAreNoQueue) {
  for (Duration late = 500ms; late > 0ms; late -= 5ms) {
    now += 200us;
    hear(late);
    EXPECT_FALSE(refuses(0, 1 << 20));
  }
}

TEST_F(LinkQueueTest, AQueueStandsOnceRoundTripsHaveStayedLong) {
  hear_standing_queue(250ms);
  EXPECT_TRUE(refuses(0, 0, 2));
  EXPECT_FALSE(refuses(0, 0, 3));
  hear(2ms);
  EXPECT_FALSE(refuses(0));
}

TEST_F(LinkQueueTest, AStandingQueueIsForgottenOnceItWouldHaveDrained) {
  hear_standing_queue(250ms);
  now += 250ms;
  EXPECT_FALSE(refuses(0));
}

TEST_F(LinkQueueTest, ABurstMayBeLargeUnlessTheLinkHasLatelyHadAQueue) {
  EXPECT_FALSE(refuses(1 << 20, 1 << 20));
  EXPECT_TRUE(refuses(1 << 20, 2 << 20));
  hear_standing_queue(250ms);
  hear(2ms);
  EXPECT_TRUE(refuses(0, 600 << 10, 2));
  EXPECT_FALSE(refuses(0, 600 << 10, 3));
  now += 1min;
  EXPECT_FALSE(refuses(0, 600 << 10));
}

TEST_F(LinkQueueTest, APacketNoLargerThanTheLinkHasBeenCarryingIsNoQueue) {
  hear_standing_queue(250ms);
  hear(2ms);
  EXPECT_TRUE(refuses(0, 1 << 20));
  for (int turn = 0; turn < 20; turn++) {
    now += 5ms;
    queue.note_sent(200 << 10, now);
  }
  EXPECT_FALSE(refuses(0, 1 << 20));
  EXPECT_TRUE(refuses(300 << 10));
  EXPECT_TRUE(refuses(0, 3 << 20));
}

}  // namespace
}  // namespace roamtree::net
