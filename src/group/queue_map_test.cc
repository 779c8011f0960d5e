#include "group/queue_map.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "base/random.h"

namespace roamtree::group {
namespace {

TEST(QueueMap, BehavesAsAnOrderedMap) {
  using Items = std::vector<std::pair<uint64_t, std::string>>;
  Random random(1);
  QueueMap<uint64_t, std::string> map;
  std::map<uint64_t, std::string> model;
  for (uint64_t step = 0; step < 20'000; ++step) {
    const uint64_t key = step + random.below(step / 500 % 2 == 0 ? 2 : 40);
    const std::string value = std::to_string(step);
    ASSERT_EQ(map.add(key, value) != nullptr, model.try_emplace(key, value).second);
    const uint64_t earlier = key - random.below(std::min<uint64_t>(key, 50) + 1);
    if (random.chance(0.1)) {
      map.erase_below(earlier, [](const std::string&) {});
      model.erase(model.begin(), model.lower_bound(earlier));
    }
    ASSERT_EQ(*map.lower_bound(earlier).second, model.lower_bound(earlier)->second);
    if (random.chance(0.02)) {
      map.erase_if([](const std::string& each) { return each.ends_with('7'); });
      std::erase_if(model, [](const auto& item) { return item.second.ends_with('7'); });
    }
    Items items;
    map.for_each([&](uint64_t each, const std::string& held) { items.emplace_back(each, held); });
    ASSERT_EQ(items, Items(model.begin(), model.end()));
  }
}

}  // namespace
}  // namespace roamtree::group
