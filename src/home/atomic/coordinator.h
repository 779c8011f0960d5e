// Writes of several steps, such as Client::atomic: how they take effect at one instant, on any
// keys.
//
// Such a write goes to the home of its own key, the *deciding key*, like any other. If that group
// serves all its keys, it is one write in that group's log, and that is all. Otherwise that home
// makes an *attempt*, which has a random ID and lives only in the home's memory:
//
//   1. Prepare. The home divides the other steps among their groups, and sends each part as a
//      PREPARE write, all at once. A group runs the steps on the keys that it serves. If they pass,
//      it changes no row, but keeps an *intent*, which pins those keys (group/intents.h). The home
//      that logs an intent gives it a random name. Steps on keys that have moved are sent again.
//   2. Decide. The home logs the write itself, with a *decision* that lists the intents. Applying
//      that checks the request ID and runs the group's own steps. If they pass too, the same entry
//      changes their rows, and stores the retry record and a *commit record*. That is the instant
//      at which the whole write takes effect. If any step fails, only the retry record is stored.
//   3. Answer. The caller is answered, as for any write.
//   4. Resolve. The home sends each intent a RESOLVE write, by key, since a cut may have divided
//   it.
//      That makes the intent's changes if it is in the commit record, and removes its pins.
//   5. Forget. Once every intent in a commit record has been resolved, the record is dropped.
//
// So a write seldom pins a key in its deciding group, and a counter that comes first is as fast as
// in one group. This follows Sinfonia's minitransactions, with the coordinator's log as in
// two-phase commit with presumed abort.
//
// An abort is never logged. A group whose intent grows old asks the deciding key's home, in a
// confirmed read. That says "commit" if a commit record lists the intent, "open" if it is itself
// making the attempt, and otherwise "abort" (resolver.h). The last is safe, because of 1 and 2
// below.
//
// Invariants:
//
//   1. Only the home that began an attempt logs its decision, once, and in the same term. A later
//      home has applied that entry before it answers anybody, or the entry never commits.
//   2. A decision commits only if its key's branch has the epoch that it had when the attempt
//   began.
//      So no other group has served that key meanwhile.
//   3. A commit record moves with its key, and is kept until all its intents have been resolved.
//      An intent that is made again, by a repeated message, has another name, and so aborts.
//   4. From an intent until its resolution, nobody changes its keys, and nobody reads those that it
//      writes: not a lookup, a scan, a mirror or another step (pin_gate.h). Pins move with their
//      keys.
//   5. However many attempts a request has, each decision meets the same retry record, so at most
//   one
//      commits. An attempt that aborts leaves no record, and is not the request's outcome.
//
// Failures:
//
//   - If a part is refused or unanswered, the attempt ends, and the caller is told to try again.
//   - If the attempt must give way to an earlier one, the home pauses, and makes another.
//   - If a hold that the steps have found may end before the decision, or should have ended with
//     one that they have found gone, the attempt pins the keys of the deciding group too, and has
//     all its steps run again (part_holds.h).
//   - If the home is deposed, its attempts that it has not logged are over, and their writes are
//     sent on. The next home resolves the commit records that it finds.
//   - If two homes cannot reach each other, they go by other members (routing/detours.h).
//   - The caller has no part in any step, so its death changes nothing.
//   - While the deciding group is away, the pinned keys wait, and are reported as an outage.
//   - A rescue may lose a commit record or an intent. The rest of the write is then resolved by
//   what
//     is left, so nothing stays pinned, but the write may be half applied.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "home/atomic/hold_ends.h"
#include "home/atomic/part_holds.h"
#include "home/atomic/pin_gate.h"
#include "home/atomic/requests.h"
#include "home/atomic/resolver.h"
#include "home/marks/mark_gate.h"
#include "home/writer.h"

namespace roamtree::home {

class Coordinator {
 public:
  // A write whose attempt has given way goes back to `waiting`.
  Coordinator(Leadership& leadership, Writer& writer, PinGate& gate, HoldEnds& hold_ends,
              MarkGate& mark_gate, Resolver& resolver, Requests& requests, Responder& responder,
              WaitQueue& waiting, walk::Walker& walker, const Clock& clock, Random& random)
      : leadership_(leadership),
        writer_(writer),
        gate_(gate),
        hold_ends_(hold_ends),
        mark_gate_(mark_gate),
        resolver_(resolver),
        requests_(requests),
        responder_(responder),
        waiting_(waiting),
        walker_(walker),
        clock_(clock),
        random_(random) {}

  // Whether some of the write's steps are on keys that this group does not serve.
  bool needs_attempt(const pb::Continuation& write) const;
  // Whether its steps would run, if it were logged now.
  bool would_run_steps(const pb::Continuation& write) const;
  // Takes the write, or returns false if it must wait. `owned` holds its key, and is not sealed.
  bool begin(pb::Continuation& write, const group::OwnedBranch& owned, Instant now);
  // Answers an OutcomeQuery that has been confirmed.
  void tell_outcome(const pb::Continuation& query, const group::OwnedBranch& owned);
  // Whether an attempt that is ready rests on a hold whose end is near.
  bool is_near_an_end() const { return is_near_an_end_; }
  Instant turn(Instant now);
  // Adds the writes that have not been logged.
  void step_down(std::vector<pb::Continuation>& waiting);

 private:
  // Some steps of a write: their places in it, which rise, and the steps themselves, packed.
  struct Part {
    std::vector<uint32_t> indexes;
    std::string steps;
    // As in pb::Prepare.
    uint64_t replaced_intent = 0;
    uint64_t as_of_ms = 0;
    // How far that may be ahead of its group's time, which must reach it before the steps are run.
    uint64_t ahead_ms = 0;
  };
  struct Intent {
    uint64_t name = 0;
    // Of its steps, only the keys are kept.
    Part part;
    PartTime time;
    Instant answered_at;
    pb::HoldsMet met;
  };
  // The last two are the second way of part_holds.h.
  enum class Stage { kFirstRun, kPinningOwnKeys, kSecondRun };
  struct Attempt {
    pb::Continuation write;
    pb::Attempt name;
    uint64_t request = 0;
    size_t bytes = 0;
    Instant began_at;
    // The group's time then.
    uint64_t began_ms = 0;
    Stage stage = Stage::kFirstRun;
    // Taken after its stage had ended, if it needs to know the time.
    std::optional<raft::ReadTicket> asked_time;
    // When the first hold that its parts have found may end.
    Instant holds_end_at = kNever;
    // How many parts have been sent, and how many of those are yet to answer.
    int sent = 0;
    int awaited = 0;
    pb::Decision decision;
    // Those of the decision's parts, and those that are yet to be replaced.
    std::vector<Intent> intents;
    size_t output_bytes = 0;
    // Until when its decision may wait to be logged, once it is ready.
    Instant give_up_at = kNever;
    // Taken once it has all its intents, so that a mark has those if it has the decision.
    MarkGate::Ticket ticket;
    bool is_logged = false;
    bool met_congestion = false;

    // Whether applying its decision will read and change rows of the deciding group.
    bool runs_own_steps() const {
      return stage == Stage::kFirstRun && !decision.results().has_failure();
    }
  };

  void prepare(Attempt& attempt, const Part& part);
  void take_answer(uint64_t id, const Part& part, Instant asked_at, const pb::Reply& reply);
  void take_results(Attempt& attempt, const Part& part, pb::PartResult& result);
  static Part steps_where(const Attempt& attempt,
                          absl::FunctionRef<bool(uint32_t index, std::string_view key)> is_wanted);
  void end_stage(Attempt& attempt);
  // The present, by this clock or by the members' if it has been paused. Empty until a majority has
  // spoken since the attempt's stage ended.
  std::optional<Instant> confirmed_now(Attempt& attempt);
  // For each intent, the time of its group at this instant, or zero if it has told none.
  static std::vector<uint64_t> times_of(const Attempt& attempt, Instant now);
  // Those of the intents that have met any hold.
  std::vector<PartView> views_of(const Attempt& attempt, Instant now) const;
  // These return false if the attempt must wait.
  bool pin_own_keys(Attempt& attempt);
  bool run_again(Attempt& attempt);
  bool log_decision(Attempt& attempt, const group::OwnedBranch& owned, Instant now);
  bool decide(Attempt& attempt, Instant now);
  void finish_applied();
  void refuse(Attempt& attempt, pb::Reply::Status status);
  void give_way(Attempt& attempt);
  void end(Attempt& attempt, const pb::CommitRecord* commit = nullptr);

  Leadership& leadership_;
  Writer& writer_;
  PinGate& gate_;
  HoldEnds& hold_ends_;
  MarkGate& mark_gate_;
  Resolver& resolver_;
  Requests& requests_;
  Responder& responder_;
  WaitQueue& waiting_;
  walk::Walker& walker_;
  const Clock& clock_;
  Random& random_;

  // The open attempts, by ID. One stays open until its decision has been applied.
  std::map<uint64_t, Attempt> attempts_;
  // Hashes of their request IDs.
  absl::flat_hash_set<uint64_t> requests_under_way_;
  size_t bytes_ = 0;
  // Those whose decisions are ready to be logged, and those that are in the log, in order.
  std::vector<uint64_t> ready_;
  std::deque<std::pair<replica::LogIndex, uint64_t>> logged_;
  bool is_near_an_end_ = false;
  // Writes that have given way, by when they go on.
  std::multimap<Instant, pb::Continuation> paused_;
};

}  // namespace roamtree::home
