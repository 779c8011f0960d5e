// The fetches that a walker has sent, and the continuations that wait for each.
//
// A fetched node is only a hint, so continuations share a fetch until it is answered. A check
// (checks.h) is sent, timed out and answered as a fetch is, so it is listed here too.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/network.h"
#include "base/random.h"
#include "proto/walk.pb.h"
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
  Instant sent_at{};
  std::vector<pb::Continuation> waiting;
  size_t waiting_bytes = 0;
  // Calls are failing on the route at `key`.
  bool doubts_route = false;
  // Unless this is zero, the fetch stands for the check of this number, and wants no node.
  uint64_t check = 0;
  // If this is set, it stands for a request of a home's (Walker::request), and wants none either.
  std::function<void(const pb::Reply&)> handler;

  bool wants_node() const { return check == 0 && !handler; }
};

class Fetches {
 public:
  // This bit sets the walker's own call numbers apart from its caller's.
  static constexpr uint64_t kCallBit = uint64_t{1} << 63;

  // Call numbers start at random. Otherwise an answer to a check from before this server restarted
  // could be taken for the answer to a new one.
  explicit Fetches(Random& random) : next_call_(kCallBit | random.next() >> 2) {}

  // Goes on numbering from elsewhere, so that no copy of this process uses the same numbers.
  void renumber(uint64_t drawn) { next_call_ = kCallBit | (next_call_ ^ drawn) << 2 >> 2; }

  // Returns the fetch of this node, or null. Pointers are valid until the next change.
  Fetch* find_shared(const WantedNode& wanted);
  Fetch* find(uint64_t call);
  uint64_t add(Fetch fetch);
  void wait(Fetch& fetch, pb::Continuation& continuation);
  std::optional<Fetch> take(uint64_t call);
  // Makes the fetches on a link overdue, and returns whether there were any.
  bool expire_on_link(LinkId link);
  // The calls whose deadline has passed.
  std::vector<uint64_t> overdue(Instant now) const;

  size_t waiting() const { return waiting_; }
  size_t waiting_bytes() const { return waiting_bytes_; }
  bool empty() const { return by_call_.empty(); }

 private:
  uint64_t next_call_;
  size_t waiting_ = 0;
  size_t waiting_bytes_ = 0;
  // A B-tree would move several of these large entries at each change.
  std::map<uint64_t, Fetch> by_call_;
  absl::btree_map<std::pair<TreeLevel, std::string>, uint64_t> by_node_;
};

}  // namespace roamtree::walk
