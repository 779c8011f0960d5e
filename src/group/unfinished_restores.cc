#include "group/unfinished_restores.h"

#include <algorithm>

#include "base/key_ranges.h"

namespace roamtree::group {
namespace {

// Beyond this the oldest is forgotten. It allows for one backup that is restored in many parts.
constexpr int kMostUnfinishedRestores = 64;

}  // namespace

void note_restore(std::string_view dates, pb::Restores& unfinished) {
  pb::DateSet parsed;
  if (!parsed.ParseFromArray(dates.data(), static_cast<int>(dates.size()))) return;
  const pb::Restore& restore = parsed.restore();
  if (!parsed.has_restore() || !is_below(restore.low(), restore.high())) return;

  const KeyRanges keys = {{restore.low(), restore.high()}};
  pb::Restores kept;
  for (const pb::Restore& listed : unfinished.restores()) {
    KeyRanges left = {{listed.low(), listed.high()}};
    if (restore.finished() || listed.backup() == restore.backup()) left = difference_of(left, keys);
    for (const KeyRange& range : left) {
      pb::Restore& part = *kept.add_restores() = listed;
      part.set_low(range.low);
      part.set_high(range.high);
    }
  }
  if (!restore.finished()) *kept.add_restores() = restore;
  kept.mutable_restores()->DeleteSubrange(
      0, std::max(kept.restores_size() - kMostUnfinishedRestores, 0));
  unfinished = std::move(kept);
}

}  // namespace roamtree::group
