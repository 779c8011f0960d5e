#include "client/hot_keys.h"

#include <gmock/gmock.h>

#include "base/serialize.h"
#include "client/atomic_call.h"

namespace roamtree::client::hot_keys_test {
namespace {

using S = AtomicStep;
using Steps = std::vector<AtomicStep>;
using testing::ElementsAre;
using testing::IsEmpty;

class HotKey : public testing::Test {
 protected:
  HotKey() { keys.note("sold", now); }
  std::vector<uint32_t> order_of(const Steps& steps) { return keys.reorder(steps, routes, now); }

  const Steps sale{S::get("seat"), S::expect_present("sold"), S::put("order", ""),
                   S::add("sold", 1)};
  Instant now{1h};
  routing::Routes routes;
  HotKeys keys;
};

TEST_F(HotKey, GoesFirstWithAllItsStepsInTheirOrder) {
  EXPECT_THAT(order_of(sale), ElementsAre(1, 3, 0, 2));
}

TEST_F(HotKey, StaysWhereItIsIfItIsOnlyReadOrASpanMayHoldIt) {
  EXPECT_THAT(order_of({S::put("order", ""), S::get("sold")}), IsEmpty());
  EXPECT_THAT(
      order_of({S::put("order", ""), S::add("sold", 1), S::insert_any({"s", 0, 9, 1}, 1, "")}),
      IsEmpty());
}

TEST_F(HotKey, DoesNotDisplaceAnother) {
  keys.note("till", now);
  EXPECT_THAT(order_of({S::add("till", 1), S::add("sold", 1)}), IsEmpty());
}

TEST_F(HotKey, IsKeptOnlyWhileWritesChangeIt) {
  for (int second = 0; second < 60; second++, now += 1s) ASSERT_FALSE(order_of(sale).empty());
  now += 1min;
  EXPECT_THAT(order_of(sale), IsEmpty());
  EXPECT_TRUE(keys.empty());
}

// Its caller may repeat it with that ID, from a client that knows of no hot key.
TEST_F(HotKey, LeavesTheFrontOfACallThatComesToHaveARequestId) {
  const auto call = atomic_call(
      sale, {}, [](const Result&) {}, order_of(sale));
  pb::Continuation attempt;
  call->describe(attempt);
  EXPECT_EQ(attempt.key(), "sold");
  call->switch_to_request_id();
  call->describe(attempt);
  EXPECT_EQ(attempt.key(), "seat");
}

TEST_F(HotKey, ResultsAreInTheCallersOrder) {
  const auto result_of = [&](const pb::StepResults& results) {
    Result found;
    const auto call = atomic_call(
        sale, {}, [&](Result result) { found = std::move(result); }, order_of(sale));
    pb::Reply reply;
    reply.set_value(serialize(results));
    call->take(reply);
    call->finish(Outcome::kDone, "");
    return found;
  };
  pb::StepResults results;
  for (const uint32_t step : {1, 2}) results.add_outputs()->set_step(step);
  const Result passed = result_of(results);
  EXPECT_THAT(passed.row_steps, ElementsAre(1, 4));
  EXPECT_EQ(passed.rows[1].key, "sold");
  results.Clear();
  results.mutable_failure()->set_step(0);
  EXPECT_EQ(result_of(results).failed_step, 2);
}

}  // namespace
}  // namespace roamtree::client::hot_keys_test
