#include "traffic/caller.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "base/keys.h"

namespace roamtree::traffic {
namespace {

// The first clients.
constexpr uint32_t kAuditors = 4;
// Of an auditor's operations that may go to an audit key, the share that does. The gap bounds the
// history at 2,000 calls a second, however high the rate.
constexpr double kAuditShare = 0.25;
constexpr Duration kAuditGap = 2ms;

// Beyond this an operation is not sent, and counts as an error.
constexpr size_t kMaxInFlight = 50'000;

Category category_of(Verb verb) {
  if (verb == Verb::kLookup) return kLookups;
  return verb == Verb::kScan || verb == Verb::kCount ? kScans : kWrites;
}

// With one writer, this needs no locked instruction.
void bump(std::atomic<uint64_t>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace

Caller::Caller(const CallerSettings& settings, uint32_t client, LiveCounts& live)
    : settings_(settings),
      client_(client),
      is_auditor_(settings.may_audit && client < kAuditors),
      rule_(rule_of(settings.workload.name)),
      records_(records_of(settings.workload)),
      checker_(records_, Seating(settings.workload.keys)),
      workload_(make_workload(settings.workload, client, settings.first_nonce)),
      purchases_(dynamic_cast<Purchases*>(workload_.get())),
      recorder_(settings.workload, settings.sample, client),
      live_(live),
      random_(mix(settings.workload.seed, client)),
      next_nonce_(settings.first_nonce) {}

void Caller::begin(const Stage& stage) {
  stage_ = stage;
  tally_ = Tally(stage.seconds);
  next_due_ = stage.warmup_start;
  draw_next_due();
}

// Poisson arrivals whose rate varies, by thinning (Lewis and Shedler, 1979): candidates come at the
// highest rate, and each is kept in proportion to the rate at its own time. So a step is exact,
// however long the gaps before it were.
void Caller::draw_next_due() {
  const double mean_gap_s =
      settings_.workload.clients / (stage_.highest_rate() * workload_->client_weight());
  while (true) {
    next_due_ += from_seconds(-std::log(1 - random_.fraction()) * mean_gap_s);
    if (next_due_ >= stage_.end()) break;
    const double share = stage_.rate_at(next_due_) / stage_.highest_rate() *
                         workload_->rate_share(stage_.elapsed_at(next_due_));
    if (share >= 1 || random_.chance(share)) return;
  }
  next_due_ = kNever;
}

Operation Caller::draw_operation() {
  const Duration unix_time = next_due_.time_since_epoch() + settings_.unix_offset;
  const Moment moment{
      .elapsed = stage_.elapsed_at(next_due_),
      .unix_us = static_cast<uint64_t>(unix_time / 1us),
      .may_audit = is_auditor_ && next_due_ >= next_audit_ && random_.chance(kAuditShare),
      .due = next_due_};
  Operation operation = workload_->next(moment, random_);
  if (moment.may_audit && operation.audit_key) {
    next_audit_ = next_due_ + kAuditGap;
    operation.key = *operation.audit_key;
    operation.own_key = false;
  }
  operation.is_hold = settings_.workload.holds && operation.verb == Verb::kInsert;
  operation.recorded = purchases_ == nullptr && recorder_.is_watched(operation.key);
  return operation;
}

std::optional<Caller::Call> Caller::take(Instant now) {
  const Flight flight{draw_operation(), next_nonce_++, next_due_, now};
  draw_next_due();
  const Duration timeout = settings_.timeout - (now - flight.due);
  if (in_flight() >= kMaxInFlight || timeout <= 0s) {
    workload_->ended(flight.operation, Outcome::kRefused);
    count(flight, {.outcome = Outcome::kRefused, .message = "the client fell too far behind"}, now);
    return std::nullopt;
  }
  if (free_slots_.empty()) {
    free_slots_.push_back(flights_.size());
    flights_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  flights_[slot] = flight;
  if (!free_slots_.empty()) prefetch(free_slots_.back());
  if (flight.operation.verb == Verb::kDelete) checker_.own_keys().deleting(flight.operation.key);
  return Call{slot, request_for(flight, timeout)};
}

Request Caller::request_for(const Flight& flight, Duration timeout) const {
  const Operation& operation = flight.operation;
  Request request{.verb = operation.verb,
                  .key = records_.encode(operation.key),
                  .limit = operation.limit,
                  .reverse = operation.reverse,
                  .timeout = timeout,
                  .has_request_id = settings_.workload.request_ids};
  if (operation.is_hold) request.ttl = kHoldLength;
  if (purchases_ != nullptr) purchases_->describe(operation, request);
  if (operation.verb == Verb::kInsert || operation.verb == Verb::kPut) {
    request.value =
        records_.make_value(operation.key, writer_for(operation), flight.nonce, operation.recorded);
  }
  if (operation.bound) request.to = records_.encode(*operation.bound);
  if (operation.reverse) request.key = std::exchange(request.to, successor_of(request.key));
  return request;
}

void Caller::answered(uint32_t slot, const Result& result, Instant now) {
  const Flight& flight = flights_[slot];
  const Operation& operation = flight.operation;
  const Fault fault = purchases_ != nullptr ? purchases_->check(operation, result, flight.sent, now)
                                            : checker_.check(operation, writer_for(operation),
                                                             flight.nonce, result, flight.sent);
  if (fault != nullptr) {
    ++tally_.wrong_answers;
    bump(live_.wrong_answers);
    tally_.add_example(
        fmt::format("wrong answer at {}: {}", escape(records_.encode(operation.key)), fault));
  }
  if (purchases_ == nullptr) {
    recorder_.record(operation, writer_for(operation), flight.nonce, flight.sent, now, result);
  }
  if (operation.own_key && operation.key.item != 0 && result.ok()) {
    if (operation.verb == Verb::kInsert) checker_.own_keys().inserted(operation.key, now);
    if (operation.verb == Verb::kDelete) checker_.own_keys().deleted(operation.key, now);
  }
  workload_->ended(operation, result.outcome);
  count(flight, result, now);
  free_slots_.push_back(slot);
}

Tally Caller::finish() {
  if (purchases_ != nullptr) tally_.takings = purchases_->take_takings();
  return std::move(tally_);
}

void Caller::note(const ClientCounters& counters, Instant now) {
  live_.in_flight.store(in_flight(), std::memory_order_relaxed);
  const ClientCounters before = std::exchange(noted_, counters);
  if (Tick* tick = tick_at(now)) {
    tick->in_flight = in_flight();
    tick->ships += counters.ships - before.ships;
    tick->fetches += counters.fetches - before.fetches;
  }
}

void Caller::count(const Flight& flight, const Result& result, Instant at) {
  const Duration latency = at - flight.due;
  if (!result.ok() && result.outcome != Outcome::kNo) {
    bump(live_.errors);
    tally_.add_example("error: " + result.message);
    tally_.warmup_errors += flight.due < stage_.start;
    if (Tick* tick = tick_at(flight.due)) {
      tick->max_error_us = std::max<uint64_t>(tick->max_error_us, latency / 1us);
    }
    return count_latency(flight, std::max(latency, settings_.timeout), true);
  }
  bump(live_.served);
  if (latency > settings_.p99_limit) bump(live_.slow);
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

void Caller::count_latency(const Flight& flight, Duration latency, bool failed) {
  Tick* tick = tick_at(flight.due);
  if (tick == nullptr) return;
  const uint64_t us = latency / 1us;
  const bool slow = latency > settings_.p99_limit;
  ++tick->offered;
  tick->errors += failed;
  tick->slow += slow;
  tick->max_us = std::max(tick->max_us, us);
  if (failed) bump(live_.judged_errors);

  // What had opened when the schedule stood still was met in the warm-up.
  const Duration elapsed = stage_.elapsed_at(flight.due);
  const Duration opened = workload_->last_opening(elapsed);
  const Duration since_opening = opened > stage_.elapsed ? elapsed - opened : Duration::max();
  const Category category = category_of(flight.operation.verb);
  tally_.latencies_for((flight.due - stage_.start) / 1s, since_opening)[category].add(us);
  if (since_opening < rule_.exempt) return;
  bump(live_.judged[category]);
  if (slow) bump(live_.judged_slow[category]);
}

Tick* Caller::tick_at(Instant at) {
  if (at < stage_.start || at >= stage_.end()) return nullptr;
  return &tally_.ticks[(at - stage_.start) / kTickLength];
}

}  // namespace roamtree::traffic
