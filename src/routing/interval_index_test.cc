#include "routing/interval_index.h"

#include <absl/container/btree_map.h>
#include <gtest/gtest.h>

#include "base/random.h"

namespace roamtree::routing {
namespace {

TEST(IntervalIndex, FindsWhatTheMapDoesAsIntervalsComeAndGo) {
  using Map = absl::btree_map<std::string, std::string>;
  const auto high_of = [](const std::string& high) -> std::string_view { return high; };
  Random random(1);
  const auto draw_key = [&] {
    std::string key(random.below(2) * 15, 'b');
    for (uint64_t left = random.below(4); left > 0; left--) key += "abc"[random.below(3)];
    return key;
  };
  Map map;
  IntervalIndex<Map> index;
  for (int change = 0; change < 300; change++) {
    const std::string low = draw_key();
    const std::string high = draw_key();
    if (!is_below(low, high)) continue;
    erase_overlapping(map, low, high, high_of, [](const std::string&) {});
    if (random.chance(0.7)) map[low] = high;
    index.drop();
    for (int search = 0; search < 100; search++) {
      const std::string key = draw_key();
      const Position at{key, random.chance(0.5)};
      const auto found = find_interval(map, at, high_of);
      ASSERT_EQ(index.find(map, at, high_of), found == map.end() ? nullptr : &found->second);
    }
  }
}

}  // namespace
}  // namespace roamtree::routing
