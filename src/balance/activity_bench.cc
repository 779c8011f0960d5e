// What recording adds to an operation and to a turn, and what a query costs the event loop.
#include <benchmark/benchmark.h>

#include "balance/activity_recorder.h"

namespace roamtree::balance {
namespace {

struct StillClock final : Clock {
  Instant now() const override { return at; }
  WallTime wall() const override { return {}; }

  Instant at;
};

void live_one_second(Recorder& recorder, StillClock& clock, int64_t operations) {
  pb::Continuation lookup;
  lookup.set_key("0123456789abcdef");
  for (int64_t i = 0; i < operations; i++) recorder.note_arrival(lookup);
  clock.at += 1s;
  recorder.note_turn(clock, clock.at, 1ms);
}

void record_a_second(benchmark::State& state) {
  Recorder recorder;
  StillClock clock;
  for (auto _ : state) live_one_second(recorder, clock, state.range());
}
BENCHMARK(record_a_second)->Arg(0)->Arg(1000)->Arg(100'000);

void time_a_call(benchmark::State& state) {
  pb::Latencies latencies;
  uint32_t scatter = 1;
  for (auto _ : state) {
    benchmark::DoNotOptimize(std::chrono::steady_clock::now());
    scatter *= 2'654'435'761;
    note(latencies, Duration(scatter >> 8));
  }
}
BENCHMARK(time_a_call);

void answer_a_query(benchmark::State& state) {
  Recorder recorder;
  StillClock clock;
  for (uint32_t second = 0; second < kSecondsKept; second++) live_one_second(recorder, clock, 191);
  pb::ActivityQuery query;
  query.set_seconds(state.range());
  query.set_keys_per_second(32);
  for (auto _ : state) {
    benchmark::DoNotOptimize(recorder.answer(query, {}).SerializeAsString());
    state.PauseTiming();
    live_one_second(recorder, clock, 191);
    state.ResumeTiming();
  }
}
BENCHMARK(answer_a_query)->Arg(4)->Arg(kSecondsKept);

}  // namespace
}  // namespace roamtree::balance
