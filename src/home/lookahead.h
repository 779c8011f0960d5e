// Finds the leaves of a packet's operations several at a time (tree/locate.h), just before the
// first of them is run. No entry is applied and no node is evicted while a packet is being
// received, so what it finds stays true until then.
#pragma once

#include <array>

#include "group/owned_branches.h"
#include "net/transport.h"
#include "replica/host.h"
#include "tree/locate.h"

namespace roamtree::home {

// What is known of where a continuation's key is. Either part may be unknown.
struct Located {
  const group::OwnedBranch* owned = nullptr;
  tree::Place place;
};

class Lookahead {
 public:
  Lookahead(const net::Transport& transport, const replica::Host& replicas)
      : transport_(transport), replicas_(replicas) {}

  // Call this only while the transport is handing over a packet's continuations.
  Located find(const pb::Continuation& continuation);
  // Call this when it has finished.
  void forget() { next_ = count_ = 0; }

 private:
  bool skip_to(const pb::Continuation& continuation);
  void look_ahead();

  const net::Transport& transport_;
  const replica::Host& replicas_;

  std::array<net::Upcoming, tree::kMostDescents> upcoming_;
  std::array<const group::OwnedBranch*, tree::kMostDescents> branches_{};
  std::array<tree::Descent, tree::kMostDescents> descents_;
  size_t next_ = 0;
  size_t count_ = 0;
};

}  // namespace roamtree::home
