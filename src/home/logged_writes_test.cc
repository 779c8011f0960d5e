#include "home/logged_writes.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace roamtree::home {
namespace {

// A session of zero stands for a caller's ID.
group::LoggedWrite write_of(uint64_t session, uint64_t number, const std::string& id) {
  if (session == 0) return {.caller_id = id};
  return {.session_id = {.session = session, .sequence = number}};
}

TEST(LoggedWrites, KnowsJustTheRequestsThatAreInTheLog) {
  Random random(1);
  LoggedWrites logged;
  std::deque<std::pair<uint64_t, uint64_t>> requests;
  for (uint64_t step = 10; step < 5000; ++step) {
    if (random.chance(0.45) && !requests.empty()) {
      logged.take(replica::LogIndex{1}, [&](LoggedWrites::Entry&) { requests.pop_front(); });
      continue;
    }
    const std::pair request{random.below(4), random.chance(0.7) ? step : step - random.below(10)};
    const std::string id = std::to_string(request.second);
    const group::LoggedWrite write = write_of(request.first, request.second, id);
    const bool is_logged = std::ranges::count(requests, request) > 0;
    ASSERT_EQ(logged.has_attempt_at(write), is_logged);
    if (is_logged) continue;
    logged.add(replica::LogIndex{1}, write, 0, {});
    requests.push_back(request);
  }
}

void apply_oldest(LoggedWrites& logged) {
  logged.take(logged.all().front().index, [](LoggedWrites::Entry&) {});
}

TEST(LoggedWrites, CallsOneOfTheLineForEachWriteThatIsApplied) {
  LoggedWrites logged;
  for (uint64_t number = 1; number <= 4; number++) {
    logged.add(replica::LogIndex{1}, write_of(1, number, ""), 0, {});
  }
  apply_oldest(logged);
  const uint64_t first = logged.join_line();
  const uint64_t second = logged.join_line();
  const uint64_t third = logged.join_line();
  EXPECT_LT(logged.called(), first);
  apply_oldest(logged);
  EXPECT_GE(logged.called(), first);
  EXPECT_LT(logged.called(), second);
  logged.call_whole_line();
  EXPECT_GE(logged.called(), third);
  EXPECT_LT(logged.called(), logged.join_line());
}

TEST(LoggedWrites, KnowsAKeysHoldsUntilTheLastHasBeenApplied) {
  LoggedWrites logged;
  logged.add(replica::LogIndex{1}, {.key = "seat", .ttl_ms = 500, .ttl_from_ms = 1000}, 0, {});
  logged.add(replica::LogIndex{1}, {.key = "aisle"}, 0, {});
  logged.add(replica::LogIndex{2}, {.key = "seat", .ttl_ms = 100, .ttl_from_ms = 1000}, 0, {});
  EXPECT_FALSE(logged.has_hold_on("aisle"));
  for (int left = 3; left > 0; left--) {
    EXPECT_EQ(logged.first_end_on("seat"), 1100);
    EXPECT_EQ(logged.earliest_end_ms(), 1100);
    apply_oldest(logged);
  }
  EXPECT_FALSE(logged.has_hold_on("seat"));
  EXPECT_EQ(logged.earliest_end_ms(), tree::kNoExpiry);
  EXPECT_EQ(logged.bytes(), 0);
}

TEST(LoggedWrites, AClaimMayGiveAnyKeyAHold) {
  LoggedWrites logged;
  logged.add(replica::LogIndex{1},
             {.key = "row", .kind = pb::Write::CLAIM, .ttl_ms = 500, .ttl_from_ms = 1000}, 0, {});
  EXPECT_EQ(logged.first_end_on("seat"), 1500);
  apply_oldest(logged);
  EXPECT_FALSE(logged.has_hold_on("seat"));
}

}  // namespace
}  // namespace roamtree::home
