// What scattered changes cost in either format of a node store, with real syncs in $TMPDIR.
// The arguments are the store's nodes, and whether it is a page file (journal/page-files.md).
#include <benchmark/benchmark.h>

#include <chrono>

#include "store/node_file.h"
#include "store/pages/page_file.h"
#include "store/test_disks.h"

namespace roamtree::store {
namespace {

constexpr size_t kNodeBytes = 3850;
// Sixteen megabytes, which is about a server's usual checkpoint.
constexpr uint64_t kChanges = 4000;

uint64_t bytes_written_by_this_thread() {
  std::string name;
  uint64_t bytes = 0;
  std::ifstream("/proc/thread-self/io") >> name >> bytes >> name >> bytes;
  return bytes;
}

Changes changes_to(absl::FunctionRef<uint64_t()> next_id, uint64_t version) {
  Changes changes;
  for (uint64_t count = 0; count < kChanges; ++count) {
    const uint64_t id = next_id();
    changes.written.emplace_back(NodeId{id}, make_node(id, version, kNodeBytes));
  }
  std::ranges::sort(changes.written, {}, [](const auto& each) { return each.first; });
  return changes;
}

void scattered_changes(benchmark::State& state) {
  const uint64_t nodes = state.range(0);
  const RealTestDisk rig({}, std::filesystem::temp_directory_path() / "");
  const Path path = rig.path / "nodes/1.lmdb";
  const std::atomic<bool> saves_fingerprints = true;
  const auto endless = std::make_shared<Allowance>(SIZE_MAX);
  const Allowances allowances{endless, endless, endless};
  std::shared_ptr<CheckpointFile> file;
  if (state.range(1) != 0) {
    file = std::make_shared<pages::PageFile>(path, DirectorySettings{}, allowances);
  } else {
    file = std::make_shared<NodeFile>(path, DirectorySettings{}, &saves_fingerprints, allowances);
  }
  RT_CHECK(file->create(path).ok());
  for (uint64_t last = 0; last < nodes;) {
    RT_CHECK(file->commit(changes_to([&] { return ++last; }, 1)).ok());
  }
  Random random(1);
  uint64_t version = 1;
  const auto draw = [&] { return changes_to([&] { return 1 + random.below(nodes); }, ++version); };
  // Until a page file has to clean as much as it ever will.
  while (version < nodes / kChanges) RT_CHECK(file->commit(draw()).ok());

  const uint64_t written_before = bytes_written_by_this_thread();
  for ([[maybe_unused]] const auto iteration : state) {
    state.PauseTiming();
    const Changes changes = draw();
    state.ResumeTiming();
    RT_CHECK(file->commit(changes).ok());
  }
  const auto changed = static_cast<double>(state.iterations() * kChanges);
  state.counters["cpu_per_change"] = {changed,
                                      benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
  state.counters["bytes_per_change"] =
      static_cast<double>(bytes_written_by_this_thread() - written_before) / changed;
  state.counters["room"] = static_cast<double>(file->file().stored_bytes()) /
                           static_cast<double>(nodes * tree::kPageBytes);

  const auto began = std::chrono::steady_clock::now();
  for (bool has_ended = false; !has_ended;) {
    const auto [status, step] = file->scrub(8 << 20, false);
    RT_CHECK(status.ok());
    has_ended = step.ends_pass;
  }
  state.counters["scrub_s"] = (std::chrono::steady_clock::now() - began) / 1.0s;
}
BENCHMARK(scattered_changes)
    ->ArgsProduct({{28'000, 280'000}, {0, 1}})
    ->Iterations(30)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace roamtree::store
