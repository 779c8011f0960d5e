#include "check/naming.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/keys.h"
#include "check/joint_search.h"
#include "check/search.h"

namespace roamtree::check {
namespace {

constexpr size_t kMaxKeysShown = 8;

// The definite accesses of the witness and, to help the reader, the writes of what they saw.
std::vector<size_t> calls_of(const std::vector<Access>& witness, const KeyHistory& key) {
  std::vector<size_t> calls;
  absl::flat_hash_set<Value> seen;
  for (const Access& access : witness) {
    if (access.is_optional()) continue;
    calls.insert(calls.end(), {access.first_call, access.call});
    if (is_exact(access.needs) && access.needs != kAbsent) seen.insert(access.needs);
  }
  for (const Access& access : key.accesses) {
    if (seen.erase(access.leaves)) calls.insert(calls.end(), {access.first_call, access.call});
  }
  return calls;
}

// Whether all would be well if request IDs were ignored.
bool explained_by_repeats(KeyHistory key) {
  const size_t count = key.accesses.size();
  bool loosened = false;
  for (size_t i = 0; i < count; ++i) {
    loosened |= std::exchange(key.accesses[i].rivalry, 0) != 0 || key.accesses[i].retried;
    Access again = key.accesses[i];
    if (!again.retried || again.is_read()) continue;
    again.end = kNever;
    key.accesses.push_back(again);
  }
  return loosened && find_order(std::move(key), kQuickSearchSteps).answer == Answer::kPossible;
}

// Whether all would be well if holds could end at any time.
bool explained_by_early_expiry(KeyHistory key) {
  bool loosened = false;
  for (Access& access : key.accesses) {
    if (access.is_expiry) access.start = Instant::min();
    loosened |= access.is_expiry;
  }
  return loosened && find_order(std::move(key), kQuickSearchSteps).answer == Answer::kPossible;
}

// The definite accesses of the witness, the calls that showed unknown ones to have happened, and
// the writes of what they saw.
std::vector<size_t> calls_of(const JointHistory& witness, const JointHistory& keys) {
  std::vector<size_t> calls;
  absl::flat_hash_set<uint32_t> seen;
  for (const JointAccess& access : witness.accesses) {
    if (access.is_optional()) continue;
    calls.insert(calls.end(),
                 {access.first_call, access.call, access.seen_by.value_or(access.call)});
    for (const Part& part : access.parts) seen.insert(part.text_needed());
  }
  seen.erase(0);
  for (const JointAccess& access : keys.accesses) {
    for (const Part& part : access.parts) {
      if (seen.erase(part.text_left())) calls.insert(calls.end(), {access.first_call, access.call});
    }
  }
  return calls;
}

bool explained_by_repeats(JointHistory keys) {
  const size_t count = keys.accesses.size();
  for (size_t i = 0; i < count; ++i) {
    if (!keys.accesses[i].retried || keys.accesses[i].is_read()) continue;
    JointAccess again = keys.accesses[i];
    again.end = kNever;
    for (Part& part : again.parts) {
      // The second time, it would have found something else.
      if (part.actions.front().kind == Action::kAdd) part.actions.resize(1);
    }
    keys.accesses.push_back(std::move(again));
  }
  return keys.accesses.size() > count &&
         find_order(std::move(keys), kQuickSearchSteps).answer == Answer::kPossible;
}

bool explained_by_early_expiry(JointHistory keys) {
  bool loosened = false;
  for (JointAccess& access : keys.accesses) {
    for (Part& part : access.parts) {
      for (Action& action : part.actions) {
        if (action.expiry == kNever) continue;
        action.expiry = Instant::min();
        loosened = true;
      }
    }
  }
  return loosened && find_order(std::move(keys), kQuickSearchSteps).answer == Answer::kPossible;
}

bool explained_by_passing_over(const History& /*history*/, const KeyHistory& /*key*/) {
  return false;
}

// Whether all would be well if a claim or a take could pass over anything.
bool explained_by_passing_over(const History& history, JointHistory keys) {
  const size_t dropped = std::erase_if(keys.accesses, [&](const JointAccess& access) {
    const Call& call = history.calls[access.call];
    return access.sightings != 0 && !is_read(call);
  });
  return dropped > 0 && find_order(std::move(keys), kQuickSearchSteps).answer == Answer::kPossible;
}

bool shows_half_a_batch(const KeyHistory& /*key*/) { return false; }

// A batch of unknown outcome that was seen at another key.
bool shows_half_a_batch(const JointHistory& keys) {
  return std::ranges::any_of(keys.accesses, [](const JointAccess& access) {
    return !access.is_optional() && access.seen_by && access.is_batch;
  });
}

std::string describe_keys(const std::set<std::string_view>& names) {
  std::string text = names.size() == 1 ? "key" : "keys";
  size_t shown = 0;
  for (const std::string_view name : names) {
    if (++shown > kMaxKeysShown)
      return text + fmt::format(" and {} more", names.size() - kMaxKeysShown);
    text += fmt::format("{} \"{}\"", shown > 1 ? "," : "", escape(name));
  }
  return text;
}

// All of these are failures of linearizability. The name says which promise a user sees broken.
Violation name_rule(const History& history, const std::set<std::string_view>& names,
                    const auto& accesses, const std::vector<size_t>& calls) {
  const auto any = [&](auto predicate) {
    return std::ranges::any_of(calls, [&](size_t i) { return predicate(history.calls[i]); });
  };
  const auto any_is = [&](Kind kind) {
    return any([kind](const Call& call) { return call.kind == kind; });
  };
  const auto violation = [&](Rule rule, std::string_view what) {
    return Violation{rule, fmt::format("{}: {}", describe_keys(names), what), calls};
  };
  if (explained_by_repeats(accesses)) {
    return violation(Rule::kAtMostOnce, "these results need a request ID to take effect twice");
  }
  if (explained_by_early_expiry(accesses)) {
    return violation(Rule::kExpiry, "a hold was gone before its time to live had passed");
  }
  if (any_is(Kind::kCount)) return violation(Rule::kScan, "no scan could have given this count");
  if (explained_by_passing_over(history, accesses)) {
    return violation(Rule::kPassedOver, "it passed over keys that were there to be had throughout");
  }
  if (names.size() > 1 || shows_half_a_batch(accesses)) {
    return violation(Rule::kAtomicity,
                     "no order of these calls, each at one instant, gives these results");
  }
  if (any([](const Call& call) { return call.final; })) {
    return violation(Rule::kDurability, "the final read does not follow from the writes");
  }
  if (any_is(Kind::kScan)) {
    return violation(Rule::kScan, "at no instant of the scan was the key as the scan shows it");
  }
  return violation(Rule::kLinearizability, "no order of these calls gives these results");
}

}  // namespace

Violation name_violation(const History& history, std::string_view name, const KeyHistory& key,
                         const std::vector<Access>& witness) {
  return name_rule(history, {name}, key, calls_of(witness, key));
}

Violation name_violation(const History& history, const JointHistory& keys,
                         const JointHistory& witness) {
  std::set<std::string_view> names;
  for (const JointAccess& access : witness.accesses) {
    if (access.is_optional()) continue;
    for (const Part& part : access.parts) names.insert(keys.keys[part.key]);
  }
  names.erase(kBudgetKey);
  return name_rule(history, names, witness, calls_of(witness, keys));
}

}  // namespace roamtree::check
