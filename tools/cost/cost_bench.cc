// The time that an operation takes at a relay and at a home, between the packet and the answer.
#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <chrono>

#include "cost/rig.h"

namespace roamtree::cost {
namespace {

constexpr int kBatches = 2000;
constexpr int kOperationsInBatch = 300;

void Operation(benchmark::State& state, Rig::Mix mix) {
  spdlog::set_level(spdlog::level::err);
  Rig rig([] { return std::chrono::steady_clock::now().time_since_epoch() / 1ns; });
  while (state.KeepRunningBatch(kBatches)) {
    const Rig::Cost cost = rig.median_cost(mix, kBatches, kOperationsInBatch);
    state.counters["relay_ns"] = cost.at_relay;
    state.counters["home_ns"] = cost.at_home;
  }
}

BENCHMARK_CAPTURE(Operation, lookups, Rig::Mix::kLookups)->Iterations(kBatches);
BENCHMARK_CAPTURE(Operation, scans, Rig::Mix::kScans)->Iterations(kBatches);
BENCHMARK_CAPTURE(Operation, writes, Rig::Mix::kWrites)->Iterations(kBatches);
BENCHMARK_CAPTURE(Operation, onsale, Rig::Mix::kOnSale)->Iterations(kBatches);

}  // namespace
}  // namespace roamtree::cost
