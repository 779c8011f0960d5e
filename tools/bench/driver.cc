#include "bench/driver.h"

#include <ctime>
#include <utility>

#include "check/history_file.h"

namespace roamtree::bench {
namespace {

// A client that has fallen behind must still read its answers.
constexpr size_t kMaxSendsPerTurn = 1'000;
constexpr size_t kHistoryWriteBytes = 64 << 10;
constexpr Duration kLongestWaitForOthers = 1s;

CallerSettings caller_settings(const Settings& settings) {
  return {.workload = settings.workload,
          .timeout = settings.client.timeout,
          .p99_limit = from_seconds(settings.p99_limit_ms / 1e3),
          .may_audit = settings.part.index == 0,
          .sample = settings.sample,
          .first_nonce = Random::from_entropy().next(),
          .unix_offset =
              std::chrono::system_clock::now().time_since_epoch() - now().time_since_epoch()};
}

}  // namespace

Driver::Driver(const Settings& settings, uint32_t client, const HistoryFile& history,
               LiveCounts& live)
    : batch_(from_seconds(settings.batch_ms / 1e3)),
      p99_limit_(caller_settings(settings).p99_limit),
      history_(history),
      live_(live),
      caller_(caller_settings(settings), client, live),
      target_(connect(settings)) {}

Tally Driver::run(const Stage& stage) {
  caller_.begin(stage);
  offer_until(stage.start);
  const Costs before = costs();
  waits_.clear();
  offer_until(stage.end());
  const Costs after = costs();

  // A client that stopped answering the servers could hold up the last operations of the others, if
  // it has a lease. So it goes on until those are either done or too late anyway.
  const Instant others_done = now() + std::min(p99_limit_, kLongestWaitForOthers);
  while (caller_.in_flight() > 0 || now() < others_done) target_->run_until(now() + 1ms);
  live_.in_flight = 0;
  save_recorded(0);
  Tally tally = caller_.finish();
  tally.waits = waits_;
  for (const auto& [name, cost] : after) tally.client_costs[name] = cost - before.at(name);
  return tally;
}

void Driver::offer_until(Instant end) {
  while (!live_.dismissed.load(std::memory_order_relaxed)) {
    const Instant turn = now();
    const auto is_due = [&] { return caller_.next_due() <= turn && caller_.next_due() < end; };
    for (size_t sends = 0; sends < kMaxSendsPerTurn && is_due(); ++sends) send_next(turn);
    own_cpu_.spend([&] {
      caller_.note(target_->counters(), turn);
      for (const CallTrace& trace : target_->take_traces()) add_trace(trace, p99_limit_, waits_);
      save_recorded(kHistoryWriteBytes);
    });
    if (turn >= end && caller_.next_due() >= end) return;
    const Instant wake =
        std::min({std::max(caller_.next_due(), turn + batch_), turn + kTickLength / 2, end});
    is_due() ? target_->run_until(turn) : target_->run_until_ready_to_send(wake);
  }
}

void Driver::send_next(Instant turn) {
  std::optional<Caller::Call> call = own_cpu_.spend([&] { return caller_.take(turn); });
  if (!call) return;
  // Small enough that std::function does not allocate.
  target_->start(std::move(call->request), [this, slot = call->slot](const Result& result) {
    own_cpu_.spend([&] {
      caller_.prefetch(slot);
      caller_.answered(slot, result, now());
    });
  });
}

// Writes once there are `from_bytes` to write.
void Driver::save_recorded(size_t from_bytes) {
  for (const check::Call& call : caller_.take_recorded()) recorded_ += check::to_line(call);
  if (recorded_.size() >= from_bytes) history_.append(std::exchange(recorded_, {}));
}

Costs Driver::costs() const {
  Costs costs = target_->costs();
  costs["cpu_seconds"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  costs["benchmark_cpu_seconds"] = to_seconds(own_cpu_.total());
  costs["library_cpu_seconds"] = costs["cpu_seconds"] - costs["benchmark_cpu_seconds"];
  return costs;
}

}  // namespace roamtree::bench
