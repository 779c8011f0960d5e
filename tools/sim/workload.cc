#include "sim/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace roamtree::sim {
namespace {

using check::Call;
using check::CallStep;
using check::Kind;

// Some seconds' worth, so that repeats come after fail-overs and moves, and some come too late.
constexpr size_t kRepeatableWrites = 64;
constexpr size_t kMostSmallValueBytes = 48;
constexpr size_t kMostShortScanRows = 20;
constexpr size_t kMostShortRangeKeys = 16;
constexpr size_t kMostOtherKeysInRace = 3;
constexpr size_t kMostLongBatchSteps = 100;
constexpr size_t kMostSpans = 4;
constexpr size_t kMostSpanKeys = 12;
constexpr size_t kMostClaimedKeys = 4;
// The checker tries each way in which a claim apart of unknown outcome may have chosen its keys.
constexpr size_t kMostSpansApart = 2;
constexpr size_t kMostKeysApart = 7;
constexpr size_t kMostTakenRows = 5;
// A counter that is bounded meets its bounds often.
constexpr int64_t kCounterBound = 6;

}  // namespace

Workload::Workload(Cluster& cluster, const WorkloadShape& shape)
    : cluster_(cluster), shape_(shape), random_(cluster.world().random.next()) {
  for (size_t i = 0; i < shape_.keys; i++) {
    std::string key = fmt::format("k{:04}", i);
    // A claim's spans name keys with no padding. The others lie between those.
    if (shape_.joint.claims == 0 || random_.chance(0.2)) {
      key.append(random_.below(shape_.most_key_padding + 1), '.');
    }
    keys_.push_back(key.substr(0, kMaxKeyBytes));
  }
  for (size_t i = 0; shape_.joint.lanes > 0 && i < shape_.joint.counters; i++) {
    counters_.push_back(fmt::format("k{:04}c", random_.below(shape_.keys)));
  }
}

KeyRange Workload::draw_range() {
  const size_t first = draw_key_index();
  const size_t end =
      first + 1 + random_.below(random_.chance(0.5) ? keys_.size() : kMostShortRangeKeys);
  return {random_.chance(0.05) ? "" : keys_[first], end < keys_.size() ? keys_[end] : ""};
}

void Workload::start() {
  for (SimulatedClient& client : cluster_.clients()) start_lanes(client);
}

bool Workload::idle() const {
  return std::ranges::all_of(clients_,
                             [](const auto& client) { return client.second.calls_in_flight == 0; });
}

void Workload::crash(SimulatedClient& client) {
  ClientState& state = clients_[client.number()];
  state = {.life = state.life + 1};
  client.settings.options.cluster = cluster_.addresses();
  client.restart();
  start_lanes(client);
}

void Workload::start_lanes(SimulatedClient& client) {
  client.callbacks_before_call = shape_.callbacks_before_call;
  const uint64_t life = clients_[client.number()].life;
  for (size_t i = 0; i < shape_.lanes; i++) next_call(client, life, Lane::kPlain);
  for (size_t i = 0; i < shape_.joint.lanes; i++) next_call(client, life, Lane::kJoint);
}

void Workload::next_call(SimulatedClient& client, uint64_t life, Lane lane) {
  cluster_.world().scheduler.after(
      random_.between(0s, shape_.most_rest), [this, &client, life, lane] {
        if (stopped_ || clients_[client.number()].life != life) return;
        Call call = lane == Lane::kPlain ? draw_call() : draw_joint_call();
        const auto read_again = race(call);
        begin(client, std::move(call), [this, &client, life, lane, read_again]() {
          read_again();
          next_call(client, life, lane);
        });
      });
}

void Workload::begin(SimulatedClient& client, Call call, std::function<void()> then) {
  ClientState& state = clients_[client.number()];
  state.calls_in_flight++;
  client.begin(std::move(call), [this, &state, then = std::move(then)](const Call& ended) {
    state.calls_in_flight--;
    returned(ended);
    then();
  });
}

void Workload::look_up(SimulatedClient& client, const std::string& key) {
  if (!stopped_) begin(client, {.kind = Kind::kGet, .key = key}, [] {});
}

void Workload::overwrite(SimulatedClient& client, const std::string& key) {
  if (!stopped_) begin(client, {.kind = Kind::kPut, .key = key, .value = draw_value()}, [] {});
}

// If the call is a write to be raced, begins the first reads, and returns what begins the second.
// Reads that begin together share a version check, which is routed by the first of them.
std::function<void()> Workload::race(const Call& call) {
  const bool is_write = (!call.key.empty() && call.kind != Kind::kGet) || !call.steps.empty();
  const double races = is_joint(call) ? shape_.joint.races : shape_.races;
  if (races == 0 || !is_write || !random_.chance(races)) return [] {};
  std::vector<std::string> keys(random_.below(kMostOtherKeysInRace + 1));
  for (std::string& key : keys) key = random_.pick(keys_);
  keys.push_back(call.steps.empty() ? call.key : random_.pick(call.steps).key);
  const auto read = [this, &reader = random_.pick(cluster_.clients()), keys] {
    for (const std::string& key : keys) look_up(reader, key);
  };
  // An early read would also correct the reader's route, and a stale route is a race of its own.
  if (random_.chance(0.5)) read();
  // The checker takes calls that meet at one instant to overlap.
  return [this, read] { cluster_.world().scheduler.after(1us, read); };
}

void Workload::returned(const Call& call) {
  for (const CallStep& step : call.steps) {
    if (call.result.ok() && step.has_value()) last_seen_[step.key] = step.value;
  }
  if (call.result.ok() && !call.value.empty()) {
    last_seen_[call.key] = call.value;
  } else if (call.result.value) {
    last_seen_[call.key] = *call.result.value;
  }
}

Call Workload::draw_call() {
  if (random_.chance(0.002)) hot_spot_ = random_.below(keys_.size());
  double draw = random_.fraction();
  if ((draw -= shape_.lookups) < 0) return {.kind = Kind::kGet, .key = keys_[draw_key_index()]};
  if ((draw -= shape_.scans) < 0) return draw_scan();
  if ((draw -= shape_.loads) < 0) return draw_load();
  return with_or_without_id(&Workload::draw_write);
}

Call Workload::with_or_without_id(Call (Workload::*draw)()) {
  if (!random_.chance(shape_.caller_ids)) return (this->*draw)();
  if (!repeatable_.empty() && random_.chance(0.4)) return random_.pick(repeatable_);

  if (repeatable_.size() == kRepeatableWrites) repeatable_.pop_front();
  Call& call = repeatable_.emplace_back((this->*draw)());
  call.request_id = cluster_.new_request_id().to_string();
  return call;
}

Call Workload::draw_joint_call() {
  if (random_.chance(shape_.joint.counts)) return draw_count();
  Call call = with_or_without_id(&Workload::draw_joint_write);
  // Now and then an ID is used for a different request, which differs only in another group.
  if (call.kind == Kind::kAtomic && !call.request_id.empty() && random_.chance(0.03)) {
    call.steps.push_back({CallStep::kPut, random_.pick(keys_), draw_value()});
  }
  return call;
}

Call Workload::draw_joint_write() {
  const JointShape& joint = shape_.joint;
  double draw = random_.fraction();
  if ((draw -= joint.adds) < 0) {
    // Another key seldom holds a number.
    const std::string& key =
        random_.chance(0.95) ? random_.pick(counters_) : keys_[draw_key_index()];
    return {.kind = Kind::kAdd, .key = key, .ttl = draw_ttl(), .increment = draw_increment()};
  }
  if ((draw -= joint.touches) < 0) {
    Call touch{.kind = Kind::kTouch, .key = keys_[draw_key_index()], .ttl = draw_ttl()};
    if (random_.chance(0.3)) touch.if_value = last_seen_[touch.key];
    return touch;
  }
  if ((draw -= joint.claims) < 0) return draw_claim();
  if ((draw -= joint.takes) < 0) return draw_call_on_range(Kind::kTake);
  return draw < joint.range_deletes ? draw_call_on_range(Kind::kDeleteRange) : draw_batch();
}

Call Workload::draw_claim() {
  Call claim{.kind = Kind::kClaim, .value = draw_value(), .ttl = draw_ttl()};
  claim.run_length = 1 + random_.below(kMostClaimedKeys);
  claim.leave_no_single = random_.chance(0.25);
  if (random_.chance(0.4)) claim.steps.resize(1 + random_.below(shape_.joint.most_steps));
  for (CallStep& step : claim.steps) step = draw_step();
  claim.apart = !claim.leave_no_single && random_.chance(0.5);
  claim.spans.resize(1 + random_.below(claim.apart ? kMostSpansApart : kMostSpans));
  claim.is_insert_any = claim.apart && claim.spans.size() == 1 && random_.chance(0.75);
  const size_t most_keys = claim.apart ? kMostKeysApart / claim.spans.size() : kMostSpanKeys;
  for (check::CallSpan& span : claim.spans) {
    const size_t first = draw_key_index();
    const size_t last = std::min(first + random_.below(most_keys), keys_.size() - 1);
    span = {"k", fmt::format("{:04}", first), fmt::format("{:04}", last)};
    const std::vector<std::string> seats = span.keys();
    std::erase_if(claim.steps, [&](const CallStep& step) {
      return std::ranges::binary_search(seats, step.key);
    });
  }
  return claim;
}

Call Workload::draw_call_on_range(Kind kind) {
  KeyRange range = draw_range();
  const size_t limit = kind == Kind::kTake ? 1 + random_.below(kMostTakenRows) : 0;
  return {.kind = kind, .scan = {std::move(range.low), std::move(range.high), limit}};
}

// A count does not say which keys it found. If a long one overlaps a load or a range delete, there
// are more ways to explain it than the checker can try.
Call Workload::draw_count() {
  if (shape_.loads == 0 && shape_.joint.range_deletes == 0) return draw_call_on_range(Kind::kCount);
  const size_t first = draw_key_index();
  const size_t end = first + 1 + random_.below(kMostShortRangeKeys);
  return {.kind = Kind::kCount, .scan = {keys_[first], end < keys_.size() ? keys_[end] : ""}};
}

Call Workload::draw_batch() {
  Call batch{.kind = Kind::kAtomic};
  const bool is_long = random_.chance(shape_.joint.long_batches);
  batch.steps.resize(1 + random_.below(is_long ? kMostLongBatchSteps : shape_.joint.most_steps));
  // A batch that only reads is the one that shows another to be torn.
  const bool only_reads = random_.chance(0.25);
  for (CallStep& step : batch.steps) {
    step = draw_step();
    if (only_reads || (is_long && step.kind != CallStep::kPut && step.kind != CallStep::kDelete)) {
      step = {CallStep::kGet, step.key};
    }
  }
  return batch;
}

CallStep Workload::draw_step() {
  if (random_.chance(shape_.joint.counter_steps)) return draw_counter_step();
  constexpr std::array kSure = {CallStep::kPut, CallStep::kPut, CallStep::kDelete, CallStep::kGet};
  constexpr std::array kDoubtful = {CallStep::kInsert, CallStep::kTouch, CallStep::kExpect,
                                    CallStep::kExpectPresent, CallStep::kExpectAbsent};
  CallStep step{
      random_.chance(shape_.joint.conditions) ? random_.pick(kDoubtful) : random_.pick(kSure),
      keys_[draw_key_index()]};
  if (step.has_value())
    step.value = step.kind == CallStep::kExpect ? last_seen_[step.key] : draw_value();
  if (step.kind == CallStep::kPut || step.kind == CallStep::kInsert ||
      step.kind == CallStep::kTouch) {
    step.ttl = draw_ttl();
  }
  return step;
}

CallStep Workload::draw_counter_step() {
  const std::string& key = random_.pick(counters_);
  if (random_.chance(0.75)) return {CallStep::kAdd, key, "", draw_ttl(), draw_increment()};
  return {random_.chance(0.9) ? CallStep::kGet : CallStep::kDelete, key};
}

// With few different deltas, the checker can tell quickly which unknown adds could explain a sum.
check::Increment Workload::draw_increment() {
  const int64_t delta = random_.chance(0.7) ? 1 : -2;
  if (random_.chance(shape_.joint.conditions)) return {delta, -kCounterBound, kCounterBound};
  return {delta};
}

Call Workload::draw_scan() {
  const KeyRange range = draw_range();
  return {.kind = Kind::kScan,
          .scan = {.from = range.low,
                   .to = range.high,
                   .limit = random_.chance(0.25) ? 0 : 1 + random_.below(kMostShortScanRows),
                   .reverse = random_.chance(0.4)}};
}

Call Workload::draw_load() {
  Call call{.kind = Kind::kLoad, .ttl = draw_ttl()};
  const size_t rows = 1 + random_.below(shape_.most_load_rows);
  const size_t stride = random_.chance(0.8) ? 1 : 1 + random_.below(10);
  for (size_t i = random_.below(keys_.size()); i < keys_.size() && call.rows.size() < rows;
       i += stride) {
    call.rows.push_back({keys_[i], draw_value()});
    if (call.ttl) call.rows.back().expires_at = cluster_.right_time() + *call.ttl;
  }
  return call;
}

Call Workload::draw_write() {
  const bool filling = cluster_.now().time_since_epoch() / shape_.wave % 2 == 0;
  Call call{.kind = Kind::kDelete, .key = keys_[draw_key_index()]};
  if (random_.chance(filling ? 0.85 : 0.15)) {
    call.kind = random_.chance(0.5) ? Kind::kInsert : Kind::kPut;
    call.value = draw_value();
    call.ttl = draw_ttl();
  }
  if (call.kind != Kind::kInsert && random_.chance(0.25)) call.if_value = last_seen_[call.key];
  if (shape_.swaps == 0) return call;
  call.if_present = call.kind == Kind::kPut && random_.chance(shape_.swaps);
  call.return_previous = random_.chance(shape_.swaps);
  return call;
}

// A run without holds draws nothing for them, so that its seed means what it always did.
std::optional<std::chrono::milliseconds> Workload::draw_ttl() {
  if (shape_.holds == 0 || !random_.chance(shape_.holds)) return std::nullopt;
  return std::chrono::ceil<std::chrono::milliseconds>(random_.between(1ms, shape_.longest_ttl));
}

size_t Workload::draw_key_index() {
  if (random_.chance(0.5)) return random_.below(keys_.size());
  return (hot_spot_ + random_.below(shape_.hot_keys)) % keys_.size();
}

std::string Workload::draw_value() {
  std::string value = fmt::format("v{}", ++values_made_);
  const size_t most = random_.chance(shape_.large_values) ? kMaxValueBytes : kMostSmallValueBytes;
  value.resize(std::max<size_t>(value.size(), random_.below(most + 1)), '.');
  return value;
}

}  // namespace roamtree::sim
