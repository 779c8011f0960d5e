// A home's side of the copies that callers keep of its leaves.
//
// A caller either ships a read to the home, or copies the leaf and sends a check, which asks
// whether the copy is current. The caller chooses (walk/policy.cc), because only it knows its own
// reads. But only the home sees all the writes, so it adds advice to its replies: which leaves
// might be worth copying, and how often they are written.
//
// A check is answered with a finding for each leaf: unchanged, a patch, or the whole new leaf. A
// finding may also grant a lease (home/leases.h).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/decaying_rate.h"
#include "home/expirer.h"
#include "home/leadership.h"
#include "home/leases.h"
#include "home/responder.h"
#include "home/settings.h"

namespace roamtree::home {

// Recent reads and writes of the leaves that see many. The table's size is fixed: a cold leaf gives
// its slot to the next leaf that hashes there.
class LeafRates {
 public:
  struct Leaf {
    NodeId id = kNoNode;
    Instant first_seen;
    Rate reads;
    // A short memory, because after a rush of writes this must fall fifty-fold before copies
    // return.
    DecayingRate<100> writes;
    // The caller that sent the last shipped read.
    PeerId reader = kNobody;
  };

  // Finds or makes the leaf's entry. Null if a warm leaf has its slot.
  Leaf* find(NodeId id, Instant now) {
    // A group's IDs are consecutive, so neighbours do not collide.
    Leaf& leaf = leaves_[raw(id) % leaves_.size()];
    if (leaf.id == id) return &leaf;
    if (leaf.reads.recent(now) + leaf.writes.recent(now) >= kWarmAccesses) return nullptr;
    leaf = {.id = id, .first_seen = now};
    return &leaf;
  }

 private:
  static constexpr float kWarmAccesses = 3;

  std::array<Leaf, 2048> leaves_;
};

// The versions of warm leaves that this home has lately sent or confirmed, kept so that it can tell
// their holders just what has changed since. Writes pay nothing for this: a node is immutable, so
// this only keeps some old ones alive, and compares them when asked.
class Patches {
 public:
  explicit Patches(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Keeps this version, and forgets the oldest ones if that exceeds the capacity.
  void remember(const tree::Node& leaf);
  // The patch from `held_version` of the leaf to `leaf`. Null if that version is forgotten, or too
  // different. The pointer is valid until the next call.
  const pb::Patch* find(uint64_t held_version, const tree::Node& leaf);

 private:
  using Key = std::pair<NodeId, uint64_t>;
  struct Version {
    tree::NodeRef node;
    // The holders of a version ask one after another, so the latest comparison is cached.
    uint64_t compared_with = 0;
    std::optional<pb::Patch> patch;
  };

  const size_t capacity_bytes_;
  size_t bytes_ = 0;
  absl::flat_hash_map<Key, Version> versions_;
  std::deque<Key> oldest_first_;
};

class Copies {
 public:
  Copies(const CopySettings& settings, const Leadership& leadership, Responder& responder,
         Leases& leases, Expirer& expirer, const balance::Load& load, Counters& counters)
      : settings_(settings),
        leadership_(leadership),
        responder_(responder),
        leases_(leases),
        expirer_(expirer),
        load_(load),
        counters_(counters),
        patches_(settings.old_version_bytes) {}

  void note_write(const tree::Node& leaf, Instant now);
  // Counts a shipped read, and adds to its reply any advice or copy that the caller's policy can
  // use.
  void note_read(const pb::Continuation& read, const tree::Node& leaf, pb::Reply& reply,
                 Instant now);

  // Answers a check. A check is a read, so the home must be able to serve. Returns false, with
  // nothing sent, if the check must wait for its first leaf. `is_quiet` tells whether no write,
  // move or erasure is under way in a range.
  using IsQuiet = absl::FunctionRef<bool(const KeyRange&)>;
  bool check(const pb::Continuation& check, const group::OwnedBranch& owned, IsQuiet is_quiet,
             Instant now);

 private:
  const tree::Node* find_leaf(Position at);
  void compare(const pb::Continuation& check, const pb::Check::Leaf& asked, const tree::Node& leaf,
               pb::Finding& finding);
  Duration lease(const pb::Continuation& check, const tree::Node& leaf, IsQuiet is_quiet,
                 Instant now);
  std::optional<float> count_shipped_read(const pb::Continuation& read, const tree::Node& leaf,
                                          Instant now);
  std::optional<float> count_copied_reads(const pb::Continuation& check, const tree::Node& leaf,
                                          uint32_t reads, Instant now);
  std::optional<float> advice(float reads_per_s, float writes_per_s, bool may_share_checks) const;
  bool is_hot(float reads_per_s) const;
  bool is_worth_sharing(const tree::Node& leaf, Instant now);
  bool repeats(const pb::Continuation& read, const tree::Node& leaf);

  const CopySettings& settings_;
  const Leadership& leadership_;
  Responder& responder_;
  Leases& leases_;
  Expirer& expirer_;
  const balance::Load& load_;
  Counters& counters_;

  LeafRates leaf_rates_;
  Patches patches_;
  // For the repeat policy: hashes of which caller has read which version of a leaf. Empty until
  // some caller uses that policy.
  std::vector<uint64_t> readings_;
};

}  // namespace roamtree::home
