#include "group/step_run.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "base/serialize.h"
#include "group/testing.h"

namespace roamtree::group {
namespace {

using Failure = pb::StepResults::Failure;
using S = AtomicStep;
using Steps = std::vector<AtomicStep>;

constexpr uint64_t kAttempt = 7;
constexpr uint64_t kIntent = 8;

std::string pack(const Steps& steps) {
  std::string packed;
  for (const AtomicStep& step : steps) walk::append_step(walk::StepView::of(step), packed);
  return packed;
}

template <typename Message>
Message value_of(const ApplyResult& applied) {
  Message message;
  EXPECT_TRUE(message.ParseFromString(applied.result.value()));
  return message;
}

// The group `here` has the keys below "m", and `there` has the others.
class StepsTest : public testing::Test {
 protected:
  StepsTest() { here.move({"m", ""}, there); }

  ApplyResult send(TestGroup& group, pb::Write::Kind kind, const Steps& steps,
                   const std::string& coordination = "") {
    pb::Write write = session_write(kind, pack(steps), ++sequence);
    write.set_coordination(coordination);
    return group.write(steps[0].key, write);
  }
  ApplyResult run(const Steps& steps) { return send(here, pb::Write::ATOMIC, steps); }
  Failure failure_of(const Steps& steps) {
    const ApplyResult applied = run(steps);
    EXPECT_EQ(applied.status, pb::Reply::NO);
    return value_of<pb::StepResults>(applied).failure();
  }

  ApplyResult prepare(const Steps& steps, uint64_t intent = kIntent) {
    pb::Prepare request;
    request.set_intent(intent);
    request.mutable_attempt()->set_id(kAttempt);
    request.mutable_attempt()->set_deciding_key("a");
    return send(there, pb::Write::PREPARE, steps, serialize(request));
  }
  pb::PartResult resolve(TestGroup& group, const Steps& keys, bool commits,
                         uint64_t intent = kIntent, uint64_t holds_from_ms = 0) {
    pb::Resolution resolution;
    resolution.set_intent(intent);
    resolution.set_commits(commits);
    resolution.set_holds_from_ms(holds_from_ms);
    return value_of<pb::PartResult>(send(group, pb::Write::RESOLVE, keys, serialize(resolution)));
  }
  // For a write whose second step has been run as kIntent.
  std::string decision() {
    pb::Decision made;
    made.set_attempt(kAttempt);
    made.set_epoch(here->owned_branches().find({"a"})->epoch);
    made.add_parts()->set_intent(kIntent);
    made.mutable_parts(0)->add_steps(1);
    return serialize(made);
  }

  static uint64_t expiry_of(TestGroup& group, const std::string& key) {
    return group.leaf_at({key}).find(key).value_or(tree::Row{.expiry = 1}).expiry;
  }
  static void expire(TestGroup& group, const std::string& key) {
    pb::Command command;
    command.mutable_expire()->add_leaves()->set_low(key);
    group.apply(command);
  }

  TestGroup here{kFirstGroup};
  TestGroup there{GroupId{2}};
  uint64_t sequence = 0;
};

TEST_F(StepsTest, EachSeesThoseBeforeIt) {
  const ApplyResult applied = run(
      {S::get("a"), S::insert("a", "40"), S::add("a", 2), S::expect("a", "42"), S::erase("a"),
       S::expect_absent("a"), S::erase("b"), S::put("b", "x"), S::touch("b", 5ms), S::get("b")});
  ASSERT_EQ(applied.status, pb::Reply::DONE);
  const auto results = value_of<pb::StepResults>(applied);
  ASSERT_EQ(results.outputs_size(), 2);
  EXPECT_EQ(results.outputs(0).value(), "42");
  EXPECT_EQ(results.outputs(1).step(), 9);
  EXPECT_EQ(here.get("a"), std::nullopt);
  EXPECT_EQ(expiry_of(here, "b"), kStartMs + 5);
  EXPECT_EQ(here->rows(), 1);
}

TEST_F(StepsTest, OneThatFailsUndoesThemAll) {
  run({S::put("c", "bob")});
  const Failure failure = failure_of({S::put("a", "1"), S::put("b", "2"), S::insert("c", "ann")});
  EXPECT_EQ(failure.step(), 2);
  EXPECT_EQ(failure.value(), "bob");
  EXPECT_EQ(here->rows(), 1);
  EXPECT_FALSE(failure_of({S::touch("a", 1s)}).has_value());
  EXPECT_EQ(failure_of({S::expect_present("c"), S::expect_present("a")}).step(), 1);
}

TEST_F(StepsTest, AnAddKeepsToItsBoundsAndToNumbers) {
  run({S::add("a", -3, {}, 10ms)});
  run({S::add("a", 1, {.min = -2}, 99ms)});
  EXPECT_EQ(here.get("a"), "-2");
  EXPECT_EQ(expiry_of(here, "a"), kStartMs + 10);
  EXPECT_EQ(failure_of({S::add("a", 3, {.max = 0})}).cause(), Failure::CONDITION);
  EXPECT_EQ(failure_of({S::add("a", INT64_MIN)}).cause(), Failure::OVERFLOW);
  for (const char* text : {"", "1.5", " 1", "1\n", "+1", "9223372036854775808"}) {
    EXPECT_EQ(failure_of({S::put("b", text), S::add("b", 1)}).cause(), Failure::NOT_A_NUMBER);
  }
}

TEST_F(StepsTest, APutMayKeepItsKeysExpiryAndAStepMayExpectOne) {
  const WallTime end = from_unix_ms(kStartMs + 10);
  run({S::put("a", "1", 10ms), S::put_keeping_ttl("b", "1")});
  run({S::expect_expiry("a", end), S::expect_expiry("b", {}), S::put_keeping_ttl("a", "2")});
  EXPECT_EQ(here.get("a"), "2");
  EXPECT_EQ(expiry_of(here, "a"), kStartMs + 10);
  EXPECT_EQ(failure_of({S::expect_expiry("a", end + 1ms)}).expiry_ms(), kStartMs + 10);
  for (const char* key : {"a", "absent"}) {
    EXPECT_EQ(failure_of({S::get("b"), S::expect_expiry(key, {})}).step(), 1);
  }
}

TEST_F(StepsTest, AnExpiredRowThatAFailedWriteSawAsAbsentIsGone) {
  run({S::put("a", "hold", 5ms)});
  here.clock_ms += 5;
  EXPECT_FALSE(failure_of({S::expect_present("a")}).has_value());
  EXPECT_EQ(here.get("a"), std::nullopt);
}

TEST_F(StepsTest, ALongResultIsKeptForItsRetriesAndALongerIsRefused) {
  run({S::put("a", std::string(kMaxValueBytes - 1, 'v'))});
  Steps gets(kMaxResultBytes / kMaxValueBytes, S::get("a"));
  const pb::Write write = caller_write(pb::Write::ATOMIC, pack(gets), 1);
  const ApplyResult first = here.write("a", write);
  ASSERT_EQ(value_of<pb::StepResults>(first).outputs_size(), gets.size());
  gets.push_back(S::get("a"));
  EXPECT_EQ(failure_of(gets).cause(), Failure::RESULT_TOO_LARGE);

  run({S::erase("a")});
  here.move({"", "m"}, there);
  EXPECT_EQ(serialize(there.write("a", write).result), serialize(first.result));
}

TEST_F(StepsTest, OneOnAKeyElsewhereHoldsTheWriteUpAndLeavesNoRecord) {
  const pb::Write write =
      session_write(pb::Write::ATOMIC, pack({S::add("a", 1), S::add("x", 1)}), 1);
  EXPECT_TRUE(here.write("a", write).held_up);
  there.move({"m", ""}, here);
  EXPECT_FALSE(here.write("a", write).held_up);
  EXPECT_EQ(here.get("a"), "1");
}

TEST_F(StepsTest, AnIntentPinsItsKeysPresentOrAbsent) {
  prepare({S::insert("x", "ann"), S::expect_absent("y")});
  EXPECT_EQ(there.get("x"), std::nullopt);
  for (const char* key : {"x", "y"}) {
    EXPECT_TRUE(there.write(key, session_write(pb::Write::PUT, "bob", ++sequence)).held_up);
    std::string rows;
    tree::RowWriter writer(rows);
    writer.add({"p", ""});
    writer.add({key, ""});
    EXPECT_TRUE(there.write("p", session_write(pb::Write::LOAD, rows, ++sequence)).held_up);
  }
  EXPECT_TRUE(send(there, pb::Write::ATOMIC, {S::get("x")}).held_up);
  EXPECT_FALSE(prepare({S::get("y")}, kIntent + 1).held_up);

  resolve(there, {S::get("x"), S::get("y")}, /*commits=*/true);
  EXPECT_EQ(there.get("x"), "ann");
  EXPECT_TRUE(there->intents().blocks("y", Access::kWrite));
  resolve(there, {S::get("y")}, /*commits=*/false, kIntent + 1);
  EXPECT_TRUE(there->intents().empty());
}

TEST_F(StepsTest, AnIntentThatIsMadeAgainIsNotCommittedAgain) {
  prepare({S::add("x", 1)});
  resolve(there, {S::get("x")}, /*commits=*/true);
  prepare({S::add("x", 1)}, kIntent + 1);
  resolve(there, {S::get("x")}, /*commits=*/true);
  EXPECT_EQ(there.get("x"), "1");
}

TEST_F(StepsTest, AnIntentThatACutDividesIsResolvedByKey) {
  prepare({S::put("p", "1"), S::put("x", "2")});
  there.move({"w", ""}, here);
  EXPECT_FALSE(there->intents().blocks("x", Access::kRead));
  const pb::PartResult result = resolve(there, {S::get("p"), S::get("x")}, /*commits=*/true);
  ASSERT_EQ(result.left_steps_size(), 1);
  EXPECT_EQ(result.left_steps(0), 1);
  resolve(here, {S::get("x")}, /*commits=*/true);
  EXPECT_EQ(there.get("p"), "1");
  EXPECT_EQ(here.get("x"), "2");
}

TEST_F(StepsTest, APinnedHoldOutlastsItsEnd) {
  send(there, pb::Write::ATOMIC,
       {S::put("x", "ann", 5ms), S::put("y", "", 5ms), S::put("z", "", 5ms)});
  prepare({S::touch("x", 1s), S::expect_present("y")});
  there.clock_ms += 10;
  expire(there, "x");
  EXPECT_EQ(there->rows(), 2);
  EXPECT_TRUE(prepare({S::expect_absent("y")}, kIntent + 1).held_up);

  resolve(there, {S::get("x"), S::get("y")}, /*commits=*/true, kIntent, kStartMs + 7);
  expire(there, "x");
  EXPECT_EQ(there->rows(), 1);
  EXPECT_EQ(there.get("x"), "ann");
  EXPECT_EQ(expiry_of(there, "x"), kStartMs + 1007);
}

TEST_F(StepsTest, AHoldInAnIntentFollowsItsGroupsLeapAndNoOtherGroupsTime) {
  constexpr uint64_t kLeapMs = 60'000;
  prepare({S::put("x", "ann", 1s)});
  pb::Command command;
  command.mutable_leap()->set_from_ms(kStartMs);
  command.mutable_leap()->set_to_ms(kStartMs + kLeapMs);
  there.apply(command);
  command.mutable_shift_holds();
  there.apply(command);
  resolve(there, {S::get("x")}, /*commits=*/true, kIntent, kStartMs + 2 * kLeapMs);
  EXPECT_EQ(expiry_of(there, "x"), kStartMs + kLeapMs + 1000);
}

TEST_F(StepsTest, OnlyOneAttemptAtARequestCommitsAndItsRecordMovesWithItsKey) {
  pb::Write write = session_write(pb::Write::ATOMIC, pack({S::add("a", 1), S::add("x", 1)}), 1);
  write.set_coordination(decision());
  ASSERT_EQ(here.write("a", write).status, pb::Reply::DONE);
  pb::Decision second;
  ASSERT_TRUE(second.ParseFromString(decision()));
  second.set_attempt(kAttempt + 1);
  write.set_coordination(serialize(second));
  ASSERT_EQ(here.write("a", write).status, pb::Reply::DONE);

  here.move({"", "m"}, there);
  EXPECT_TRUE(here->intents().empty());
  EXPECT_NE(there->intents().find_commit("a", kAttempt), nullptr);
  EXPECT_EQ(there->intents().find_commit("a", kAttempt + 1), nullptr);
  EXPECT_EQ(there.get("a"), "1");
}

TEST_F(StepsTest, ADecisionDoesNotCommitIfItsKeyHasBeenAway) {
  const std::string early = decision();
  here.move({"", "m"}, there);
  there.move({"", "m"}, here);
  EXPECT_TRUE(send(here, pb::Write::ATOMIC, {S::add("a", 1), S::add("x", 1)}, early).held_up);
  EXPECT_TRUE(here->intents().empty());
}

// The tree grows and shrinks, so that leaves split and merge beside those that change in place.
TEST_F(StepsTest, ManyRowsOfNeighbouringLeavesChangeTogether) {
  Random random(1);
  std::map<std::string, std::string> expected;
  for (int round = 0; round < 1200; round++) {
    Steps steps;
    const uint64_t first = random.below(300);
    for (uint64_t count = 2 + random.below(12); count > 0; count--) {
      const std::string key = "a" + std::to_string(1000 + first + random.below(30));
      if (random.chance(round / 200 % 2 == 0 ? 0.8 : 0.1)) {
        steps.push_back(S::put(key, expected[key] = std::string(random.below(80), 'v')));
      } else {
        steps.push_back(S::erase(key));
        expected.erase(key);
      }
    }
    ASSERT_EQ(run(steps).status, pb::Reply::DONE);
    ASSERT_EQ(here.inspect(here->owned_branches().find({"a"})->branch), expected.size());
    ASSERT_EQ(here->rows(), expected.size());
    for (const auto& [key, value] : expected) {
      ASSERT_EQ(here.leaf_at({key}).find(key).value_or(tree::Row{.value = "absent"}).value, value);
    }
  }
}

}  // namespace
}  // namespace roamtree::group
