// A group's time: the one wall-clock time by which its replicas end holds and forget request IDs.
//
// Where it comes from. Each server ignores a jump of its wall clock until the jump has lasted some
// minutes (control/guarded_clock.h). The home stamps every command with a time that a majority of
// the members' clocks have reached (home/member_clocks.h), and the group's time is the latest stamp
// applied. So it is wrong only if most of the group's clocks are wrong, and stay so or start so.
// It does not travel with a slice, so no group takes on another's wrong time. And a group whose
// time is well ahead of another's clocks declines that one's slices (home/move/receiver.h).
//
// What it decides. A row is erased by a logged command once this time has reached its expiry time.
// A request ID holds the date of its making, and its retry record is purged once that date is at or
// before the *horizon*, which is the retention time ago. Such an ID is too old, and is not run.
//
// How it goes back. Only the operator's `roamtree reset-time` sets it back, to the members' clocks.
// No key returns by that, since a key is seen gone only after it has been erased. But the horizon
// goes back too, past IDs whose records have been purged, and the same happens to keys that move
// to a group whose time is behind. So a group notes the dates of the IDs that it has *used*. Those
// that were behind the old horizon are then *barred* for the keys concerned, until the new horizon
// passes them. Dates that nobody used are not barred, which is why a group that jumped a day ahead
// takes writes again at once.
//
// Invariants:
//  - The date of every ID that any group has run on a key held here is among the used.
//  - If its record is gone, that date is at or before the horizon, or is barred for that key.
//  - No ID with such a date is run. So no write is ever run twice, whatever the clocks do.
//
// Below the feature level kResettableTime no dates are noted. Instead the time never goes back, and
// a group that takes a slice advances to its source's time.
#pragma once

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "base/keys.h"
#include "group/date_set.h"
#include "proto/group.pb.h"

namespace roamtree::group {

class GroupTime {
 public:
  // The configuration is the group's own, and is read afresh at each use.
  explicit GroupTime(const pb::Config& config) : config_(config) {}
  GroupTime(const GroupTime&) = delete;
  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved);

  uint64_t now_ms() const { return now_ms_; }
  uint64_t horizon_ms() const { return horizon_at(now_ms_); }
  uint64_t horizon_at(uint64_t now_ms) const {
    return now_ms - std::min(now_ms, config_.retention_ms());
  }

  // Takes a command's stamp, and returns the time before, for `undo_advance`.
  uint64_t advance(uint64_t stamp_ms) {
    return std::exchange(now_ms_, std::max(now_ms_, stamp_ms));
  }
  // For a command that could not be applied yet, and has changed nothing else.
  void undo_advance(uint64_t before_ms) { now_ms_ = before_ms; }
  bool can_go_back_to(uint64_t now_ms) const {
    return notes_dates_ && now_ms != 0 && now_ms < now_ms_;
  }
  // Goes back to this time, which must be one that it can go back to.
  void reset(uint64_t now_ms);
  // For a group that has dropped all its retry records.
  void bar_all_used() { bar(KeyRange{}, used_); }

  // Whether an ID of this date may have been run on this key, and its record purged.
  bool is_too_old(std::string_view key, uint64_t date_ms) const;
  // Whether its record would have to be kept for too long.
  bool is_too_new(std::string_view key, uint64_t date_ms) const;
  // The date to give a new ID for this key: now, unless that is barred.
  uint64_t date_for_new_id(std::string_view key) const;
  void note_used(uint64_t date_ms) {
    if (notes_dates_) used_.add(date_ms, date_ms, max_intervals());
  }
  // Drops the bars that the horizon has passed.
  void drop_old_bars();

  // On reaching the feature level. Any date up to now may have been used; so may one in the near
  // future, if the group has any retry records.
  void begin_noting_dates(bool has_records);

  // The slice has its range already.
  void export_to(pb::Slice& slice) const;
  // Call it once the configuration has taken the slice's retention time.
  void import_from(const pb::Slice& slice);

 private:
  struct Bar {
    KeyRange keys;
    DateSet dates;
  };

  size_t max_intervals() const;
  void bar(KeyRange keys, DateSet dates);

  const pb::Config& config_;
  uint64_t now_ms_ = 0;
  bool notes_dates_ = false;
  DateSet used_;
  // By their low ends; they may overlap. Empty unless some clocks have been wrong.
  std::vector<Bar> bars_;
};

}  // namespace roamtree::group
