// The group's time: the one wall-clock time by which all of a group's replicas expire rows and
// forget request IDs. Replicas never read their own clocks for this, or they would disagree.
//
// Where the time comes from. Each server ignores a jump of its wall clock until the jump has lasted
// some minutes (control/guarded_clock.h). The home stamps every command with a time that a majority
// of the members' clocks have reached (home/member_clocks.h), and the group's time is the latest
// stamp that has been applied. So the group's time is wrong only if most of its members' clocks are
// wrong, and either stay wrong or were wrong from the start.
//
// How the time leaps. When most members follow a jump ahead, the home logs that as a leap, and the
// group moves the ends of its holds by as much (hold_shift.h). So no jump that a running server can
// measure ends a hold early, whether it was a fault or a correction.
//
// A wrong time does not spread. A slice of keys that moves to another group does not change that
// group's time. And a group whose time is well ahead of another group's clocks declines slices from
// that group (home/move/receiver.h).
//
// What the time decides. A row is erased, by a logged command, once the group's time has reached
// the row's expiry time. Every request ID holds the *date* on which it was made. The *horizon* is
// the group's time less the retention time. An ID dated at or before the horizon is too old: its
// retry record may be purged, and so a write with that ID is not run (retry_records.h).
//
// How the time goes back. Only the operator's `roamtree reset-time` sets it back, to the members'
// clocks. No expired key returns, because a key is seen to be gone only after it has been erased.
// But the horizon goes back too, past IDs whose records have been purged, and those IDs must not
// run again. The same danger arises for keys that move to a group whose time is behind.
//
// So a group notes the dates of the IDs that it has run, which are its *used* dates. On a reset or
// a move, the used dates behind the old horizon become *barred* for the keys concerned: an ID with
// a barred date counts as too old. A bar is dropped once the new horizon has passed it. Dates that
// nobody used are not barred, so a group that had jumped a day ahead takes writes again at once.
//
// A backup holds no retry records, but it holds the used dates of all groups. Before a restore
// stores any row, it has every group bar those dates for all its keys, and count them as used.
//
// The invariants:
//
//  1. If any group has run an ID on a key that this group now holds, the ID's date is a used date.
//  2. If that ID's record has been purged, its date is at or before the horizon, or is barred for
//     that key.
//  3. No ID with such a date is run. So no write is ever run twice, whatever the clocks do.
//
// Below the feature level kResettableTime no dates are noted. Instead the time never goes back, and
// a group that takes a slice advances to the time of the slice's source.
#pragma once

#include <algorithm>
#include <optional>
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

  // Advances to a command's stamp, if that is later. Returns the previous time, for `undo_advance`.
  uint64_t advance(uint64_t stamp_ms) {
    return std::exchange(now_ms_, std::max(now_ms_, stamp_ms));
  }
  // For a command that could not be applied yet, and has changed nothing else.
  void undo_advance(uint64_t before_ms) { now_ms_ = before_ms; }
  bool can_go_back_to(uint64_t now_ms) const {
    return notes_dates_ && now_ms != 0 && now_ms < now_ms_;
  }
  // Sets the time back. `can_go_back_to(now_ms)` must be true.
  void reset(uint64_t now_ms);
  // Bars every used date for every key. Call it when the group has dropped all its retry records.
  void bar_all_used() { bar(KeyRange{}, used_); }
  // Bars these dates for every key.
  void bar_dropped(const std::vector<uint64_t>& dates_ms);
  // Whether an ID has been run, here or in a slice's source, that would be too far ahead now.
  bool has_used_dates_ahead() const;

  // Whether an ID of this date may have been run on this key, and its record purged.
  bool is_too_old(std::string_view key, uint64_t date_ms) const;
  // Whether an ID is dated so far ahead that its record would have to be kept for too long.
  bool is_too_new(std::string_view key, uint64_t date_ms) const;
  // The date to give a new ID for this key: now, unless that is barred.
  uint64_t date_for_new_id(std::string_view key) const;
  void note_used(uint64_t date_ms) {
    if (notes_dates_) used_.add(date_ms, date_ms, max_intervals());
  }
  void save_used(pb::DateSet& dates) const { used_.save(dates); }
  // Bars the dates that came with a backup, as the bytes of a pb::DateSet. A client gives them, so
  // those too far ahead for any ID are left out.
  void bar_restored(KeyRange keys, std::string_view dates);
  // Drops the bars that the horizon has passed.
  void drop_old_bars();

  // The ranges of keys for which this date is barred, each with the next date that is not.
  std::vector<std::pair<KeyRange, uint64_t>> bars_on(uint64_t date_ms) const;

  bool notes_dates() const { return notes_dates_; }
  // Call this on reaching the feature level kResettableTime. Earlier IDs were not noted, so their
  // dates are read from `records`, which holds all the group's retry records. Without those, every
  // date up to the near future counts as used.
  void begin_noting_dates(const std::optional<pb::Slice>& records);

  // Puts the time and the dates for a slice's keys in the slice, whose range must already be set.
  void export_to(pb::Slice& slice) const;
  // Takes the dates that came with a slice. Call it after the configuration has taken the slice's
  // retention time.
  void import_from(const pb::Slice& slice);

 private:
  struct Bar {
    KeyRange keys;
    DateSet dates;
  };

  DateSet dates_used_before_noting(const pb::Slice& records, uint64_t now_ms) const;
  size_t max_intervals() const;
  void bar(KeyRange keys, DateSet dates);

  const pb::Config& config_;
  uint64_t now_ms_ = 0;
  bool notes_dates_ = false;
  DateSet used_;
  // Sorted by the low ends of their keys, which may overlap. Empty unless some clocks have been
  // wrong, or a recent backup has been restored.
  std::vector<Bar> bars_;
};

}  // namespace roamtree::group
