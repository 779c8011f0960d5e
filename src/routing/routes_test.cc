#include "routing/routes.h"

#include <gtest/gtest.h>

#include <array>
#include <set>

#include "base/random.h"

namespace roamtree::routing {
namespace {

constexpr GroupId kSecondGroup{2};

TEST(Routes, ALateUpdateDoesNotReviveABranchThatWasJoinedAway) {
  Routes routes;
  EXPECT_TRUE(routes.learn({"a", "z"}, {kFirstGroup, 3}));
  EXPECT_FALSE(routes.learn({"f", "m"}, {kSecondGroup, 2}));
  EXPECT_EQ(routes.find({"g"}), (Owner{kFirstGroup, 3}));
  EXPECT_EQ(routes.all().size(), 1);
}

TEST(Routes, RejectsAnEmptyRangeAndTheTopGroup) {
  Routes routes;
  EXPECT_FALSE(routes.learn({"m", "m"}, {kFirstGroup, 1}));
  EXPECT_FALSE(routes.learn({"m", "a"}, {kFirstGroup, 1}));
  EXPECT_FALSE(routes.learn({"a", "m"}, {kTopGroup, 1}));
  EXPECT_TRUE(routes.all().empty());
}

// Such keys often agree in the bytes that the index compares, or differ only by zeros at the end.
std::string draw_awkward_key(Random& random, const std::string& prefix) {
  const std::array<std::string, 4> pieces = {std::string(1, '\0'), "a", "\xff",
                                             std::string(7, 'b')};
  std::string key = prefix;
  for (size_t left = random.below(7); left > 0; left--) key += random.pick(pieces);
  return key;
}

std::optional<Owner> find_slowly(const Routes& routes, Position at) {
  for (const auto& [low, stretch] : routes.all()) {
    if (at.within(low, stretch.high)) return stretch.owner;
  }
  return std::nullopt;
}

TEST(Routes, TheIndexAgreesWithTheRoutesAsTheyChange) {
  Random random(1);
  for (const std::string prefix : {"", "a long prefix that all share/"}) {
    Routes routes;
    for (uint64_t epoch = 1; epoch < 200; epoch++) {
      routes.learn({draw_awkward_key(random, prefix), draw_awkward_key(random, prefix)},
                   {kFirstGroup, epoch});
      if (random.chance(0.1)) routes.trim(routes.all().size() * 3 / 4);
      for (int lookup = 0; lookup < 100; lookup++) {
        const std::string key = draw_awkward_key(random, random.chance(0.9) ? prefix : "");
        const Position at{key, random.chance(0.5)};
        ASSERT_EQ(routes.find(at), find_slowly(routes, at));
      }
    }
  }
}

TEST(Routes, ALeafTeachesJustWhatItsRoutesWouldOneByOne) {
  const auto key = [](uint64_t cell) { return std::to_string(1000 + cell); };
  for (uint64_t seed = 0; seed < 300; seed++) {
    Random random(seed);
    const auto draw_owner = [&] { return Owner{kFirstGroup, 1 + random.below(3)}; };
    Routes by_leaf;
    for (size_t left = random.below(6); left > 0; left--) {
      const uint64_t low = random.below(130);
      by_leaf.learn({key(low), key(low + 1 + random.below(4))}, draw_owner());
    }
    Routes by_route = by_leaf;
    std::vector<std::pair<std::string, std::string>> listed;
    for (uint64_t cell = 10; cell < 120; cell += 2) {
      const Owner owner = draw_owner();
      listed.emplace_back(key(cell), owner.encode());
      by_route.learn({key(cell), key(cell + 2)}, owner);
      by_leaf.find({key(cell)});
    }
    std::vector<tree::Row> rows;
    for (const auto& [low, owner] : listed) rows.push_back({low, owner});
    ASSERT_TRUE(by_leaf.learn(*tree::Node::lone_leaf({key(10), key(120)}, rows, NodeId{1}, 1)));

    ASSERT_EQ(by_leaf.all().size(), by_route.all().size());
    for (uint64_t cell = 0; cell < 140; cell++) {
      ASSERT_EQ(by_leaf.find({key(cell) + "."}), by_route.find({key(cell) + "."}));
    }
  }
}

TEST(Routes, TheIndexAgreesWithTheRoutesAsLeavesAreLearnt) {
  Random random(2);
  for (const std::string prefix : {"", "a long prefix that all share/"}) {
    Routes routes;
    for (int step = 0; step < 300; step++) {
      std::set<std::string> keys;
      while (keys.size() < 12) keys.insert(draw_awkward_key(random, prefix));
      const KeyRange range{*keys.begin(), random.chance(0.2) ? "" : *keys.rbegin()};
      keys.erase(range.high.empty() ? *keys.rbegin() : range.high);
      const std::array values = {Owner{kFirstGroup, 1 + random.below(step + 1)}.encode(),
                                 Owner{kSecondGroup, 1 + random.below(step + 1)}.encode()};
      std::vector<tree::Row> rows;
      for (const std::string& key : keys) rows.push_back({key, values[random.below(2)]});
      routes.learn(*tree::Node::lone_leaf(range, rows, NodeId{1}, 1));
      if (random.chance(0.3)) routes.trim(routes.all().size() * 3 / 4);
      for (int lookup = 0; lookup < 200; lookup++) {
        const std::string key = draw_awkward_key(random, prefix);
        const Position at{key, random.chance(0.5)};
        ASSERT_EQ(routes.find(at), find_slowly(routes, at));
      }
    }
  }
}

TEST(Routes, TrimsRoundTheKeySpace) {
  Routes routes;
  routes.learn({"", "b"}, {kFirstGroup, 1});
  routes.learn({"b", "c"}, {kFirstGroup, 2});
  routes.learn({"c", ""}, {kFirstGroup, 3});
  routes.trim(2);
  routes.learn({"", "b"}, {kFirstGroup, 1});
  routes.trim(2);
  EXPECT_TRUE(routes.find({"a"}));
  EXPECT_FALSE(routes.find({"b"}));
  EXPECT_TRUE(routes.find({"c"}));
}

TEST(Routes, AgreeWithAModelInWhichEachKeyKeepsItsHighestEpoch) {
  constexpr size_t kCells = 12;
  const auto fence = [](size_t cell) {
    return cell % kCells == 0 ? "" : std::string(1, static_cast<char>('a' + cell));
  };
  for (uint64_t seed = 0; seed < 300; seed++) {
    Random random(seed);
    Routes routes;
    std::array<std::optional<Owner>, kCells> model;
    for (uint64_t step = 1; step < 30; step++) {
      const size_t low = random.below(kCells);
      const size_t high = low + 1 + random.below(std::min<size_t>(kCells - low, 5));
      const Owner owner{static_cast<GroupId>(1 + random.below(2)), 1 + random.below(step / 3 + 1)};
      const auto before = model;
      for (size_t cell = low; cell < high; cell++) {
        if (!model[cell] || model[cell]->epoch < owner.epoch) model[cell] = owner;
      }
      ASSERT_EQ(routes.learn({fence(low), fence(high)}, owner), model != before);

      size_t runs = 0;
      for (size_t cell = 0; cell < kCells; cell++) {
        ASSERT_EQ(routes.find({fence(cell)}), model[cell]);
        ASSERT_EQ(routes.find({fence(cell + 1), true}), model[cell]);
        if (model[cell] && (cell == 0 || model[cell] != model[cell - 1])) runs++;
      }
      ASSERT_EQ(routes.all().size(), runs);
    }
  }
}

}  // namespace
}  // namespace roamtree::routing
