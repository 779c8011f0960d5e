// The group's time: the one time by which all of a group's replicas end holds (rows with a time to
// live) and forget request IDs. This header tells all of it.
//
// Replicas never read their own clocks, or they would disagree. The home stamps each command, and
// the group's time is the latest stamp that has been applied. It is written as Unix time, but it
// advances only by what most members have measured. So no step of any wall clock ends a hold early.
//
// 1. Votes (home/time/votes.h). Each server has a *steady clock*, which never jumps, and has a new
//    ID after each reboot (control/steady_clock.h). Every packet between servers carries it. The
//    group logs an *anchor* for each member: that ID and an offset. The member's *vote* is its
//    steady clock plus the offset. It has none while the IDs differ.
//
// 2. Stamps and dates (home/time/member_clocks.h). The home stamps the time that most members have
//    themselves told it. It dates a hold by the latest vote of a majority that has spoken since the
//    call began. Any two majorities share a member, and most clocks do not run fast. So from a
//    hold's date to any later stamp is no more than has really passed, whichever clocks were paused
//    and whoever is the home. If one of those votes has strayed ahead, the hold waits for step 3,
//    or it would be late.
//
// 3. Anchoring (home/time/timekeeper.h). The home anchors a member that is new, has rebooted or has
//    strayed, at no later a time than most votes have reached. So that never advances the time. Of
//    two votes that differ, the later moves, unless it is vouched for as in step 4. If five voters
//    have become three, their majorities need share no member, so all three count until they have
//    been anchored anew.
//
// 4. Outages. If most members have no vote, nobody has measured the time since the last stamp. The
//    group logs how far synchronised wall clocks (as the kernel reports them) are ahead of its
//    time, and no hold is dated while that entry is wrong. If most clocks are synchronised again,
//    they vouch for the outage. Otherwise it counts as nothing, and holds last longer by as much.
//    Nothing better exists, since wrong clocks after a short outage look like right ones after a
//    long one.
//
// 5. Relabelling. Wall clocks only name the time. If most stay over a second ahead of it for some
//    minutes, or are ahead after an outage, the home logs that the time, every anchor and the end
//    of every hold all move by that much (hold_shift.h). Only `roamtree reset-time` moves them
//    back.
//
// 6. Moves (home/move/receiver.h). An offer states its source's present time, and the target adds
//    the most by which its own can be ahead to the ends of the holds. A group that is seconds ahead
//    declines slices, so a wrong time does not spread.
//
// A round trip leaves a clock in doubt by its length. In 3 and 6 holds gain that doubt, unless
// synchronised wall clocks settle it. They gain a small one with their ends unchanged
// (hold_shift.h).
//
// 7. Data from below the feature level kAnchoredTime. Its homes went by the bare steady clocks, so
//    the group begins with offsets of zero (home/time/first_anchors.h), or with those that were
//    stored beside such homes. One above zero has lapsed if such a home may have led since.
//
// What the time decides. A row is erased, by a logged command, once the group's time has reached
// the row's expiry time. Every request ID holds the *date* on which it was made. The *horizon* is
// the group's time less the retention time. An ID dated at or before the horizon is too old: its
// retry record may be purged, and so a write with that ID is not run (retry_records.h).
//
// How the time goes back. No expired key returns, because a key is seen to be gone only after it
// has been erased. But the horizon goes back too, past IDs whose records have been purged, and
// those IDs must not run again. The same danger arises for keys that move to a group whose time is
// behind.
//
// So a group notes the dates of the IDs that it has run, which are its *used* dates. On a reset or
// a move, the used dates behind the old horizon become *barred* for the keys concerned: an ID with
// a barred date counts as too old. A bar is dropped once the new horizon has passed it. Dates that
// nobody used are not barred, so a group that had jumped a day ahead takes writes again at once.
//
// A backup holds no retry records, but it holds the used dates of its keys' groups. Before a
// restore stores any row, it has those dates barred for its range, and counted as used. A write may
// begin outside that range and change keys inside. So from the level kRestoreJobs, the date of a
// caller's ID is noted by every group that has a part in the write, and a restore's bar is checked
// at every key that the write names. Such a bar keeps its own range when keys move.
// Keys that are replaced, or become a standby's, lose their own writes. So the groups' own used
// dates are barred for them too, and a retry record with such a date is not believed. Since a
// write's record is with its first key, a replacement sets that bar in every group.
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

#include "base/key_ranges.h"
#include "group/date_set.h"
#include "proto/group.pb.h"

namespace roamtree::group {

class GroupTime {
 public:
  using BarKind = pb::DateSet::BarKind;

  // The configuration is the group's own, and is read afresh at each use.
  explicit GroupTime(const pb::Config& config) : config_(config) {}
  GroupTime(const GroupTime&) = delete;
  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved);

  uint64_t now_ms() const { return now_ms_; }
  // Null until the group has logged one.
  const pb::Timekeeping* timekeeping() const {
    if (timekeeping_) return &*timekeeping_;
    return clock_leads_.has_timekeeping() ? &clock_leads_.timekeeping() : nullptr;
  }
  // The same for the home of this term, if it can tell that no older program has led meanwhile.
  const pb::Timekeeping* timekeeping_in(uint64_t term) const {
    const bool is_unbroken = clock_leads_.has_unlowered() && term <= clock_leads_.term() + 1;
    return !timekeeping_ && is_unbroken ? &clock_leads_.unlowered() : timekeeping();
  }
  // Whether `timekeeping` was logged at the level kAnchoredTime or above.
  bool has_logged_timekeeping() const { return timekeeping_.has_value(); }
  void set_timekeeping(const pb::Timekeeping& timekeeping) { timekeeping_ = timekeeping; }
  void set_clock_leads(const pb::ClockLeads& leads) { clock_leads_ = leads; }
  // For a rescue, after which one member's vote would be a majority.
  void drop_anchors() {
    if (timekeeping_) timekeeping_->clear_anchors();
  }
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
  // The same up to one date, for keys whose records are out of reach.
  void bar_used_through(KeyRange keys, uint64_t date_ms) {
    bar(std::move(keys), used_.through(date_ms));
  }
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
  void bar_restored(KeyRange keys, const pb::DateSet& dates, BarKind kind);
  // For a rescue, which may have lost the retry records of any ID on these keys up to that date.
  void bar_forgotten(const KeyRanges& keys, uint64_t until_ms);
  void discard_writes(KeyRange keys) { bar(std::move(keys), used_, pb::DateSet::DISCARDED); }
  // Whether a bar of at least this kind has the date, and any of the keys.
  bool is_barred(const KeyRanges& keys, uint64_t date_ms, BarKind least) const;
  // The same for all keys.
  bool may_bar(uint64_t date_ms, BarKind least) const {
    if (date_ms > last_barred_ms_) return false;
    return std::ranges::any_of(
        bars_, [&](const Bar& bar) { return bar.kind >= least && bar.dates.contains(date_ms); });
  }
  // The latest date that a bar of at least this kind has, or zero.
  uint64_t last_barred_ms(BarKind least) const;
  // Drops the bars that the horizon has passed.
  void drop_old_bars();
  // Call this from the feature level kExactRestoreBars.
  void keep_restore_bars_apart() { keeps_restore_bars_apart_ = true; }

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
    BarKind kind{};
  };

  DateSet dates_used_before_noting(const pb::Slice& records, uint64_t now_ms) const;
  size_t max_intervals() const;
  void bar(KeyRange keys, DateSet dates, BarKind kind = {});

  const pb::Config& config_;
  uint64_t now_ms_ = 0;
  std::optional<pb::Timekeeping> timekeeping_;
  pb::ClockLeads clock_leads_;
  bool notes_dates_ = false;
  DateSet used_;
  // Sorted by the low ends of their keys, which may overlap. Empty unless some clocks have been
  // wrong, or a recent backup has been restored.
  std::vector<Bar> bars_;
  // No bar has a later date, so most writes need not search them.
  uint64_t last_barred_ms_ = 0;
  bool keeps_restore_bars_apart_ = false;
};

}  // namespace roamtree::group
