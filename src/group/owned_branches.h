// The branches that a group holds, and where it stands in its moves with each other group.
//
// OwnedBranches never overlap, and two that are adjacent and unsealed are joined into one. At most
// one is sealed for any one target. Methods that take an Edit change nothing unless they succeed,
// which they do unless a node is missing.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string>

#include "proto/group.pb.h"
#include "tree/edit.h"

namespace roamtree::group {

struct OwnedBranch {
  tree::Branch branch;
  uint64_t epoch = 0;
  // A sealed branch is on its way to this group. It is neither read nor written.
  std::optional<GroupId> sealed_for;
  // All of it came here because it was hot.
  bool lent = false;
};

struct Partner {
  // The number of the latest move to it, and the range while that move is under way.
  uint64_t last_sent = 0;
  std::optional<KeyRange> sealed;
  // What became of the latest move from it.
  pb::MoveOutcome last_received;
};

class OwnedBranches {
 public:
  using Map = absl::btree_map<std::string, OwnedBranch>;

  // Pointers last until the next change.
  const OwnedBranch* find(Position at) const;
  OwnedBranch* find(Position at);
  bool overlaps(const KeyRange& range) const;
  const Map& all() const { return by_low_; }
  const Partner& partner(GroupId group) const;
  const std::map<GroupId, Partner>& partners() const { return partners_; }
  tree::Summary total() const;
  // Among those that are not sealed.
  uint64_t earliest_expiry() const;

  // Adds a branch, joined to its unsealed neighbours, and returns the holding that it is part of.
  const OwnedBranch* add(tree::Edit& edit, OwnedBranch added);
  // Does nothing, successfully, if the range cannot be moved as it is now.
  [[nodiscard]] bool seal(tree::Edit& edit, const pb::Command::Seal& seal);
  // These two end the move to `target`.
  [[nodiscard]] bool unseal(tree::Edit& edit, GroupId target);
  void forget_sealed(GroupId target);
  void note_received(GroupId source, const pb::MoveOutcome& outcome);
  // Ends every move, and leaves all that is kept unsealed and of this epoch. Returns the number of
  // rows given up. Unlike the others, it may fail half way: call it on a copy.
  std::optional<uint64_t> settle(tree::Edit& edit, const pb::Settlement& settlement,
                                 uint64_t epoch);

  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved);

 private:
  std::optional<uint64_t> give_up(tree::Edit& edit, const KeyRange& range);
  void put(OwnedBranch owned);

  Map by_low_;
  std::map<GroupId, Partner> partners_;
};

void save_branch(const tree::Branch& branch, pb::SavedBranch& saved);
tree::Branch restore_branch(const pb::SavedBranch& saved);

}  // namespace roamtree::group
