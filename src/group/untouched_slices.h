// The slices that a group has lately adopted, and has done nothing with since.
//
// The last copy of a group may hold an adoption that was never committed. If a rescue honoured it,
// the source would drop rows that are on three disks in favour of one. The source's rows are as
// good as an untouched slice, so a revived group does not mention such an adoption
// (control/rescue.cc).
//
// This is not part of the replicated state. To forget a slice is always safe, and to remember one
// that has been touched would lose writes.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/keys.h"
#include "group/logged_write.h"

namespace roamtree::group {

class UntouchedSlices {
 public:
  // Whether the latest slice that was adopted from `source` is among them.
  bool has_one_from(GroupId source) const { return slices_.contains(source); }

  void note_adoption(GroupId source, const KeyRange& range, uint64_t now_ms) {
    slices_[source] = {range, now_ms + kMemoryMs};
  }
  void note_write(const LoggedWrite& write, uint64_t now_ms) {
    if (slices_.empty()) return;
    const bool has_one_key = write.traits().reach == walk::Reach::kOneKey;
    const KeyRanges others = has_one_key ? KeyRanges{} : write.keys_touched();
    std::erase_if(slices_, [&](const auto& entry) {
      const auto& [range, forget_at_ms] = entry.second;
      return now_ms > forget_at_ms || range.contains(write.key) ||
             (!has_one_key && !intersection_of(others, {range}).empty());
    });
  }
  void note_seal(const KeyRange& sealed) {
    std::erase_if(slices_, [&](const auto& entry) { return entry.second.range.overlaps(sealed); });
  }
  void clear() { slices_.clear(); }

 private:
  // A leader that cannot commit steps down much sooner, so an adoption that is this much older than
  // a write was committed. Forgetting it spares later writes the search.
  static constexpr uint64_t kMemoryMs = 10'000;

  struct Slice {
    KeyRange range;
    uint64_t forget_at_ms = 0;
  };

  std::map<GroupId, Slice> slices_;
};

}  // namespace roamtree::group
