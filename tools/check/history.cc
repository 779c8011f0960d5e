#include "check/history.h"

#include <fmt/format.h>

#include "base/keys.h"

namespace roamtree::check {
namespace {

// A line should stay a line. The history has the rest.
constexpr size_t kMaxBytesShown = 48;
constexpr size_t kMaxRowsShown = 12;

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

std::string describe_arguments(const Call& call) {
  const std::string ttl = call.ttl ? fmt::format(" for {} ms", call.ttl->count()) : "";
  if (call.kind == Kind::kLoad) return describe_rows(call.rows) + ttl;
  if (call.kind == Kind::kScan) {
    const ScanOptions& scan = call.scan;
    return fmt::format("[{}, {}){}{}", quote(scan.from), quote(scan.to),
                       scan.reverse ? " reverse" : "",
                       scan.limit != 0 ? fmt::format(" limit {}", scan.limit) : "");
  }
  std::string text = quote(call.key);
  if (call.kind == Kind::kInsert || call.kind == Kind::kPut) text += " " + quote(call.value) + ttl;
  if (call.if_value) text += " if " + quote(*call.if_value);
  if (call.if_present) text += " if present";
  if (call.return_previous) text += " returning";
  if (!call.request_id.empty()) text += " id " + escape(call.request_id);
  return text;
}

}  // namespace

std::string describe(Instant time) {
  if (time == kNever) return "never";
  return fmt::format("{:.6f}s", std::chrono::duration<double>(time.time_since_epoch()).count());
}

std::string describe(const Call& call) {
  std::string text = fmt::format(
      "{} to {}  client {}: {}{} {} -> {}", describe(call.start), describe(call.end), call.client,
      call.final ? "final " : "", kKindNames[static_cast<size_t>(call.kind)],
      describe_arguments(call), kOutcomeNames[static_cast<size_t>(call.result.outcome)]);
  if (call.result.value) text += " " + quote(*call.result.value);
  if (call.kind == Kind::kScan) text += " " + describe_rows(call.result.rows);
  return text;
}

}  // namespace roamtree::check
