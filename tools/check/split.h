// Splits a history by key. A load becomes a put for each row; a scan becomes a read of every key in
// the interval that it covered. A write with a time to live brings a second access, for its expiry.
// Operations of several steps are left to joint_build.h.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "check/access.h"
#include "check/requests.h"

namespace roamtree::check {

struct SplitKey {
  KeyHistory history;
  // What each Value stands for.
  std::vector<std::string_view> texts;
  // Its number among the keys that are checked together, if it is one of them.
  std::optional<uint32_t> joint_id;
};

// The keys point into the history, or into `more_keys`.
using KeyHistories = absl::btree_map<std::string_view, SplitKey>;
using KeyNames = absl::btree_set<std::string>;

// Uses the calls with these indexes, whose results must be well shaped, and their requests. Scans
// also read `more_keys`.
KeyHistories split_by_key(const History& history, std::span<const uint32_t> calls,
                          std::span<const Request> requests, const KeyNames& more_keys);

}  // namespace roamtree::check
