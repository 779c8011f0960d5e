// What a replica spends on applying a write, and on erasing expired rows.
#include <benchmark/benchmark.h>

#include "group/group.h"
#include "group/lookahead.h"
#include "group/test_ids.h"
#include "tree/testing.h"

namespace roamtree::group {
namespace {

using benchmark::State;

constexpr uint64_t kNowMs = 1'800'000'000'000;
constexpr uint64_t kRows = 1'000'000;
constexpr uint64_t kSessions = 400;

// A group that holds kRows small records.
struct Replica {
  Replica() {
    pb::Command command;
    command.set_feature_level(raw(kNewestFeatureLevel));
    apply(command);
    command.mutable_begin()->set_node_bytes(tree::kDefaultNodeLimitBytes);
    command.mutable_begin()->set_retention_ms(600'000);
    apply(command);
    const std::string key = tree::held_seat(0);
    const std::string rows = tree::pack_held_seats(0, kRows);
    apply({.key = key, .kind = pb::Write::LOAD, .value = rows, .session_id = next_id()});
  }

  void apply(const pb::Command& command) { nodes.commit(group.apply(command).value().changes); }
  void apply(const LoggedWrite& write, uint64_t time_ms = kNowMs) {
    RT_CHECK(group.apply(write, time_ms, effect));
    nodes.commit(effect.changes);
  }
  // Each session has a few writes open.
  SessionId next_id() {
    const uint64_t sequence = 8 + writes / kSessions;
    return {writes++ % kSessions, sequence, sequence / 4 * 4 - 4, kNowMs};
  }
  const tree::Node& leaf_of(std::string_view key) {
    return *tree::descend(nodes, group.owned_branches().find({key})->branch, {key});
  }

  tree::MemoryNodes nodes;
  Group group{kFirstGroup, nodes, ""};
  Effect effect;
  uint64_t writes = 0;
};

// Inserts and deletes among the first so many rows, of which half change something. The second
// argument is whether they have callers' IDs.
void apply_batches(State& state) {
  constexpr int64_t kWrites = 20'000;
  Replica replica;
  Lookahead ahead(replica.nodes, replica.group);
  Random random(1);
  for (auto _ : state) {
    state.PauseTiming();
    std::string batch = batch_header(kNowMs + replica.writes / 50);
    for (int64_t count = 0; count < kWrites; ++count) {
      std::string key = tree::held_seat(random.below(state.range(0)));
      key.back() = static_cast<char>(key.back() | random.below(2));
      const bool inserts = random.chance(0.5);
      const std::string id =
          state.range(1) != 0 ? make_uuid(kNowMs + replica.writes / 50, random) : "";
      append_to_batch({.key = key,
                       .kind = inserts ? pb::Write::INSERT : pb::Write::DELETE,
                       .value = inserts ? tree::kSmallValue : std::string_view(),
                       .caller_id = id,
                       .session_id = replica.next_id(),
                       .leaf_hint = replica.leaf_of(key).id()},
                      batch);
    }
    state.ResumeTiming();
    BatchReader reader(batch);
    for (ahead.begin(reader); const LoggedWrite* write = ahead.next();)
      replica.apply(*write, reader.time_ms());
  }
  state.SetItemsProcessed(state.iterations() * kWrites);
}
BENCHMARK(apply_batches)->ArgsProduct({{1024, 32768, kRows}, {0, 1}});

// One session acknowledges nothing, and numbers its writes downwards.
void apply_out_of_order(State& state) {
  const std::string key = tree::held_seat(0);
  for (auto _ : state) {
    state.PauseTiming();
    Replica replica;
    state.ResumeTiming();
    for (auto sequence = static_cast<uint64_t>(state.range(0)); sequence > 0; --sequence) {
      replica.apply({.key = key, .session_id = {kSessions, sequence, 0, kNowMs}});
    }
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}
BENCHMARK(apply_out_of_order)->Arg(50'000)->Unit(benchmark::kMillisecond)->Iterations(1);

// Each leaf has about seven rows to lose.
void erase_scattered_holds(State& state) {
  constexpr int kLeavesPerEntry = 16;
  for (auto _ : state) {
    state.PauseTiming();
    Replica replica;
    Random random(1);
    for (uint64_t row = 0; row < kRows; row += 20) {
      const std::string key = tree::held_seat(row);
      replica.apply({.key = key,
                     .value = tree::kSmallValue,
                     .session_id = replica.next_id(),
                     .ttl_ms = 1 + random.below(1000)});
    }
    std::vector<KeyRange> leaves;
    tree::find_expired_leaves(replica.nodes, replica.group.owned_branches().find({""})->branch, "",
                              kNowMs + 1000, kRows, leaves);
    state.ResumeTiming();
    pb::Command command;
    command.set_time_ms(kNowMs + 1000);
    for (const KeyRange& leaf : leaves) {
      pb::Command::Expire::Leaf& logged = *command.mutable_expire()->add_leaves();
      logged.set_low(leaf.low);
      logged.set_high(leaf.high);
      if (command.expire().leaves_size() < kLeavesPerEntry) continue;
      replica.apply(command);
      command.clear_expire();
    }
    state.SetItemsProcessed(state.items_processed() + std::ssize(leaves));
  }
}
BENCHMARK(erase_scattered_holds)->Unit(benchmark::kMillisecond)->Iterations(3);

}  // namespace
}  // namespace roamtree::group
