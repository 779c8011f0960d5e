#include "cli/row_sorter.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace roamtree::cli {
namespace {

// Each value is another, so that the order of the rows with one key shows.
std::vector<Row> draw_rows(size_t count, uint64_t keys) {
  Random random(1);
  std::vector<Row> rows;
  for (size_t row = 0; row < count; row++) {
    // Some keys differ only far from their start, or by zero bytes at their end.
    const uint64_t number = random.below(keys);
    std::string key = fmt::format("shared/{}/{:20}", number % 3, number / 6);
    key.append(number % 2, '\0');
    rows.push_back({key, fmt::format("{:200}", row)});
    if (row % 7 == 0) rows.back().expires_at = WallTime(1ms * (row + 1));
  }
  return rows;
}

// Returns how many lanes there were.
size_t expect_sorts(std::vector<Row> rows, const SorterSettings& settings) {
  RowSorter sorter(settings);
  for (const Row& row : rows) sorter.add(row);
  EXPECT_EQ(sorter.came_in_order(), std::ranges::is_sorted(rows, {}, &Row::key));
  const std::vector<Lane> lanes = sorter.finish();
  std::vector<Row> found;
  for (const Lane& lane : lanes) {
    const size_t before = found.size();
    for (Chunk chunk = lane(); !chunk.rows.empty(); chunk = lane()) {
      found.insert(found.end(), chunk.rows.begin(), chunk.rows.end());
    }
    EXPECT_TRUE(before == 0 || found.at(before - 1).key != found.at(before).key);
  }
  std::ranges::stable_sort(rows, {}, &Row::key);
  EXPECT_TRUE(found == rows);
  return lanes.size();
}

constexpr SorterSettings kManyMerges{.run_bytes = 40'000, .runs_per_merge = 5, .block_bytes = 1000};

TEST(RowSorter, KeepsRowsWithOneKeyInOrderAndInOneLane) {
  for (const SorterSettings& settings : {SorterSettings(), kManyMerges}) {
    for (const uint64_t keys : {12, 1'000'000}) {
      EXPECT_GE(expect_sorts(draw_rows(20'000, keys), settings), 3);
    }
    EXPECT_EQ(expect_sorts(draw_rows(20'000, 1), settings), 1);
  }
}

TEST(RowSorter, TakesNoRowsOrOne) {
  EXPECT_EQ(expect_sorts({}, kManyMerges), 0);
  EXPECT_EQ(expect_sorts(draw_rows(1, 1), kManyMerges), 1);
}

}  // namespace
}  // namespace roamtree::cli
