#include "sim/backup_check.h"

#include <fmt/format.h>

#include <map>
#include <string_view>

#include "check/checker.h"

namespace roamtree::sim {
namespace {

using check::Call;
using check::Kind;

struct Write {
  std::string_view value;
  const Call* call;
};
using WritesByKey = std::map<std::string_view, std::vector<Write>>;

// It leaves out loads, which are not atomic, and calls with IDs, which others may repeat.
WritesByKey list_writes(const check::History& history) {
  WritesByKey writes;
  for (const Call& call : history.calls) {
    if (!call.request_id.empty()) continue;
    if (call.kind == Kind::kPut || call.kind == Kind::kInsert) {
      writes[call.key].push_back({call.value, &call});
    }
    for (const check::CallStep& step : call.steps) {
      if (step.kind == check::CallStep::kPut || step.kind == check::CallStep::kInsert) {
        writes[step.key].push_back({step.value, &call});
      }
    }
    if (call.kind != Kind::kClaim) continue;
    for (const RowView seat : call.result.rows) writes[seat.key].push_back({call.value, &call});
  }
  return writes;
}

// A call is *in* the backup if that has a value of its, and *missing* if it succeeded on a key
// that has the value of an earlier call.
std::string find_torn_cut(const SavedInstant& instant, const WritesByKey& writes) {
  // Each with a key that shows it, and in the order of the history.
  std::map<const Call*, std::string_view> in;
  std::map<const Call*, std::string_view> missing;
  for (const Row& row : instant.rows) {
    const auto of_key = writes.find(row.key);
    if (of_key == writes.end()) continue;
    const auto saved = std::ranges::find(of_key->second, row.value, &Write::value);
    if (saved == of_key->second.end()) continue;
    in[saved->call] = row.key;
    if (!saved->call->result.ok()) continue;
    for (const Write& other : of_key->second) {
      if (other.call->result.ok() && saved->call->end < other.call->start)
        missing[other.call] = row.key;
    }
  }
  for (const auto& [absent, key] : missing) {
    const auto present = in.contains(absent) ? in.find(absent) : std::prev(in.end());
    if (present->first != absent && present->first->start <= absent->end) continue;
    return fmt::format(
        "the instant of {} has the first write at {}, but lacks the second at {}\n  {}\n  {}\n",
        check::describe(instant.end), present->second, key, describe(*present->first),
        describe(*absent));
  }
  return "";
}

std::string check_as_scans(const std::vector<SavedInstant>& instants, check::History history) {
  for (Call& call : history.calls) {
    call.final = false;
    // A wrong clock may end a loaded hold at any time.
    if (call.kind == Kind::kLoad && call.ttl) call.ttl = 1ms;
  }
  for (const SavedInstant& instant : instants) {
    history.calls.push_back({.kind = Kind::kScan,
                             .start = instant.start,
                             .end = instant.end,
                             .scan = {.from = instant.range.low, .to = instant.range.high},
                             .result = {.outcome = Outcome::kDone, .rows = Rows(instant.rows)}});
  }
  const check::Verdict verdict = check::check_history(history);
  return verdict.ok() ? "" : describe(verdict.violations.front(), history);
}

}  // namespace

std::string check_backups(const std::vector<SavedInstant>& instants,
                          const check::History& history) {
  if (instants.empty()) return "";
  const WritesByKey writes = list_writes(history);
  for (const SavedInstant& instant : instants) {
    if (std::string torn = find_torn_cut(instant, writes); !torn.empty()) return torn;
  }
  return check_as_scans(instants, history);
}

}  // namespace roamtree::sim
