#include "cli/lane_cutter.h"

#include <gtest/gtest.h>

#include "store/test_disks.h"

namespace roamtree::cli {
namespace {

constexpr size_t kRowBytes = 1000;

std::vector<Row> rows_in_order(size_t count, size_t rows_per_key) {
  std::vector<Row> rows;
  for (size_t row = 0; row < count; row++) {
    rows.push_back(
        {fmt::format("{:06}", row / rows_per_key), fmt::format("{:{}}", row, kRowBytes)});
    if (row % 7 == 0) rows.back().expires_at = WallTime(1ms * (row + 1));
  }
  return rows;
}

struct Cut {
  std::vector<Row> rows;
  size_t lanes = 0;
  size_t waits = 0;
  bool was_unsound = false;
};

// Checks that each chunk names the next key, and that a key is in two lanes only across a wait.
Cut cut(const std::vector<Row>& rows, size_t unsound_row = SIZE_MAX) {
  const RowSource source = [&, next = size_t{0}]() mutable -> std::optional<Row> {
    if (next == unsound_row) throw bad_input("It changed.");
    return next < rows.size() ? std::optional(rows[next++]) : std::nullopt;
  };
  LaneCutter cutter(source, rows.size() * kRowBytes);
  Cut found;
  for (bool has_waited = true; !cutter.is_at_end();) {
    const Lane lane = cutter.next();
    found.waits += lane == nullptr ? 1 : 0;
    const bool may_repeat = std::exchange(has_waited, lane == nullptr);
    if (lane == nullptr) continue;
    found.lanes++;
    const size_t first = found.rows.size();
    EXPECT_TRUE(may_repeat || rows.at(first - 1).key != rows.at(first).key);
    for (Chunk chunk = lane(); !chunk.rows.empty(); chunk = lane()) {
      found.rows.insert(found.rows.end(), chunk.rows.begin(), chunk.rows.end());
      EXPECT_EQ(chunk.next_key, found.rows.size() < rows.size() ? rows[found.rows.size()].key : "");
    }
  }
  found.was_unsound = cutter.unsound_input().has_value();
  return found;
}

TEST(LaneCutter, GivesEveryRowInOrder) {
  for (const size_t count : {0, 1, 131, 5000}) {
    for (const size_t rows_per_key : {1, 50, 5000}) {
      const std::vector<Row> rows = rows_in_order(count, rows_per_key);
      const Cut found = cut(rows);
      EXPECT_TRUE(found.rows == rows);
      EXPECT_FALSE(found.was_unsound);
      EXPECT_EQ(found.waits, 0);
      EXPECT_EQ(found.lanes, count == 5000 && rows_per_key < count ? 5 : 1);
    }
  }
}

TEST(LaneCutter, GivesOnlyFirstRowsOfAnUnsoundInput) {
  const std::vector<Row> rows = rows_in_order(5000, 1);
  for (const size_t unsound_row : {0, 1, 1043, 1044, 3000, 5000}) {
    const Cut found = cut(rows, unsound_row);
    EXPECT_TRUE(found.was_unsound);
    ASSERT_LE(found.rows.size(), unsound_row);
    EXPECT_GE(found.rows.size() + 140, unsound_row);
    EXPECT_TRUE(std::equal(found.rows.begin(), found.rows.end(), rows.begin()));
  }
}

TEST(LaneCutter, MakesShorterLanesIfItsSpoolsFill) {
  const std::vector<Row> rows = rows_in_order(5000, 50);
  const Cut found = [&] {
    const store::FileSizeLimit limit(300'000);
    return cut(rows);
  }();
  EXPECT_TRUE(found.rows == rows);
  EXPECT_GT(found.lanes, 10);
  EXPECT_GT(found.waits, 0);
}

}  // namespace
}  // namespace roamtree::cli
