// What a new client pays to learn the routes of a billion keys, while it looks some up.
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

tree::NodeRef top_leaf_from(uint64_t first) {
  std::vector<std::pair<std::string, std::string>> routes;
  for (uint64_t route = first; route < first + kRoutesPerLeaf; route++) {
    routes.emplace_back(key_of(route), Owner{static_cast<GroupId>(1 + route % 480), 1}.encode());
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

}  // namespace
}  // namespace roamtree::routing
