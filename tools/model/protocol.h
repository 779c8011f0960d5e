// A model of src/raft's elections, replication, recovery and changes of membership, with the fence
// against twins, small enough for every schedule to be tried (search.h).
//
// It is written by hand and shares no code with src/raft: it checks the rules, not the program.
// Change both together. What it leaves out:
//  - Time. Anybody may stand for election, and any voter be demoted, at any moment. There are no
//    pre-votes, transfers or reads, and a leader holds a lease until a later one is elected.
//  - The network. A request and its reply are one step, which may come at any time or never. What
//    was said is remembered, and acted on later, by when it may be false. A twin stands in for the
//    late messages of an earlier process.
//  - Most of the disk. Only a leader's own entries, and the fence, are ever unsynced. A log is sent
//    whole, except to a replica that is being filled. An old disk holds a prefix of the present
//    log.
//  - Generations. Each process has one bit, for whether it ignores the twin, which restarts only
//    by changing places with its successor.
//  - The directory's delays. Every server knows at once whom it names.
//  - Snapshots, founding, a wrong --trust-disk, a second rescue, and whether the group makes
//    progress.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "model/state.h"

namespace roamtree::model {

// Each breaks one rule, so that a test can show that the model needs that rule.
enum class Flaw {
  kNone,
  kRemoveInOneEntry,
  kAskOnlyAMajority,
  kSurveyOnce,
  kKeepEarlierAcknowledgements,
  kForgetVote,
  kVoteForLeaver,
  kVoteForLeaverOnceGone,
  kLeaveALoneVoter,
  kIgnoreReferrals,
  kTrustHalfFilledReplica,
  kVouchWhileRecovering,
  kExcuseAllReferrals,
  kExcuseBesideAnyJoiner,
  kNoFence,
  kWriteAfterLeaving,
  kPromoteBesideNeighbour,
  kPromoteBesideDemotedNeighbour,
  kCountEmptyDisks,
  kIgnoreClaims,
  kClaimsOnlyInAnswers,
  kTrustLoneVoter,
  kTrustLoneVoterWithJoiner,
  kRestartWithoutTheDemoted,
  kUseAnyUnsyncedAnswer,
  kLetALeaverKeepTheFence,
  kLetAnyJoinerStand,
  kTokenWithoutWitness,
  kTokenAfterUnsyncedAnswer,
  kTokenWhileRecovering,
  kTokenForAnyDisk,
  kTokenDespiteLaterClaim,
  kNoClaimsInEntries,
  kStartOverBesideOldDisk,
  kExcuseOneOfFiveVoters,
  kLearnerCountsAnyVoter,
  kCountOnThePresentQuorum,
};

// At the start A leads, and all of these have its one entry.
struct Scope {
  Servers voters = A | B | C;
  Servers demoted = 0;
  Servers learners = 0;
  // Two servers that share a machine, or a zone.
  Servers one_machine = 0;
  // Those whose disks may be lost. Followers are alike, so two of them can stand for all.
  Servers fragile = A | B | C | D | E | F;
  Budget budget;
  // Whether a leader's own disk may lag, and a new replica be left with part of a log.
  bool slow_syncs = false;
  bool partial_copies = false;
  // Whether a member may answer before it has synced the fence.
  bool hung_disks = false;
  // Whether claims are modelled. They add many states, and matter only with `evident_losses`.
  bool claims = false;
  // Whether a server may be stopped for a rescue, or get an old disk, with no reboot.
  bool tokens = false;
  // Whether the operator may vouch for a disk that is current.
  bool trusted_disks = false;
  // Steps that lead from there to where the search begins, written as in a counterexample.
  std::string_view opening;
};

struct Step {
  int actor = 0;
  std::string_view verb;
  // Another process, if there is one.
  int object = -1;
};

using Visit = absl::FunctionRef<void(const Step&, const State& next)>;

State initial_state(const Scope& scope);
void for_each_step(const State& state, const Scope& scope, Flaw flaw, Visit visit);

// What is wrong with this state, or "".
std::string_view find_violation(const State& state, Flaw flaw);

}  // namespace roamtree::model
