#include "home/atomic/older_parts.h"

#include <algorithm>

#include "walk/operation.h"

namespace roamtree::home {
namespace {

// The parts of one attempt are run within this time of each other, unless a server stalls.
constexpr uint64_t kAttemptMs = 250;

bool ends_about(const pb::HoldEnd& hold, uint64_t now_ms) {
  return hold.end_ms() + kAttemptMs > now_ms && hold.end_ms() < now_ms + kAttemptMs;
}

pb::HoldEnd last_ended(const pb::HoldsMet& met) {
  return met.ended().empty() ? pb::HoldEnd()
                             : std::ranges::max(met.ended(), {}, &pb::HoldEnd::end_ms);
}

pb::HoldEnd unmoved(uint64_t end_ms) {
  pb::HoldEnd end;
  end.set_end_ms(end_ms);
  end.set_earliest_given_ms(static_cast<int64_t>(end_ms));
  end.set_latest_given_ms(static_cast<int64_t>(end_ms));
  return end;
}

}  // namespace

pb::HoldsMet met_by_older_part(std::string_view steps, const pb::PartResult& result,
                               const pb::Reply& answer, const Leadership& deciding) {
  using enum walk::StepKind;
  pb::HoldsMet met;
  if (answer.expiry_ms() != tree::kNoExpiry) *met.add_standing() = unmoved(answer.expiry_ms());
  const auto& outputs = result.results().outputs();
  for (const pb::StepResults::Output& output : outputs) {
    if (output.expiry_ms() != tree::kNoExpiry) *met.add_standing() = unmoved(output.expiry_ms());
  }
  for (walk::StepReader reader(steps); const std::optional<walk::StepView> step = reader.next();) {
    const bool found_nothing =
        step->kind == kGet &&
        !std::ranges::binary_search(outputs, reader.index(), {}, &pb::StepResults::Output::step);
    if (found_nothing || step->kind == kInsert || step->kind == kExpectAbsent ||
        step->kind == kAdd) {
      *met.add_ended() = unmoved(deciding.present_ms() + kClockToleranceMs);
      break;
    }
  }
  return met;
}

uint64_t end_for_older_decider(const pb::Continuation& prepare, const pb::HoldsMet& met,
                               const Leadership& part) {
  pb::Prepare request;
  const bool is_needed = ends_about(last_ended(met), part.present_ms()) &&
                         request.ParseFromString(prepare.write().coordination()) &&
                         !request.compares_ends();
  return is_needed ? last_ended(met).end_ms() : tree::kNoExpiry;
}

}  // namespace roamtree::home
