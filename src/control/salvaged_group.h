// A group's state, put together from a damaged checkpoint and the commands logged after it.
//
// The group keeps all its branches. Where a leaf is lost, its range stays with the group but has no
// rows, and is remembered as lost until another copy fills it. The result is not what any other
// replica holds, so it may be used only to begin a new era (base/era.h).
//
// Nodes are read from the damaged store as they are needed, which blocks; only those that change
// are kept in memory. A method that returns false, or nothing, has met a read that failed, and the
// object is then of no further use.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/key_ranges.h"
#include "group/group.h"
#include "proto/salvage.pb.h"
#include "store/quarantine.h"

namespace roamtree::control {

class SalvagedGroup final : private tree::NodeSource {
 public:
  // By the indexes of their entries.
  using Commands = std::map<uint64_t, pb::Command>;
  // What a new checkpoint must hold.
  struct Image {
    std::string saved;
    FeatureLevel level = kFirstFeatureLevel;
    // In ascending order, to be had from `read`.
    std::vector<NodeId> nodes;
    NodeId newest_node = kNoNode;
  };

  // With no store, it is a group that has never held anything.
  SalvagedGroup(GroupId id, const store::DamagedStore* store) : id_(id), store_(store) {}

  // Call it first, if there is a store. `saved` is as for a Group.
  [[nodiscard]] bool recover(std::string_view saved, const Commands& commands);

  const KeyRanges& lost() const { return lost_; }
  // The rest of the keys that the group holds.
  KeyRanges sound() const { return difference_of(held(), lost_); }

  // The rows from the start of a sound range, as far as about `bytes` of them reach.
  std::optional<pb::SalvagedRows> rows_in(const KeyRange& range, size_t bytes);
  // Takes those of another copy's rows that are lost here, and that the commands have not written.
  [[nodiscard]] bool fill(const pb::SalvagedRows& rows);

  // Applies a rescue's first step. A group that has no configuration gets this one, and holds no
  // keys.
  std::optional<Image> revive(const pb::Command& step, const pb::Config& config);
  tree::NodeRef read(NodeId id) const;

 private:
  const tree::Node* get(NodeId id) override;
  void commit(const tree::Changes& changes);
  tree::Counters counters() const { return {state_.next_node(), state_.next_version()}; }
  KeyRanges held() const;
  pb::SavedBranch* branch_at(std::string_view key);

  bool repair_branches();
  bool replay(const Commands& commands);
  bool apply(group::Group& group, const pb::Command& command);
  bool depends_on_a_lost_row(const group::Group& group, const pb::Command::KeyWrite& logged);
  // Returns the number of rows.
  std::optional<uint64_t> list_nodes(NodeId top, std::vector<NodeId>& ids) const;

  const GroupId id_;
  const store::DamagedStore* const store_;
  pb::SavedGroup state_;
  KeyRanges lost_;
  // Some nodes have been made that no other replica has, so later versions differ from theirs too.
  bool was_repaired_ = false;
  absl::flat_hash_map<NodeId, tree::NodeRef> changed_;
  // What `get` has lent since the last commit.
  absl::flat_hash_map<NodeId, tree::NodeRef> lent_;
};

}  // namespace roamtree::control
