#include "check/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/keys.h"

namespace roamtree::check {
namespace {

// A line should stay a line. The history has the rest.
constexpr size_t kMaxBytesShown = 48;
constexpr size_t kMaxRowsShown = 12;
constexpr size_t kMaxClaimKeys = 262'144;

std::string quote(std::string_view bytes) {
  return fmt::format("\"{}{}\"", escape(bytes.substr(0, kMaxBytesShown)),
                     bytes.size() > kMaxBytesShown ? "..." : "");
}

std::string describe_rows(const Rows& rows) {
  std::string text = "{";
  for (size_t i = 0; i < std::min(rows.size(), kMaxRowsShown); ++i) {
    text += fmt::format("{}{}: {}", i > 0 ? ", " : "", quote(rows[i].key), quote(rows[i].value));
  }
  if (rows.size() > kMaxRowsShown) text += fmt::format(", {} more", rows.size() - kMaxRowsShown);
  return text + "}";
}

std::string describe_ttl(std::optional<std::chrono::milliseconds> ttl) {
  return ttl ? fmt::format(" for {} ms", ttl->count()) : "";
}

std::string describe_increment(const Increment& increment) {
  std::string text = fmt::format(" {:+}", increment.delta);
  if (increment.min != Increment().min) text += fmt::format(" min {}", increment.min);
  if (increment.max != Increment().max) text += fmt::format(" max {}", increment.max);
  return text;
}

std::string describe_steps(const Call& call) {
  std::string text = "{";
  for (size_t i = 0; i < std::min(call.steps.size(), kMaxRowsShown); ++i) {
    const CallStep& step = call.steps[i];
    text += fmt::format("{}{} {}", i > 0 ? "; " : "", kStepNames.at(step.kind), quote(step.key));
    if (step.has_value()) text += " " + quote(step.value);
    if (step.kind == CallStep::kAdd) text += describe_increment(step.increment);
    text += describe_ttl(step.ttl);
    if (i >= call.findings.by_step.size()) continue;
    if (const auto& found = call.findings.by_step[i]) text += " = " + quote(*found);
  }
  return text + (call.steps.size() > kMaxRowsShown ? "; ...}" : "}");
}

std::string describe_claim(const Call& call) {
  std::string text = fmt::format("{} of", call.run_length);
  for (size_t i = 0; i < std::min(call.spans.size(), kMaxRowsShown); ++i) {
    const CallSpan& span = call.spans[i];
    text += fmt::format(" {}[{}-{}]", quote(span.prefix), escape(span.first), escape(span.last));
  }
  text += fmt::format(" as {}{}", quote(call.value), describe_ttl(call.ttl));
  if (call.leave_no_single) text += " leaving no single";
  if (call.apart) text += call.is_insert_any ? " by insert-any" : " apart";
  return call.steps.empty() ? text : text + " with " + describe_steps(call);
}

std::string describe_arguments(const Call& call) {
  const std::string ttl = describe_ttl(call.ttl);
  if (call.kind == Kind::kLoad) return describe_rows(call.rows) + ttl;
  if (call.kind == Kind::kAtomic) return describe_steps(call);
  if (call.kind == Kind::kClaim) return describe_claim(call);
  if (has_range(call)) {
    const ScanOptions& scan = call.scan;
    return fmt::format("[{}, {}){}{}", quote(scan.from), quote(scan.to),
                       scan.reverse ? " reverse" : "",
                       scan.limit != 0 ? fmt::format(" limit {}", scan.limit) : "");
  }
  std::string text = quote(call.key);
  if (call.kind == Kind::kInsert || call.kind == Kind::kPut) text += " " + quote(call.value);
  if (call.kind == Kind::kAdd) text += describe_increment(call.increment);
  text += ttl;
  if (call.if_value) text += " if " + quote(*call.if_value);
  if (call.if_present) text += " if present";
  if (call.return_previous) text += " returning";
  return text;
}

}  // namespace

std::optional<int64_t> Increment::applied_to(int64_t number) const {
  int64_t sum = 0;
  if (__builtin_add_overflow(number, delta, &sum) || sum < min || sum > max) return std::nullopt;
  return sum;
}

std::optional<int64_t> number_in(std::string_view value) {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(value.begin(), value.end(), number);
  if (error != std::errc() || end != value.end()) return std::nullopt;
  return number;
}

std::vector<std::string> CallSpan::keys() const {
  const char lowest = binary ? '\0' : '0';
  const char highest = binary ? '\xff' : '9';
  const bool digits = binary || (first + last).find_first_not_of("0123456789") == std::string::npos;
  if (!digits || first.size() != last.size() || last < first) return {};
  std::vector<std::string> keys = {prefix + first};
  for (std::string number = first; number != last; keys.push_back(prefix + number)) {
    if (keys.size() == kMaxClaimKeys) return {};
    auto digit = number.rbegin();
    for (; *digit == highest; ++digit) *digit = lowest;
    ++*digit;
  }
  return keys;
}

bool has_key(const Call& call) {
  return call.kind <= Kind::kDelete || call.kind == Kind::kAdd || call.kind == Kind::kTouch;
}

bool has_range(const Call& call) { return call.kind == Kind::kScan || call.kind >= Kind::kTake; }

bool is_read(const Call& call) {
  return call.kind == Kind::kGet || call.kind == Kind::kScan || call.kind == Kind::kCount;
}

std::vector<CallStep> steps_of(const Call& call) {
  if (call.kind == Kind::kAdd) return {{CallStep::kAdd, call.key, "", call.ttl, call.increment}};
  if (call.kind != Kind::kTouch) return call.steps;
  const CallStep touch{CallStep::kTouch, call.key, "", call.ttl};
  if (!call.if_value) return {touch};
  return {{CallStep::kExpect, call.key, *call.if_value}, touch};
}

std::string describe(Instant time) {
  if (time == kNever) return "never";
  return fmt::format("{:.6f}s", std::chrono::duration<double>(time.time_since_epoch()).count());
}

std::string describe(const Call& call) {
  std::string text = fmt::format(
      "{} to {}  client {}: {}{} {}{} -> {}", describe(call.start), describe(call.end), call.client,
      call.final ? "final " : "", kKindNames[static_cast<size_t>(call.kind)],
      describe_arguments(call), call.request_id.empty() ? "" : " id " + escape(call.request_id),
      kOutcomeNames[static_cast<size_t>(call.result.outcome)]);
  if (call.findings.failed_step != 0) text += fmt::format(" at step {}", call.findings.failed_step);
  if (call.kind == Kind::kCount && call.result.ok())
    text += fmt::format(" {}", call.findings.count);
  if (call.result.value) text += " " + quote(*call.result.value);
  if (call.kind == Kind::kScan || !call.result.rows.empty())
    text += " " + describe_rows(call.result.rows);
  return text;
}

}  // namespace roamtree::check
