// One client of a run. It sends at times drawn beforehand, whether or not answers have come, and
// times each operation from when it was due: so a stall shows in full, also one of the client's
// own.
#pragma once

#include <atomic>
#include <cmath>
#include <vector>

#include "bench/answers.h"
#include "bench/audit.h"
#include "bench/settings.h"
#include "bench/tally.h"
#include "bench/target.h"

namespace roamtree::bench {

// One measurement at one rate, and the warm-up before it.
struct Stage {
  // Over all clients.
  double rate;
  Instant warmup_start;
  Instant start;
  uint32_t seconds;
  // The workload's schedule at `start`. It stands still until then.
  Duration elapsed;
  // How long the warm-up takes to reach the rate.
  Duration ramp{};
  Surge surge;

  Instant end() const { return start + std::chrono::seconds(seconds); }
  double rate_at(Instant at) const {
    constexpr double kFirstShare = 0.1;
    if (surge.covers(to_seconds(at - start))) return surge.rate;
    if (at >= warmup_start + ramp) return rate;
    return rate * std::lerp(kFirstShare, 1, to_seconds(at - warmup_start) / to_seconds(ramp));
  }
};

// Totals for the progress line, in memory shared with the parent. Only the client writes them.
struct alignas(64) LiveCounts {
  std::atomic<uint64_t> served;
  std::atomic<uint64_t> slow;
  std::atomic<uint64_t> errors;
  std::atomic<uint64_t> wrong_answers;
  std::atomic<uint64_t> in_flight;
  // The operations that a capacity is judged by.
  std::array<std::atomic<uint64_t>, kCategoryNames.size()> judged;
  std::array<std::atomic<uint64_t>, kCategoryNames.size()> judged_slow;
  std::atomic<uint64_t> judged_errors;
  // The parent sets this one, to end the stage early.
  std::atomic<bool> dismissed;
};

class Driver {
 public:
  Driver(const Settings& settings, uint32_t client, const HistoryFile& history, LiveCounts& live);

  // Returns once every operation of the stage has ended.
  Tally run(const Stage& stage);

 private:
  struct Flight {
    Operation operation;
    uint64_t nonce;
    Instant due;
    Instant sent;
  };

  void offer_until(Instant end);
  void note_turn(Instant at);
  void draw_next_due();
  Operation draw_operation();
  void send(const Flight& flight);
  void answered(uint32_t slot, const Result& result);
  void count(const Flight& flight, const Result& result, Instant at);
  void count_latency(const Flight& flight, Duration latency, bool failed);

  size_t in_flight() const { return flights_.size() - free_slots_.size(); }
  uint32_t writer() const { return index_ + 1; }
  Tick* tick_at(Instant at);
  Costs costs() const;

  const Settings settings_;
  const uint32_t index_;
  const bool is_auditor_;
  const Duration p99_limit_;
  const Records records_;
  const AnswerChecker checker_;
  const std::unique_ptr<Workload> workload_;
  Recorder recorder_;
  LiveCounts& live_;
  Random random_;
  // Not from the seed: a run that repeats a seed must not repeat the values already in the index.
  uint64_t next_nonce_ = Random::from_entropy().next();
  // Added to an Instant, gives the time since 1970.
  const Duration unix_offset_;

  Stage stage_{};
  Tally tally_;
  ClientCounters counted_;
  Instant next_due_;
  Instant next_audit_;
  std::vector<Flight> flights_;
  std::vector<uint32_t> free_slots_;
  // Last, so that the callbacks of its destructor find the rest alive.
  const std::unique_ptr<Target> target_;
};

}  // namespace roamtree::bench
