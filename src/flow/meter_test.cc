#include "flow/meter.h"

#include <gtest/gtest.h>

#include "flow/path.h"

namespace roamtree::flow {
namespace {

// A process whose clock moves only as the test says.
class Loop : public Clock {
 public:
  Instant now() const override { return now_; }
  WallTime wall() const override { return {}; }

  void sleep(Duration length, Duration late = {}) {
    now_ += length + late;
    times.note_wake_up(late);
  }
  void spend(Duration time) {
    now_ += time;
    times.busy += time;
  }
  void work(Work kind, Duration time) {
    const Working working(meter);
    const Timing timing(meter, kind);
    spend(time);
  }
  void end_turn() { meter.end_turn(now_, times); }

  template <typename Turn>
  const Signal& run(Duration length, Turn turn) {
    for (const Instant end = now_ + length; now_ < end; end_turn()) turn();
    return meter.signal();
  }

  LoopTimes times;
  Meter meter{*this};

 private:
  Instant now_{1h};
};

TEST(Meter, AddsFurtherWorkToTheCostOfThePiecesThatCausedIt) {
  Loop loop;
  const Signal& signal = loop.run(1s, [&] {
    loop.sleep(500us);
    for (int write = 0; write < 10; write++) loop.work(Work::kWrite, 10us);
    const Working working(loop.meter);
    const FurtherWork further_work(loop.meter, Work::kWrite);
    loop.spend(200us);
  });
  EXPECT_NEAR(signal.cost(Work::kWrite) / 1.0us, 30, 0.5);
}

TEST(Meter, TellsPacketsFromWorkAndCostsEachKind) {
  Loop loop;
  const Signal& signal = loop.run(1s, [&] {
    loop.sleep(500us);
    loop.spend(180us);
    for (int read = 0; read < 50; read++) {
      loop.spend(2us);
      loop.work(Work::kRead, 2us);
    }
    for (int write = 0; write < 10; write++) {
      loop.spend(2us);
      loop.work(Work::kWrite, 10us);
    }
    for (int packet = 0; packet < 30; packet++) loop.meter.note_packet();
  });
  EXPECT_NEAR(signal.busy, 0.5, 0.01);
  EXPECT_NEAR(signal.overhead, 0.3, 0.01);
  EXPECT_EQ(signal.cost(Work::kRead), 2us);
  EXPECT_EQ(signal.cost(Work::kWrite), 10us);
  EXPECT_NEAR(signal.cost(Work::kPacket) / 1.0us, 10, 0.1);
  EXPECT_NEAR(signal.per_s(Work::kRead), 50'000, 500);
  EXPECT_NEAR(signal.queue / 1.0us, 125, 5);
  EXPECT_NEAR(signal.price(), 4.5, 0.1);
}

TEST(Meter, ChargesNestedWorkToItsOwnKindOnly) {
  Loop loop;
  const Signal& signal = loop.run(1s, [&] {
    const Timing check(loop.meter, Work::kCheck);
    loop.spend(5us);
    const Timing changes(loop.meter, Work::kChange, 100);
    loop.spend(100us);
  });
  EXPECT_EQ(signal.cost(Work::kCheck), 5us);
  EXPECT_EQ(signal.cost(Work::kChange), 1us);
}

TEST(Meter, DoesNotTakeAnInterruptionForACost) {
  Loop loop;
  loop.run(100ms, [&] { loop.work(Work::kRead, 10us); });
  for (int read = 0; read < 8; read++) loop.work(Work::kRead, 20ms);
  loop.end_turn();
  EXPECT_LT(loop.meter.signal().cost(Work::kRead), 12us);
}

TEST(Meter, RaisesThePriceWithinAFewRoundsOfAStep) {
  Loop loop;
  EXPECT_LT(loop.run(1s, [&] { loop.sleep(1ms); }).price(), 1.01);
  EXPECT_GT(loop.run(30ms, [&] { loop.work(Work::kRead, 3ms); }).price(), 5);
}

TEST(Meter, PricesAMachineThatIsSlowThoughTheProcessIsIdle) {
  Loop loop;
  const Signal& signal = loop.run(1s, [&] { loop.sleep(1ms, /*late=*/4ms); });
  EXPECT_EQ(signal.busy, 0);
  EXPECT_NEAR(signal.price(), 5, 0.1);
  EXPECT_FALSE(signal.congested);
}

TEST(Meter, LeavesASlowDiskOutOfThePrice) {
  Loop loop;
  loop.meter.note_surroundings(/*disk=*/80ms, /*remoteness=*/{});
  const Signal& signal = loop.run(1s, [&] { loop.sleep(1ms); });
  EXPECT_GT(signal.disk, 79ms);
  EXPECT_EQ(signal.price(), 1);
  EXPECT_FALSE(signal.congested);
}

TEST(Meter, CallsOnlyAStandingQueueCongestion) {
  Loop loop;
  const auto is_congested_after = [&](Duration turn) {
    return loop.run(1ns, [&] { loop.spend(turn); }).congested;
  };
  EXPECT_FALSE(is_congested_after(1ms));
  EXPECT_FALSE(is_congested_after(20ms));
  EXPECT_FALSE(is_congested_after(1ms));
  EXPECT_FALSE(is_congested_after(12ms));
  EXPECT_TRUE(is_congested_after(12ms));
  EXPECT_FALSE(is_congested_after(1ms));

  loop.meter.set_gap(5ms);
  EXPECT_FALSE(is_congested_after(19ms));
  EXPECT_FALSE(is_congested_after(21ms));
  EXPECT_TRUE(is_congested_after(21ms));
}

TEST(Signal, IsWithinBoundsWhateverAPeerStates) {
  pb::Signal stated;
  stated.set_busy(~0U);
  stated.set_overhead(~0U);
  stated.set_queue_us(~0U);
  for (int kind = 0; kind < 100; kind++) stated.add_cost_ns(~0U);
  const Signal signal = Signal::from(stated);
  EXPECT_EQ(signal.busy, 1);
  EXPECT_EQ(signal.work(), 0);
  EXPECT_EQ(signal.delay(), 1s);
  EXPECT_EQ(signal.cost(Work::kChange), 1s);
}

// One process, and the peers with which it exchanges packets in turn.
class Paths : public testing::Test {
 protected:
  struct Link {
    Path near;
    Path far;
    Duration one_way = 1ms;
  };

  const Signal& exchange_for(Duration length) {
    return loop.run(length, [&] {
      Link& link = links.at(exchanges_++ % links.size());
      pb::Signal question;
      link.near.tell(loop.meter, loop.now(), question);
      loop.sleep(link.one_way);
      link.far.hear(question, {}, 0, loop.now());
      loop.sleep(3ms);
      pb::Signal answer;
      link.far.tell(peer_meter_, loop.now(), answer);
      loop.sleep(link.one_way);
      carried_bytes_ += bytes_per_exchange;
      loop.meter.note_unexplained_delay(
          link.near.hear(answer, {}, carried_bytes_, loop.now()).value());
    });
  }

  Loop loop;
  std::array<Link, 2> links;
  uint64_t bytes_per_exchange = 100;

 private:
  Meter peer_meter_{loop};
  size_t exchanges_ = 0;
  uint64_t carried_bytes_ = 0;
};

TEST_F(Paths, TimeTheRoundTripWithoutTheTimeThatThePeerHeldTheEcho) {
  EXPECT_EQ(exchange_for(1s).network, 0ms);
  EXPECT_EQ(links[0].near.round_trip(), 2ms);
}

TEST_F(Paths, BlameThisMachineForAQueueOnlyIfItIsOnTheWayToEverybody) {
  exchange_for(1s);
  links[0].one_way = 10ms;
  EXPECT_EQ(exchange_for(1s).network, 0ms);
  links[1].one_way = 10ms;
  EXPECT_GT(exchange_for(1s).network, 10ms);
}

TEST_F(Paths, TakeALongDelayForAQueueOnlyWhileThereIsTrafficToFillIt) {
  exchange_for(1s);
  for (Link& link : links) link.one_way = 100ms;
  bytes_per_exchange = 1 << 20;
  EXPECT_TRUE(exchange_for(10s).congested);
  bytes_per_exchange = 100;
  EXPECT_FALSE(exchange_for(10s).congested);
  EXPECT_EQ(links[0].near.round_trip(), 200ms);
}

TEST_F(Paths, TakeADelayThatLastsForTheLengthOfThePath) {
  exchange_for(1s);
  for (Link& link : links) link.one_way = 10ms;
  EXPECT_LT(exchange_for(15s).network, 10us);
}

}  // namespace
}  // namespace roamtree::flow
