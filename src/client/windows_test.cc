#include "client/windows.h"

#include <gtest/gtest.h>

#include <array>
#include <utility>

namespace roamtree::client {
namespace {

constexpr Windows::Key kBusy{GroupId{1}};
constexpr Duration kRoundTrip = 10ms;

class WindowsTest : public testing::Test {
 protected:
  void call(int count) {
    while (count-- > 0) enter({.serial = next_serial++, .timeout = timeout}, /*is_new=*/true);
  }

  // Returns the attempt's demand, unless it must wait.
  std::optional<uint32_t> try_enter(Windows::Key key, const Windows::Ticket& ticket,
                                    bool is_new = false) {
    Windows::Window& window = windows.window_of(key);
    if (!windows.has_room_for(window, ticket.serial)) {
      windows.queue(window, ticket, is_new, now);
      return std::nullopt;
    }
    Windows::enter(window, is_new);
    return windows.take_demand(window, 1);
  }

  void enter(const Windows::Ticket& ticket, bool is_new = false) {
    const std::optional<uint32_t> stated = try_enter(busy, ticket, is_new);
    if (!stated) return;
    out++;
    demand += static_cast<int>(*stated);
    most_demand = std::max(most_demand, *stated);
  }

  // A round trip passes, and all attempts are answered. Returns how many then leave the queue.
  int answer(bool marked) {
    const Instant sent_at = std::exchange(now, now + kRoundTrip);
    windows.leave_answered(windows.window_of(busy), sent_at, marked, now, out);
    served += std::exchange(out, 0);
    now += 1ns;
    while (const auto called = windows.next(now)) {
      const Duration waited = now - called->ticket.began_at;
      longest_wait = std::max(longest_wait, waited);
      if (called->is_refused) {
        longest_refused = std::max(longest_refused, called->ticket.timeout);
        refused++;
      } else {
        prompt += waited < 2 * kRoundTrip ? 1 : 0;
        enter(called->ticket);
      }
    }
    return out;
  }

  // A congested group serves four calls in each round trip.
  void offer(int each_round_trip, Duration time, bool marked = true) {
    for (const Instant end = now + time; now < end; answer(marked)) call(each_round_trip);
  }

  int queued() const { return static_cast<int>(next_serial - 1) - served - refused - out; }

  Windows windows{WindowSettings{}};
  Windows::Key busy = kBusy;
  Instant now = Instant{} + 1h;
  Duration timeout = 10s;
  Duration longest_refused{};
  Duration longest_wait{};
  // Those that left the queue at their first chance.
  int prompt = 0;
  uint64_t next_serial = 1;
  int out = 0;
  int served = 0;
  int refused = 0;
  int demand = 0;
  uint32_t most_demand = 0;
};

TEST_F(WindowsTest, ACallThatIsTriedAgainGoesBeforeLaterOnes) {
  call(100);
  EXPECT_FALSE(try_enter(kBusy, {.serial = 3, .attempt = 2}));
  windows.leave(kBusy);
  EXPECT_EQ(windows.next(now)->ticket.serial, 3);
}

TEST_F(WindowsTest, ALaterAttemptTakesThePlaceOfAnEarlierOnesTicket) {
  call(17);
  EXPECT_FALSE(try_enter(kBusy, {.serial = 17, .attempt = 2}));
  windows.leave(kBusy);
  EXPECT_EQ(windows.next(now)->ticket.attempt, 2);
  EXPECT_FALSE(windows.next(now));
}

TEST_F(WindowsTest, AFullOneHoldsUpNoOtherGroupAndNoOtherKind) {
  call(100);
  EXPECT_TRUE(try_enter({GroupId{2}}, {.serial = 101}));
  EXPECT_TRUE(try_enter({.group = kBusy.group, .writes = true}, {.serial = 102}));
}

TEST_F(WindowsTest, DoublesEachRoundTripWhileTheHomeKeepsUp) {
  call(1000);
  EXPECT_EQ(answer(false), 32);
  EXPECT_EQ(answer(false), 64);
}

TEST_F(WindowsTest, MakesRoomForABurstBeforeItComes) {
  offer(12, 100ms, /*marked=*/false);
  call(30);
  EXPECT_EQ(queued(), 0);
}

TEST_F(WindowsTest, NarrowsOnceInEachRoundTripAndNeverCloses) {
  call(1000);
  EXPECT_EQ(answer(true), 13);
  EXPECT_EQ(answer(true), 11);
  offer(0, 500ms);
  EXPECT_EQ(out, 4);
}

// As when a slow sync's replies trickle back.
TEST_F(WindowsTest, NarrowsOnceHoweverLongTheRoundTrip) {
  call(1000);
  for (const Instant sent_at = now; out > 0; out--) {
    now += 50ms;
    windows.leave_answered(windows.window_of(kBusy), sent_at, true, now, 1);
  }
  EXPECT_EQ(answer(false), 13);
}

TEST_F(WindowsTest, GrowsWithItsQueueJustAfterAMarkAndDoublesLater) {
  call(100);
  EXPECT_EQ(answer(true), 13);
  EXPECT_EQ(answer(false), 16);
  call(400);
  EXPECT_NEAR(answer(false), 25, 1);
  call(100'000);
  offer(0, 5 * kRoundTrip, /*marked=*/false);
  const int before = out;
  EXPECT_NEAR(answer(false), 2 * before, 1);
}

// Two clients share a home that marks its answers while more than 100 calls are out.
TEST(SharedWindows, AClientThatHasFallenBehindCatchesUp) {
  std::array clients = {Windows({.first_width = 100}), Windows({.first_width = 4})};
  std::array<uint64_t, 2> serials{};
  Instant now = Instant{} + 1h;
  const auto out_of = [](Windows& client) { return client.window_of(kBusy).out; };
  for (int round = 0; round < 60; round++) {
    const bool marked = out_of(clients[0]) + out_of(clients[1]) > 100;
    const Instant sent_at = std::exchange(now, now + kRoundTrip);
    for (size_t each = 0; each < clients.size(); each++) {
      Windows& client = clients[each];
      Windows::Window& window = client.window_of(kBusy);
      client.leave_answered(window, sent_at + 1ns, marked, now, window.out);
      for (int call = 0; call < 55; call++) {
        client.queue(window, {.serial = ++serials[each]}, /*is_new=*/true, now);
      }
      while (client.next(now)) Windows::enter(window, /*is_new=*/false);
    }
  }
  EXPECT_LT(clients[1].window_of(kBusy).queue.size(), 2 * clients[0].window_of(kBusy).queue.size());
}

TEST_F(WindowsTest, WaitsOutASurgeButRefusesLastingOverload) {
  offer(20, 3s);
  EXPECT_EQ(refused, 0);
  offer(20, 2s);
  EXPECT_LT(queued(), 100);
  const int served_before = served;
  offer(20, 1s);
  EXPECT_LT(queued(), 100);
  EXPECT_EQ(served - served_before, 400);
}

TEST_F(WindowsTest, ABriefBacklogIsServedInOrder) {
  offer(8, 900ms);
  offer(0, 1s);
  EXPECT_EQ(queued(), 0);
  EXPECT_LT(longest_wait, 1s);
  EXPECT_LT(prompt, 40);
}

TEST_F(WindowsTest, InASurgeAndAnOverloadTheCallsThatAreServedAreInTime) {
  offer(8, 1500ms);
  served = prompt = 0;
  offer(8, 10s);
  EXPECT_GT(prompt, served * 99 / 100);
  longest_wait = {};
  offer(8, 1s);
  EXPECT_LT(longest_wait, 100ms);
}

TEST_F(WindowsTest, TheNewestCallsOfASurgeCostTheOldestNoTimeout) {
  timeout = 3s;
  offer(6, 4s);
  offer(2, 10s);
  EXPECT_EQ(refused, 0);
  EXPECT_EQ(queued(), 0);
  EXPECT_LT(longest_wait, timeout * 3 / 4);
}

TEST_F(WindowsTest, TheNewestCallPassesNoCancellationAndNoHeldSequenceNumber) {
  offer(20, 5s);
  call(20);
  try_enter(kBusy, {.rank = 9, .serial = 2, .began_at = now - 1ms});
  try_enter(kBusy, {.rank = 8, .serial = 3, .began_at = now - 1ms});
  try_enter(kBusy, {.rank = Windows::Ticket::kCancellation, .serial = 4, .began_at = now - 1ms});
  windows.leave(kBusy);
  for (const uint64_t serial : {4, 3, 2}) EXPECT_EQ(windows.next(now)->ticket.serial, serial);
}

TEST_F(WindowsTest, ASlightOverloadIsRefusedInTheEnd) {
  offer(5, 5s);
  EXPECT_EQ(refused, 0);
  offer(5, 2s);
  EXPECT_LT(queued(), 100);
}

TEST_F(WindowsTest, AnOverloadEndsThoughAFewCallsStillWaitLong) {
  offer(20, 5s);
  for (int spell = 0; spell < 6; spell++) {
    refused = 0;
    offer(3, 900ms);
    offer(7, 70ms);
  }
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, ASurgeThatHasStoppedGrowingIsWaitedOutHoweverLongItStands) {
  offer(8, 2s);
  offer(4, 10s);
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, AnOverloadThatMovesToAnotherGroupGetsNoSecondSurge) {
  offer(20, 5s);
  offer(0, 300ms);
  busy = {GroupId{2}};
  offer(20, 800ms);
  EXPECT_LT(queued(), 100);
}

TEST_F(WindowsTest, InAnOverloadAnOldCallIsNotTriedAgain) {
  const Instant began_at = now;
  offer(20, 5s);
  call(20);
  ASSERT_FALSE(try_enter(kBusy, {.serial = 1, .attempt = 2, .began_at = began_at}));
  EXPECT_TRUE(windows.next(now).value_or(Windows::Called{}).is_refused);
}

TEST_F(WindowsTest, NoOverloadBeginsWhileTheOtherQueuesDrainFaster) {
  const Windows::Key other{GroupId{2}};
  for (uint64_t serial = 1'000'000; serial < 1'010'000; serial++) {
    try_enter(other, {.serial = serial}, /*is_new=*/true);
  }
  for (const Instant end = now + 9s; now < end; answer(true)) {
    call(6);
    for (int answered = 0; answered < 10; answered++) {
      windows.leave(other);
      while (const auto called = windows.next(now)) {
        const Windows::Ticket& ticket = called->ticket;
        refused += called->is_refused ? 1 : 0;
        ticket.serial < next_serial ? enter(ticket) : void(try_enter(other, ticket));
      }
    }
  }
  EXPECT_EQ(refused, 0);
}

// One call in seven is for a range whose home serves two thirds of them.
class OneSlowRange : public WindowsTest {
 protected:
  void offer_beside_others(Duration time) {
    for (const Instant end = now + time; now < end; answer(/*marked=*/true)) {
      call(6);
      windows.take_demand(windows.window_of({GroupId{3}}), 36);
    }
  }
};

TEST_F(OneSlowRange, IsServedInOrderAndRefusesNothingThatCanBeInTime) {
  offer_beside_others(12s);
  offer(0, 7s);
  EXPECT_EQ(refused, 0);
  EXPECT_EQ(queued(), 0);
  EXPECT_LT(longest_wait, 6500ms);
}

TEST_F(OneSlowRange, GetsNoCallOfAnotherRangeRefused) {
  timeout = 1s;
  offer_beside_others(3s);
  ASSERT_GT(refused, 0);
  Windows::Window& other = windows.window_of({GroupId{2}});
  windows.answered(other, now, /*marked=*/true, now);
  other.out = 100;
  for (uint64_t serial = 1'000'000; serial < 1'000'020; serial++) {
    try_enter(other.key, {.serial = serial, .timeout = timeout}, /*is_new=*/true);
    offer_beside_others(kRoundTrip);
  }
  EXPECT_EQ(other.queue.size(), 20);
}

// As after an opening: a move has brought them from a slow home to one that is catching up.
TEST_F(WindowsTest, AFewOldCallsGetNoneRefusedInAQueueThatIsServedInTime) {
  timeout = 4s;
  offer(5, 1s);
  for (uint64_t serial = 1; serial <= 200; serial++) {
    try_enter(kBusy, {.serial = serial, .timeout = timeout, .began_at = now - 3s});
  }
  offer(5, 600ms);
  offer(2, 2s);
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, AStuckRangeGetsNoCallRefusedWhereOthersWaitBriefly) {
  timeout = 4s;
  offer(8, 200ms);
  Windows::Window& stuck = windows.window_of({GroupId{2}});
  stuck.out = 100;
  int stuck_calls = 0;
  for (; stuck_calls < 500; stuck_calls++) {
    windows.answered(stuck, now, /*marked=*/true, now);
    try_enter(stuck.key, {.serial = next_serial++, .timeout = timeout}, /*is_new=*/true);
    offer(4, kRoundTrip);
  }
  EXPECT_LT(stuck.queue.size(), 10);
  EXPECT_EQ(refused + stuck.queue.size(), stuck_calls);
}

TEST_F(WindowsTest, AnOverloadOfShortTimeoutsThatMovesIsRefusedAtOnce) {
  timeout = 1s;
  offer(20, 2s);
  offer(0, 100ms);
  busy = {GroupId{2}};
  refused = 0;
  offer(20, 200ms);
  EXPECT_GT(refused, 100);
}

TEST_F(WindowsTest, RefusesBeforeAShortTimeoutRunsOut) {
  timeout = 1s;
  offer(20, 1250ms);
  EXPECT_GT(refused, 0);
}

TEST_F(WindowsTest, ShortTimeoutsGetNoPatientCallRefused) {
  for (const Instant end = now + 1500ms; now < end; answer(/*marked=*/true)) {
    for (const Duration each : {100ms, 100ms, 100ms, 10'000ms, 100ms, 100ms, 100ms}) {
      timeout = each;
      call(1);
    }
  }
  EXPECT_EQ(longest_refused, 100ms);
}

TEST_F(WindowsTest, AnOverloadThatPausesGetsNoSecondSurgeButALaterOneDoes) {
  offer(20, 5s);
  offer(0, 300ms, /*marked=*/false);
  offer(20, 500ms);
  EXPECT_LT(queued(), 100);

  offer(1, 2s, /*marked=*/false);
  refused = 0;
  offer(20, 3s);
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, AnOverloadIsOverAfterALongSleep) {
  offer(20, 5s);
  offer(0, 250ms);
  now += 1min;
  refused = 0;
  offer(20, 1s);
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, ABurstIsServedHoweverLongItTakesEvenJustAfterAnOverload) {
  offer(20, 5s);
  offer(0, 300ms);
  served += std::exchange(refused, 0);
  call(4000);
  offer(0, 11s);
  EXPECT_EQ(queued(), 0);
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, AGroupThatIsAwayIsNotOverloadedAndItsBacklogMayDrain) {
  for (const Instant end = now + 5s; now < end; now += kRoundTrip) {
    call(3);
    EXPECT_FALSE(windows.next(now));
  }
  offer(3, 20s);
  EXPECT_EQ(queued(), 0);
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, ManyCallersWhoEachWaitForAnAnswerAreNeverRefused) {
  for (const Instant end = now + 20s; now < end; answer(true)) call(200 - queued() - out);
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, NorAreAFewJustAfterAnOverload) {
  offer(20, 5s);
  offer(0, 300ms);
  served += std::exchange(refused, 0);
  for (const Instant end = now + 5s; now < end; answer(true)) call(20 - queued() - out);
  EXPECT_EQ(refused, 0);
}

TEST_F(WindowsTest, AttemptsStateTheDemandThatWaitsBehindThem) {
  offer(20, 5s);
  EXPECT_NEAR(demand, 10'000, 20);
  demand = 0;
  offer(0, 1s);
  EXPECT_EQ(demand, 0);
}

// A home believes no attempt to stand for more than some hundred calls (balance/load_meter.cc).
TEST_F(WindowsTest, TheDemandOfALongTurnIsSharedAmongItsAttempts) {
  call(1000);
  answer(false);
  call(1500);
  answer(false);
  EXPECT_EQ(demand, 2500);
  EXPECT_LE(most_demand, 512);
}

}  // namespace
}  // namespace roamtree::client
