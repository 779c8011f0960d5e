// Version checks: how a client has a home confirm its copies of leaves, and the reads that wait
// meanwhile.
//
// A check proves nothing to a read that began after the check left. So reads gather in an open
// check, which covers many leaves of one group, and a check that has been sent takes no more reads.
// While one check is on its way the next stays open, so a busy client sends a home one message per
// round trip, however much it reads. If answers are coming late, the client or the home is
// overloaded, and the next check gathers reads for longer still.
//
// The home answers with a finding for each leaf: it is unchanged, or here is a patch, or here is
// the whole leaf. A finding may also grant a lease. The client times the lease from when the check
// left, which is before the home began to time it. The client drops the grant if any recall came in
// between, since the recall may have overtaken it.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "proto/walk.pb.h"
#include "roamtree/client.h"
#include "walk/environment.h"
#include "walk/history.h"
#include "walk/node_cache.h"

namespace roamtree::walk {

// The mechanisms that make copies of leaves cheap. The benchmark can turn each off, to measure what
// it adds.
struct Mechanisms {
  // A leaf that is seldom written is read with no message at all. If this client then stops, other
  // clients' writes to the leaf wait for up to a fifth of a second.
  bool leases = true;
  // One message checks many leaves.
  bool shared_checks = true;
  // A check waits for the answer to the one before, and gathers more reads.
  bool paced_checks = true;
  // The home sends only the rows that changed, instead of the whole leaf (patch.h).
  bool patches = true;
};

struct CheckSettings {
  Mechanisms use;
  // The longest that an open check waits for the answer to the one before: a round trip or two.
  Duration spacing = 8ms;
};

struct Check {
  struct Leaf {
    // The copy held, if any. Once the check is settled, the leaf that the home confirmed, if any.
    tree::NodeRef node;
    // The ID of the copy held. Every read that joins searches these IDs, and need not touch the
    // nodes.
    NodeId id = kNoNode;
    // The position of the first read of this leaf.
    std::string key;
    bool before = false;
    bool wants_lease = false;
    uint32_t reads = 0;

    Position position() const { return {key, before}; }
  };
  // A waiting read. Its continuation is not kept: a client holds hundreds of reads for a round
  // trip, and would find each continuation gone from its processor's cache. The caller can restate
  // a read that must go elsewhere.
  struct Read {
    uint64_t call = 0;
    // The index of the read's leaf in `leaves`.
    size_t leaf = 0;
    std::unique_ptr<pb::Trace> trace;
  };

  // Once the check is settled, returns a confirmed leaf that covers the position, or null.
  const tree::Node* leaf_at(Position at) const;

  GroupId group = kTopGroup;
  // A check is routed like its first read.
  uint64_t epoch = 0;
  uint32_t policy = 0;
  std::vector<Leaf> leaves;
  std::vector<Read> reads;
  uint32_t timeout_ms = 0;
  Instant sent_at;
  // How many recalls this client had received when the check left.
  uint64_t recalls_before = 0;
};

class Checks {
 public:
  Checks(const CheckSettings& settings, NodeCache& cache, History& history,
         WalkerCounters& counters)
      : settings_(settings), cache_(cache), history_(history), counters_(counters) {}

  // Adds the read to an open check. `held` is the copy of its leaf, or null. Reads with no copy
  // cannot tell that they want the same leaf, so only one check's worth of them are taken, and then
  // this returns false.
  bool join(pb::Continuation& read, const tree::Node* held, bool wants_lease);
  // Closes a check that is due to be sent, and writes its request. Returns null if none is due.
  std::unique_ptr<Check> take_due(Instant now, pb::Continuation& request);
  Instant next_due() const;
  // Applies the home's findings to the check's leaves and to the cache.
  void settle(Check& check, const pb::Findings& findings, Instant now);
  // Every check that `take_due` returned must come back here, answered or not.
  void finish(std::unique_ptr<Check> check);
  void end_leases(const pb::Recall& recall);
  size_t waiting() const { return waiting_; }

 private:
  // The checks for one group, and the pace at which they leave.
  struct Pipeline {
    std::vector<std::unique_ptr<Check>> open;
    int without_copy = 0;
    Instant sent_at{};
    bool is_awaiting_answer = false;
    // The shortest round trip lately, and by how much the average one exceeds it.
    Duration quickest = 1s;
    Duration delay{};
    // The time from sending the last answered check until the next may leave.
    Duration gap{};
  };

  Check& open_check_for(Pipeline& pipeline, const pb::Continuation& read);
  Instant due_at(const Pipeline& pipeline) const;
  void note_round_trip(Pipeline& pipeline, Duration took);
  void describe(Check& check, pb::Continuation& request);
  tree::NodeRef confirmed_leaf(const Check& check, size_t index, const pb::Finding& finding);

  const CheckSettings settings_;
  NodeCache& cache_;
  History& history_;
  WalkerCounters& counters_;

  absl::btree_map<GroupId, Pipeline> pipelines_;
  // The groups that have open checks.
  std::vector<GroupId> busy_;
  // Finished checks, which are reused so that a read allocates little.
  std::vector<std::unique_ptr<Check>> spare_;
  size_t waiting_ = 0;
  uint64_t recalls_ = 0;
};

}  // namespace roamtree::walk
