// Patches, of which a backup is made. Applied in order to an empty index, they give its rows.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/key_ranges.h"
#include "proto/backup.pb.h"
#include "roamtree/client.h"
#include "tree/rows.h"

namespace roamtree::backup {

// The expiry time of a row that stands for an erased key.
inline constexpr uint64_t kErased = 1;

Row copy_of(const tree::Row& row);
// Whether a patch from outside is safe to apply.
bool is_well_formed(const pb::Patch& patch);

// Cuts one change of any size into small patches. Clear all its ranges before adding any row.
class PatchWriter {
 public:
  using Sink = std::function<void(pb::Patch)>;

  explicit PatchWriter(Sink sink) : sink_(std::move(sink)) {}

  void clear(const KeyRange& range);
  // The keys must rise.
  void add(const tree::Row& row);
  // Gives the sink what it has not had yet.
  void flush();

 private:
  const Sink sink_;
  pb::Patch patch_;
  size_t range_bytes_ = 0;
  std::optional<tree::RowWriter> rows_;
};

// For each key, the last of some numbered steps that cleared a range around it.
class Clearings {
 public:
  // Steps rise, and are counted from one.
  void add(const KeyRange& range, uint64_t step);
  // Zero if none did.
  uint64_t last_step_at(std::string_view key) const;
  KeyRanges all() const;

 private:
  // Each entry holds from its key to the next.
  absl::btree_map<std::string, uint64_t, std::less<>> steps_ = {{"", 0}};
};

}  // namespace roamtree::backup
