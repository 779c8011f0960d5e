// What the tree's operations cost on small records, and how full they leave its leaves.
#include <benchmark/benchmark.h>

#include "tree/in_place.h"
#include "tree/locate.h"
#include "tree/node_builder.h"
#include "tree/testing.h"

namespace roamtree::tree {
namespace {

using benchmark::DoNotOptimize;
using benchmark::State;

constexpr uint64_t kRows = 2'000'000;
constexpr uint64_t kHotRows = 32768;

TestTree loaded_tree() {
  TestTree tree;
  tree.load(pack_held_seats(0, kRows));
  return tree;
}

// Goes round some keys of the first `rows` rows, in no order: held seats, or the free ones beside.
class Keys {
 public:
  explicit Keys(uint64_t rows, bool held = true) {
    Random random(1);
    for (std::string& key : keys_) {
      key = held_seat(random.below(rows));
      key.back() = static_cast<char>(key.back() | (held ? 0 : 1));
    }
  }
  const std::string& next() { return keys_[next_++ % keys_.size()]; }

 private:
  std::vector<std::string> keys_{1 << 16};
  size_t next_ = 0;
};

void lookup(State& state) {
  TestTree tree = loaded_tree();
  Keys keys(state.range(0));
  for (auto _ : state) {
    const std::string& key = keys.next();
    DoNotOptimize(descend(tree.nodes, tree.branch, {key})->find(key));
  }
}
BENCHMARK(lookup)->Arg(kHotRows)->Arg(kRows);

std::string seat_as_numbers(uint64_t n) { return pair_key(n / 65536, n % 65536); }
std::string seat_as_text(uint64_t n) {
  return "event/" + std::to_string(1000 + n / 65536) + "/seat/" +
         std::to_string(100'000 + n % 65536);
}

// Each seat is held by the toss of a coin.
void lookups_together(State& state, std::string (*key_of)(uint64_t)) {
  Random random(1);
  std::string packed;
  RowWriter rows(packed);
  for (uint64_t seat = 0; seat < 2 * kRows; seat++) {
    if (random.chance(0.5)) rows.add({key_of(seat), kSmallValue});
  }
  TestTree tree;
  tree.load(packed);
  std::vector<std::string> keys(1 << 16);
  for (std::string& key : keys) key = key_of(random.below(2 * state.range(0)));
  size_t next = 0;
  std::array<Descent, kMostDescents> descents;
  while (state.KeepRunningBatch(descents.size())) {
    for (Descent& descent : descents) {
      descent = {&tree.nodes, tree.branch.root, keys[next++ % keys.size()]};
    }
    locate(descents);
    for (const Descent& descent : descents) {
      DoNotOptimize(descent.place.leaf->row_at(descent.place.index, descent.key));
    }
  }
}
BENCHMARK_CAPTURE(lookups_together, numbers, seat_as_numbers)->Arg(kHotRows)->Arg(kRows);
BENCHMARK_CAPTURE(lookups_together, text, seat_as_text)->Arg(kHotRows)->Arg(kRows);

void scan_20_rows_of_a_leaf(State& state) {
  TestTree tree = loaded_tree();
  const Node& leaf = *tree.level(0)[0];
  Keys keys(leaf.count() - 20);
  std::string packed;
  for (auto _ : state) {
    packed.clear();
    RowWriter(packed).add_leaf(leaf, keys.next(), "", Direction::kForwards, 20);
  }
  state.counters["bytes"] = static_cast<double>(packed.size());
}
BENCHMARK(scan_20_rows_of_a_leaf);

void splice_one_row(State& state) {
  TestTree tree = loaded_tree();
  const Node& leaf = *tree.level(0)[0];
  const std::string key = pair_key(0, 101);
  const Row row{key, kSmallValue};
  const Splice change{.index = leaf.lower_bound(key), .adds = row};
  for (auto _ : state) {
    NodeRef copy(&leaf);
    NodeBuilder::splice(copy, change, 1);
    DoNotOptimize(copy->checksum());
  }
}
BENCHMARK(splice_one_row);

void put_then_erase_in_place(State& state) {
  TestTree tree = loaded_tree();
  NodeRef leaf(tree.level(0)[0]);
  Keys keys(leaf->count(), false);
  for (auto _ : state) {
    const std::string& key = keys.next();
    DoNotOptimize(put_row(leaf, {key, kSmallValue}, 1));
    erase_row(leaf, key, 2);
  }
}
BENCHMARK(put_then_erase_in_place);

void rebuild_a_leaf(State& state) {
  TestTree tree = loaded_tree();
  const Node& leaf = *tree.level(0)[0];
  for (auto _ : state) {
    Draft draft;
    draft.add(leaf, 0, leaf.count());
    DoNotOptimize(NodeBuilder::build(Frame::of(leaf), draft, 0, draft.count()));
  }
}
BENCHMARK(rebuild_a_leaf);

void parse_a_leaf(State& state) {
  TestTree tree = loaded_tree();
  const std::string_view bytes = tree.level(0)[0]->bytes();
  for (auto _ : state) DoNotOptimize(Node::parse(bytes));
}
BENCHMARK(parse_a_leaf);

// Two edits, each from its descent to its commit.
void put_then_erase(State& state) {
  TestTree tree = loaded_tree();
  Keys keys(state.range(0), false);
  for (auto _ : state) {
    const std::string& key = keys.next();
    tree.put({key, kSmallValue});
    tree.erase(key);
  }
}
BENCHMARK(put_then_erase)->Arg(kHotRows)->Arg(kRows);

void cut_then_join(State& state) {
  TestTree tree = loaded_tree();
  Keys keys(kRows);
  for (auto _ : state) tree.cut_and_join(keys.next());
  state.counters["fill"] = tree.fill();
}
BENCHMARK(cut_then_join)->Iterations(50'000);

void load_in_batches(State& state) {
  std::vector<std::string> batches;
  for (uint64_t n = 0; n < kRows; n += 10'000) batches.push_back(pack_held_seats(n, n + 10'000));
  for (auto _ : state) {
    TestTree tree;
    for (const std::string& batch : batches) tree.load(batch);
    state.counters["fill"] = tree.fill();
    state.counters["page_bytes_a_row"] =
        static_cast<double>(tree.branch.summary.pages * kPageBytes) / kRows;
  }
  state.SetItemsProcessed(static_cast<int64_t>(state.iterations() * kRows));
}
BENCHMARK(load_in_batches)->Unit(benchmark::kMillisecond);

void append(State& state) {
  constexpr int64_t kAppends = 500'000;
  const std::string value(state.range(1), 'v');
  for (auto _ : state) {
    TestTree tree;
    tree.append(kAppends, state.range(0), value);
    state.counters["fill"] = tree.fill();
  }
  state.SetItemsProcessed(state.iterations() * kAppends);
}
BENCHMARK(append)
    ->ArgNames({"lateness", "value"})
    ->ArgsProduct({{0, 30, 300, 1000}, {20, 132}})
    ->Unit(benchmark::kMillisecond);

void put_at_random(State& state) {
  for (auto _ : state) {
    TestTree tree;
    tree.put_at_random(state.range(0));
    state.counters["fill"] = tree.fill();
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}
BENCHMARK(put_at_random)->Arg(500'000)->Arg(700'000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace roamtree::tree
