// A client's reads of copied leaves, while they wait for a home to vouch for the copies.
//
// A check proves nothing to a read that began after it left. So reads gather in open checks, one
// for all the leaves of a group, and a check that has been sent takes no more. While one is on its
// way the next stays open: a busy client sends a home one message a round trip, however much it
// reads. If answers are coming late, the client or the home is short of time, and the next check
// gathers for longer still.
//
// A finding may grant a lease. It is timed from when the check left, which is before the home began
// to time it, and is dropped if any recall came in between, since that may have overtaken it.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "proto/walk.pb.h"
#include "roamtree/client.h"
#include "walk/counters.h"
#include "walk/history.h"
#include "walk/mechanisms.h"
#include "walk/node_cache.h"

namespace roamtree::walk {

struct CheckSettings {
  Mechanisms use;
  // The longest that an open check waits for the answer to the one before: a round trip or two.
  Duration spacing = 8ms;
};

struct Check {
  struct Leaf {
    // The copy held, if any. Once the check is settled, the leaf that the home vouched for, if any.
    tree::NodeRef node;
    // That of the copy held. Every read that joins looks through these, and spares the nodes.
    NodeId id = kNoNode;
    // Its first read's position.
    std::string key;
    bool before = false;
    bool wants_lease = false;
    uint32_t reads = 0;

    Position position() const { return {key, before}; }
  };
  // Not the continuation: a client holds hundreds of these for a round trip, and would find each
  // gone from its processor's cache. The caller can state a read again, if it must go elsewhere.
  struct Read {
    uint64_t call = 0;
    // Its index in `leaves`.
    size_t leaf = 0;
    std::unique_ptr<pb::Trace> trace;
  };

  // Once it is settled: a leaf that the reads may use, or null.
  const tree::Node* leaf_at(Position at) const;

  GroupId group = kTopGroup;
  // A check is routed like its first read.
  uint64_t epoch = 0;
  uint32_t policy = 0;
  std::vector<Leaf> leaves;
  std::vector<Read> reads;
  uint32_t timeout_ms = 0;
  Instant sent_at;
  uint64_t recalls_before = 0;
};

class Checks {
 public:
  Checks(const CheckSettings& settings, NodeCache& cache, History& history,
         WalkerCounters& counters)
      : settings_(settings), cache_(cache), history_(history), counters_(counters) {}

  // Takes the read. `held` is the copy of its leaf, or null. Reads with no copy cannot tell that
  // they want the same leaf, so only a check's worth of them are taken, and then this returns
  // false.
  bool join(pb::Continuation& read, const tree::Node* held, bool wants_lease);
  // Closes a check that is due to be sent, and writes its request. Null if none is.
  std::unique_ptr<Check> take_due(Instant now, pb::Continuation& request);
  Instant next_due() const;
  // Brings the copies up to date.
  void settle(Check& check, const pb::Findings& findings, Instant now);
  // Every check that was taken comes back here, answered or not.
  void finish(std::unique_ptr<Check> check);
  void end_leases(const pb::Recall& recall);
  size_t waiting() const { return waiting_; }

 private:
  struct Pipeline {
    std::vector<std::unique_ptr<Check>> open;
    int without_copy = 0;
    Instant sent_at{};
    bool is_awaiting_answer = false;
    // The shortest round trip lately, and by how much the average one exceeds it.
    Duration quickest = 1s;
    Duration delay{};
    // From the last check that was answered until the next may leave.
    Duration gap{};
  };

  Check& with_room(Pipeline& pipeline, const pb::Continuation& read);
  Instant due_at(const Pipeline& pipeline) const;
  void note_round_trip(Pipeline& pipeline, Duration took);
  void describe(Check& check, pb::Continuation& request);
  tree::NodeRef vouched_for(const Check& check, size_t index, const pb::Finding& finding);

  const CheckSettings settings_;
  NodeCache& cache_;
  History& history_;
  WalkerCounters& counters_;

  absl::btree_map<GroupId, Pipeline> pipelines_;
  // Those whose pipelines have open checks.
  std::vector<GroupId> busy_;
  // Reused, so that a read allocates little.
  std::vector<std::unique_ptr<Check>> spare_;
  size_t waiting_ = 0;
  uint64_t recalls_ = 0;
};

}  // namespace roamtree::walk
