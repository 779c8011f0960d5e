// A group's state, put together from a damaged checkpoint and the commands logged after it.
//
// The group keeps all its branches. A lost leaf is built again from the rows that other copies have
// given (control/mending.h). If all are, the replay does exactly what the group did. Otherwise a
// range stays with the group but has no rows, and is remembered as lost until `fill` is given some.
// The result is not what any other replica holds, so it may be used only to begin a new era
// (base/era.h).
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
#include "control/guided_replay.h"
#include "control/replacement_rows.h"
#include "control/replay_doubts.h"
#include "group/group.h"
#include "proto/salvage.pb.h"
#include "store/quarantine.h"
#include "tree/salvage.h"

namespace roamtree::control {

class SalvagedGroup final : private tree::NodeSource {
 public:
  // The logged commands, by the indexes of their entries. Each write of a batch is a command.
  using Commands = std::multimap<uint64_t, pb::Command>;
  // What a new checkpoint must hold.
  struct Image {
    std::string saved;
    FeatureLevel level = kFirstFeatureLevel;
    // The IDs of all its nodes, in ascending order. `read` gives the nodes themselves.
    std::vector<NodeId> nodes;
    NodeId newest_node = kNoNode;
  };

  // With a null store, the group has never held anything.
  SalvagedGroup(GroupId id, const store::DamagedStore* store) : id_(id), store_(store) {}

  // Repairs the checkpoint and replays the commands. Call it first, if there is a store. `saved` is
  // the state that group::Group::save wrote.
  [[nodiscard]] bool recover(std::string_view saved, const Commands& commands,
                             const Corrections& corrections);

  // Call it before `recover` if `fill` is to replace leftovers. The commands then do not read them,
  // and `revive` puts in those that are still needed.
  void defer_leftovers() { defers_leftovers_ = true; }
  // The keys for which there are only the rows of `find_leftover_rows`.
  const KeyRanges& leftover_keys() const { return leftover_keys_; }

  const pb::SavedGroup& state() const { return state_; }
  const KeyRanges& lost() const { return lost_; }
  // The keys that were lost, and now have rows that may be out of date.
  const KeyRanges& filled() const { return filled_; }
  // The keys that the group owns and has not lost.
  KeyRanges sound() const { return difference_of(held(), lost_); }
  KeyRanges doubtful() const { return doubts_.keys(); }

  // For each tree, as in pb::MendingQuestion: the keys that another copy should be asked for.
  const std::vector<KeyRanges>& holes_at_checkpoint() const { return holes_at_checkpoint_; }
  uint64_t next_version_at_checkpoint() const { return next_version_at_checkpoint_; }
  const pb::WriteOutcomes& outcomes_at_checkpoint() const { return outcomes_at_checkpoint_; }
  // The node as the replay left it, if that wrote it and drew the same versions as the group did.
  tree::NodeRef replayed_node(NodeId id) const;
  // The keys of a tree whose rows do not depend on any that the checkpoint lacked.
  KeyRanges known_in(uint32_t tree) const;
  bool has_holes() const { return known_in(0) != held() || has_lost_retry_records_; }

  // About `bytes` of rows, from the start of a sound range.
  std::optional<pb::SalvagedRows> rows_in(const KeyRange& range, size_t bytes) {
    return rows_in(0, range, bytes, [](const tree::Node& /*leaf*/) {});
  }
  // The same for any tree. `note` is shown each leaf that is read.
  std::optional<pb::SalvagedRows> rows_in(uint32_t tree, const KeyRange& range, size_t bytes,
                                          absl::FunctionRef<void(const tree::Node&)> note);
  // Takes from another copy's rows each one that is lost here, unless the commands have written it.
  [[nodiscard]] bool fill(const pb::SalvagedRows& rows);

  // Applies a rescue's first step. A group that has no configuration gets `config`, and owns no
  // keys. `used_until_ms` is as in SalvageRequest.
  std::optional<Image> revive(const pb::Command& step, const pb::Config& config,
                              uint64_t used_until_ms);
  tree::NodeRef read(NodeId id) const;

 private:
  const tree::Node* get(NodeId id) override;
  void commit(const tree::Changes& changes);
  tree::Counters counters() const { return {state_.next_node(), state_.next_version()}; }
  KeyRanges held() const;
  pb::SavedBranch* branch_at(uint32_t tree, std::string_view key);

  bool repair_branches(const Corrections& corrections);
  // Returns whether it has built any.
  bool rebuild_lost_leaves(const tree::DamagedBranch& branch, const ReplacementRows& rows);
  bool fill_holes(const Corrections& corrections);
  bool use_leftovers();
  bool put_rows(uint32_t tree, const ReplacementRows& rows, const KeyRanges& keys);
  bool put_if_absent(uint32_t tree, const tree::Row& row);
  bool replay(const Commands& commands, KnownOutcomes outcomes);
  bool repeat_write(group::Group& group, pb::Command& command, const group::WriteOutcome& outcome);
  void note_lost_record(const group::LoggedWrite& write);
  void split_by_leaves(const group::Group& group, pb::Command::Expire& expire);
  // Returns false if the seal must be left out.
  bool make_seal_safe(pb::Command::Seal& seal) const;
  // Returns false if the write must be left out.
  bool make_write_safe(const group::Group& group, pb::Command::KeyWrite& logged);
  bool apply(group::Group& group, const pb::Command& command);
  bool is_lost(const group::Group& group, std::string_view key);
  bool depends_on_a_lost_row(const group::Group& group, const pb::Command::KeyWrite& logged);
  // Appends the IDs of `top` and all the nodes below it. Returns the number of rows that they hold.
  std::optional<uint64_t> list_nodes(NodeId top, std::vector<NodeId>& ids) const;

  const GroupId id_;
  const store::DamagedStore* const store_;
  pb::SavedGroup state_;
  std::vector<KeyRanges> holes_at_checkpoint_;
  uint64_t next_version_at_checkpoint_ = 0;
  pb::WriteOutcomes outcomes_at_checkpoint_;
  // The holes of tree 0 that the group still owns, and those of them that have no rows at all.
  KeyRanges holes_;
  KeyRanges lost_;
  KeyRanges filled_;
  LostLeaves lost_leaves_;
  ReplacementRows leftovers_;
  KeyRanges leftover_keys_;
  bool defers_leftovers_ = false;
  // Whether the repair made nodes that no other replica has. If so, the versions of later nodes
  // differ from the other replicas' too.
  bool was_repaired_ = false;
  bool has_lost_retry_records_ = false;
  // Whether a write was replayed with no known outcome, so that the holes' records may be wrong.
  bool has_judged_writes_ = false;
  // If not, the request ID table may have other generations than the group's had.
  bool has_same_generations_ = true;
  // The dates of the request IDs of the writes that the replay left out.
  group::DateSet skipped_dates_;
  ReplayDoubts doubts_;
  absl::flat_hash_map<NodeId, tree::NodeRef> changed_;
  // Keeps alive the nodes that `get` has returned since the last commit.
  absl::flat_hash_map<NodeId, tree::NodeRef> pinned_;
};

}  // namespace roamtree::control
