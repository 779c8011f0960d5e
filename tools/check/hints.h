// Uses what a simulator knows of writes whose outcome is unknown (Call::effects).
//
// Each such write may have taken effect at any time after its start, or never, and with hundreds of
// them no search is sure to end. A hint picks one of those possibilities. So any order of the
// narrowed history is an order of the whole one, and a wrong hint can cost time, but never hide a
// violation. That the narrowed history has no order proves nothing.
#pragma once

#include <optional>
#include <span>

#include "check/joint.h"
#include "check/requests.h"

namespace roamtree::check {

// Empty if no unknown write has a hint. A write may come to light up to `delay` after its effect.
std::optional<JointHistory> narrowed_by_hints(const History& history,
                                              std::span<const Request> requests,
                                              const JointHistory& keys, Duration delay);

// A load or a delete-range that is done has written each key at some instant of its own. If two
// overlap, counts make their order on each key a puzzle. This narrows each such access to the
// `delay` after its effect, within its own interval. Empty if none has a hint.
std::optional<JointHistory> with_bulk_writes_dated(const History& history,
                                                   std::span<const Request> requests,
                                                   JointHistory keys, Duration delay);

}  // namespace roamtree::check
