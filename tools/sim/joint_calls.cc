#include "sim/joint_calls.h"

#include <array>

#include "base/check.h"

namespace roamtree::sim {
namespace {

using check::Call;
using check::Kind;

std::vector<AtomicStep> atomic_steps_of(const Call& call) {
  using enum AtomicStep::Kind;
  // In the order of CallStep::Kind.
  constexpr std::array kKinds = {kInsert, kPut,           kErase,        kAdd, kTouch,
                                 kExpect, kExpectPresent, kExpectAbsent, kGet};
  std::vector<AtomicStep> steps;
  steps.reserve(call.steps.size());
  for (const auto& [kind, key, value, ttl, increment] : call.steps) {
    steps.push_back(
        {kKinds.at(kind), key, value, ttl, increment.delta, {increment.min, increment.max}});
  }
  return steps;
}

std::vector<Span> spans_of(const Call& call) {
  std::vector<Span> spans;
  spans.reserve(call.spans.size());
  for (const auto& [prefix, first, last, binary] : call.spans) {
    RT_CHECK(!binary);
    spans.push_back(
        {prefix, std::stoull(first), std::stoull(last), static_cast<uint32_t>(first.size())});
  }
  return spans;
}

// Its result is worded as that of the claim which it stands for.
void submit_insert_any(client::Engine& engine, const Call& claim, const AtomicOptions& options,
                       client::Engine::Callback done) {
  std::vector<AtomicStep> steps = atomic_steps_of(claim);
  steps.insert(steps.begin(), AtomicStep::insert_any(spans_of(claim).at(0), claim.run_length,
                                                     claim.value, claim.ttl));
  engine.atomic(std::move(steps), options, [done = std::move(done)](Result result) {
    for (auto& step : result.row_steps) step--;
    if (result.failed_step != 0) result.failed_step--;
    done(std::move(result));
  });
}

// In a history, an empty bound is open.
std::string start_of(const auto& range) { return range.from.empty() ? first_key() : range.from; }
std::string end_of(const auto& range) { return range.to.empty() ? end_of_keys() : range.to; }

}  // namespace

void submit_joint_call(client::Engine& engine, const Call& call, Timeout timeout,
                       client::Engine::Callback done) {
  const std::optional<RequestId> id = RequestId::parse(call.request_id);
  const auto& [delta, min, max] = call.increment;
  const ScanOptions& range = call.scan;
  switch (call.kind) {
    case Kind::kAtomic:
      return engine.atomic(atomic_steps_of(call), {.request_id = id, .timeout = timeout},
                           std::move(done));
    case Kind::kAdd:
      return engine.add(
          call.key, delta,
          {.bounds = {min, max}, .ttl = call.ttl, .request_id = id, .timeout = timeout},
          std::move(done));
    case Kind::kTouch:
      return engine.touch(call.key, call.ttl,
                          {.if_value = call.if_value, .request_id = id, .timeout = timeout},
                          std::move(done));
    case Kind::kClaim:
      if (call.is_insert_any) {
        return submit_insert_any(engine, call, {.request_id = id, .timeout = timeout},
                                 std::move(done));
      }
      return engine.claim(spans_of(call), call.run_length, call.value,
                          {.ttl = call.ttl,
                           .with = atomic_steps_of(call),
                           .leave_no_single = call.leave_no_single,
                           .request_id = id,
                           .timeout = timeout,
                           .apart = call.apart},
                          std::move(done));
    case Kind::kTake:
      return engine.take(
          start_of(range), end_of(range),
          {.limit = static_cast<uint32_t>(range.limit), .request_id = id, .timeout = timeout},
          std::move(done));
    case Kind::kCount:
      return engine.count(range.from, range.to, {timeout}, std::move(done));
    default:
      RT_CHECK(call.kind == Kind::kDeleteRange);
      return engine.erase_range(start_of(range), end_of(range),
                                {.request_id = id, .timeout = timeout}, std::move(done));
  }
}

void record_result(Result result, Call& call) {
  call.findings = {.count = result.ok() ? result.count : 0};
  if (result.outcome == Outcome::kNo) call.findings.failed_step = result.failed_step;
  if (result.ok() && !call.steps.empty()) {
    call.findings.by_step.resize(call.steps.size());
    // A claim's own rows have no step.
    Rows claimed;
    for (size_t i = 0; i < result.rows.size(); i++) {
      const RowView row = result.rows[i];
      const uint32_t step = result.row_steps.at(i);
      if (step == 0) {
        claimed.push_back(row);
      } else {
        RT_CHECK(row.key == call.steps.at(step - 1).key);
        call.findings.by_step[step - 1] = row.value;
      }
    }
    if (call.kind == Kind::kClaim) result.rows = std::move(claimed);
  }
  call.result = std::move(result);
}

}  // namespace roamtree::sim
