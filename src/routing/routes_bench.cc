// What a client pays to learn the routes of a billion keys, and to look keys up meanwhile.
#include <absl/base/internal/endian.h>
#include <benchmark/benchmark.h>

#include "base/random.h"
#include "routing/routes.h"

namespace roamtree::routing {
namespace {

constexpr uint64_t kRoutesPerLeaf = 160;
constexpr uint64_t kLeaves = 131;

std::string key_of(uint64_t route, uint64_t seat = 0) {
  std::string key(16, '\0');
  absl::big_endian::Store64(key.data(), route);
  absl::big_endian::Store64(&key[8], seat);
  return key;
}

// One route in four has the given epoch.
tree::NodeRef top_leaf_from(uint64_t first, uint64_t epoch = 1) {
  std::vector<std::pair<std::string, std::string>> routes;
  for (uint64_t route = first; route < first + kRoutesPerLeaf; route++) {
    const Owner owner{static_cast<GroupId>(1 + route % 480), route % 4 == 0 ? epoch : 1};
    routes.emplace_back(key_of(route), owner.encode());
  }
  std::vector<tree::Row> rows;
  for (const auto& [key, value] : routes) rows.push_back({key, value});
  return tree::Node::lone_leaf({key_of(first), key_of(first + kRoutesPerLeaf)}, rows, NodeId{1}, 1);
}

void LearnAllRoutes(benchmark::State& state) {
  std::vector<tree::NodeRef> leaves;
  // The number of leaves is prime, so this takes each once.
  for (uint64_t leaf = 0; leaf < kLeaves; leaf++) {
    leaves.push_back(top_leaf_from(leaf * 47 % kLeaves * kRoutesPerLeaf));
  }
  const std::string hot = key_of(1, 1);
  while (state.KeepRunning()) {
    Routes routes;
    for (const tree::NodeRef& leaf : leaves) {
      routes.learn(*leaf);
      for (int lookup = 0; lookup < state.range(0); lookup++) {
        benchmark::DoNotOptimize(routes.find({hot}));
      }
    }
  }
}
BENCHMARK(LearnAllRoutes)->Arg(20)->Arg(400)->Unit(benchmark::kMillisecond);

// A leaf with new routes comes after every so many lookups, a tenth of which are of cold keys.
void FindWhileRoutesChange(benchmark::State& state) {
  Routes routes;
  for (uint64_t leaf = 0; leaf < kLeaves; leaf++)
    routes.learn(*top_leaf_from(leaf * kRoutesPerLeaf));
  Random random(1);
  std::vector<std::string> keys;
  for (int key = 0; key < state.range(0); key++) {
    keys.push_back(key_of(random.below(random.chance(0.1) ? kLeaves * kRoutesPerLeaf : 40), 1));
  }
  std::vector<Position> places;
  for (const std::string& key : keys) places.push_back({key});
  Routes::Owners owners;
  for (uint64_t epoch = 2; state.KeepRunningBatch(std::ssize(places)); epoch++) {
    routes.learn(*top_leaf_from(epoch % kLeaves * kRoutesPerLeaf, epoch));
    for (size_t at = 0; at < places.size(); at += owners.size()) {
      routes.find_all(std::span(places).subspan(at, owners.size()), owners);
      benchmark::DoNotOptimize(owners);
    }
  }
}
BENCHMARK(FindWhileRoutesChange)->Arg(2048)->Arg(16384);

}  // namespace
}  // namespace roamtree::routing
