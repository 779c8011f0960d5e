#include "gateway/record_job.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/check.h"

namespace roamtree::gateway {
namespace {

using StepKind = AtomicStep::Kind;

bool add_on(View& view, const AtomicStep& step, Result& result) {
  result.value = view.value(step.key);
  const std::optional<int64_t> before = parse_integer(result.value.value_or("0"));
  int64_t sum = 0;
  if (!before || __builtin_add_overflow(*before, step.delta, &sum)) return false;
  view.put_keeping_ttl(step.key, std::to_string(sum));
  result.rows.push_back({.value = std::to_string(sum)});
  return true;
}

// Returns whether the step passed. It knows the kinds that commands use.
bool step_on(View& view, const AtomicStep& step, Result& result) {
  if (step.kind == StepKind::kAdd) return add_on(view, step, result);
  if (step.kind == StepKind::kTouch) return view.touch(step.key, step.ttl);
  if (step.kind == StepKind::kExpectAbsent) return !view.has(step.key);
  if (step.kind == StepKind::kGet) {
    if (const auto& value = view.value(step.key)) result.rows.push_back({.value = *value});
    return true;
  }
  RT_CHECK(step.kind == StepKind::kPut);
  view.put(step.key, step.value, step.ttl);
  return true;
}

bool meets_condition(View& view, const Call& call) {
  if (call.write.if_value) return view.value(call.key) == call.write.if_value;
  if (call.kind == Call::Kind::kInsert) return !view.has(call.key);
  return (call.kind == Call::Kind::kPut && !call.write.if_present) || view.has(call.key);
}

}  // namespace

std::string as_value(Results results, Protocol protocol) {
  return reply::bulk_or_null(results.front().value, protocol);
}

std::string as_count(Results results, Protocol /*protocol*/) {
  return reply::integer(std::ranges::count_if(results, &Result::ok));
}

std::string as_ok_or_null(Results results, Protocol protocol) {
  return results.front().ok() ? reply::ok() : reply::null(protocol);
}

Job job_of(std::vector<Call> calls, Render render, const Context& context) {
  return {.calls = std::move(calls),
          .render = [render, protocol = context.protocol](
                        Results results) { return render(results, protocol); },
          .needs_values = render != as_count && render != as_ok_or_null,
          .fits_view = true};
}

Job job_of(Call call, Render render, const Context& context) {
  std::vector<Call> calls;
  calls.push_back(std::move(call));
  return job_of(std::move(calls), render, context);
}

Job transact(const std::vector<std::string>& keys, bool may_write, Body body) {
  Operation operation{.body = std::move(body)};
  for (const std::string& key : keys) operation.add_key(key, may_write);
  return transact(std::move(operation));
}

Job transact(Operation operation) {
  absl::flat_hash_set<std::string> seen;
  std::erase_if(operation.keys_in_order,
                [&](const std::string& key) { return !seen.insert(key).second; });
  if (seen.size() > kMaxSteps) {
    throw unsupported("A transaction or a script may name at most 1,000 keys.");
  }
  operation.rows = std::max<size_t>({operation.rows, seen.size(), 1});
  return {.calls = {Call::of(Call::Kind::kTransaction, std::move(operation))},
          .render = [](Results results) { return results.front().value.value_or(""); },
          .fits_view = true};
}

Result make_on(View& view, const Call& call, bool needs_value) {
  Result result;
  if (call.kind == Call::Kind::kAtomic) {
    const auto passes = [&](const AtomicStep& step) { return step_on(view, step, result); };
    if (!std::ranges::all_of(call.operation->steps, passes)) result.outcome = Outcome::kNo;
    return result;
  }
  if (needs_value) result.value = view.value(call.key);
  if (!meets_condition(view, call)) {
    result.outcome = Outcome::kNo;
  } else if (call.kind == Call::Kind::kErase) {
    view.erase(call.key);
  } else if (call.keeps_ttl) {
    view.put_keeping_ttl(call.key, call.value);
  } else if (call.kind != Call::Kind::kGet) {
    view.put(call.key, call.value, call.write.ttl);
  }
  return result;
}

std::string run_on(View& view, const Job& job) {
  if (job.calls.empty()) return job.reply;
  const Call& first = job.calls.front();
  if (first.kind == Call::Kind::kTransaction) return first.operation->body(view);
  if (job.needs_values && job.calls.size() > kMaxRows) {
    throw unsupported("In a transaction or a script, a command may read at most 1,024 values.");
  }
  std::vector<Result> results;
  for (const Call& call : job.calls) {
    if (call.kind != Call::Kind::kPing) results.push_back(make_on(view, call, job.needs_values));
  }
  if (job.needs_expiry) {
    results.front().expires_at = view.expires_at(first.key);
    results.front().ttl = view.ttl(first.key);
  }
  return job.render(results);
}

}  // namespace roamtree::gateway
