// All that may keep a call from running at its home, in the order in which the call meets it.
//
// A gate is *open* while it stops no call, so one question serves a whole batch. Only a gate that
// is closed is asked whether it *holds* a given call. Such a call waits in that gate's queue, and
// then goes on to the next gate. Only kRestore sends a call back, to kMove.
//
// The order is a rule of safety:
//
//  - A read waits for the writes ahead of it before a majority confirms the home, so that the
//    confirmation, and the time that comes with it, are no older than those writes.
//  - A write learns on which side of a mark it belongs only after it has waited for the time.
//  - Moves, pins, the tree and restores come last, since they must be as they are at the instant of
//  the run.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <vector>

#include "home/atomic/atomic_writes.h"
#include "home/marks/mark_gate.h"
#include "home/marks/standby_gate.h"
#include "home/move/mover.h"
#include "home/stream/stream_service.h"
#include "home/wait_queue.h"

namespace roamtree::home {

enum class Gate : uint8_t {
  // Reads wait for a logged write whose hold may have ended (atomic/hold_ends.h).
  kHoldEnds,
  // Calls wait until a majority has confirmed the home, and has told the time (raft/read_index.h).
  kMajority,
  // Writes wait until they are known to come before or after a mark (marks/mark_gate.h).
  kMark,
  // Calls wait while their key is being given to another group (move/mover.h).
  kMove,
  // Calls wait for whatever running them meets: a home that cannot serve yet, a pin, a node that is
  // not in memory, an overdue row, or a full log.
  kRun,
  // Writes wait to hear whether their keys are a standby's (marks/standby_gate.h). The run itself
  // takes them here, once it has found that the group owns their keys.
  kRestore,
};
inline constexpr std::array kGates = {Gate::kHoldEnds, Gate::kMajority, Gate::kMark,
                                      Gate::kMove,     Gate::kRun,      Gate::kRestore};

// Such a read is about many ranges, and never waits for one of them.
bool is_for_whole_group(const pb::Continuation& continuation);
flow::Work work_of(const pb::Continuation& continuation);

class Gates {
 public:
  // What the gates ask. Some of these are constructed later, and none is used before then.
  struct Parts {
    const Clock& clock;
    flow::Meter& meter;
    Responder& responder;
    Leadership& leadership;
    Wait& wait;
    Expirer& expirer;
    HoldEnds& hold_ends;
    const StreamService& stream_service;
    const Writer& writer;
    const AtomicWrites& atomic_writes;
    MarkGate& mark_gate;
    Mover& mover;
    StandbyGate& standby_gate;
  };
  // Runs a call that has passed all other gates. Returns false if it must wait, and may then have
  // said in `wait` for what.
  using Run = std::function<bool(pb::Continuation&)>;

  Gates(const Parts& parts, const WaitSettings& settings, const std::shared_ptr<WaitBudget>& budget,
        OutageTracker& outages, Run run);

  // What the gates say to all the calls of a batch (batch_runner.h). It holds until the batch has
  // run, since those calls all began before any of them was logged.
  struct Openings {
    bool may_serve = false;
    // The home can serve, and no gate but these two holds any call of the kind.
    bool to_reads = false;
    bool to_writes = false;
    // Whether kMajority and kMove are open too.
    bool without_majority = false;
    bool to_all_keys = false;
    // Near the end of a hold, every call waits for a majority before it is run.
    bool confirms_all = false;
  };
  Openings ask_for_batch(Instant now) const;

  bool is_open(Gate gate) const;
  // Whether kMajority, or kMove, would hold the call.
  bool needs_majority(const pb::Continuation& call) const;
  bool is_being_moved(const pb::Continuation& call) const;
  // Moves the call into the gate's queue, and returns true, if the gate holds it.
  bool stop(Gate gate, pb::Continuation& call);
  // Takes the call through `first` and the gates after it, until it has run or must wait.
  void pass(Gate first, pb::Continuation& call);
  WaitQueue& queue(Gate gate) { return queues_[static_cast<size_t>(gate)]; }

  // Lets through the calls that need wait no longer. Returns when it should next be called.
  Instant turn(Instant now);
  // Removes all the calls that wait.
  std::vector<pb::Continuation> take_all();

 private:
  bool stops_reads(Instant now) const { return now >= parts_.hold_ends.reads_wait_from(); }
  Instant release(Gate gate, Instant now);
  Instant release_moved(Instant now);
  std::optional<Wait> run(pb::Continuation& call);
  Instant run_again();
  Instant release_restored();

  const Parts parts_;
  const Run run_;
  // One for each gate. A queue cannot be moved, so this is no vector.
  std::deque<WaitQueue> queues_;
  // Thousands of calls may wait for a move, so they are tried only when it has got further, or at
  // this time, when the first of them must be rejected.
  Instant move_due_ = kNever;
};

}  // namespace roamtree::home
