// The kinds of run that a seed can be given to. See docs/simulation.md.
#pragma once

#include <map>
#include <string>

#include "sim/fault_model.h"
#include "sim/lasting_faults.h"

namespace roamtree::sim {

struct RunKind {
  enum Family {
    // Many faults overlap, and all are undone.
    kPassingFaults,
    // The same, with two servers on each machine, which may lose the disks of both.
    kSharedMachines,
    // The same, while servers are added and drained again and again. The cluster must end with no
    // more groups than its servers should have.
    kGrowAndShrink,
    // Two servers lose their disks together. Each group must then refuse or be right, until a
    // rescue.
    kTwoBadDisks,
    // Two servers are lost and a rescue is made before the faults, which may bring back a disk of
    // that time.
    kAfterARescue,
    // The two servers that a rescue gave up start again with their disks, out of the survivor's
    // reach. Each group must refuse or be right.
    kLostServersReturn,
    // The servers of a group are restored from copies that are older than some of its moves. Each
    // group must refuse or be right, until a rescue.
    kDisksOfDifferentAges,
    // One fault stays, and no operator acts. Every key must be served again.
    kLastingFault,
    // Wall clocks jump and come back before any server follows them. Holds must end on time.
    kBriefJumps,
    // Wall clocks jump and are followed, and the operator resets times. No hold may end early.
    kFollowedJumps,
    // One wall clock is slow while another server is silent, so that only two are heard. No
    // hold may end early.
    kSlowClock,
    // The same jumps, small steps, slow and paused clocks, and reboots with wrong clocks. No hold
    // may
    // end early.
    kWrongClocks,
    // Two faults strike a healthy cluster at once, again and again. No operator ends a wait.
    kPairsOfFaults,
  };
  enum Replicas { kThree, kFive, kChanging };

  Family family = kPassingFaults;
  LastingFault lasting_fault = nullptr;
  Replicas replicas = kThree;

  // Whether a group may rightly stop until the operator rescues it.
  bool may_need_a_rescue() const {
    return family == kTwoBadDisks || family == kLostServersReturn ||
           family == kDisksOfDifferentAges;
  }
  bool has_followed_jumps() const { return family == kFollowedJumps || family == kWrongClocks; }
  bool has_jumps() const {
    return family == kBriefJumps || family == kSlowClock || has_followed_jumps();
  }
};

// By the names that `--kind` takes.
std::map<std::string, RunKind> run_kinds();

// The seed's model, changed as this kind of run needs.
FaultModel draw_model(uint64_t seed, const RunKind& kind);

}  // namespace roamtree::sim
