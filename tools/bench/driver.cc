#include "bench/driver.h"

#include <fmt/format.h>

#include <cmath>
#include <ctime>
#include <utility>

#include "base/keys.h"

namespace roamtree::bench {
namespace {

// The first clients of part 0.
constexpr uint32_t kAuditors = 4;
// Of an auditor's operations that may go to an audit key, the share that does. The gap bounds the
// history at 2,000 calls a second, however high the rate.
constexpr double kAuditShare = 0.25;
constexpr Duration kAuditGap = 2ms;

// Beyond this an operation is not sent, and counts as an error.
constexpr size_t kMaxInFlight = 50'000;
// A client that has fallen behind must still read its answers.
constexpr size_t kMaxSendsPerTurn = 1'000;

Category category_of(Verb verb) {
  return verb == Verb::kLookup ? kLookups : verb == Verb::kScan ? kScans : kWrites;
}

// With one writer, this needs no locked instruction.
void bump(std::atomic<uint64_t>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace

Driver::Driver(const Settings& settings, uint32_t client, const HistoryFile& history,
               LiveCounts& live)
    : settings_(settings),
      index_(client),
      is_auditor_(settings.part.index == 0 && client < kAuditors),
      p99_limit_(from_seconds(settings.p99_limit_ms / 1e3)),
      records_(settings.shape),
      checker_(records_, Seating(settings.workload.keys)),
      workload_(make_workload(settings.workload, client)),
      recorder_(settings, client, history),
      live_(live),
      random_(mix(settings.workload.seed, client)),
      unix_offset_(std::chrono::system_clock::now().time_since_epoch() - now().time_since_epoch()),
      target_(connect(settings)) {}

Tally Driver::run(const Stage& stage) {
  stage_ = stage;
  tally_ = Tally(stage.seconds);
  next_due_ = stage.warmup_start;
  draw_next_due();

  offer_until(stage.start);
  const Costs before = costs();
  offer_until(stage.end());
  for (const auto& [name, cost] : costs()) tally_.client_costs[name] = cost - before.at(name);

  while (in_flight() > 0) target_->run_until(now() + 1ms);
  live_.in_flight = 0;
  recorder_.flush();
  return std::move(tally_);
}

void Driver::offer_until(Instant end) {
  const Duration batch = from_seconds(settings_.batch_ms / 1e3);
  while (!live_.dismissed.load(std::memory_order_relaxed)) {
    const Instant turn = now();
    const auto is_due = [&] { return next_due_ <= turn && next_due_ < end; };
    for (size_t sends = 0; sends < kMaxSendsPerTurn && is_due(); ++sends) {
      send({draw_operation(), next_nonce_++, next_due_, turn});
      draw_next_due();
    }
    note_turn(turn);
    if (turn >= end && next_due_ >= end) return;
    const Instant wake = std::min({std::max(next_due_, turn + batch), turn + kTickLength / 2, end});
    target_->run_until(is_due() ? turn : wake);
  }
}

void Driver::note_turn(Instant at) {
  live_.in_flight.store(in_flight(), std::memory_order_relaxed);
  const ClientCounters before = std::exchange(counted_, target_->counters());
  if (Tick* tick = tick_at(at)) {
    tick->in_flight = in_flight();
    tick->ships += counted_.ships - before.ships;
    tick->fetches += counted_.fetches - before.fetches;
  }
}

// Poisson arrivals: the gaps are exponential.
void Driver::draw_next_due() {
  const double mean_gap_s = settings_.workload.clients / stage_.rate_at(next_due_);
  next_due_ += from_seconds(-std::log(1 - random_.fraction()) * mean_gap_s);
}

Operation Driver::draw_operation() {
  const Moment moment{stage_.elapsed + std::max(next_due_ - stage_.start, Duration(0)),
                      static_cast<uint64_t>((next_due_.time_since_epoch() + unix_offset_) / 1us)};
  Operation operation = workload_->next(moment, random_);
  if (is_auditor_ && operation.audit_key && next_due_ >= next_audit_ &&
      random_.chance(kAuditShare)) {
    next_audit_ = next_due_ + kAuditGap;
    operation.key = *operation.audit_key;
    operation.own_key = false;
  }
  return operation;
}

void Driver::send(const Flight& flight) {
  const Duration timeout = settings_.client.timeout - (flight.sent - flight.due);
  if (in_flight() >= kMaxInFlight || timeout <= 0s) {
    return count(flight,
                 {.outcome = Outcome::kRefused, .message = "the client fell too far behind"},
                 flight.sent);
  }
  if (free_slots_.empty()) {
    free_slots_.push_back(flights_.size());
    flights_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  flights_[slot] = flight;

  // Small enough that std::function does not allocate.
  const auto done = [this, slot](const Result& result) { answered(slot, result); };
  const Operation& operation = flight.operation;
  Request request{.verb = operation.verb,
                  .key = records_.encode(operation.key),
                  .limit = operation.limit,
                  .timeout = timeout};
  if (operation.verb == Verb::kInsert || operation.verb == Verb::kPut) {
    request.value = records_.make_value(operation.key, writer(), flight.nonce);
  }
  target_->start(std::move(request), done);
}

void Driver::answered(uint32_t slot, const Result& result) {
  const Instant at = now();
  const Flight& flight = flights_[slot];
  const Operation& operation = flight.operation;
  if (const Fault fault = checker_.check(operation, writer(), flight.nonce, result)) {
    ++tally_.wrong_answers;
    bump(live_.wrong_answers);
    tally_.add_example(
        fmt::format("wrong answer at {}: {}", escape(records_.encode(operation.key)), fault));
  }
  recorder_.record(operation, writer(), flight.nonce, flight.sent, at, result);
  if (operation.own_key && operation.verb == Verb::kInsert && result.ok()) {
    workload_->inserted(operation.key);
  }
  count(flight, result, at);
  free_slots_.push_back(slot);
}

void Driver::count(const Flight& flight, const Result& result, Instant at) {
  const Duration latency = at - flight.due;
  if (!result.ok() && result.outcome != Outcome::kNo) {
    bump(live_.errors);
    tally_.add_example("error: " + result.message);
    tally_.warmup_errors += flight.due < stage_.start;
    if (Tick* tick = tick_at(flight.due)) {
      tick->max_error_us = std::max<uint64_t>(tick->max_error_us, latency / 1us);
    }
    return count_latency(flight, std::max(latency, settings_.client.timeout), true);
  }
  bump(live_.served);
  if (latency > p99_limit_) bump(live_.slow);
  count_latency(flight, latency, false);
  Tick* tick = tick_at(at);
  if (tick == nullptr) return;
  ++tick->served;
  tally_.rows += result.rows.size();
  if (category_of(flight.operation.verb) == kWrites) {
    ++tally_.writes_answered;
    tally_.writes_done += result.ok();
  }
}

void Driver::count_latency(const Flight& flight, Duration latency, bool failed) {
  Tick* tick = tick_at(flight.due);
  if (tick == nullptr) return;
  const uint64_t us = latency / 1us;
  ++tick->offered;
  tick->errors += failed;
  tick->slow += latency > p99_limit_;
  tick->max_us = std::max(tick->max_us, us);
  const Duration since_start = flight.due - stage_.start;
  if (failed) bump(live_.judged_errors);
  const Category category = category_of(flight.operation.verb);
  if (since_start >= 1s && workload_->is_opening(stage_.elapsed + since_start)) {
    return tally_.opening[category].add(us);
  }
  tally_.windows[since_start / 1s][category].add(us);
  bump(live_.judged[category]);
  if (latency > p99_limit_) bump(live_.judged_slow[category]);
}

Tick* Driver::tick_at(Instant at) {
  if (at < stage_.start || at >= stage_.end()) return nullptr;
  return &tally_.ticks[(at - stage_.start) / kTickLength];
}

Costs Driver::costs() const {
  Costs costs = target_->costs();
  costs["cpu_seconds"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  return costs;
}

}  // namespace roamtree::bench
