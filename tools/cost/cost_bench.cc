// The time that an operation takes at a relay and at a home, between the packet and the answer.
#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "cost/rig.h"

namespace roamtree::cost {
namespace {

constexpr int kOperationsInBatch = 300;

// The median leaves out the batches that the scheduler interrupted.
double median_of(std::vector<Rig::Cost>& costs, double Rig::Cost::*part) {
  std::ranges::sort(costs, {}, part);
  return costs[costs.size() / 2].*part;
}

void Operation(benchmark::State& state, Rig::Mix mix) {
  spdlog::set_level(spdlog::level::err);
  Rig rig([] { return std::chrono::steady_clock::now().time_since_epoch() / 1ns; });
  std::vector<Rig::Cost> costs;
  while (state.KeepRunning()) costs.push_back(rig.run_batch(mix, kOperationsInBatch));
  state.counters["relay_ns"] = median_of(costs, &Rig::Cost::at_relay);
  state.counters["home_ns"] = median_of(costs, &Rig::Cost::at_home);
}

constexpr int kBatches = 2000;
BENCHMARK_CAPTURE(Operation, lookups, Rig::Mix::kLookups)->Iterations(kBatches);
BENCHMARK_CAPTURE(Operation, scans, Rig::Mix::kScans)->Iterations(kBatches);
BENCHMARK_CAPTURE(Operation, writes, Rig::Mix::kWrites)->Iterations(kBatches);
BENCHMARK_CAPTURE(Operation, onsale, Rig::Mix::kOnSale)->Iterations(kBatches);

}  // namespace
}  // namespace roamtree::cost
