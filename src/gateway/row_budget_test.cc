#include "gateway/row_budget.h"

#include <gtest/gtest.h>

#include <deque>

namespace roamtree::gateway {
namespace {

// Jobs of 1,000 rows start whenever they may. The cluster answers a row each `time_per_row`, in
// order, and no sooner than `round_trip`.
struct Flood {
  Flood(Duration time_per_row, Duration round_trip) {
    RowBudget budget{.limit = 8192};
    std::deque<Instant> started;
    Instant now{};
    for (int row = 1; row <= 100'000; row++) {
      for (; !budget.is_spent(); budget.take(1000)) started.resize(started.size() + 1000, now);
      most_in_flight = std::max(most_in_flight, budget.used);
      now = std::max(now + time_per_row, started.front() + round_trip);
      longest_wait = std::max(longest_wait, now - started.front());
      budget.note_answer(1, false, started.front(), now);
      started.pop_front();
      if (row % 1000 == 0) budget.give_back(1000);
    }
  }

  size_t most_in_flight = 0;
  Duration longest_wait{};
};

TEST(RowBudget, OverANarrowLinkTheLibrarysQueueStaysShort) {
  EXPECT_LT(Flood(1300us, 1ms).longest_wait, 2500ms);
  EXPECT_LT(Flood(500us, 1ms).longest_wait, 2500ms);
}

TEST(RowBudget, OverALongOneAllOfItIsUsed) { EXPECT_GE(Flood(1us, 300ms).most_in_flight, 8192); }

}  // namespace
}  // namespace roamtree::gateway
