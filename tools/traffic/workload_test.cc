#include "traffic/workload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <span>

namespace roamtree::traffic {
namespace {

constexpr int kDraws = 200'000;
constexpr uint64_t kUnixUs = 1'800'000'000'000'000;

std::vector<Operation> draw(const WorkloadSettings& settings, Duration elapsed = 0s,
                            uint32_t client = 0) {
  const auto workload = make_workload(settings, client);
  Random random(client);
  std::vector<Operation> operations;
  for (int i = 0; i < kDraws; ++i) {
    const Operation& operation =
        operations.emplace_back(workload->next({elapsed, kUnixUs + i}, random));
    workload->ended(operation, Outcome::kDone);
  }
  return operations;
}

struct Share {
  double share;
  uint64_t of;
};

// The largest first.
std::vector<Share> shares(const std::vector<Operation>& operations, auto property) {
  std::map<uint64_t, int> counts;
  for (const Operation& operation : operations) ++counts[property(operation)];
  std::vector<Share> sorted;
  for (const auto& [of, count] : counts) sorted.push_back({1.0 * count / operations.size(), of});
  std::ranges::sort(sorted, std::greater{}, &Share::share);
  return sorted;
}

uint64_t event_of(const Operation& operation) { return operation.key.major; }
uint64_t seat_of(const Operation& operation) { return Seating(1ull << 40).seat_of(operation.key); }
uint64_t row_of(const Operation& operation) { return seat_of(operation) / kSeatsPerRow; }

void expect_mix(const char* name, Duration elapsed, std::array<double, 5> expected) {
  const std::vector<Operation> operations = draw({.name = name}, elapsed);
  for (size_t verb = 0; verb < expected.size(); ++verb) {
    const double mean = expected[verb] * kDraws;
    EXPECT_NEAR(std::ranges::count(operations, Verb(verb), &Operation::verb), mean,
                4 * std::sqrt(mean))
        << name << ", verb " << verb;
  }
}

TEST(WorkloadTest, MixesAreAsDefined) {
  expect_mix("onsale", 0s, {0.4, 0.4, 0.1, 0.1, 0});
  expect_mix("uniform", 0s, {0.4, 0.4, 0.1, 0.1, 0});
  expect_mix("append", 0s, {0.25, 0.25, 0.5, 0, 0});
  expect_mix("browse", 15s, {0.4995, 0.4995, 0.0005, 0.0005, 0});
  expect_mix("hotkey", 0s, {0.99, 0, 0, 0, 0.01});
  expect_mix("shift", 9s, {0.4995, 0.4995, 0.0005, 0.0005, 0});
  expect_mix("shift", 10s, {0.4, 0.4, 0.1, 0.1, 0});
  expect_mix("shift", 20s, {0.4995, 0.4995, 0.0005, 0.0005, 0});
  expect_mix("paper80", 0s, {0.8, 0, 0.1, 0.1, 0});
  expect_mix("paper50", 0s, {0.5, 0, 0.25, 0.25, 0});
}

TEST(WorkloadTest, ScansAskForOneToThirtyNineRows) {
  std::set<uint32_t> limits;
  for (const Operation& operation : draw({})) {
    if (operation.verb == Verb::kScan) limits.insert(operation.limit);
  }
  EXPECT_EQ(limits.size(), 39);
  EXPECT_EQ(*limits.begin(), 1);
  EXPECT_EQ(*limits.rbegin(), 39);
}

TEST(WorkloadTest, AColdEventTakesFirstPlaceForAllClientsEveryThirtySeconds) {
  const std::vector<Share> before = shares(draw({}, 29s, 0), event_of);
  const std::vector<Share> after = shares(draw({}, 30s, 1), event_of);
  constexpr double kExpected[] = {0.45, 0.20, 0.15, 0.10, 0};
  for (size_t place = 0; place < 5; ++place) {
    EXPECT_NEAR(before[place].share, kExpected[place], 0.005);
  }
  for (size_t place = 0; place < 4; ++place) EXPECT_NE(after[0].of, before[place].of);
  for (size_t place = 0; place < 3; ++place) EXPECT_EQ(after[place + 1].of, before[place].of);
  EXPECT_NE(shares(draw({.seed = 2}), event_of)[0].of, before[0].of);

  const auto onsale = make_workload({}, 0);
  EXPECT_EQ(onsale->last_opening(29s), 0s);
  EXPECT_EQ(onsale->last_opening(61s), 60s);
}

TEST(WorkloadTest, DropPutsFourFifthsOnTheNewEventForTenSeconds) {
  const std::vector<Share> before = shares(draw({.name = "drop"}, 29s), event_of);
  const std::vector<Share> peak = shares(draw({.name = "drop"}, 39'999ms), event_of);
  const std::vector<Share> after = shares(draw({.name = "drop"}, 40s), event_of);
  EXPECT_NEAR(before[0].share, 0.45, 0.005);
  EXPECT_NEAR(peak[0].share, 0.8, 0.005);
  EXPECT_NEAR(after[0].share, 0.45, 0.005);
  EXPECT_EQ(peak[0].of, after[0].of);
  EXPECT_EQ(peak[1].of, before[0].of);
  expect_mix("drop", 30s, {0.4, 0.4, 0.1, 0.1, 0});
}

TEST(WorkloadTest, HotRowsFollowZipfAndAreScattered) {
  std::vector<Operation> operations = draw({});
  const uint64_t hottest = shares(operations, event_of)[0].of;
  std::erase_if(operations, [&](const Operation& other) { return event_of(other) != hottest; });
  const std::vector<Share> rows = shares(operations, row_of);
  // The sum of 1 / rank^0.99 over 1,024 ranks is 7.754.
  EXPECT_NEAR(rows[0].share, 1 / 7.754, 0.004);
  EXPECT_NEAR(rows[1].share, 0.5035 / 7.754, 0.003);
  EXPECT_NEAR(rows[9].share, 0.1023 / 7.754, 0.002);
  const auto [first, last] = std::ranges::minmax(std::span(rows).first(10), {}, &Share::of);
  EXPECT_GT(last.of - first.of, kRowsPerEvent / 2);
}

TEST(WorkloadTest, TheOthersKeepToTheirKeys) {
  const std::vector<Share> browsed = shares(draw({.name = "browse"}), seat_of);
  EXPECT_EQ(browsed.size(), 2000);
  EXPECT_NEAR(browsed[0].share, 1 / 8.474, 0.003);
  EXPECT_EQ(shares(draw({.name = "browse"}), event_of).size(), 1);
  EXPECT_EQ(shares(draw({.name = "hotkey"}), seat_of).size(), 1);
  EXPECT_EQ(shares(draw({.name = "paper50"}), row_of).size(), 20'000 / kSeatsPerRow + 1);
  const std::vector<Share> events = shares(draw({.name = "uniform"}), event_of);
  EXPECT_EQ(events.size(), 611);
  EXPECT_LT(events[0].share, 1.3 / 611);
}

TEST(WorkloadTest, AppendInsertsAtTheRightEdgeAndReadsItsShareOfTheNewest) {
  std::vector<Key> inserted = {Seating::key_of(2 * WorkloadSettings().keys)};
  for (const Operation& operation : draw({.name = "append", .clients = 10})) {
    if (operation.verb == Verb::kInsert) {
      ASSERT_GT(operation.key, inserted.back());
      inserted.push_back(operation.key);
    } else if (inserted.size() > 100) {
      ASSERT_TRUE(std::binary_search(inserted.end() - 100, inserted.end(), operation.key));
    }
  }
}

TEST(WorkloadTest, NoWorkloadWritesWhatAnotherReliesOn) {
  for (const std::string& name : workload_names()) {
    // It has an index of its own.
    if (name == "random") continue;
    for (const uint64_t keys : {kMinKeys, uint64_t{1'001}, uint64_t{2'000'000'000}}) {
      const Seating seating(keys);
      size_t audits = 0;
      for (const Operation& operation : draw({.name = name, .keys = keys}, 10s)) {
        const Role role = seating.role_of(operation.key);
        if (operation.verb == Verb::kInsert || operation.verb == Verb::kDelete) {
          ASSERT_EQ(role, Role::kOpen) << name;
        } else if (operation.verb == Verb::kPut) {
          ASSERT_EQ(role, Role::kPutOnly) << name;
        }
        if (!operation.audit_key) continue;
        ASSERT_EQ(seating.role_of(*operation.audit_key), Role::kAudit) << name;
        ++audits;
      }
      EXPECT_GT(audits, kDraws / 10) << name;
    }
  }
}

}  // namespace
}  // namespace roamtree::traffic
