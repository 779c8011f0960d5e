#include "check/checker.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/keys.h"
#include "check/call_rules.h"
#include "check/clash.h"
#include "check/hints.h"
#include "check/joint_build.h"
#include "check/joint_search.h"
#include "check/naming.h"
#include "check/requests.h"
#include "check/search.h"
#include "check/split.h"
#include "check/witness.h"

namespace roamtree::check {
namespace {

// More than anybody would read.
constexpr size_t kMaxCallsShown = 40;

// In the order in which they are tried. No one of them suits every history.
constexpr std::array<Guess, 9> kGuesses = {{{8, 1000, true},
                                            {8, UINT64_MAX, true, true},
                                            {2, UINT64_MAX, true, true},
                                            {2, 30},
                                            {8, 100, true},
                                            {8, 100'000, true},
                                            {32, 1000, true},
                                            {2, 1000},
                                            {16, 300}}};

// Most writes can be read as soon as a server has carried them out, but some wait for leases to
// end.
constexpr std::array<Duration, 3> kDelaysOfHints = {0s, 500ms, 1min};

std::optional<Violation> check_key(const History& history, std::string_view name,
                                   const KeyHistory& key, const CheckSettings& settings) {
  const SearchResult quick = find_order(key, std::min(kQuickSearchSteps, settings.steps_per_key));
  if (quick.answer == Answer::kPossible) return std::nullopt;
  if (const std::vector<Access> clash = find_clash(key); !clash.empty()) {
    return name_violation(history, name, key, clash);
  }
  if (const auto witness = find_witness(key, quick.stuck_at)) {
    return name_violation(history, name, key, witness->accesses);
  }
  const SearchResult thorough = find_order(key, settings.steps_per_key);
  if (thorough.answer == Answer::kPossible) return std::nullopt;
  if (thorough.answer == Answer::kImpossible) {
    return name_violation(history, name, key, key.accesses);
  }
  return Violation{Rule::kUndecided,
                   fmt::format("key \"{}\": gave up, having found no order past {}", escape(name),
                               describe(thorough.stuck_at))};
}

bool some_guess_finds_an_order(const History& history, const JointHistory& keys, uint64_t steps) {
  return std::ranges::any_of(
      kGuesses, [&](Guess guess) { return has_likely_order(history, keys, guess, steps); });
}

// `hinted` has a history for each delay, or none.
bool has_order_with_bulk_writes_dated(const History& history, std::span<const Request> requests,
                                      const JointHistory& keys,
                                      std::span<const JointHistory> hinted, uint64_t steps) {
  for (size_t place = 0; place < kDelaysOfHints.size(); place++) {
    const std::optional<JointHistory> dated = with_bulk_writes_dated(
        history, requests, hinted.empty() ? keys : hinted[place], kDelaysOfHints.at(place));
    if (!dated) return false;
    if (some_guess_finds_an_order(history, *dated, steps)) return true;
  }
  return false;
}

std::optional<Violation> check_together(const History& history, std::span<const Request> requests,
                                        JointHistory keys, const CheckSettings& settings) {
  std::vector<JointHistory> hinted;
  for (const Duration delay : kDelaysOfHints) {
    std::optional<JointHistory> one = narrowed_by_hints(history, requests, keys, delay);
    if (one) hinted.push_back(std::move(*one));
  }
  auto narrowed = hinted.begin();
  settle_sole_writers(keys);
  SearchResult result;
  // Each round has more steps, so that no guess takes long while another would soon succeed.
  for (const uint64_t most : {kQuickJointSearchSteps, 10 * kQuickJointSearchSteps, UINT64_MAX}) {
    const uint64_t steps = std::min(most, settings.steps_per_key);
    // A longer delay helps only where a shorter one leaves no order.
    for (; narrowed != hinted.end(); ++narrowed) {
      if (some_guess_finds_an_order(history, *narrowed, steps)) return std::nullopt;
      const Answer answer = find_order(*narrowed, steps).answer;
      if (answer == Answer::kPossible) return std::nullopt;
      if (answer == Answer::kGaveUp) break;
    }
    if (some_guess_finds_an_order(history, keys, steps)) return std::nullopt;
    result = find_order(keys, steps);
    if (result.answer == Answer::kPossible) return std::nullopt;
    if (const auto witness = find_witness(keys, result.stuck_at, result.suspects)) {
      return name_violation(history, keys, *witness);
    }
    if (result.answer == Answer::kImpossible) {
      return name_violation(history, keys, only_keys(keys, result.suspects));
    }
    if (has_order_with_bulk_writes_dated(history, requests, keys, hinted, steps)) {
      return std::nullopt;
    }
    if (steps == settings.steps_per_key) break;
  }
  return Violation{
      Rule::kUndecided,
      fmt::format(
          "key \"{}\" and those that are checked with it: gave up, having found no order past {}",
          result.suspects.empty() ? "" : escape(keys.keys[result.suspects.front()]),
          describe(result.stuck_at))};
}

// The call of an acknowledged write, for each key that has one.
using AcknowledgedWrites = absl::flat_hash_map<std::string_view, uint32_t>;

AcknowledgedWrites acknowledged_writes_in(const JointHistory& keys) {
  AcknowledgedWrites writes;
  for (const JointAccess& access : keys.accesses) {
    for (const Part& part : access.parts) {
      if (!access.is_optional() && part.writes()) writes[keys.keys[part.key]] = access.call;
    }
  }
  return writes;
}

std::optional<Violation> check_read_at_last(const History& history, std::string_view name,
                                            const KeyHistory& key,
                                            const AcknowledgedWrites& joint_writes) {
  std::optional<uint32_t> acknowledged;
  if (joint_writes.contains(name)) acknowledged = joint_writes.at(name);
  for (const Access& access : key.accesses) {
    if (history.calls[access.call].final) return std::nullopt;
    if (!access.is_read() && !access.is_optional()) acknowledged = access.call;
  }
  if (!acknowledged) return std::nullopt;
  return Violation{Rule::kDurability,
                   fmt::format("key \"{}\": no final read of it was answered", escape(name)),
                   {*acknowledged}};
}

void put_in_order(const History& history, std::vector<Violation>& violations) {
  for (Violation& violation : violations) {
    std::vector<size_t>& calls = violation.calls;
    std::ranges::sort(calls, {}, [&](size_t i) { return std::pair(history.calls[i].start, i); });
    calls.erase(std::ranges::unique(calls).begin(), calls.end());
  }
  std::ranges::stable_sort(violations, {}, [](const Violation& violation) {
    return std::pair(violation.rule == Rule::kUndecided, violation.calls.size());
  });
}

std::string_view name_of(Rule rule) {
  constexpr std::string_view kNames[] = {
      "linearizability", "durability", "at most once", "scan",     "minority side",
      "expiry",          "atomicity",  "passed over",  "undecided"};
  return kNames[static_cast<size_t>(rule)];
}

}  // namespace

Verdict check_history(const History& history, const CheckSettings& settings) {
  Verdict verdict;
  const auto full = [&] { return verdict.violations.size() >= settings.max_violations; };
  const auto note = [&](std::optional<Violation> violation) {
    if (violation && !full()) verdict.violations.push_back(std::move(*violation));
    return violation.has_value();
  };

  std::vector<uint32_t> well_shaped;
  for (size_t index = 0; index < history.calls.size(); ++index) {
    if (!note(check_result_shape(history, index))) well_shaped.push_back(index);
    note(check_isolation(history, index));
  }
  const std::vector<Request> requests = requests_in(history, well_shaped, verdict.violations);
  const KeyNames named = keys_named_by_joint_calls(history, well_shaped);
  KeyHistories keys = split_by_key(history, well_shaped, requests, named);
  JointHistory joint = join_keys(history, well_shaped, requests, keys, verdict.violations);
  const bool has_final_reads = std::ranges::any_of(history.calls, &Call::final);
  const AcknowledgedWrites joint_writes = acknowledged_writes_in(joint);
  verdict.keys = keys.size();
  for (const Request& request : requests) {
    verdict.unknown_writes +=
        request.end == kNever && is_joint(history.calls[request.call]) ? 1 : 0;
  }
  for (const auto& [name, key] : keys) {
    verdict.unknown_writes += std::ranges::count_if(key.history.accesses, [](const Access& access) {
      return access.is_optional() && !access.is_expiry;
    });
    if (!full() && !key.joint_id) note(check_key(history, name, key.history, settings));
    if (has_final_reads) note(check_read_at_last(history, name, key.history, joint_writes));
  }
  if (!full()) note(check_together(history, requests, std::move(joint), settings));
  put_in_order(history, verdict.violations);
  if (full()) verdict.violations.resize(settings.max_violations);
  return verdict;
}

std::string describe(const Violation& violation, const History& history) {
  std::string text = fmt::format("{}: {}\n", name_of(violation.rule), violation.explanation);
  const size_t shown = std::min(violation.calls.size(), kMaxCallsShown);
  for (size_t i = 0; i < shown; ++i) {
    text += fmt::format("  {}\n", describe(history.calls[violation.calls[i]]));
  }
  if (shown < violation.calls.size()) {
    text += fmt::format("  and {} more calls\n", violation.calls.size() - shown);
  }
  return text;
}

}  // namespace roamtree::check
