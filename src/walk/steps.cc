#include "walk/steps.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "roamtree/client.h"
#include "tree/encoding.h"

namespace roamtree::walk {
namespace {

// All of a step but its key and value: its kind, three varints and the three numbers of an `add`.
constexpr size_t kMaxFramingBytes = 1 + 3 * tree::kMaxVarintBytes + 3 * sizeof(int64_t);

}  // namespace

StepView StepView::of(const AtomicStep& step) {
  StepView view{.kind = step.kind, .key = step.key};
  if (view.has_value()) view.value = step.value;
  if (view.has_ttl() && step.ttl) view.ttl_ms = step.ttl->count();
  if (step.kind == StepKind::kAdd) {
    view.delta = step.delta;
    view.bounds = step.bounds;
  }
  if (step.kind == StepKind::kExpectExpiry) view.delta = step.delta;
  return view;
}

void append_step(const StepView& step, std::string& packed) {
  const size_t start = packed.size();
  packed.resize(start + kMaxFramingBytes + step.key.size() + step.value.size());
  char* to = tree::put_sized(tree::put_fixed(&packed[start], step.kind), step.key);
  if (step.has_value()) to = tree::put_sized(to, step.value);
  if (step.has_ttl()) to = tree::put_varint(to, step.ttl_ms);
  if (step.kind == StepKind::kAdd) {
    to = tree::put_fixed(to, step.delta);
    to = tree::put_fixed(tree::put_fixed(to, step.bounds.min), step.bounds.max);
  }
  if (step.is_candidate()) {
    const uint8_t flags = (step.wanted ? kBeginsSeries : 0) | (step.ends_series ? kEndsSeries : 0);
    to = tree::put_fixed(to, flags);
    if (step.wanted) to = tree::put_fixed(to, *step.wanted);
  }
  if (step.kind == StepKind::kExpectExpiry) to = tree::put_fixed(to, step.delta);
  packed.resize(to - packed.data());
}

void append_key(std::string_view key, std::string& packed) {
  std::array<char, 1 + tree::kMaxVarintBytes> framing{};
  char* const end = tree::put_varint(tree::put_fixed(framing.data(), StepKind::kGet), key.size());
  packed.append(framing.data(), end - framing.data()).append(key);
}

size_t most_step_bytes(FeatureLevel level) {
  return kMaxStepBytes + (level >= kRoomForClaims ? kStepsBesideRun * kMaxKeyBytes : 0);
}

bool are_well_formed_steps(std::string_view packed, FeatureLevel level) {
  size_t bytes = 0;
  StepReader steps(packed);
  while (const std::optional<StepView> step = steps.next()) {
    bytes += step->key.size() + step->value.size();
    if (steps.index() >= kMaxSteps + kMaxClaimKeys + kStepsBesideRun ||
        bytes > most_step_bytes(level) || step->level() > level)
      return false;
  }
  return !steps.malformed();
}

uint64_t least_ttl_ms(std::string_view packed) {
  uint64_t least = 0;
  for (StepReader steps(packed); const std::optional<StepView> step = steps.next();) {
    if (step->ttl_ms != 0 && (least == 0 || step->ttl_ms < least)) least = step->ttl_ms;
  }
  return least;
}

bool has_candidates(std::string_view packed) {
  for (StepReader steps(packed); const std::optional<StepView> step = steps.next();) {
    if (step->is_candidate()) return true;
  }
  return false;
}

bool divides_a_series(std::string_view packed,
                      absl::FunctionRef<uint64_t(std::string_view key)> place_of) {
  uint64_t place = 0;
  for (StepReader steps(packed); const std::optional<StepView> step = steps.next();) {
    if (!step->is_candidate()) continue;
    const uint64_t previous = std::exchange(place, place_of(step->key));
    if (!step->wanted && place != previous) return true;
  }
  return false;
}

bool may_store_a_value(std::string_view packed) {
  for (StepReader steps(packed); const std::optional<StepView> step = steps.next();) {
    if (step->puts() || step->kind == StepKind::kAdd) return true;
  }
  return false;
}

KeyRanges keys_of_steps(std::string_view packed) {
  std::vector<std::string_view> keys;
  for (StepReader steps(packed); const std::optional<StepView> step = steps.next();) {
    keys.push_back(step->key);
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  KeyRanges ranges;
  for (const std::string_view key : keys) append(ranges, {std::string(key), successor_of(key)});
  return ranges;
}

}  // namespace roamtree::walk
