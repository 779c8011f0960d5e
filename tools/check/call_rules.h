// The promises that can be held against one call at a time.
#pragma once

#include <optional>

#include "check/checker.h"

namespace roamtree::check {

// Whether the call ended in a result: done, or a definite no.
inline bool is_answered(const Call& call) {
  return call.result.outcome == Outcome::kDone || call.result.outcome == Outcome::kNo;
}

inline bool may_have_run(const Call& call) {
  return is_answered(call) || call.result.outcome == Outcome::kUnknown;
}

// What an answered call found, by the steps of steps_of().
Findings findings_of(const Call& call);

// A result that no state of the index could give, such as rows out of order, or a losing insert
// that names no holder.
std::optional<Violation> check_result_shape(const History& history, size_t index);

// An answer given to a client that could reach only a minority.
std::optional<Violation> check_isolation(const History& history, size_t index);

}  // namespace roamtree::check
