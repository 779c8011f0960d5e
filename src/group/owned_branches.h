// The branches that a group holds, and where it stands in its moves with each other group.
//
// The branches never overlap, and two that are adjacent and unsealed are joined into one. At most
// one branch is sealed for any one target group. A method that takes an Edit fails only if a node
// is missing, and then changes nothing. home/move/mover.h tells the steps of a move.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "proto/group.pb.h"
#include "routing/interval_index.h"
#include "tree/edit.h"

namespace roamtree::group {

struct OwnedBranch {
  tree::Branch branch;
  // Rises each time keys change groups, so that the newest route to them can be told from older
  // ones.
  uint64_t epoch = 0;
  // Set while the branch is sealed: it is on its way to the group named here, and is neither read
  // nor written.
  std::optional<GroupId> sealed_for;
  // The whole branch was moved here because it was hot.
  bool lent = false;
};

// The state of the moves between this group and one other.
struct Partner {
  // The number of the latest move to the partner, and that move's range while it is under way.
  uint64_t last_sent = 0;
  std::optional<KeyRange> sealed;
  // What became of the latest move from the partner.
  pb::MoveOutcome last_received;
};

class OwnedBranches {
 public:
  using Map = absl::btree_map<std::string, OwnedBranch>;

  // The branch that covers `at`, or null. The pointer is valid until the next change.
  const OwnedBranch* find(Position at) const;
  OwnedBranch* find(Position at);
  // For a branch that has been found here already, or null.
  OwnedBranch* find(const OwnedBranch* found) { return const_cast<OwnedBranch*>(found); }
  // The same for up to tree::kMostDescents positions at once.
  void find_all(std::span<const Position> positions, const OwnedBranch** found) const;
  // The branch that holds the key, unless that is sealed.
  const OwnedBranch* find_served(std::string_view key) const;
  OwnedBranch* find_served(std::string_view key);
  bool overlaps(const KeyRange& range) const;
  const Map& all() const { return by_low_; }
  const Partner& partner(GroupId group) const;
  const std::map<GroupId, Partner>& partners() const { return partners_; }
  tree::Summary total() const;
  // The earliest expiry time in the branches that are not sealed.
  uint64_t earliest_expiry() const;

  // Adds a branch and joins it to its unsealed neighbours. Returns the joined branch, or null if a
  // node is missing.
  const OwnedBranch* add(tree::Edit& edit, OwnedBranch added);
  // Cuts a range out and seals it for a move. If the range cannot be moved now, this does nothing
  // and returns true.
  [[nodiscard]] bool seal(tree::Edit& edit, const pb::Command::Seal& seal);
  // These two end the move to `target`: the first if the target refused it, the second if the
  // target adopted it.
  [[nodiscard]] bool unseal(tree::Edit& edit, GroupId target);
  void forget_sealed(GroupId target);
  void note_received(GroupId source, const pb::MoveOutcome& outcome);
  // The last step of a rescue. Ends every move, and leaves all that the group keeps unsealed and at
  // `epoch`. Returns the number of rows given up. Unlike the other methods it may fail half way, so
  // call it on a copy.
  std::optional<uint64_t> settle(tree::Edit& edit, const pb::Settlement& settlement,
                                 uint64_t epoch);

  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved);

 private:
  // For whatever adds or erases an entry. This drops the index.
  Map& change_map();
  std::optional<uint64_t> give_up(tree::Edit& edit, const KeyRange& range);
  void put(OwnedBranch owned);

  Map by_low_;
  mutable routing::IntervalIndex<Map> index_;
  std::map<GroupId, Partner> partners_;
};

// Whether a move may carry this range: it is not empty, and neither end is longer than a key.
bool is_movable(const KeyRange& range);

void save_branch(const tree::Branch& branch, pb::SavedBranch& saved);
tree::Branch restore_branch(const pb::SavedBranch& saved);

}  // namespace roamtree::group
