#include "home/atomic/part_holds.h"

#include <algorithm>

#include "walk/operation.h"

namespace roamtree::home {
namespace {

// No attempt lasts as long, and this much can be added to any instant.
constexpr uint64_t kMostTimeLeftMs = 3'600'000;
// Two homes that read the same time may be this far apart, since each goes by votes that agree only
// within a tolerance.
constexpr int64_t kAgreementMs = 2 * kClockToleranceMs;

// The end of the key's row. If its leaf has left memory, the first end in its branch.
uint64_t end_of(std::string_view key, const Leadership& part) {
  const group::OwnedBranch* owned = part.group().owned_branches().find_served(key);
  if (owned == nullptr) return tree::kNoExpiry;
  const uint64_t first_ms = owned->branch.summary.earliest_expiry;
  if (first_ms == tree::kNoExpiry) return first_ms;
  const tree::Node* leaf = tree::descend(part.nodes(), owned->branch, Position{key});
  if (leaf == nullptr) return std::max(first_ms, part.group().time().now_ms() + 1);
  const std::optional<tree::Row> row = leaf->find(key);
  return row ? row->expiry : tree::kNoExpiry;
}

}  // namespace

void tell_of_holds(const pb::Continuation& prepare, const Leadership& part, pb::Reply& answer) {
  for (walk::StepReader steps(walk::steps_of(prepare)); const auto step = steps.next();) {
    // These do the same whether or not the key is there.
    if (step->kind == AtomicStep::Kind::kPut || step->kind == AtomicStep::Kind::kErase) continue;
    const uint64_t end_ms = end_of(step->key, part);
    // Another intent may keep a row that these steps took for absent.
    if (tree::has_expired(end_ms, part.group().time().now_ms())) continue;
    answer.set_expiry_ms(tree::earlier_expiry(answer.expiry_ms(), end_ms));
  }
  if (answer.expiry_ms() != tree::kNoExpiry) part.clocks().tell_rows_time(answer);
}

Instant holds_stand_until(const pb::Reply& answer, Instant asked_at) {
  if (answer.expiry_ms() == tree::kNoExpiry) return kNever;
  if (answer.rows_time_ms() == 0) return asked_at;
  const uint64_t left_ms = answer.expiry_ms() - std::min(answer.expiry_ms(), answer.rows_time_ms());
  return asked_at + std::chrono::milliseconds(std::min(left_ms, kMostTimeLeftMs));
}

void restate_ends(const pb::Reply& answer, Duration round_trip, const Leadership& deciding,
                  pb::StepResults& results) {
  if (answer.rows_time_ms() == 0 || deciding.clocks().earliest_ms() == 0) return;
  pb::Reply own;
  deciding.clocks().tell_rows_time(own);
  const auto latest = [](const pb::Reply& told) {
    return static_cast<int64_t>(std::min(told.rows_time_ms(), kLatestExpiryMs));
  };
  const auto earliest = [&](const pb::Reply& told) {
    const uint64_t earlier_ms = std::min<uint64_t>(told.earlier_rows_time_ms(), latest(told));
    return earlier_ms != 0 ? static_cast<int64_t>(earlier_ms) : latest(told);
  };
  const int64_t ahead_ms = std::clamp<int64_t>(0, earliest(own) - round_trip / 1ms - latest(answer),
                                               latest(own) - earliest(answer));
  if (std::abs(ahead_ms) <= kAgreementMs) return;

  const auto restate = [&](auto& row) {
    if (row.expiry_ms() == tree::kNoExpiry) return;
    row.set_expiry_ms(group::shifted(row.expiry_ms(), ahead_ms));
  };
  std::ranges::for_each(*results.mutable_outputs(), restate);
  if (results.has_failure()) restate(*results.mutable_failure());
}

}  // namespace roamtree::home
