#include "sim/late_holds.h"

#include <fmt/format.h>

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "sim/world/machine_clock.h"
#include "sim/written_holds.h"

namespace roamtree::sim {
namespace {

using check::Call;
using check::Kind;
using KeyValue = std::pair<std::string_view, std::string_view>;

// The rows that a call's answer shows to have been there.
template <typename Visit>
void for_each_row_found(const Call& call, Visit visit) {
  const Result& result = call.result;
  for (const RowView row : result.rows) visit({row.key, row.value}, row.expires_at);
  if (result.value) {
    const size_t step = call.steps.empty() ? 0 : result.failed_step;
    visit({step != 0 ? call.steps[step - 1].key : call.key, *result.value}, result.expires_at);
  } else if (result.ok() && call.if_value) {
    visit({call.key, *call.if_value}, std::nullopt);
  }
}

// A conditional write that succeeds is not told when the hold would have ended, but some other call
// may have been. A value that was written twice, or touched, may have had two times, and is left
// out.
std::map<KeyValue, WallTime> known_expiry_times(const check::History& history) {
  std::map<KeyValue, WallTime> times;
  std::map<KeyValue, std::set<std::string>> writers;
  for (size_t index = 0; index < history.calls.size(); index++) {
    const Call& call = history.calls[index];
    const std::string writer = call.request_id.empty() ? std::to_string(index) : call.request_id;
    writers[{call.key, call.value}].insert(writer);
    for (const Row& row : call.rows) writers[{row.key, row.value}].insert(writer);
    for_each_row_found(call, [&](KeyValue row, std::optional<WallTime> expiry) {
      if (expiry) times[row] = *expiry;
    });
  }
  const WrittenHolds holds(history);
  std::erase_if(times, [&](const auto& entry) {
    return writers[entry.first].size() > 1 || holds.is_retimed(entry.first.first);
  });
  return times;
}

}  // namespace

std::string find_late_hold(const check::History& history, Duration grace,
                           const std::function<Duration(std::string_view, Instant)>& excused) {
  const std::map<KeyValue, WallTime> known = known_expiry_times(history);
  // A retry gets the result of the first attempt. Calls are in the order of their starts.
  std::map<std::string_view, Instant> first_starts;
  std::string failure;
  for (const Call& call : history.calls) {
    const Instant start = call.request_id.empty()
                              ? call.start
                              : first_starts.try_emplace(call.request_id, call.start).first->second;
    const bool reads = call.kind == Kind::kGet || call.kind == Kind::kScan;
    for_each_row_found(call, [&](KeyValue row, std::optional<WallTime> expiry) {
      if (!expiry && known.contains(row)) expiry = known.at(row);
      if (!expiry || !failure.empty()) return;
      const Duration late = start.time_since_epoch() - (*expiry - MachineClock::kBeginning);
      const Duration excuse = excused ? excused(row.first, call.end) : 0s;
      if (late - (reads ? grace : 0s) < excuse) return;
      failure = fmt::format("expiry: a call found a hold that had ended {:.1f} ms earlier\n  {}\n",
                            late / 1.0ms, describe(call));
    });
  }
  return failure;
}

}  // namespace roamtree::sim
