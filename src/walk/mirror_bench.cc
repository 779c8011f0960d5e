// What a holder pays to replay one change, on a range of a hundred leaves that it holds whole.
#include <absl/base/internal/endian.h>
#include <benchmark/benchmark.h>

#include "base/random.h"
#include "walk/mirror.h"
#include "walk/testing.h"

namespace roamtree::walk {
namespace {

constexpr uint64_t kSeatsPerLeaf = 256;
constexpr uint64_t kLeaves = 100;
constexpr size_t kChangesPerUpdate = 200;
constexpr size_t kUpdates = 256;

std::string key_of(uint64_t seat) {
  std::string key(16, '\0');
  absl::big_endian::Store64(&key[8], seat);
  return key;
}

void ReplayChange(benchmark::State& state) {
  const std::string value(state.range(0), 'v');
  Random random(1);
  ScriptedFeed feed{.range = {key_of(0), key_of(kLeaves * kSeatsPerLeaf)}};
  Mirror mirror(feed.range);
  for (uint64_t first = 0; first < kLeaves * kSeatsPerLeaf; first += kSeatsPerLeaf) {
    const pb::Update update =
        feed.update_from(0, routing::leaf_of({key_of(first), key_of(first + kSeatsPerLeaf)}));
    mirror.take_changes(update);
    mirror.take_leaves(update);
  }
  std::vector<pb::Update> updates;
  while (updates.size() < kUpdates) {
    feed.changes.clear();
    for (size_t change = 0; change < kChangesPerUpdate; change++) {
      const std::string key = key_of(random.below(kLeaves * kSeatsPerLeaf));
      random.chance(0.5) ? feed.erase(key) : feed.add({tree::RowChange::Kind::kPut, {key, value}});
    }
    updates.push_back(feed.update_from(0));
  }
  for (size_t next = 0; state.KeepRunningBatch(kChangesPerUpdate); next++) {
    pb::Update& update = updates[next % kUpdates];
    update.set_base(mirror.version());
    mirror.take_changes(update);
  }
}
BENCHMARK(ReplayChange)->Arg(20)->Arg(100);

}  // namespace
}  // namespace roamtree::walk
