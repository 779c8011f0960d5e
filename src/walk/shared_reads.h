// A relay's reads of the very hottest leaves, which it answers itself from a checked copy.
//
// No move can divide one row's traffic, so that row's home sets the cluster's capacity. But a relay
// holds each operation for a moment anyway, to fill a packet. If several of those read one leaf,
// the packet carries a version check in their place, and they are answered when it returns.
//
// A check proves nothing to a read that arrived after the check left, so a check that has been sent
// takes no more reads. If a check is lost, so are its reads, as they would have been in the same
// packet. Their callers time out and retry.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "walk/shipper.h"

namespace roamtree::walk {

struct SharedReadSettings {
  // Relaying fewer reads than this costs less than copying their leaf.
  size_t least_reads = 3;
  size_t max_leaves = 64;
  // The memory for reads that wait for checks, which is enough for about 20,000. Any more are
  // relayed as they are.
  size_t max_held_bytes = 10 << 20;
};

class SharedReads {
 public:
  SharedReads(const SharedReadSettings& settings, const Clock& clock, Random& random,
              net::Transport& transport, Shipper& shipper, WalkerCounters& counters);

  // Records that a home has said that this leaf is hot enough to share reads of.
  void note_hot(const pb::Advice& leaf);
  // Offers a continuation that is about to be relayed. Returns false if it should be relayed as it
  // is.
  bool take(pb::Continuation& read);
  // Returns false if the reply is not to one of these checks.
  bool receive(const pb::Reply& reply);
  Instant turn(Instant now);

 private:
  using Reads = std::vector<pb::Continuation>;

  struct Leaf {
    std::string high;
    // The leaf as last seen, if ever. It is a hint as to which scans will end within the leaf.
    tree::NodeRef copy;
    Instant forget_at;
    // The reads for the next check. All are for one group and home, whose next packet leaves at
    // `due_at`.
    Reads gathered;
    size_t gathered_bytes = 0;
    Instant due_at = kNever;
  };
  struct Sent {
    Reads reads;
    tree::NodeRef held;
    Instant give_up_at;
    size_t bytes = 0;
  };

  void send(Leaf& leaf, Instant now);
  void update(const tree::NodeRef& copy);
  void answer(pb::Continuation& read, const tree::Node* leaf, const pb::Reply& from_home);
  void pass_on(pb::Continuation& read);

  const SharedReadSettings settings_;
  const Clock& clock_;
  net::Transport& transport_;
  Shipper& shipper_;
  WalkerCounters& counters_;

  // The hot leaves, which are disjoint, by their low ends.
  absl::btree_map<std::string, Leaf> leaves_;
  absl::btree_map<uint64_t, Sent> sent_;
  // Call numbers start at random, so that an answer to a check from before this server restarted is
  // not taken for the answer to a new one.
  uint64_t next_call_;
  size_t held_bytes_ = 0;
  pb::Reply reply_;
};

}  // namespace roamtree::walk
