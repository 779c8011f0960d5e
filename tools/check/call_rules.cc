#include "check/call_rules.h"

#include <fmt/format.h>

#include "base/keys.h"
#include "check/requests.h"

namespace roamtree::check {
namespace {

using Flaw = std::optional<std::string>;

Flaw rows_flaw(const ScanOptions& scan, const Result& result) {
  if (scan.limit != 0 && result.rows.size() > scan.limit) return "more rows than the limit";
  std::optional<std::string_view> previous;
  for (const RowView row : result.rows) {
    if (row.key < scan.from || !is_below(row.key, scan.to)) {
      return fmt::format("row \"{}\" is out of bounds", escape(row.key));
    }
    if (previous && row.key == *previous) {
      return fmt::format("row \"{}\" comes twice", escape(row.key));
    }
    if (previous && (row.key < *previous) != scan.reverse) {
      return fmt::format("row \"{}\" is out of order", escape(row.key));
    }
    previous = row.key;
  }
  return std::nullopt;
}

Flaw losing_write_flaw(const Call& call) {
  const std::optional<std::string>& in_the_way = call.result.value;
  if (call.kind == Kind::kInsert) {
    return in_the_way ? Flaw() : "a losing insert must report the value in its way";
  }
  if (call.if_value) {
    return in_the_way != call.if_value ? Flaw() : "the write lost to the very value it asked for";
  }
  if (call.kind == Kind::kDelete || call.if_present) {
    return !in_the_way ? Flaw() : "a write that needed only a present key lost to a value";
  }
  return "a write without a condition cannot lose";
}

Flaw winning_write_flaw(const Call& call) {
  if (!call.return_previous) return std::nullopt;
  const std::optional<std::string>& previous = call.result.value;
  const bool needs_value = call.kind == Kind::kDelete || call.if_present;
  const bool fits = call.kind == Kind::kInsert ? !previous
                    : call.if_value            ? previous == call.if_value
                                               : previous || !needs_value;
  return fits ? Flaw() : "the write replaced something that its condition rules out";
}

bool fails_on(const CallStep& step, const std::optional<std::string>& held) {
  switch (step.kind) {
    case CallStep::kInsert:
    case CallStep::kExpectAbsent:
      return held.has_value();
    case CallStep::kTouch:
    case CallStep::kExpectPresent:
      return !held;
    case CallStep::kExpect:
      return held != step.value;
    case CallStep::kAdd: {
      const std::optional<int64_t> number = held ? number_in(*held) : 0;
      return number && !step.increment.applied_to(*number);
    }
    case CallStep::kPut:
    case CallStep::kDelete:
    case CallStep::kGet:
      break;
  }
  return false;
}

Flaw steps_flaw(const Call& call) {
  const std::vector<CallStep> steps = steps_of(call);
  const Findings findings = findings_of(call);
  if (!call.result.ok()) {
    if (call.kind == Kind::kClaim && findings.failed_step == 0) return std::nullopt;
    if (findings.failed_step == 0 || findings.failed_step > steps.size()) {
      return "a batch that fails must name one of its steps";
    }
    if (fails_on(steps[findings.failed_step - 1], call.result.value)) return std::nullopt;
    return "what is said to have stood in the way of a step does not stop it";
  }
  if (findings.by_step.size() != steps.size()) return "the results do not match the steps";
  for (size_t i = 0; i < steps.size(); ++i) {
    if (steps[i].kind == CallStep::kAdd && !findings.by_step[i]) return "an add must give its sum";
  }
  return std::nullopt;
}

Flaw taken_rows_flaw(const Call& call) {
  const size_t rows = call.result.rows.size();
  if (call.result.ok() != (rows > 0)) return "it must return rows if it is done, and only then";
  if (call.kind == Kind::kTake) return rows_flaw(call.scan, call.result);
  if (rows > 0 && rows != call.run_length) return "the run is not of the length asked for";
  return steps_flaw(call);
}

Flaw flaw_of(const Call& call) {
  if (call.end < call.start) return "the call ends before it starts";
  if (has_range(call) && call.kind != Kind::kTake) {
    if (call.result.outcome == Outcome::kNo) return "this call cannot be answered with no";
    return rows_flaw(call.scan, call.result);
  }
  if (!is_answered(call)) return std::nullopt;
  if (call.kind == Kind::kTake || call.kind == Kind::kClaim) return taken_rows_flaw(call);
  if (is_joint(call)) return steps_flaw(call);
  if (call.kind != Kind::kGet) {
    return call.result.ok() ? winning_write_flaw(call) : losing_write_flaw(call);
  }
  if (call.result.ok() != call.result.value.has_value()) {
    return "a get must return a value if it is done, and only then";
  }
  return std::nullopt;
}

// An empty load, or a scan of no keys, can be answered without asking anybody.
bool needs_servers(const Call& call) {
  if (has_range(call)) return is_below(call.scan.from, call.scan.to);
  return call.kind != Kind::kLoad || !call.rows.empty();
}

}  // namespace

Findings findings_of(const Call& call) {
  if (!has_key(call)) return call.findings;
  if (!call.result.ok()) return {.failed_step = 1};
  if (call.kind == Kind::kAdd) return {.by_step = {call.result.value}};
  return {.by_step = std::vector<std::optional<std::string>>(steps_of(call).size())};
}

std::optional<Violation> check_result_shape(const History& history, size_t index) {
  const Call& call = history.calls[index];
  Flaw flaw = flaw_of(call);
  if (call.result.ended_rows > call.rows.size() ||
      (call.result.ended_rows > 0 &&
       (!call.ttl || call.end < earliest_expiry(history, call.start, call.ttl)))) {
    flaw = "it skipped rows that had not ended";
  }
  if (!flaw) return std::nullopt;
  return Violation{call.kind == Kind::kScan ? Rule::kScan : Rule::kLinearizability, *flaw, {index}};
}

std::optional<Violation> check_isolation(const History& history, size_t index) {
  const Call& call = history.calls[index];
  if ((!is_answered(call) && call.result.rows.empty()) || !needs_servers(call)) return std::nullopt;
  for (const Isolation& cut : history.isolations) {
    if (cut.client != call.client || call.start < cut.start || call.end > cut.end) continue;
    return Violation{Rule::kMinority,
                     fmt::format("client {} was answered while it could reach only a minority, "
                                 "from {} to {}",
                                 call.client, describe(cut.start), describe(cut.end)),
                     {index}};
  }
  return std::nullopt;
}

}  // namespace roamtree::check
