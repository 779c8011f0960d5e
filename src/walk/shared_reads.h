// A relay's reads of the very hottest leaves, which it answers itself from a checked copy.
//
// No move can divide one row's traffic, so that row's home sets the cluster's capacity. But a relay
// holds each operation for a moment anyway, to fill a packet. If several of those read one leaf,
// the packet carries a version check in their place, and they are answered when it returns.
//
// A check proves nothing to a read that came after it left, so it takes no more once it is sent. If
// it is lost, so are its reads, as they would have been in its packet: the callers keep the time.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "walk/shipper.h"

namespace roamtree::walk {

struct SharedReadSettings {
  // Fewer reads than this cost less than a copy of their leaf.
  size_t least_reads = 3;
  size_t max_leaves = 64;
  // For the reads that wait for checks: about 20,000. Any more are relayed as they are.
  size_t max_held_bytes = 10 << 20;
};

class SharedReads {
 public:
  SharedReads(const SharedReadSettings& settings, const Clock& clock, Random& random,
              net::Transport& transport, Shipper& shipper, WalkerCounters& counters);

  // A home has said that this leaf is worth it.
  void note_hot(const pb::Advice& leaf);
  // For one that is to be relayed. False if it should be, as it is.
  bool take(pb::Continuation& read);
  // False if the reply is to something else.
  bool receive(const pb::Reply& reply);
  Instant turn(Instant now);

 private:
  using Reads = std::vector<pb::Continuation>;

  struct Leaf {
    std::string high;
    // As last seen, if ever: a hint to which scans will end in it.
    tree::NodeRef copy;
    Instant forget_at;
    // All for one group and home, whose next packet is due then.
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

  // Disjoint, by their low ends.
  absl::btree_map<std::string, Leaf> leaves_;
  absl::btree_map<uint64_t, Sent> sent_;
  // It starts anywhere, so that no answer to an earlier life of this server is taken for a new one.
  uint64_t next_call_;
  size_t held_bytes_ = 0;
  pb::Reply reply_;
};

}  // namespace roamtree::walk
