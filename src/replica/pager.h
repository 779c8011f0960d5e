// A group's current nodes: those in memory, laid over the last checkpoint in its store.
//
// A node that is not in memory is the same in the store. So a changed node stays until a checkpoint
// of that very image is done, and a load counts only if its node was left alone while it ran.
//
// While a load runs, nothing is evicted that was used since it was asked for. So an operation that
// is tried again in the turn after each load gathers all its nodes, however small the cache.
// One that gives up first must say so, or its retry may have to gather them all again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "replica/node_cache.h"
#include "replica/trouble.h"
#include "store/lifetime.h"
#include "store/node_store.h"
#include "tree/branch.h"
#include "tree/changes.h"

namespace roamtree::replica {

// What a pager knows of all its nodes, in memory or not. It is saved with each checkpoint.
struct NodeTotals {
  uint64_t node_count = 0;
  // IDs only grow, so a node above this is new.
  NodeId newest = kNoNode;
  uint64_t digest = 0;
};

class Pager final : public tree::NodeSource {
 public:
  Pager(NodeCache& cache, store::NodeStore& store, const NodeTotals& node_totals, Trouble trouble);
  Pager(const Pager&) = delete;
  Pager& operator=(const Pager&) = delete;
  ~Pager() override;

  // The node must exist. Null means that it is loading.
  const tree::Node* get(NodeId id) override {
    const auto found = slots_.find(id);
    if (found == slots_.end()) [[unlikely]] {
      return miss(id);
    }
    found->second.used_in_turn = cache_.turn_;
    return found->second.node.get();
  }
  // If a load is running, the cache makes room for a while to keep what has been gathered.
  void note_abandoned_wait();
  // Only for StateMachine::apply, and for the constructor of a new replica's machine.
  void commit(tree::Changes changes);

  uint64_t node_count() const { return node_totals_.node_count; }
  // A sum over every node ever written or freed, so the same on all replicas at the same index. It
  // covers the past too because a dropped branch's leaves are freed unread.
  uint64_t digest() const { return node_totals_.digest; }
  // When this has changed, whatever found a node missing should try again in the same turn.
  uint64_t loads_completed() const { return loads_completed_; }
  size_t dirty_bytes() const { return dirty_bytes_; }

  // ---- For the Replica ----

  const NodeTotals& node_totals() const { return node_totals_; }
  // Asks the store for all that was missed since the last call.
  void start_loads(Instant now);
  // When the oldest running load began, or kNever.
  Instant loading_since() const {
    return loads_.empty() ? kNever : loads_.begin()->second.began_at;
  }
  bool has_loads_to_start() const;

  // All changes since the last call. One checkpoint at a time: report it with `checkpointed`.
  store::Changes freeze();
  void checkpointed();

  // While a snapshot may be taking the store's place, nothing read from it can be believed.
  void suspend();
  // The store is as it was.
  void resume() { suspended_ = false; }
  // The store has been replaced: forgets every node, and resumes.
  void reset(const NodeTotals& node_totals);

 private:
  friend class NodeCache;

  enum class State : uint8_t {
    kLoading,
    kClean,
    kDirty,
    // In the checkpoint that is being written, and unchanged since.
    kFrozen,
  };
  struct Slot {
    // Null while loading.
    tree::NodeRef node;
    uint64_t used_in_turn = 0;
    // The low bits of the number of the one load whose answer will be believed.
    uint32_t load = 0;
    State state = State::kLoading;
    bool queued = false;
  };
  struct Load {
    std::vector<NodeId> ids;
    uint64_t asked_in_turn;
    Instant began_at;
  };
  enum class Verdict { kGone, kSpared };

  const tree::Node* miss(NodeId id);
  void want(NodeId id);
  void loaded(uint64_t number, store::Result<std::vector<tree::NodeRef>> result);
  void make_clean(NodeId id, Slot& slot);
  void retire_image(const Slot& slot);
  void add_dirty_bytes(size_t bytes);
  void remove_dirty_bytes(size_t bytes);
  void clear();
  bool stays_queued(NodeId id);
  Verdict try_to_evict(NodeId id, uint64_t queued_in_turn);

  NodeCache& cache_;
  store::NodeStore& store_;
  Trouble trouble_;
  NodeTotals node_totals_;
  absl::flat_hash_map<NodeId, Slot> slots_;

  // The first two may name nodes that have since been freed.
  std::vector<NodeId> dirty_;
  std::vector<NodeId> frozen_;
  std::vector<NodeId> freed_;
  size_t dirty_bytes_ = 0;
  // The part of that which the running checkpoint holds, also images since replaced.
  size_t frozen_bytes_ = 0;

  std::deque<NodeId> wanted_;
  // By number, and so by age.
  std::map<uint64_t, Load> loads_;
  uint64_t last_load_ = 0;
  uint64_t loads_completed_ = 0;
  bool suspended_ = false;
  store::Lifetime lifetime_;
};

}  // namespace roamtree::replica
