// Packed steps: how a write of several steps (roamtree/steps.h) carries them, in a packet and in
// the log (docs/formats/replica.md). They are read in place, so that a step allocates nothing.
//
// Each step stands alone, so two packed strings, one appended to the other, are a packed string.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/features.h"
#include "base/key_ranges.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"
#include "tree/encoding.h"

namespace roamtree::walk {

using StepKind = AtomicStep::Kind;
inline constexpr StepKind kLastStepKind = StepKind::kInsertAny;

// The most steps that a claim adds to its caller's and to its inserts.
inline constexpr uint32_t kStepsBesideRun = 5;
// One of those reads the run's first row back, which is not part of the caller's result. So this is
// the most that the values of a write's outputs can come to.
constexpr size_t most_output_bytes(FeatureLevel level) {
  return kMaxResultBytes + (level >= kRoomForClaims ? kMaxValueBytes : 0);
}

// How many attempts may share a PREPARE or a RESOLVE, and how many steps each may then have.
inline constexpr size_t kMostSharers = 64;
inline constexpr size_t kMostStepsOfASharer = kMaxSteps / kMostSharers;

// As AtomicStep, but it owns none of its bytes. An insert-any is packed as a *series* of
// *candidates*, one for each key of its span and in their order, so that every step has one key.
struct StepView {
  // For an insert-any, this lacks the key and the place in the series.
  static StepView of(const AtomicStep& step);

  StepKind kind = StepKind::kGet;
  std::string_view key;
  std::string_view value;
  // Zero for none.
  uint64_t ttl_ms = 0;
  int64_t delta = 0;
  Bounds bounds;
  // For the first candidate of a series: how many keys are to be inserted.
  std::optional<uint16_t> wanted;
  bool ends_series = false;

  bool is_candidate() const { return kind == StepKind::kInsertAny; }
  FeatureLevel level() const {
    if (is_candidate()) return kAbsentKeys;
    return kind > StepKind::kGet ? kExpirySteps : kFirstFeatureLevel;
  }
  bool puts() const {
    return kind <= StepKind::kPut || kind == StepKind::kPutKeepingTtl || is_candidate();
  }
  bool writes() const { return kind <= StepKind::kTouch || puts(); }
  // Whether it does and answers the same, whatever its key holds.
  bool is_blind() const { return kind == StepKind::kPut || kind == StepKind::kErase; }
  // Whether it can end in a no, and not only in bad input.
  bool has_condition() const {
    if (kind == StepKind::kAdd) return bounds != Bounds{};
    return !is_blind() && kind != StepKind::kGet && kind != StepKind::kPutKeepingTtl;
  }
  bool has_value() const { return puts() || kind == StepKind::kExpect; }
  bool has_ttl() const {
    return writes() && kind != StepKind::kErase && kind != StepKind::kPutKeepingTtl;
  }
  bool operator==(const StepView&) const = default;
};

// A packed candidate ends with these flags, and the first of a series then with its `wanted`.
inline constexpr uint8_t kBeginsSeries = 1;
inline constexpr uint8_t kEndsSeries = 2;

void append_step(const StepView& step, std::string& packed);
// Appends a `get`, which is how a list of keys is packed.
void append_key(std::string_view key, std::string& packed);

// Safe on any bytes:
//   for (StepReader steps(packed); auto step = steps.next();) use(*step);
class StepReader {
 public:
  explicit StepReader(std::string_view packed) : rest_(packed) {}

  // Empty at the end, or at the first step that is malformed or beyond a limit. A write's
  // steps are read dozens of times, mostly for one field, so this is inline.
  [[gnu::always_inline]] std::optional<StepView> next() {
    std::optional<StepView> step;
    if (malformed_ || rest_.empty()) return step;
    latest_ = rest_.data();
    malformed_ = !take(step.emplace());
    if (malformed_) step.reset();
    count_++;
    return step;
  }
  // The latest step, packed.
  std::string_view packed() const { return {latest_, rest_.data()}; }
  // The place of the latest step, counted from zero.
  uint32_t index() const { return count_ - 1; }
  bool malformed() const { return malformed_; }

 private:
  [[gnu::always_inline]] bool take(StepView& step) {
    if (!tree::take_fixed(rest_, step.kind) || step.kind > kLastStepKind) return false;
    if (!tree::take_sized(rest_, kMaxKeyBytes, step.key) || step.key.empty()) return false;
    if (step.has_value() && !tree::take_sized(rest_, kMaxValueBytes, step.value)) return false;
    if (step.has_ttl() && !tree::take_varint(rest_, step.ttl_ms)) return false;
    if (step.ttl_ms > static_cast<uint64_t>(kMaxTtl.count())) return false;
    if (step.is_candidate()) return take_place_in_series(step);
    if (step.kind == StepKind::kExpectExpiry) return tree::take_fixed(rest_, step.delta);
    return step.kind != StepKind::kAdd ||
           (tree::take_fixed(rest_, step.delta) && tree::take_fixed(rest_, step.bounds.min) &&
            tree::take_fixed(rest_, step.bounds.max));
  }

  [[gnu::always_inline]] bool take_place_in_series(StepView& step) {
    uint8_t flags = 0;
    if (!tree::take_fixed(rest_, flags) || flags > (kBeginsSeries | kEndsSeries)) return false;
    step.ends_series = (flags & kEndsSeries) != 0;
    return (flags & kBeginsSeries) == 0 || tree::take_fixed(rest_, step.wanted.emplace());
  }

  std::string_view rest_;
  const char* latest_ = nullptr;
  uint32_t count_ = 0;
  bool malformed_ = false;
};

// The limit on their keys and values, with those that a claim adds.
size_t most_step_bytes(FeatureLevel level);
// Whether all can be read, and they keep to that, and to kMaxSteps and those that a claim
// may add (client/border_run.h).
bool are_well_formed_steps(std::string_view packed, FeatureLevel level = kNewestFeatureLevel);
// The shortest time to live among them, or zero. A write states that as its own, so that its home
// treats it as one that takes a hold.
uint64_t least_ttl_ms(std::string_view packed);
inline std::string_view first_key_of(std::string_view packed) {
  return StepReader(packed).next().value_or(StepView{}).key;
}
bool has_candidates(std::string_view packed);
// Whether the candidates of some series have keys in different places.
bool divides_a_series(std::string_view packed,
                      absl::FunctionRef<uint64_t(std::string_view key)> place_of);
// Whether any of them is an insert, a put or an add.
bool may_store_a_value(std::string_view packed);
KeyRanges keys_of_steps(std::string_view packed);

// The steps that a write of this kind and value carries. Empty if it has none.
inline std::string_view steps_of(pb::Write::Kind kind, std::string_view value) {
  if (kind == pb::Write::CLAIM) {
    std::string_view travel;
    return tree::take_sized(value, value.size(), travel) ? value : std::string_view();
  }
  const bool is_all_steps =
      kind == pb::Write::ATOMIC || kind == pb::Write::PREPARE || kind == pb::Write::RESOLVE;
  return is_all_steps ? value : std::string_view();
}

inline std::string_view steps_of(const pb::Continuation& write) {
  return steps_of(write.write().kind(), write.write().value());
}

// Whether it is one that only a home sends, on its own behalf (home/atomic/requests.h).
inline bool is_between_homes(const pb::Continuation& continuation) {
  const pb::Write::Kind kind = continuation.write().kind();
  return kind == pb::Write::PREPARE || kind == pb::Write::RESOLVE ||
         continuation.has_outcome_query();
}

// Whether `test` is true of a write's own key, or of that of any of its `packed` steps.
template <typename Test>
bool any_key_of(std::string_view key, std::string_view packed, Test test) {
  if (test(key)) return true;
  if (packed.empty()) return false;
  for (StepReader steps(packed); const std::optional<StepView> step = steps.next();) {
    if (step->key != key && test(step->key)) return true;
  }
  return false;
}

template <typename Test>
bool any_key_of(const pb::Continuation& write, Test test) {
  return any_key_of(write.key(), steps_of(write), test);
}

}  // namespace roamtree::walk
