#include "walk/operation.h"

#include "walk/steps.h"
#include "walk/travel.h"

namespace roamtree::walk {

bool needs_room_for_claims(const pb::Continuation& continuation) {
  const pb::Write& write = continuation.write();
  if (write.kind() == pb::Write::CLAIM) {
    return !parse_travel(write.kind(), continuation.key(), write.value(), kTravel);
  }
  const std::string_view steps = steps_of(continuation);
  return steps.size() > kMaxStepBytes && !are_well_formed_steps(steps, kTravel);
}

FeatureLevel level_of(const pb::Continuation& continuation) {
  FeatureLevel level = traits_of(continuation).level;
  for (StepReader steps(steps_of(continuation)); const auto step = steps.next();) {
    level = std::max(level, step->level());
  }
  const pb::Write& write = continuation.write();
  const bool is_apart =
      write.kind() == pb::Write::CLAIM &&
      parse_travel(write.kind(), continuation.key(), write.value()).value_or(pb::Travel()).apart();
  return is_apart || continuation.forecast().rows_per_sample() != 0 ? std::max(level, kAbsentKeys)
                                                                    : level;
}

KeyRanges keys_touched(pb::Write::Kind kind, std::string_view key, std::string_view value) {
  switch (kind) {
    case pb::Write::PUT:
    case pb::Write::INSERT:
    case pb::Write::DELETE:
    case pb::Write::CANCEL:
      return {{std::string(key), successor_of(key)}};
    case pb::Write::LOAD:
    case pb::Write::BAR_DATES:
      return {{std::string(key), ""}};
    case pb::Write::ATOMIC:
    case pb::Write::PREPARE:
    case pb::Write::RESOLVE:
      return union_of(keys_of_steps(value), {{std::string(key), successor_of(key)}});
    case pb::Write::CLAIM:
    case pb::Write::TAKE:
    case pb::Write::DELETE_RANGE:
      if (const auto travel = parse_travel(kind, key, value)) {
        return union_of(keys_ahead(*travel), keys_of_steps(steps_of(kind, value)));
      }
      break;
    case pb::Write_Kind_Write_Kind_INT_MIN_SENTINEL_DO_NOT_USE_:
    case pb::Write_Kind_Write_Kind_INT_MAX_SENTINEL_DO_NOT_USE_:
      break;
  }
  return {KeyRange{}};
}

}  // namespace roamtree::walk
