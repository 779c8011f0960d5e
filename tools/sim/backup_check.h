// Holds the instants of a backup against the history (docs/guarantees.md).
//
// Each key's row must be one that a read could have found while the instant was being taken. That
// covers every write that was acknowledged before. And no write may be in the backup while one that
// ended before it began, or another step of its own, is missing.
#pragma once

#include <string>
#include <vector>

#include "base/keys.h"
#include "check/history.h"

namespace roamtree::sim {

struct SavedInstant {
  KeyRange range;
  // It was asked for after the first, and whole by the second.
  Instant start;
  Instant end;
  // In order.
  std::vector<Row> rows;
};

// Returns what is wrong, or "". The history must be sound by itself, and its values unique.
std::string check_backups(const std::vector<SavedInstant>& instants, const check::History& history);

}  // namespace roamtree::sim
