// The fetches that a walker has sent, and the continuations that wait for each.
//
// Many continuations share one fetch. The fetch of a leaf is shared only until it is sent, at the
// end of the turn, because its answer proves nothing to a read that began after it left. Other
// nodes are only hints, so their fetches are shared until they are answered.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/network.h"
#include "proto/walk.pb.h"
#include "walk/checks.h"
#include "walk/node_cache.h"

namespace roamtree::walk {

// A node that is to be fetched, as its parent describes it.
struct WantedNode {
  TreeLevel tree_level;
  KeyRange range;
  // The tree level of the parent, if the description came from a copy of one.
  std::optional<TreeLevel> parent;
};

struct Fetch {
  WantedNode wanted;
  // The key that was asked for.
  std::string key;
  bool before = false;
  // The copy whose version is being checked, if any.
  tree::NodeRef held;
  Instant deadline;
  // Where the request was sent.
  GroupId group = kTopGroup;
  PeerId server = kNobody;
  LinkId link = kNoLink;
  std::vector<pb::Continuation> waiting;
  size_t waiting_bytes = 0;
  // Set if this is a check of leaves (checks.h), which lists its own leaves and waiting reads.
  std::unique_ptr<Check> check;
};

class Fetches {
 public:
  // This bit sets the walker's own call numbers apart from its caller's.
  static constexpr uint64_t kCallBit = uint64_t{1} << 63;

  // Returns a fetch of this node that may still be shared, or null. Pointers are valid until the
  // next change.
  Fetch* find_shared(const WantedNode& wanted);
  Fetch* find(uint64_t call);
  uint64_t add(Fetch fetch);
  void wait(Fetch& fetch, pb::Continuation& continuation);
  std::optional<Fetch> take(uint64_t call);
  // Makes the fetches on a link overdue, and returns whether there were any.
  bool expire_on_link(LinkId link);
  // The calls whose deadline has passed.
  std::vector<uint64_t> overdue(Instant now) const;

  void end_turn() { leaves_this_turn_.clear(); }
  size_t waiting() const { return waiting_; }
  size_t waiting_bytes() const { return waiting_bytes_; }
  bool empty() const { return by_call_.empty(); }

 private:
  using Index = absl::btree_map<std::pair<TreeLevel, std::string>, uint64_t>;

  Index& index_for(TreeLevel tree_level);

  uint64_t next_call_ = kCallBit;
  size_t waiting_ = 0;
  size_t waiting_bytes_ = 0;
  absl::btree_map<uint64_t, Fetch> by_call_;
  Index hints_in_flight_;
  Index leaves_this_turn_;
};

}  // namespace roamtree::walk
