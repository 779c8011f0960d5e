// Moves the ends of all a group's holds (rows with a time to live) when its time is relabelled.
//
// A time to live is a length of time, but a row stores the wall-clock time at which it ends. So
// when the group's time is changed with no time passing, every such row is rewritten, and keeps the
// time that it had left. Expiry times thus stay wall-clock times for all that read them.
//
// A shift takes many log entries, each of which rewrites the next few leaves that have holds.
// Meanwhile the holds beyond those do not fit the group's time, so the home logs nothing that
// takes, meets, erases or adopts a hold, offers no slice, and begins no other shift
// (home/leadership.h).
// Sealed branches are shifted too, since they may be taken back, and each offer of one states the
// time that its rows fit.
//
// A loaded row is given its end as a wall-clock time, which may have been right though the group's
// time was not. So it goes back no further than it has been moved ahead since its load. A row
// whose origin (tree/encoding.h) is a time to live goes back the whole way. For the others, the
// group notes the loaded ends (loaded_ends.h). While it has rows that were loaded below the level
// kLoadedEnds, that limit is for all of those others.
//
// A move leaves the ends of its holds in doubt by a few milliseconds. Ends that the target's time
// has not reached are not changed for that, so that dumps and backups agree, and so do holds that
// were made together. The group *owes* them that time instead, and stamps that much less while they
// fall due.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "group/given_ends.h"
#include "group/loaded_ends.h"
#include "group/owned_branches.h"
#include "proto/group.pb.h"
#include "tree/edit.h"

namespace roamtree::group {

class HoldShift {
 public:
  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved);

  bool is_under_way() const { return by_ms_ != 0; }
  // The group's time just after the latest shift began. Zero if there has been none.
  uint64_t shifted_at_ms() const { return shifted_at_ms_; }
  // The sum of all shifts, with the one that is under way. Retry records are not rewritten. Each
  // notes this sum, and so tells how far its expiry time has fallen behind.
  int64_t total_ms() const { return finished_ms_ + by_ms_; }
  // The group's time is relabelled from the one to the other.
  void begin_ahead(uint64_t from_ms, uint64_t to_ms);
  void begin_back(uint64_t from_ms, uint64_t to_ms, FeatureLevel level);
  // Moves the end of the hold that the pin would write, as the shift that has just begun requires.
  void shift(pb::Pin& pin) const;
  // Those of the packed rows that are below the key `end` have been loaded.
  void note_load(std::string_view rows, std::string_view end, uint64_t now_ms);
  // The same below the level kLoadedEnds, for holds of which the last ends at this time.
  void note_old_load(uint64_t until_ms);
  // A slice says how far a reset may move its holds back. The group that adopts those holds then
  // moves none further than that.
  void export_to(pb::Slice& slice) const;
  void import_from(const pb::Slice& slice, uint64_t now_ms);
  // The most that is owed to any hold, and what must be taken off this time before it is stamped.
  uint64_t owed_ms(uint64_t now_ms) const;
  uint64_t due_ms(uint64_t time_ms) const;
  // Returns false, having changed nothing, if a node is missing.
  [[nodiscard]] bool take_step(tree::Edit& edit, OwnedBranches& branches, GivenEnds& given_ends);

  // The rest is for the entries of release 0.4.0, in which wall clocks could take the time ahead
  // unnoticed in any *gap* between two stamps. A reset mends the gaps before it undoes a leap.
  bool can_go_back() const { return ahead_ms_ != 0; }
  // The group's time has advanced by this much at once, and not by a leap.
  void note_advance(uint64_t by_ms, bool had_holds);
  void forget_leaps() { ahead_ms_ = since_gap_ms_ = gaps_ms_ = 0; }
  void begin_old_reset(uint64_t from_ms, uint64_t to_ms);

 private:
  // What the shift that is under way adds to an end, and the origin that it leaves.
  std::pair<int64_t, tree::Origin> shift_of(uint64_t end_ms, tree::Origin origin) const;
  // What it adds to an end that may have been loaded, and has then moved ahead at least so far.
  int64_t shift_of_loaded(std::optional<int64_t> distance_ms) const;
  void finish();

  // The holds from `from_key_` on are still to be moved by this. Zero if there is no shift.
  int64_t by_ms_ = 0;
  // Holds that may be of an old load go back by this much less.
  uint64_t withheld_ms_ = 0;
  std::string from_key_;
  int64_t finished_ms_ = 0;
  // The ends of loaded holds, as they were before any shift that is under way.
  LoadedEnds loaded_;
  // How far holds have been moved ahead since the last old load, and when all of its have ended.
  uint64_t ahead_ms_ = 0;
  uint64_t loaded_until_ms_ = 0;
  // The sum of those that came after the latest gap, and of the gaps since the first.
  uint64_t since_gap_ms_ = 0;
  uint64_t gaps_ms_ = 0;
  uint64_t shifted_at_ms_ = 0;
  // Its ends are less `total_ms`, so that no shift changes them.
  pb::Doubt doubt_;
};

// Moves the ends of the holds in a slice, and what its notes and retry records say of them. Rows
// that end after `owed_after_ms` are owed that time instead.
void shift_holds(pb::Slice& slice, int64_t by_ms, uint64_t owed_after_ms = UINT64_MAX);

}  // namespace roamtree::group
