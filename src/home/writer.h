// Writes, at the home of the branch that they have reached: from their arrival to their answer.
//
// Every write goes through the log, also one that will lose. The Group decides its result as it
// applies the entry, on every replica alike, and only then is the caller answered.
#pragma once

#include "home/contention.h"
#include "home/copies.h"
#include "home/load_spreader.h"
#include "home/logged_writes.h"
#include "home/reaper.h"
#include "home/seat.h"
#include "home/waiting_room.h"

namespace roamtree::home {

class Writer {
 public:
  // A write that a seal overtakes in the log goes back to `waiting`.
  Writer(Seat& seat, Copies& copies, Reaper& reaper, LoadSpreader& spreader, WaitingRoom& waiting)
      : seat_(seat), copies_(copies), reaper_(reaper), spreader_(spreader), waiting_(waiting) {}

  // The caller has checked that this home may serve, and that the branch is not sealed. False if
  // the write must wait.
  bool write(pb::Continuation& continuation, const Holding& holding, Instant now);
  // For each entry of this home's term.
  void applied(replica::LogIndex index, Ruling& ruling);
  void end_turn() { contention_.end_turn(); }
  // Tells the callers of logged writes that their outcome is open.
  void resign();

  size_t logged_count() const { return logged_.all().size(); }
  // In the log, or waiting.
  bool is_any_pending(const KeyRange& range) const;

 private:
  bool may_log(const pb::Continuation& continuation, const Holding& holding, Instant now);
  bool is_sure_to_conflict(const pb::Continuation& continuation, const tree::Node& leaf) const;
  void log(pb::Continuation& continuation, Instant now);
  void conclude(LoggedWrites::Entry& logged, Ruling& ruling);
  void answer(const pb::Continuation& continuation, Ruling& ruling);

  Seat& seat_;
  Copies& copies_;
  Reaper& reaper_;
  LoadSpreader& spreader_;
  WaitingRoom& waiting_;
  LoggedWrites logged_;
  Contention contention_;
  // Reused, so that a write allocates little. Conflicts gather in it until the next is logged.
  pb::Command command_;
};

}  // namespace roamtree::home
