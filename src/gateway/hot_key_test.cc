// Crowds of live clients use one key through the sequencer, in simulated time.
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/random.h"
#include "gateway/sequencer.h"

namespace roamtree::gateway {
namespace {

class HotKeyTest : public testing::Test, private Clock {
 protected:
  // Each sends its pipeline about three times a second. An erase in it waits for the budget of rows
  // until another call waits for its place.
  void add_users(size_t count, Duration round_trip, const std::vector<Call::Kind>& pipeline) {
    for (; count > 0; count--) {
      const uint64_t id = users.size();
      const auto delivery = [this, id] {
        return Delivery{.has_unacknowledged = time < users[id].acknowledges_at};
      };
      users.push_back({.caller = {id, Presence(time, round_trip, delivery), [] { return false; },
                                  [] {}, [] { return std::vector<std::string>{}; },
                                  [this, id] { users[id].is_awaited = true; }},
                       .round_trip = round_trip,
                       .pipeline = pipeline,
                       .sends_at = after_thinking()});
    }
  }
  void run(Duration length) {
    for (const Instant until = time + length; time < until; time += 1ms) {
      if (const auto effect = effects.find(time); effect != effects.end()) row = effect->second;
      while (!answers.empty() && answers.begin()->first <= time) {
        const auto [origin, result] = answers.extract(answers.begin()).mapped();
        if (sequencer.note_result(origin, result)) reply(users[origin.connection]);
      }
      for (User& user : users) step(user);
      sequencer.release_held();
      sequencer.refuse_overdue();
      sequencer.start_added();
    }
  }

  Duration write_time{};
  size_t refused = 0;
  size_t answered = 0;
  Duration longest_wait{};

 private:
  struct User {
    Caller caller;
    Duration round_trip{};
    std::vector<Call::Kind> pipeline;
    Instant sends_at = kNever;
    size_t command = 0;
    Instant began_at{};
    Instant acknowledges_at{};
    bool waits_for_budget = false;
    bool is_awaited = false;
  };

  Instant now() const override { return time; }
  WallTime wall() const override { return {}; }
  Instant after_thinking() { return time + 1ms * (1 + static_cast<int>(random.below(600))); }
  void step(User& user) {
    if (time >= user.sends_at) {
      user.sends_at = kNever;
      user.caller.presence.note_input(time, 100, false, time);
      begin(user);
    }
    if (user.waits_for_budget && std::exchange(user.is_awaited, false)) {
      user.waits_for_budget = false;
      sequencer.add(user.caller, {}, {Call::Kind::kErase, "seat"});
    }
  }
  void begin(User& user) {
    user.began_at = time;
    const Call::Kind kind = user.pipeline[user.command];
    user.waits_for_budget = kind == Call::Kind::kErase;
    if (user.waits_for_budget)
      return sequencer.take_place(user.caller, {}, {Call::Kind::kErase, "seat"});
    sequencer.add(user.caller, {}, {kind, "seat"});
  }
  void reply(User& user) {
    answered++;
    if (user.pipeline[user.command] != Call::Kind::kGet) {
      EXPECT_GT(row, user.began_at - kLateAfter) << "An earlier write has undone this one.";
    }
    longest_wait = std::max(longest_wait, time - user.began_at);
    user.caller.presence.note_reply(time);
    user.acknowledges_at = time + user.round_trip;
    if (++user.command < user.pipeline.size()) return begin(user);
    user.command = 0;
    user.caller.presence.note_idle();
    user.sends_at = after_thinking() + user.round_trip;
  }

  Instant time{};
  Random random{1};
  std::deque<User> users;
  std::multimap<Instant, std::pair<Origin, Result>> answers;
  // The row is when its write came. Of the writes that start together, the oldest takes effect
  // last.
  Instant row{};
  std::map<Instant, Instant> effects;
  Sequencer sequencer{10s, *this,
                      [this](Origin origin, const Call& call, Timeout) {
                        if (call.is_write()) {
                          Instant& oldest =
                              effects.emplace(time + write_time, kNever).first->second;
                          oldest = std::min(oldest, users[origin.connection].began_at);
                        }
                        answers.emplace(time + (call.is_write() ? write_time : write_time / 2),
                                        std::pair(origin, Result{}));
                      },
                      [this](Origin origin, const Result& result) {
                        refused += result.ok() ? 0 : 1;
                        answers.emplace(time, std::pair(origin, result));
                      }};
};

using enum Call::Kind;

TEST_F(HotKeyTest, ItHasNoQueueThoughAWriteTakesLongerThanATenthOfASecond) {
  write_time = 200ms;
  add_users(18, 1ms, {kPut, kGet, kPut});
  for (const Call::Kind kind : {kPut, kGet}) add_users(18, 1ms, {kind});
  run(30s);
  EXPECT_EQ(refused, 0);
  EXPECT_LE(longest_wait, 4 * write_time);
  EXPECT_GT(answered, 2000);
}

TEST_F(HotKeyTest, FarClientsGetNoNearOneRefused) {
  write_time = 120ms;
  for (const Duration round_trip : {1ms, 70ms}) {
    add_users(8, round_trip, {kPut, kGet, kPut});
    for (const Call::Kind kind : {kPut, kGet}) add_users(8, round_trip, {kind});
  }
  run(30s);
  EXPECT_EQ(refused, 0);
  EXPECT_LT(longest_wait, 1s);
  EXPECT_GT(answered, 2000);
}

TEST_F(HotKeyTest, SetsDoNotAlternateWithDelsThatWaitForTheBudget) {
  write_time = 140ms;
  add_users(150, 1ms, {kGet, kGet, kGet, kErase});
  for (const Call::Kind kind : {kPut, kGet}) add_users(150, 1ms, {kind});
  run(30s);
  EXPECT_EQ(refused, 0);
  EXPECT_LE(longest_wait, 4 * write_time);
  EXPECT_GT(answered, 20'000);
}

TEST_F(HotKeyTest, ItCatchesUpAfterADelay) {
  add_users(300, 1ms, {kPut});
  for (const Duration each : {30ms, 700ms, 30ms}) {
    write_time = each;
    run(each == 30ms ? 2s : each);
  }
  longest_wait = {};
  run(5s);
  EXPECT_EQ(refused, 0);
  EXPECT_LE(longest_wait, 3 * write_time);
}

}  // namespace
}  // namespace roamtree::gateway
