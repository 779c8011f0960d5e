#include "check/call_rules.h"

#include <fmt/format.h>

#include "base/keys.h"

namespace roamtree::check {
namespace {

using Flaw = std::optional<std::string>;

Flaw scan_flaw(const ScanOptions& scan, const Result& result) {
  if (result.outcome == Outcome::kNo) return "a scan cannot be answered with no";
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

Flaw flaw_of(const Call& call) {
  if (call.end < call.start) return "the call ends before it starts";
  if (call.kind == Kind::kScan) return scan_flaw(call.scan, call.result);
  if (!is_answered(call)) return std::nullopt;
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
  if (call.kind == Kind::kScan) return is_below(call.scan.from, call.scan.to);
  return call.kind != Kind::kLoad || !call.rows.empty();
}

}  // namespace

std::optional<Violation> check_result_shape(const History& history, size_t index) {
  const Call& call = history.calls[index];
  const Flaw flaw = flaw_of(call);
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
