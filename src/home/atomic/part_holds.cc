#include "home/atomic/part_holds.h"

#include <algorithm>

#include "home/atomic/older_parts.h"
#include "walk/operation.h"

namespace roamtree::home {
namespace {

// No attempt lasts as long, and this much can be added to any instant.
constexpr uint64_t kMostTimeLeftMs = 3'600'000;
// Two homes that read the same time may be this far apart, since each goes by votes that agree only
// within a tolerance.
constexpr int64_t kAgreementMs = 2 * kClockToleranceMs;

// The end of the key's row. If its leaf has left memory, the first end in its branch.
uint64_t end_of(std::string_view key, const Leadership& part, uint64_t after_ms) {
  const group::OwnedBranch* owned = part.group().owned_branches().find_served(key);
  if (owned == nullptr) return tree::kNoExpiry;
  const uint64_t first_ms = owned->branch.summary.earliest_expiry;
  if (first_ms == tree::kNoExpiry) return first_ms;
  const tree::Node* leaf = tree::descend(part.nodes(), owned->branch, Position{key});
  if (leaf == nullptr) return std::max(first_ms, after_ms + 1);
  const std::optional<tree::Row> row = leaf->find(key);
  return row ? row->expiry : tree::kNoExpiry;
}

// What a part's time is now: by most of its votes, and by the latest.
struct TimeSpan {
  uint64_t earliest_ms;
  uint64_t latest_ms;
};

TimeSpan span_of(const PartTime& part, Instant now) {
  const uint64_t since_ms = (now - part.asked_at) / 1ms + 1;
  const uint64_t told_ms = std::min(part.told_ms, kLatestExpiryMs);
  const uint64_t earlier_ms = part.earlier_ms != 0 ? std::min(part.earlier_ms, told_ms) : told_ms;
  return {earlier_ms + since_ms, told_ms + since_ms};
}

// The same for all the parts whose spans meet this one's, directly or through others.
TimeSpan shared_span_of(const PartTime& part, std::span<const PartTime> all, Instant now) {
  TimeSpan shared = span_of(part, now);
  for (uint64_t reach_ms = 0; reach_ms != shared.latest_ms;) {
    reach_ms = shared.latest_ms;
    for (const PartTime& other : all) {
      // It may have read its time at any instant since it was asked.
      const bool is_ahead = span_of(other, other.asked_at).earliest_ms > reach_ms + kAgreementMs;
      if (other.told_ms == 0 || is_ahead) continue;
      const TimeSpan span = span_of(other, now);
      shared = {std::max(shared.earliest_ms, span.earliest_ms),
                std::max(shared.latest_ms, span.latest_ms)};
    }
  }
  return shared;
}

}  // namespace

uint64_t first_end_ms(const pb::Continuation& write, const Leadership& group, uint64_t after_ms) {
  uint64_t first_ms = tree::kNoExpiry;
  if (group.group().earliest_expiry_ms() == tree::kNoExpiry) return first_ms;
  for (walk::StepReader steps(walk::steps_of(write)); const auto step = steps.next();) {
    if (step->is_blind()) continue;
    const uint64_t end_ms = end_of(step->key, group, after_ms);
    if (!tree::has_expired(end_ms, after_ms)) first_ms = tree::earlier_expiry(first_ms, end_ms);
  }
  return first_ms;
}

void tell_of_holds(const pb::Continuation& prepare, const std::optional<pb::HoldsMet>& met,
                   const Leadership& part, pb::Reply& answer) {
  if (!met || met->ByteSizeLong() != 0 || prepare.write().ttl_ms() != 0) {
    part.clocks().tell_rows_time(answer);
  }
  if (!met) return;
  uint64_t first_ms = end_for_older_decider(prepare, *met, part);
  for (const pb::HoldEnd& hold : met->standing()) {
    first_ms = tree::earlier_expiry(first_ms, hold.end_ms());
  }
  answer.set_expiry_ms(first_ms);
  pb::PartResult rest;
  *rest.mutable_holds() = *met;
  rest.AppendToString(answer.mutable_value());
}

Instant stands_until(uint64_t end_ms, uint64_t time_ms, Instant at) {
  if (end_ms == tree::kNoExpiry) return kNever;
  if (time_ms == 0) return at;
  const uint64_t left_ms = end_ms - std::min(end_ms, time_ms);
  return at + std::chrono::milliseconds(std::min(left_ms, kMostTimeLeftMs));
}

uint64_t common_time_ms(const PartTime& part, std::span<const PartTime> all, Instant now) {
  if (part.told_ms == 0) return 0;
  // One part's doubt puts the instant off for all, also for those whose times differ from its own.
  uint64_t doubt_ms = 0;
  for (const PartTime& other : all) {
    if (other.told_ms == 0 || other.earlier_ms == 0) continue;
    const TimeSpan span = shared_span_of(other, all, now);
    doubt_ms = std::max(doubt_ms, span.latest_ms - span.earliest_ms);
  }
  return shared_span_of(part, all, now).earliest_ms + doubt_ms;
}

int64_t restate_times(const pb::Reply& answer, Duration round_trip, const Leadership& deciding,
                      pb::PartResult& result) {
  if (answer.rows_time_ms() == 0 || deciding.clocks().earliest_ms() == 0) return 0;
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
  if (std::abs(ahead_ms) <= kAgreementMs) return 0;

  const auto restate = [&](auto& row) {
    if (row.expiry_ms() == tree::kNoExpiry) return;
    row.set_expiry_ms(group::shifted(row.expiry_ms(), ahead_ms));
  };
  pb::StepResults& results = *result.mutable_results();
  std::ranges::for_each(*results.mutable_outputs(), restate);
  if (results.has_failure()) restate(*results.mutable_failure());

  // As if the answer had taken no time. No start is then restated as later than it really is.
  const int64_t behind_ms = latest(own) - latest(answer);
  if (result.holds_from_ms() != 0) {
    result.set_holds_from_ms(group::shifted(result.holds_from_ms(), behind_ms));
  }
  return behind_ms;
}

}  // namespace roamtree::home
