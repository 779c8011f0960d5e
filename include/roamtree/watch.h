// What Client::watch takes and gives. Included by roamtree/client.h. See docs/watching.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "roamtree/rows.h"

namespace roamtree {

struct WatchOptions {
  // The keys in [from, to). An empty bound is open.
  std::string from;
  std::string to;
  // The token of the last call, from any process. It names its range, so the bounds may then be
  // left empty. Without one, the watch begins now.
  std::string resume;
  // A new watch begins with the present rows, as puts, and leaves no gap after them. It is off
  // because a range may be large. Turn it on to keep a copy of the range.
  bool with_rows = false;
  // Holds changes back until they make up one instant. It is off because for a range in several
  // groups that takes up to a second, and costs all writes a round trip for a moment. Turn it on if
  // you must never see a part of an atomic without the rest (journal/stream-of-changes.md).
  bool whole_instants = false;
  // If nothing changes for this long, the call ends with only a fresh token. One that resumes after
  // a pause may do so sooner.
  std::chrono::nanoseconds wait = std::chrono::seconds(10);
};

struct KeyChange {
  enum class Kind : uint8_t { kPut, kErase, kExpire, kEraseRange };

  Kind kind = Kind::kPut;
  // For kEraseRange, the keys in [key, to) were cleared. An empty `to` is open.
  std::string key;
  std::string to;
  // For a put, which is also how a touch shows. It has no expiry time if it is permanent.
  std::string value;
  std::optional<WallTime> expires_at;
  // What the key held before, if anything. Empty for kEraseRange, and for the first rows.
  std::optional<std::string> previous;

  bool operator==(const KeyChange&) const = default;
};

}  // namespace roamtree
