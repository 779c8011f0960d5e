// A group's current nodes: those in memory, laid over the last checkpoint in its store.
//
// A node that is not in memory has its current contents in the store. So a changed node stays in
// memory until a checkpoint of those very contents is done, and the result of a load is used only
// if the node was not changed while the load ran.
//
// While a load runs, no node is evicted that has been used since the load was requested. So an
// operation that is retried in the turn after each load gathers all its nodes, however small the
// cache. An operation that gives up first must call `note_abandoned_wait`, or its retry may have to
// gather them all again.
//
// The digest adds up the checksums of the nodes that were written. A leaf that is changed in place
// has no checksum until somebody needs one, so it is taken *out of the digest*: its old checksum is
// subtracted, and its latest is added at some later time. The sum is the same whenever and however
// often that happens, so replicas agree although their checkpoints differ.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "replica/error_handler.h"
#include "replica/node_cache.h"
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
  Pager(NodeCache& cache, store::NodeStore& store, const NodeTotals& node_totals,
        ErrorHandler on_error);
  Pager(const Pager&) = delete;
  Pager& operator=(const Pager&) = delete;
  ~Pager() override;

  // Returns the node, which must exist, or null if it first has to be loaded.
  const tree::Node* get(NodeId id) override {
    const auto found = slots_.find(id);
    if (found == slots_.end()) [[unlikely]] {
      return miss(id);
    }
    return use(found->second);
  }
  const tree::Node* peek(NodeId id) override {
    const auto found = slots_.find(id);
    return found == slots_.end() ? nullptr : use(found->second);
  }
  void expect(NodeId id) override { slots_.prefetch(id); }
  // Notes that an operation gave up waiting. If a load is running, the cache grows for a while to
  // keep the nodes that the operation has gathered.
  void note_abandoned_wait();
  // Only for StateMachine::apply, and for the constructor of a new replica's machine.
  void commit(tree::Changes changes);

  uint64_t node_count() const { return node_totals_.node_count; }
  // A checksum that is equal on all replicas at the same index. It covers every present node, and
  // also those that were rewritten or freed, because a dropped branch's leaves are freed unread.
  uint64_t digest() { return node_totals().digest; }
  // When this count changes, every operation that found a node missing should retry in the same
  // turn.
  uint64_t loads_completed() const { return loads_completed_; }
  size_t dirty_bytes() const { return dirty_bytes_; }

  // ---- For the Replica ----

  const NodeTotals& node_totals();
  // Asks the store for all that was missed since the last call.
  void start_loads(Instant now);
  // When the oldest running load began, or kNever.
  Instant loading_since() const {
    return loads_.empty() ? kNever : loads_.begin()->second.began_at;
  }
  bool has_loads_to_start() const;

  // Returns all changes since the last call, for a checkpoint. Call `checkpointed` when that is
  // durable, or `thaw` if it was not stored, before freezing again.
  store::Changes freeze();
  void checkpointed();
  // Puts the frozen changes back among those for the next checkpoint.
  void thaw();

  // Stops all loads. While a snapshot may be replacing the store, nothing read from it can be
  // trusted.
  void suspend();
  // Restarts loads after an installation that left the store unchanged.
  void resume() { suspended_ = false; }
  // The store has been replaced: forgets every node, and resumes.
  void reset(const NodeTotals& node_totals);

 private:
  friend class NodeCache;

  // A node that has been used in this many has passed its probation (node_cache.h).
  static constexpr uint8_t kTurnsOfProbation = 4;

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
    // In how many turns it has been used, up to kTurnsOfProbation.
    uint8_t turns_used = 0;
    bool out_of_digest = false;

    bool is_proven() const { return turns_used == kTurnsOfProbation; }
  };
  struct Load {
    std::vector<NodeId> ids;
    uint64_t asked_in_turn;
    Instant began_at;
  };
  enum class Verdict { kNotClean, kEvicted, kSpared };

  const tree::Node* use(Slot& slot) const {
    slot.turns_used += slot.used_in_turn != cache_.turn_ && !slot.is_proven() ? 1 : 0;
    slot.used_in_turn = cache_.turn_;
    return slot.node.get();
  }
  const tree::Node* miss(NodeId id);
  void want(NodeId id);
  void loaded(uint64_t number, store::Result<std::vector<tree::NodeRef>> result);
  void change_in_place(const tree::LeafChange& change);
  void return_to_digest(Slot& slot);
  void return_oldest_to_digest();
  void take_in(NodeId id, Slot& slot, tree::NodeRef node);
  void make_clean(NodeId id, Slot& slot);
  void retire_image(const Slot& slot);
  void add_dirty_bytes(size_t bytes);
  void remove_dirty_bytes(size_t bytes);
  void clear();
  void prefetch(NodeId id) const { slots_.prefetch(id); }
  // For a node in one of the cache's queues. Returns null if it is not clean, and so must leave.
  Slot* queued_slot(NodeId id);
  // For a node that has just been taken from its queue. If it is spared, it is queued again.
  Verdict try_to_evict(NodeId id, uint64_t queued_in_turn);

  NodeCache& cache_;
  store::NodeStore& store_;
  ErrorHandler on_error_;
  NodeTotals node_totals_;
  absl::flat_hash_map<NodeId, Slot> slots_;

  // The first two may name nodes that have since been freed.
  std::vector<NodeId> dirty_;
  std::vector<NodeId> frozen_;
  std::vector<NodeId> freed_;
  std::vector<NodeId> frozen_freed_;
  // The leaves that are to return to the digest soon, oldest first. Some may be back, or freed.
  std::deque<NodeId> out_of_digest_;
  size_t dirty_bytes_ = 0;
  // The part of `dirty_bytes_` that the running checkpoint holds, including nodes changed again
  // since.
  size_t frozen_bytes_ = 0;

  std::deque<NodeId> wanted_;
  // The running loads by number, and so oldest first.
  std::map<uint64_t, Load> loads_;
  uint64_t last_load_ = 0;
  uint64_t loads_completed_ = 0;
  bool suspended_ = false;
  store::Lifetime lifetime_;
};

}  // namespace roamtree::replica
