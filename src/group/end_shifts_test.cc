#include "group/end_shifts.h"

#include <gtest/gtest.h>

#include <random>

namespace roamtree::group {
namespace {

TEST(EndShifts, KeepsTwoShiftsOfOneEndApart) {
  EndShifts shifts(4);
  shifts.add({{10, 20, 5, 5}, {15, 30, 900, 900}});
  const std::vector<EndShifts::Span> readings = shifts.readings_of(15, 15, tree::Origin::kMoved);
  ASSERT_EQ(readings.size(), 2);
  EXPECT_EQ(readings[0].most_ms, 5);
  EXPECT_EQ(readings[1].least_ms, 900);
  EXPECT_EQ(shifts.readings_of(15, 15, tree::Origin::kUnknown).size(), 3);
  ASSERT_EQ(shifts.readings_of(15, 15, tree::Origin::kGiven).size(), 1);
  EXPECT_TRUE(shifts.readings_of(15, 15, tree::Origin::kGiven)[0].is_unmoved());
}

TEST(EndShifts, NeverLosesTheRightReading) {
  std::mt19937 random(1);
  EndShifts shifts(4);
  std::vector<EndShifts::Span> added;
  for (int count = 0; count < 500; count++) {
    const uint64_t end_ms = 1 + random() % 1000;
    const int64_t moved_ms = static_cast<int64_t>(random() % 100) - 50;
    added.push_back({end_ms, end_ms, moved_ms, moved_ms});
    shifts.add({added.back()});
    ASSERT_LE(shifts.within(0).size(), 4 * EndShifts::kMostShifts);
  }
  shifts.move_by(7);
  EndSpans::Saved saved;
  shifts.save(saved);
  EndShifts restored(4);
  restored.add(EndSpans::parse(saved));
  for (const EndShifts::Span& before : added) {
    const EndShifts::Span span = before.moved_by(7);
    EXPECT_TRUE(std::ranges::any_of(restored.within(span.last_ms, span.last_ms), [&](auto found) {
      return found.least_ms <= span.least_ms && span.most_ms <= found.most_ms;
    }));
  }
}

}  // namespace
}  // namespace roamtree::group
