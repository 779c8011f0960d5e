// Writes, at the home of the branch that they have reached: from their arrival to their answer.
//
// Every write goes through the log, also one that will lose. The Group decides its result as it
// applies the entry, on every replica alike, and only then is the caller answered.
#pragma once

#include "balance/activity_recorder.h"
#include "home/contention.h"
#include "home/copies.h"
#include "home/expirer.h"
#include "home/leadership.h"
#include "home/leases.h"
#include "home/logged_writes.h"
#include "home/move/load_spreader.h"
#include "home/outage_tracker.h"
#include "home/responder.h"
#include "home/wait_queue.h"

namespace roamtree::home {

class Writer {
 public:
  // A write that a seal overtakes in the log goes back to `waiting`.
  Writer(Leadership& leadership, Responder& responder, Leases& leases, Copies& copies,
         Expirer& expirer, LoadSpreader& spreader, WaitQueue& waiting, OutageTracker& outages,
         const Clock& clock, balance::Recorder& recorder, Counters& counters,
         size_t max_logged_bytes)
      : leadership_(leadership),
        responder_(responder),
        leases_(leases),
        copies_(copies),
        expirer_(expirer),
        spreader_(spreader),
        waiting_(waiting),
        outages_(outages),
        clock_(clock),
        recorder_(recorder),
        counters_(counters),
        max_logged_bytes_(max_logged_bytes) {}

  // The caller has checked that this home may serve, and that the branch is not sealed. False if
  // the write must wait.
  bool write(pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now);
  // For each entry of this home's term.
  void applied(replica::LogIndex index, group::ApplyResult& apply_result);
  void end_turn() { contention_.end_turn(); }
  // Tells the callers of logged writes that their outcome is open.
  void step_down();

  size_t logged_count() const { return logged_.all().size(); }
  // In the log, or waiting.
  bool is_any_pending(const KeyRange& range) const;

 private:
  bool may_log(const pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now);
  bool is_sure_to_conflict(const pb::Continuation& continuation, const tree::Node& leaf) const;
  void log(pb::Continuation& continuation, Instant now);
  void conclude(LoggedWrites::Entry& logged, group::ApplyResult& apply_result);
  void answer(const pb::Continuation& continuation, group::ApplyResult& apply_result);

  Leadership& leadership_;
  Responder& responder_;
  Leases& leases_;
  Copies& copies_;
  Expirer& expirer_;
  LoadSpreader& spreader_;
  WaitQueue& waiting_;
  OutageTracker& outages_;
  const Clock& clock_;
  balance::Recorder& recorder_;
  Counters& counters_;
  const size_t max_logged_bytes_;

  LoggedWrites logged_;
  Contention contention_;
  // Reused, so that a write allocates little. Conflicts gather in it until the next is logged.
  pb::Command command_;
};

}  // namespace roamtree::home
