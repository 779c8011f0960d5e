#include "gateway/ordered_reader.h"

#include <gmock/gmock.h>

#include <deque>

namespace roamtree::gateway {
namespace {

using testing::ElementsAre;

// Each letter is a key.
class OrderedReaderTest : public testing::Test, private Clock {
 protected:
  void start(std::string_view keys) {
    std::vector<AtomicStep> steps;
    for (const char key : keys) steps.push_back(AtomicStep::get(std::string(1, key)));
    reader.start(steps, 1s, [this](Result result) { results.push_back(std::move(result)); });
  }
  // Answers the oldest round, and returns its keys. Each finds `value`, and z is absent.
  std::string answer(const std::vector<uint64_t>& stamps, const std::string& value = "v") {
    const auto [call, done] = rounds.at(0);
    rounds.pop_front();
    std::string keys;
    for (StampedLookups::Lookup& lookup : call.operation->lookups->lookups) {
      lookup.stamp = stamps.at(keys.size());
      lookup.value = lookup.key == "z" ? std::nullopt : std::optional(value);
      keys += lookup.key;
    }
    done({});
    return keys;
  }
  std::string last_values() const {
    std::string values;
    for (const RowView row : results.back().rows) values += row.value;
    return values;
  }
  Instant now() const override { return {}; }
  WallTime wall() const override { return {}; }

  std::deque<std::pair<Call, Client::Callback>> rounds;
  std::vector<Result> results;
  OrderedReader reader{*this, [this](Call call, Timeout, Client::Callback done) {
                         rounds.emplace_back(std::move(call), std::move(done));
                       }};
};

TEST_F(OrderedReaderTest, NewLeavesTakeTwoRoundsAndKnownOnesOne) {
  start("azc");
  EXPECT_EQ(answer({1, 2, 3}), "azc");
  EXPECT_EQ(answer({2, 3}), "zc");
  EXPECT_THAT(results.at(0).row_steps, ElementsAre(1, 3));
  start("def");
  answer({3, 1, 2});
  EXPECT_EQ(results.size(), 2);
}

TEST_F(OrderedReaderTest, TheKeysBehindALeafThatHasChangedAreReadAgain) {
  start("abcd");
  answer({1, 2, 3, 4}, "1");
  answer({2, 9, 4}, "2");
  EXPECT_EQ(answer({4}, "3"), "d");
  EXPECT_EQ(last_values(), "1223");
}

TEST_F(OrderedReaderTest, AStampThatWasLearntDuringARoundShowsNothingOfItsBeginning) {
  start("a");
  start("bcd");
  answer({1});
  answer({1, 1, 1});
  EXPECT_EQ(answer({1, 1}), "cd");
}

TEST_F(OrderedReaderTest, WithoutStampsItGivesUp) {
  start("abcd");
  for (const char* keys : {"abcd", "bcd", "cd"}) EXPECT_EQ(answer({0, 0, 0, 0}), keys);
  EXPECT_EQ(results.at(0).outcome, Outcome::kNo);
}

}  // namespace
}  // namespace roamtree::gateway
