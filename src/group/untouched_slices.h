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

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/keys.h"
#include "group/logged_write.h"
#include "walk/steps.h"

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
    const std::string_view steps = walk::steps_of(write.kind, write.value);
    const bool names_its_keys = write.traits().reach == walk::Reach::kOneKey ||
                                (!steps.empty() && write.kind != pb::Write::CLAIM);
    const KeyRanges others = names_its_keys ? KeyRanges{} : write.keys_touched();
    std::erase_if(slices_, [&](const auto& entry) {
      const KeyRange& range = entry.second.range;
      const auto is_inside = [&](std::string_view key) { return range.contains(key); };
      const auto overlaps = [&](const KeyRange& keys) { return range.overlaps(keys); };
      return now_ms > entry.second.forget_at_ms || walk::any_key_of(write.key, steps, is_inside) ||
             std::ranges::any_of(others, overlaps);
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
