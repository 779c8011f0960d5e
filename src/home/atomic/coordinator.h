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
//      The parts of many attempts may share one write (shared_prepares.h).
//   2. Decide. The home logs the write itself, with a *decision* that lists the intents. Applying
//      that checks the request ID and runs the group's own steps. If they pass too, the same entry
//      changes their rows, and stores the retry record and a *commit record*. That is the instant
//      at which the whole write takes effect. If any step fails, only the retry record is stored.
//   3. Answer. The caller is answered, as for any write.
//   4. Resolve. The home sends each intent a RESOLVE write, by key, since a cut may have divided
//      it. That makes the intent's changes if it is in the commit record, and removes its pins.
//   5. Forget. Once every intent in a commit record has been resolved, the record is dropped.
//
// So a write seldom pins a key in its deciding group, and a counter that comes first takes no
// turns. The library puts one first if it may (client/hot_keys.h). This follows Sinfonia's
// minitransactions, with the coordinator's log as in two-phase commit with presumed abort.
//
// A write whose steps would fail in its own group makes no attempt. It is logged at once, to fail.
//
// Rivals never time out to begin again, and wait in no cycle (pin_gate.h). The parts of step 1 are
// only *tries*, which never wait. If one finds a key busy, the write leaves that key to a joint
// attempt, which waits for it once for many writes (joint_attempts.h). If that cannot be done, the
// write takes its keys in their order, one group at a time. While it waits at its home, it has pins
// out of that order. So it begins again if a rival asks for one, each time in a surer way (Way, in
// attempt.h), and the last way has no such pins.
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
//      began. So no other group has served that key meanwhile.
//   3. A commit record moves with its key, and is kept until all its intents have been resolved.
//      An intent that is made again, by a repeated message, has another name, and so aborts.
//   4. From an intent until its resolution, nobody changes its keys, and nobody reads those that it
//      writes: not a lookup, a scan, a mirror or another step (pin_gate.h). Pins move with their
//      keys.
//   5. However many attempts a request has, each decision meets the same retry record, so at most
//      one commits. An attempt that aborts leaves no record, and is not the request's outcome.
//
// Failures:
//
//   - If a part is refused or unanswered, the attempt ends, and the caller is told to try again.
//   - Every wait is lengthened by the time that the disks take (requests.h).
//   - A member of a joint attempt is refused in time for its caller, like any write that waits. It
//     keeps its intents and its place for a moment, for that caller's next attempt.
//   - If its key moves, or a claim loses the run that it was to pin, the home pauses, and makes
//     another attempt. So it does to give way to a rival, below the feature level kJointAttempts.
//   - If a hold that the steps have found may end before the decision, or should have ended with
//     one that they have found gone, the attempt pins the keys of the deciding group too, and has
//     all its steps run again (part_holds.h).
//   - If the home is deposed, its attempts that it has not logged are over, and their writes are
//     sent on. The next home resolves the commit records that it finds.
//   - If two homes cannot reach each other, they go by other members (routing/detours.h).
//   - The caller has no part in any step, so its death changes nothing.
//   - While the deciding group is away, the pinned keys wait, and are reported as an outage.
//   - A rescue may lose a commit record or an intent. The rest of the write is then resolved by
//     what is left, so nothing stays pinned, but the write may be half applied.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <memory>
#include <queue>
#include <utility>
#include <vector>

#include "home/atomic/decider.h"
#include "home/atomic/joint_attempts.h"
#include "home/atomic/part_sender.h"

namespace roamtree::home {

class Coordinator {
 public:
  explicit Coordinator(const Collaborators& home);

  // Whether some of the write's steps are on keys that this group does not serve.
  bool needs_attempt(const pb::Continuation& write) const;
  // Whether its steps would run, if it were logged now.
  bool would_run_steps(const pb::Continuation& write) const;
  bool names_contended_key(const pb::Continuation& write) const {
    return !joints_.contended_key_of(write).empty();
  }
  // Takes the write, or returns false if it must wait. `owned` holds its key, and is not sealed.
  bool begin(pb::Continuation& write, const group::OwnedBranch& owned);
  // Answers an OutcomeQuery that has been confirmed.
  void tell_outcome(const pb::Continuation& query, const group::OwnedBranch& owned);
  bool has_attempts() const { return !attempts_.empty(); }
  // Whether an attempt that is ready rests on a hold whose end is near.
  bool is_near_an_end() const { return is_near_an_end_; }
  Instant turn(Instant now);
  // Call this at the end of each turn.
  void flush() { parts_.flush(); }
  // Adds the writes that have not been logged.
  void step_down(std::vector<pb::Continuation>& waiting);

 private:
  Attempt* find(uint64_t id);
  bool takes_over_parked_attempt(pb::Continuation& write);
  void start(pb::Continuation& write, const group::OwnedBranch& owned, const Lessons& lessons);
  void go_on(Attempt& attempt, PartSender::Next next, const pb::Reply& reply);
  void end_stage(Attempt& attempt);
  void set_member_timer(Attempt& attempt, Duration time);
  void time_out_members(Instant now);
  // These return false if the attempt must wait.
  bool decide(Attempt& attempt, Instant now);
  bool pin_own_keys(Attempt& attempt);
  bool run_again(Attempt& attempt, Instant now);
  bool log_decision(Attempt& attempt, Instant now, const std::string& queued_for = "");
  void decide_members(JointAttempt& joint, Instant now);
  bool sort_out_members(JointAttempt& joint, Instant now, std::vector<Attempt*>& ready);
  void revoke(Attempt& attempt, std::string_view awaited_key);
  void finish_applied();
  void refuse(Attempt& attempt, pb::Reply::Status status);
  void refuse_for_part(Attempt& attempt, const pb::Reply& reply);
  void give_way(Attempt& attempt);
  void begin_again(Attempt& attempt);
  void end(Attempt& attempt, const pb::CommitRecord* commit = nullptr);

  const Collaborators home_;
  JointAttempts joints_;
  PartSender parts_;
  Decider decider_{home_};

  // The open attempts, by ID. One stays open until its decision has been applied.
  absl::flat_hash_map<uint64_t, std::unique_ptr<Attempt>> attempts_;
  // Hashes of the request IDs of those that are not parked, and of the writes that have given way.
  absl::flat_hash_set<uint64_t> requests_under_way_;
  // The IDs of those that are, by the names of their writes (pin_gate.h).
  absl::flat_hash_map<uint64_t, uint64_t> parked_;
  size_t bytes_ = 0;
  // Those whose decisions are ready to be logged, and those that are in the log, in order.
  std::vector<uint64_t> ready_;
  std::deque<std::pair<replica::LogIndex, uint64_t>> logged_;
  // When members of joint attempts give up, the soonest on top. Some entries are out of date.
  using Timer = std::pair<Instant, uint64_t>;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> member_timers_;
  bool is_near_an_end_ = false;
  // Writes that have given way, by when they go on.
  std::multimap<Instant, pb::Continuation> paused_;
  // Reused for each decision.
  pb::Decision listed_parts_;
  std::string decision_bytes_;
};

}  // namespace roamtree::home
