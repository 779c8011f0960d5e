#include "client/lanes.h"

#include <gtest/gtest.h>

#include <utility>

namespace roamtree::client {
namespace {

constexpr GroupId kBusy{1};
constexpr GroupId kOther{2};

class LanesTest : public testing::Test {
 protected:
  LanesTest() : LanesTest({.first_width = 10, .least_width = 2, .surge = 1500ms}) {}
  explicit LanesTest(const LaneSettings& settings) : lanes_(settings) {}

  // Returns how many got a place.
  int send(int count) {
    int placed = 0;
    while (count-- > 0) placed += lanes_.enter(kBusy, {next_serial_++}, now_) ? 1 : 0;
    served_ += placed;
    return placed;
  }

  // Answers so many attempts, and returns how many calls leave the queue for their places.
  int answer(int count, bool congested) {
    while (count-- > 0) {
      lanes_.answered(kBusy, congested, now_);
      lanes_.leave(kBusy);
    }
    int placed = 0;
    while (const auto ticket = lanes_.next(now_)) {
      if (ticket->hopeless) {
        refused_++;
      } else {
        EXPECT_GT(ticket->serial, std::exchange(last_called_, ticket->serial));
        EXPECT_TRUE(lanes_.enter(kBusy, *ticket, now_));
        placed++;
      }
    }
    served_ += placed;
    return placed;
  }

  int queued() const { return static_cast<int>(next_serial_ - 1) - served_ - refused_; }

  void overload_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      out_ += send(20);
      out_ = answer(out_, true);
    }
  }

  void ease_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) out_ = answer(out_, false);
  }

  Lanes lanes_;
  Instant now_ = Instant{} + 1h;
  uint64_t next_serial_ = 1;
  uint64_t last_called_ = 0;
  int out_ = 0;
  int served_ = 0;
  int refused_ = 0;
};

TEST_F(LanesTest, ACallThatIsTriedAgainGoesBeforeLaterOnes) {
  send(100);
  EXPECT_FALSE(lanes_.enter(kBusy, {.serial = 3, .attempt = 2}, now_));
  lanes_.leave(kBusy);
  EXPECT_EQ(lanes_.next(now_).value().serial, 3);
}

TEST_F(LanesTest, AFullLaneHoldsUpNoOtherGroup) {
  EXPECT_EQ(send(100), 10);
  EXPECT_TRUE(lanes_.enter(kOther, {1000}, now_));
}

TEST_F(LanesTest, DoublesEachRoundTripWhileTheHomeKeepsUp) {
  send(1000);
  EXPECT_EQ(answer(10, false), 20);
  EXPECT_EQ(answer(20, false), 40);
}

TEST_F(LanesTest, NarrowsOnceForEachSpellOfCongestionAndNeverCloses) {
  send(1000);
  int out = answer(10, true);
  EXPECT_EQ(out, 7);
  for (int spell = 0; spell < 10; spell++) {
    now_ += 20ms;
    out = answer(out, true);
  }
  EXPECT_EQ(out, 2);
}

TEST_F(LanesTest, NarrowsWhileRelayedReadsAreAllLateButNotForADistantRelay) {
  send(1000);
  lanes_.note_relayed_read(150ms, now_);
  EXPECT_EQ(answer(10, false), 20);
  now_ += 150ms;
  lanes_.note_relayed_read(250ms, now_);
  EXPECT_EQ(answer(20, false), 14);
  now_ += 150ms;
  EXPECT_EQ(answer(14, false), 28);
}

TEST_F(LanesTest, GetsUsedToARelayThatHasMovedAway) {
  lanes_.note_relayed_read(2ms, now_);
  for (const Instant end = now_ + 30s; now_ < end; now_ += 10ms) {
    lanes_.note_relayed_read(100ms, now_);
  }
  send(1000);
  EXPECT_EQ(answer(10, false), 20);
}

TEST_F(LanesTest, WaitsOutASurgeButRefusesLastingOverload) {
  overload_for(1400ms);
  EXPECT_EQ(refused_, 0);
  overload_for(200ms);
  // The whole backlog goes, but for the calls of the last 20 ms, and the lane stays in use.
  for (int look = 0; look < 200; look++) {
    const int served = served_;
    overload_for(10ms);
    ASSERT_EQ(served_ - served, 2);
    ASSERT_EQ(queued(), 3 * 20 - 2);
  }
}

TEST_F(LanesTest, AGroupThatKeepsUpIsRefusedNothingWhileAnotherIsOverloaded) {
  overload_for(3s);
  for (int call = 0; call < 100; call++) lanes_.enter(kOther, {.serial = 1'000'000U + call}, now_);
  overload_for(50ms);
  lanes_.enter(kOther, {.serial = 2'000'000}, now_);
  answer(0, true);
  lanes_.answered(kOther, false, now_);
  lanes_.leave(kOther);
  const Lanes::Ticket ticket = lanes_.next(now_).value();
  EXPECT_EQ(ticket.serial, 1'000'010);
  EXPECT_FALSE(ticket.hopeless);
}

class UsualLanes : public LanesTest {
 protected:
  UsualLanes() : LanesTest(LaneSettings{}) {}
};

TEST_F(UsualLanes, WaitOutASurgeAgainFiveSecondsAfterALongOverload) {
  overload_for(30s);
  ASSERT_GT(refused_, 0);
  ease_for(5s);
  refused_ = 0;
  overload_for(2900ms);
  EXPECT_EQ(refused_, 0);
  overload_for(200ms);
  EXPECT_GT(refused_, 0);
}

TEST_F(LanesTest, AnOverloadThatPausesGetsNoSecondSurge) {
  overload_for(3s);
  ease_for(300ms);
  refused_ = 0;
  overload_for(100ms);
  EXPECT_GT(refused_, 0);

  ease_for(3s);
  refused_ = 0;
  overload_for(1400ms);
  EXPECT_EQ(refused_, 0);
}

TEST_F(LanesTest, ASurgeThatIsBeingGainedOnGetsLongerButNotForEver) {
  const auto trickle_for = [&](Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      out_ += send(2);
      out_ = answer(out_, true);
    }
  };
  overload_for(500ms);
  while (queued() > 400) out_ = answer(out_, true);
  trickle_for(2s);
  EXPECT_EQ(refused_, 0);
  trickle_for(1500ms);
  EXPECT_GT(refused_, 0);
}

class MostlyFlowing : public LanesTest {
 protected:
  // One call in twenty is for a group that cannot keep up.
  void struggle_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      for (int call = 0; call < 95; call++) {
        lanes_.enter(kOther, {.serial = 1'000'000}, now_);
        lanes_.leave(kOther);
      }
      out_ += send(5);
      out_ = answer(out_, true);
    }
  }
};

TEST_F(MostlyFlowing, OneHomesTroubleIsWaitedForLongerButNotForEver) {
  struggle_for(4s);
  EXPECT_EQ(refused_, 0);
  struggle_for(1s);
  EXPECT_GT(refused_, 0);
}

TEST_F(MostlyFlowing, OneHomesTroubleTakesNoTimeFromASurge) {
  struggle_for(2s);
  overload_for(1400ms);
  EXPECT_EQ(refused_, 0);
}

TEST_F(MostlyFlowing, RefusalsEndSoonAfterAnOverloadThoughOneHomeStillLags) {
  overload_for(30s);
  struggle_for(1200ms);
  refused_ = 0;
  struggle_for(3s);
  EXPECT_EQ(refused_, 0);
}

TEST_F(LanesTest, TheBacklogOfAnOutageGetsASurgesTimeToDrain) {
  send(1000);
  now_ += 5s;
  send(1);
  answer(10, true);
  EXPECT_EQ(refused_, 0);
}

TEST_F(LanesTest, ABurstThatHasEndedIsServedHoweverLongItTakes) {
  send(1000);
  int out = answer(10, true);
  for (int second = 0; second < 5; second++) {
    now_ += 1s;
    out = answer(out, true);
  }
  EXPECT_EQ(refused_, 0);
}

TEST_F(LanesTest, SoIsOneThatComesJustAfterAnOverload) {
  overload_for(3s);
  ease_for(200ms);
  refused_ = 0;
  out_ += send(1000);
  for (; out_ > 0; now_ += 10ms) out_ = answer(out_, true);
  EXPECT_EQ(refused_, 0);
}

TEST_F(LanesTest, AGroupThatIsAwayIsNotOverloaded) {
  send(1000);
  now_ += 5s;
  EXPECT_FALSE(lanes_.next(now_));
}

}  // namespace
}  // namespace roamtree::client
