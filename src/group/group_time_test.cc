// What a group makes of wrong times, its own and those of the groups that give it slices.
#include <fmt/format.h>

#include <array>
#include <map>

#include "group/testing.h"

namespace roamtree::group {
namespace {

constexpr uint64_t kMinuteMs = 60'000;
constexpr uint64_t kDayMs = 24 * 60 * kMinuteMs;

void reset_time(TestGroup& group, uint64_t clock_ms) {
  group.clock_ms = clock_ms;
  pb::Command command;
  command.mutable_reset_time();
  group.apply(command);
}

void purge_at(TestGroup& group, uint64_t clock_ms) {
  group.clock_ms = clock_ms;
  group.purge();
}

// The parameter says whether IDs are the library's or the caller's.
class GroupTimeTest : public testing::TestWithParam<bool> {
 protected:
  pb::Write put(uint64_t date_ms) {
    const std::string value = std::to_string(++serial);
    if (!GetParam()) return caller_write(pb::Write::PUT, value, serial, date_ms);
    pb::Write write = session_write(pb::Write::PUT, value, 1, 0, date_ms);
    write.mutable_session_id()->set_session(serial);
    return write;
  }

  void raise_both() {
    a.raise_to(kResettableTime);
    b.raise_to(kResettableTime);
  }

  TestGroup a{kFirstGroup, 1, kRetentionMs, kFirstFeatureLevel};
  TestGroup b{GroupId{2}, 1, kRetentionMs, kFirstFeatureLevel};
  uint64_t serial = 0;
};

TEST_P(GroupTimeTest, ASliceBringsItsSourcesPurgesButNotItsTime) {
  raise_both();
  const pb::Write purged = put(kStartMs);
  a.write("k", purged);
  a.move({"x", ""}, b);
  purge_at(a, kStartMs + kDayMs);
  a.move({"k", "l"}, b);

  EXPECT_EQ(b->time().now_ms(), kStartMs);
  EXPECT_EQ(b.write("k", purged).status, pb::Reply::ID_TOO_OLD);
  EXPECT_EQ(b.write("k", put(kStartMs + 1)).status, pb::Reply::DONE);
  EXPECT_EQ(b.write("x", put(kStartMs)).status, pb::Reply::DONE) << "Other keys lost that date.";
}

TEST_P(GroupTimeTest, AResetLetsNewIdsRunAndNoPurgedOne) {
  raise_both();
  const pb::Write purged = put(kStartMs);
  a.write("k", purged);
  purge_at(a, kStartMs + kDayMs);
  EXPECT_EQ(a.write("k", put(kStartMs + 1)).status, pb::Reply::ID_TOO_OLD);
  reset_time(a, kStartMs + 1);
  EXPECT_EQ(a.write("k", put(kStartMs + 1)).status, pb::Reply::DONE);
  EXPECT_EQ(a.write("k", purged).status, pb::Reply::ID_TOO_OLD);
  a.move({"k", "l"}, b);
  EXPECT_EQ(b.write("k", purged).status, pb::Reply::ID_TOO_OLD);
}

TEST_P(GroupTimeTest, AnIdPurgedUnderAWrongTimeIsNotRunWhenThatTimeReallyComes) {
  raise_both();
  a.clock_ms = kStartMs + kDayMs;
  const pb::Write purged = put(a.clock_ms);
  a.write("k", purged);
  purge_at(a, kStartMs + kDayMs + kRetentionMs);
  reset_time(a, kStartMs);
  EXPECT_EQ(a.write("k", put(kStartMs)).status, pb::Reply::DONE);

  purge_at(a, kStartMs + kDayMs);
  EXPECT_EQ(a.write("k", purged).status, pb::Reply::ID_TOO_OLD);
  EXPECT_EQ(a.write("k", put(a->time().date_for_new_id("k"))).status, pb::Reply::DONE);
}

pb::Write bar_of(const pb::DateSet& dates) {
  return caller_write(pb::Write::BAR_DATES, dates.SerializeAsString(), /*serial=*/1000);
}

TEST_P(GroupTimeTest, ARestoreBarsTheDatesThatItsSourceUsedAndNoOthers) {
  TestGroup restored(kFirstGroup);
  a.raise_to(kOldestFeatureLevel);
  b.raise_to(kOldestFeatureLevel);
  const pb::Write past = put(kStartMs - kMinuteMs);
  const pb::Write ahead = put(kStartMs + kMinuteMs);
  for (TestGroup* group : {&a, &restored}) group->write("known", past);
  a.write("k", past);
  a.write("k", ahead);
  pb::DateSet dates;
  a->time().save_used(dates);
  EXPECT_EQ(restored.write("a", bar_of(dates)).status, pb::Reply::DONE);

  EXPECT_EQ(restored.get("a"), std::nullopt);
  EXPECT_EQ(restored.write("known", past).status, pb::Reply::DONE);
  EXPECT_EQ(restored.write("k", put(kStartMs)).status, pb::Reply::DONE);
  EXPECT_EQ(restored.write("k", ahead).status, pb::Reply::ID_TOO_OLD);
  restored.move({"k", "l"}, b);
  EXPECT_EQ(b.write("k", ahead).status, pb::Reply::ID_TOO_OLD);
  // A backup of the restored cluster has those dates too.
  pb::DateSet passed_on;
  b->time().save_used(passed_on);
  EXPECT_TRUE(DateSet(passed_on, SIZE_MAX).contains(kStartMs + kMinuteMs));
}

TEST_P(GroupTimeTest, NoClientCanBarTheDistantFuture) {
  a.raise_to(kOldestFeatureLevel);
  pb::DateSet dates;
  dates.add_intervals()->set_last_ms(kStartMs + kDayMs);
  a.write("a", bar_of(dates));
  EXPECT_EQ(a->time().date_for_new_id("k"), kStartMs + 10 * kMinuteMs + 1);
}

TEST_P(GroupTimeTest, ANewIdMayBeDatedBeyondALongBar) {
  raise_both();
  const uint64_t end_ms = kStartMs + 30 * kMinuteMs;
  for (; a.clock_ms <= end_ms; a.clock_ms += 1000) a.write("k", put(a.clock_ms));
  purge_at(a, end_ms + kRetentionMs);
  reset_time(a, kStartMs);
  EXPECT_EQ(a->time().date_for_new_id("k"), end_ms + 1);
  EXPECT_EQ(a.write("k", put(end_ms + 1)).status, pb::Reply::DONE);
  EXPECT_EQ(a.write("k", put(kStartMs + kDayMs)).status, pb::Reply::ID_FROM_FUTURE);
}

TEST_P(GroupTimeTest, AResetKeepsAFewRecordsOfTheWrongTime) {
  raise_both();
  a.clock_ms = kStartMs + kDayMs;
  const pb::Write recent = put(a.clock_ms);
  a.write("k", recent);
  reset_time(a, kStartMs);
  EXPECT_EQ(a.write("k", recent).status, pb::Reply::DONE);
  EXPECT_EQ(a.write("k", put(kStartMs + kDayMs)).status, pb::Reply::ID_FROM_FUTURE);
}

TEST_P(GroupTimeTest, AResetFreesAGroupThatIsFullOfRecordsOfTheWrongTime) {
  pb::Config config;
  config.set_node_bytes(256);
  config.set_retention_ms(kRetentionMs);
  config.set_session_bytes(32 << 10);
  config.set_request_id_table_bytes(256 << 10);
  TestGroup full(kFirstGroup, config);
  full.clock_ms = kStartMs + kDayMs;
  const pb::Write first = put(full.clock_ms);
  full.write("k", first);
  while (full.write("k", put(full.clock_ms)).status == pb::Reply::DONE) ASSERT_LT(serial, 10'000);

  reset_time(full, kStartMs);
  EXPECT_EQ(full.write("k", put(kStartMs)).status, pb::Reply::DONE);
  purge_at(full, kStartMs + kDayMs);
  EXPECT_EQ(full.write("k", first).status, pb::Reply::ID_TOO_OLD);
}

TEST(GroupTime, APassDropsOnlyTheRecordsOfAWrongTimeAndBarsTheirDates) {
  pb::Config config;
  config.set_node_bytes(256);
  config.set_retention_ms(kRetentionMs);
  config.set_request_id_table_bytes(256 << 10);
  TestGroup ahead(kFirstGroup, config);
  TestGroup right(GroupId{2}, config);
  uint64_t serial = 0;
  const auto put = [&](TestGroup& group, const std::string& key) {
    return group.write(key, caller_write(pb::Write::PUT, "value", ++serial, group.clock_ms)).status;
  };
  ahead.clock_ms = kStartMs + kDayMs;
  const pb::Write wrong = caller_write(pb::Write::PUT, "wrong", ++serial, ahead.clock_ms);
  ahead.write("k", wrong);
  ahead.move({"x", "y"}, right);
  const pb::Write recent = caller_write(pb::Write::INSERT, "recent", ++serial, right.clock_ms);
  right.write("x", recent);
  for (const std::string key : {"k", "l"}) {
    while (put(ahead, key) == pb::Reply::DONE) ASSERT_LT(serial, 10'000);
    ahead.move({key, key + "."}, right);
  }
  right.purge();
  ASSERT_EQ(put(right, "k"), pb::Reply::OVERLOADED);

  pb::Command command;
  command.mutable_purge_ahead();
  right.apply(command);
  for (int step = 0; right->has_old_records(right.clock_ms); step++) {
    ASSERT_LT(step, 100);
    right.purge();
  }
  EXPECT_EQ(put(right, "k"), pb::Reply::DONE);
  EXPECT_EQ(right.write("x", recent).status, pb::Reply::DONE) << "A right record was dropped.";
  purge_at(right, kStartMs + kDayMs);
  EXPECT_EQ(right.write("k", wrong).status, pb::Reply::ID_TOO_OLD);
}

TEST_P(GroupTimeTest, WhatWasRunBeforeTheUpgradeIsNotRunAgain) {
  std::map<std::string, pb::Write> early;
  for (const char* key : {"k", "x"}) {
    early[key] = put(kStartMs + kMinuteMs);
    a.write(key, early[key]);
    ASSERT_TRUE(a.leaf_at({key}).find(key));
  }
  b.raise_to(kResettableTime);
  a.move({"x", ""}, b);
  a.raise_to(kResettableTime);
  for (const auto& [group, key] : {std::pair(&a, "k"), std::pair(&b, "x")}) {
    purge_at(*group, kStartMs + kDayMs);
    reset_time(*group, kStartMs);
    EXPECT_EQ(group->write(key, early[key]).status, pb::Reply::ID_TOO_OLD);
  }
}

TEST_P(GroupTimeTest, WhatASourceOfLevelZeroHasPurgedIsNotRunInAGroupThatIsBehindIt) {
  const pb::Write purged = put(kStartMs);
  a.write("x", purged);
  purge_at(a, kStartMs + kDayMs);
  b.raise_to(kResettableTime);
  a.move({"x", ""}, b);
  EXPECT_EQ(b.write("x", purged).status, pb::Reply::ID_TOO_OLD);
}

TEST_P(GroupTimeTest, AnUpgradeCountsNoLaterDateAsUsedThanItsRecordsShow) {
  const pb::Write purged = put(kStartMs);
  a.write("k", purged);
  purge_at(a, kStartMs + kRetentionMs);
  const uint64_t upgrade_ms = a.clock_ms;
  a.write("k", put(upgrade_ms));
  a.write("x", put(upgrade_ms));
  b.raise_to(kResettableTime);
  a.move({"x", ""}, b);
  a.raise_to(kResettableTime);
  for (const auto& [group, key] : {std::pair(&a, "k"), std::pair(&b, "x")}) {
    purge_at(*group, kStartMs + kDayMs);
    reset_time(*group, upgrade_ms + 1);
    EXPECT_EQ(group->write(key, put(upgrade_ms + 1)).status, pb::Reply::DONE);
  }
  reset_time(a, kStartMs);
  EXPECT_EQ(a.write("k", purged).status, pb::Reply::ID_TOO_OLD);
}

TEST_P(GroupTimeTest, NorIsAnythingRunAgainIfTheUpgradeHadTooManyRecordsToRead) {
  const pb::Write early = put(kStartMs + kMinuteMs);
  a.write("k", early);
  const std::string large(kMaxValueBytes, 'v');
  while (a->request_id_table().total().pages <= 2000) {
    pb::Write write = caller_write(pb::Write::PUT, large, ++serial, kStartMs);
    write.set_return_previous(true);
    a.write("x", write);
  }
  a.raise_to(kResettableTime);
  purge_at(a, kStartMs + kDayMs);
  reset_time(a, kStartMs);
  EXPECT_EQ(a->time().date_for_new_id("k"), kStartMs + 10 * kMinuteMs + 1);
  EXPECT_EQ(a.write("k", early).status, pb::Reply::ID_TOO_OLD);
}

TEST_P(GroupTimeTest, BeforeTheUpgradeTimeTravelsAndNeverGoesBack) {
  purge_at(a, kStartMs + kDayMs);
  a.move({"k", ""}, b);
  reset_time(b, kStartMs);
  EXPECT_EQ(b->time().now_ms(), kStartMs + kDayMs);
}

TEST_P(GroupTimeTest, NoWriteRunsTwiceWhateverClocksResetsAndMovesDo) {
  raise_both();
  Random random(1);
  std::vector<std::pair<std::string, pb::Write>> sent;
  std::map<std::string, int> runs;
  for (int step = 0; step < 4000; step++) {
    if (sent.empty() || random.chance(0.3)) {
      const std::string key = fmt::format("{:02}", random.below(60));
      sent.emplace_back(key, put((a.serves(key) ? a : b)->time().date_for_new_id(key)));
    }
    const auto& [key, write] = random.chance(0.5) ? sent.back() : random.pick(sent);
    TestGroup& owner = a.serves(key) ? a : b;
    const uint64_t version = owner.leaf_at({key}).version();
    owner.write(key, write);
    if (owner.leaf_at({key}).version() != version) {
      ASSERT_EQ(++runs[write.value()], 1);
    }

    const uint64_t some_time_ms = kStartMs + random.below(20 * kRetentionMs);
    if (random.chance(0.05)) purge_at(owner, some_time_ms);
    if (random.chance(0.02)) reset_time(owner, some_time_ms);
    if (random.chance(0.2)) owner.move({key, key + "+"}, &owner == &a ? b : a);
  }
  EXPECT_GT(runs.size(), 300);
}

INSTANTIATE_TEST_SUITE_P(BothKindsOfId, GroupTimeTest, testing::Bool());

TEST(DateSet, KeepsTheGapOfAJumpAmongManyIdleSpells) {
  constexpr size_t kIntervals = 8;
  DateSet dates;
  uint64_t date_ms = kStartMs;
  const auto use_hourly = [&](int hours) {
    for (int hour = 0; hour < hours; hour++) {
      date_ms += 60 * kMinuteMs;
      dates.add(date_ms, date_ms, kIntervals);
    }
  };
  use_hourly(1000);
  const uint64_t jumped_from_ms = std::exchange(date_ms, date_ms + kDayMs);
  use_hourly(12);

  pb::DateSet saved;
  dates.save(saved);
  EXPECT_EQ(saved.intervals_size(), kIntervals);
  EXPECT_TRUE(dates.contains(jumped_from_ms));
  EXPECT_FALSE(dates.contains(jumped_from_ms + kDayMs / 2));
}

}  // namespace
}  // namespace roamtree::group
