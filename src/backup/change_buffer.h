// Changes that have been read from the stream, and not yet made into patches.
#pragma once

#include <cstdint>
#include <string>

#include "backup/patch.h"
#include "walk/change_list.h"

namespace roamtree::backup {

inline constexpr uint64_t kEveryLabel = UINT64_MAX;

class ChangeBuffer {
 public:
  // In order for each key.
  void add(const walk::Change& change) { walk::append_change(changes_, change); }
  size_t bytes() const { return changes_.size(); }
  // Removes the changes whose labels are at most `mark`, and gives patches with the same effect,
  // which have each key once. The mark must be one that counts, or kEveryLabel.
  void take(uint64_t mark, const PatchWriter::Sink& sink);

 private:
  std::string changes_;
};

}  // namespace roamtree::backup
