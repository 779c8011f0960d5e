#include "gateway/cursors.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/keys.h"

namespace roamtree::gateway {
namespace {

using namespace std::string_literals;

TEST(Cursors, ALongOneMeansTheSameToAnotherGateway) {
  Cursors here({.are_long = true}, Random(1));
  Cursors there({}, Random(2));
  for (const std::string& key : {"\0"s, "\0\0a"s, "seat"s, std::string(kMaxKeyBytes, '\xff')}) {
    EXPECT_EQ(there.last_key(here.make(key)), key);
  }
}

TEST(Cursors, ALongOneThatWasRoundedOrMadeUpIsRefused) {
  Cursors cursors({.are_long = true}, Random(1));
  const std::string rounded = fmt::format("{:.0f}", std::stod(cursors.make("seat")));
  for (const std::string& cursor : {rounded, ""s, "1"s, "-1"s, "12x"s, std::string(9999, '9')}) {
    EXPECT_EQ(cursors.last_key(cursor), std::nullopt) << cursor;
  }
}

TEST(Cursors, AShortOneSurvivesADoubleAndMeansNothingIfChangedOrElsewhere) {
  Cursors here({}, Random(1));
  Cursors there({}, Random(2));
  for (int page = 0; page < 1000; page++) {
    const std::string key = std::to_string(page);
    const std::string cursor = here.make(key);
    there.make("other");
    EXPECT_EQ(here.last_key(fmt::format("{:.0f}", std::stod(cursor))), key);
    EXPECT_EQ(here.last_key(std::to_string(std::stoll(cursor) - 1)), std::nullopt);
    EXPECT_EQ(there.last_key(cursor), std::nullopt);
  }
}

TEST(Cursors, AbandonedOnesAreForgottenByTheirBytes) {
  Cursors cursors({.max_bytes = 20 * kMaxKeyBytes}, Random(1));
  const std::string first = cursors.make("first");
  std::string last;
  for (int page = 0; page < 10; page++) last = cursors.make(std::string(kMaxKeyBytes, 'k'));
  EXPECT_EQ(cursors.last_key(first), std::nullopt);
  EXPECT_EQ(cursors.last_key(last), std::string(kMaxKeyBytes, 'k'));
}

TEST(Cursors, AQuickScanDoesNotPushOutASlowOneAndMayRepeatItsLatestPage) {
  Cursors cursors({.max_bytes = 10'000}, Random(1));
  const std::string slow = cursors.make("slow");
  const std::string early = cursors.make("early");
  std::string latest = early;
  for (int page = 0; page < 1000; page++) {
    ASSERT_TRUE(cursors.last_key(latest));
    const std::string next = cursors.make("quick");
    ASSERT_TRUE(cursors.last_key(std::exchange(latest, next)));
  }
  EXPECT_EQ(cursors.last_key(early), std::nullopt);
  EXPECT_EQ(cursors.last_key(slow), "slow");
}

}  // namespace
}  // namespace roamtree::gateway
