// Which writes a group refuses because of restores. backup/restore_jobs.h tells the protocol.
//
// A process *raises* its fence on its job's keys before it writes, and *releases* them at the end.
// In between, the group lists those keys, and the list moves with them. The rules:
//
//  1. On listed keys, a write that has a fence runs only if that is the listed one. If the job is
//     exclusive, no write runs without it.
//  2. Keys are raised or released only by a fence that is at least their listed one.
//  3. Released keys leave the list, so the group remembers the highest fence that has released any.
//     No fence up to that one writes to unlisted keys, or raises them. That may refuse the raise of
//     a job on other keys, which then takes a higher fence.
//  4. A rescue empties the list, and refuses all fences of earlier eras (base/fence.h).
//
// The list also says which keys the job has stored, so that a later run stores no row twice.
//
// A feeder of feature level 6 lists no keys. It raises one fence for the whole group, the *feeders'
// fence*, and an exclusive job raises that beyond its own. home/marks/standby_gate.h tells how
// other writes are kept out of such a standby.
#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <vector>

#include "base/era.h"
#include "base/key_ranges.h"
#include "proto/walk.pb.h"

namespace roamtree::group {

class RestoreFences {
 public:
  // It is below every process's.
  static constexpr uint64_t kLeastFence = 1;

  // Each of these takes a pb::SavedGroup or a pb::Slice.
  void export_to(auto& message, const KeyRange& keys) const {
    message.set_fence(feeders_fence_);
    if (released_ != 0 || ended_feeder_ != 0 || !listed_.empty()) {
      *message.mutable_restore_fences() = within(keys);
    }
  }
  void import_from(const auto& message) { add(message.fence(), message.restore_fences()); }
  void forget(const KeyRange& keys);
  pb::RestoreFences within(const KeyRange& keys) const;
  uint64_t feeders_fence() const { return feeders_fence_; }
  // Whether that may be the fence of a standby of level 6 (home/marks/standby_gate.h).
  bool may_have_old_feeder() const { return feeders_fence_ > std::max(ended_feeder_, kLeastFence); }
  void end_feeder(uint64_t fence) { ended_feeder_ = std::max(ended_feeder_, fence); }

  bool lists_any() const { return !listed_.empty(); }
  // Whether a write with no fence is refused.
  bool excludes(const KeyRanges& keys) const;
  // These two are for a fence that is not zero, on keys of that era. `bar` is what a BAR_DATES
  // write names, and `branch` the keys of the branch that it has come to.
  bool admits_write(uint64_t fence, const KeyRanges& keys, Era era) const;
  bool admits_bar(uint64_t fence, const pb::Restore& bar, const KeyRange& branch, Era era) const;

  void apply_bar(uint64_t fence, const pb::Restore& bar, const KeyRange& branch);
  // Whether a load that begins at this key may run, and be noted.
  bool has_room_to_note(std::string_view key) const;
  void note_stored(uint64_t fence, const KeyRange& keys);

 private:
  using Listed = pb::RestoreFences::Range;
  using SomeListed = std::ranges::subrange<std::vector<Listed>::const_iterator>;

  // Those that overlap the keys.
  SomeListed listed_within(const KeyRange& keys) const;
  void add(uint64_t feeders_fence, const pb::RestoreFences& fences);
  // Replaces whatever is listed for its keys.
  void list(const Listed& range);
  bool lists_all(const KeyRanges& keys) const;

  // In order. They do not overlap, and two that touch differ.
  std::vector<Listed> listed_;
  uint64_t released_ = 0;
  uint64_t feeders_fence_ = 0;
  uint64_t ended_feeder_ = 0;
};

}  // namespace roamtree::group
