// What each kind of operation touches and needs. Code that treats operations differently asks here,
// so that the compiler makes the author of a new one answer each question.
//
// Every operation that changes state is a pb::Write, and differs from the others in its kind. So
// its request ID is always in that message, where net/aliases.h binds it to its caller, and always
// belongs to the continuation's key. A kind that needs more arguments than a Write has fields keeps
// them in `value`, which its fingerprint covers and its log entry holds. Every other operation is a
// member of Continuation.operation.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/features.h"
#include "base/key_ranges.h"
#include "base/probes.h"
#include "proto/walk.pb.h"

namespace roamtree::walk {

// The longest `value` of any write: a megabyte of keys and values, and their framing.
inline constexpr size_t kMaxArgumentBytes = (1 << 20) + (128 << 10);

// The keys that an operation may read or change.
enum class Reach {
  // The continuation's key.
  kOneKey,
  // Some or all of those from the continuation's position to one end of its branch.
  kOnwards,
  // Those that its arguments name. For a write, `keys_touched` lists them.
  kNamedKeys,
};

// The heading under which a client reports a call (client/pending_calls.h).
enum class Heading : uint8_t { kLookup, kScan, kWrite, kOther };

struct Traits {
  // If so, it is logged, needs a request ID and the role read-write, and is in doubt if unanswered.
  bool changes_state = false;
  Reach reach = Reach::kOneKey;
  // No client sends it, and no home logs it, below this level.
  FeatureLevel level = kFirstFeatureLevel;
  // Whether it may share a log entry with other writes (group/logged_write.h).
  bool fits_in_batch = false;
  // Whether its effect always depends on the rows that it finds.
  bool is_conditional = false;
  Heading heading = Heading::kOther;
};

// A kind that this program does not know gets a level that no cluster has.
constexpr Traits traits_of(pb::Write::Kind kind) {
  switch (kind) {
    case pb::Write::PUT:
    case pb::Write::DELETE:
      return {.changes_state = true, .fits_in_batch = true, .heading = Heading::kWrite};
    case pb::Write::INSERT:
      return {.changes_state = true,
              .fits_in_batch = true,
              .is_conditional = true,
              .heading = Heading::kWrite};
    case pb::Write::CANCEL:
      return {.changes_state = true, .level = kNonces, .fits_in_batch = true};
    case pb::Write::LOAD:
    case pb::Write::BAR_DATES:
      return {.changes_state = true, .reach = Reach::kOnwards};
    case pb::Write::ATOMIC:
    case pb::Write::PREPARE:
    case pb::Write::RESOLVE:
      return {.changes_state = true,
              .reach = Reach::kNamedKeys,
              .level = kAtomicWrites,
              .fits_in_batch = true,
              .is_conditional = true,
              .heading = Heading::kWrite};
    case pb::Write::CLAIM:
    case pb::Write::TAKE:
      return {.changes_state = true,
              .reach = Reach::kNamedKeys,
              .level = kTravel,
              .fits_in_batch = true,
              .is_conditional = true,
              .heading = Heading::kWrite};
    case pb::Write::DELETE_RANGE:
      return {.changes_state = true, .reach = Reach::kNamedKeys, .level = kTravel};
    case pb::Write_Kind_Write_Kind_INT_MIN_SENTINEL_DO_NOT_USE_:
    case pb::Write_Kind_Write_Kind_INT_MAX_SENTINEL_DO_NOT_USE_:
      break;
  }
  return {.changes_state = true, .level = FeatureLevel{UINT32_MAX}};
}

// The level that a load or a bar needs for what only a restore asks of it.
inline FeatureLevel level_for_restore(const pb::Write& write) {
  if (!write.next_key().empty()) return kRestoreJobs;
  if (write.kind() != pb::Write::BAR_DATES) {
    return write.kind() == pb::Write::LOAD && write.if_absent() ? kCarefulLoads
                                                                : kFirstFeatureLevel;
  }
  pb::DateSet dates;
  if (!dates.ParseFromString(write.value()) || !dates.has_restore()) return kFirstFeatureLevel;
  return dates.restore().job() != 0 ? kRestoreJobs : kCarefulLoads;
}

// Whether it is a write that is too large for programs below kRoomForClaims.
bool needs_room_for_claims(const pb::Continuation& continuation);

inline Traits traits_of(const pb::Continuation& continuation) {
  switch (continuation.operation_case()) {
    case pb::Continuation::kWrite: {
      Traits traits = traits_of(continuation.write().kind());
      traits.level = std::max(traits.level, level_for_restore(continuation.write()));
      if (continuation.write().value().size() > 2 * kMaxValueBytes &&
          needs_room_for_claims(continuation)) {
        traits.level = kRoomForClaims;
      }
      return traits;
    }
    case pb::Continuation::kScan:
      return {.reach = Reach::kOnwards, .heading = Heading::kScan};
    case pb::Continuation::kCount:
      return {.reach = Reach::kOnwards, .level = kTravel};
    case pb::Continuation::kForecast:
      return {.reach = Reach::kOnwards, .level = kForecasts};
    case pb::Continuation::kFetch:
    case pb::Continuation::kInspect:
    case pb::Continuation::kDatesQuery:
      return {.reach = Reach::kOnwards};
    case pb::Continuation::kCheck:
    case pb::Continuation::kOldCheck:
      return {.reach = Reach::kNamedKeys};
    case pb::Continuation::kReadChanges:
      return {.reach = Reach::kNamedKeys, .level = kStreams};
    case pb::Continuation::kOutcomeQuery:
      return {.level = kAtomicWrites};
    case pb::Continuation::kRecordQuery:
      return {.level = kFormerOwners};
    case pb::Continuation::OPERATION_NOT_SET:
      break;
  }
  return {.heading = Heading::kLookup};
}

// The level in its traits, or a higher one if some of its steps or arguments need that.
FeatureLevel level_of(const pb::Continuation& continuation);

inline bool changes_state(const pb::Continuation& continuation) {
  return traits_of(continuation).changes_state;
}

// Covers every key that a well-formed write with this key and value may read or change.
KeyRanges keys_touched(pb::Write::Kind kind, std::string_view key, std::string_view value);

}  // namespace roamtree::walk
