#include "control/salvaged_group.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>

#include "base/serialize.h"
#include "group/request_id_table.h"
#include "tree/rows.h"
#include "tree/salvage.h"
#include "walk/travel.h"

namespace roamtree::control {
namespace {

// A leaf that no inner node reaches could hold rows or be part of the request ID table, whose
// generations follow the first `owned` branches. If both have lost inner nodes, only the leaf's
// contents tell. Nothing tells one generation's leaves from another's, so those are given up if
// several have.
void adopt_unreached_leaves(const store::DamagedStore& store,
                            std::span<tree::DamagedBranch> branches, size_t owned) {
  const std::span<tree::DamagedBranch> rows = branches.first(owned);
  const std::span<tree::DamagedBranch> table = branches.subspan(owned);
  const bool rows_lack_leaves = std::ranges::any_of(rows, &tree::DamagedBranch::has_hidden_leaves);
  const auto damaged_generations =
      std::ranges::count_if(table, &tree::DamagedBranch::has_hidden_leaves);
  const bool table_lacks_leaves = damaged_generations > 0;
  if (!rows_lack_leaves && !table_lacks_leaves) return;
  absl::flat_hash_set<NodeId> reached;
  for (const tree::DamagedBranch& branch : branches) {
    reached.insert(branch.reached().begin(), branch.reached().end());
  }
  for (const NodeId id : store.ids()) {
    const tree::NodeRef node = reached.contains(id) ? tree::NodeRef() : store.read(id);
    if (!node || !node->is_leaf()) continue;
    if (table_lacks_leaves && group::request_id_table::could_be_leaf(*node)) {
      if (damaged_generations > 1) continue;
      for (tree::DamagedBranch& generation : table) generation.adopt(*node);
    } else {
      for (tree::DamagedBranch& branch : rows) branch.adopt(*node);
    }
  }
}

// An older program logs writes that are conditional on the version of their leaf, which a repaired
// group cannot judge. It names those that failed in the next write that it logs.
absl::flat_hash_set<uint64_t> conflicts_among(const SalvagedGroup::Commands& commands) {
  absl::flat_hash_set<uint64_t> conflicts;
  for (const auto& [index, command] : commands) {
    conflicts.insert(command.write().conflicts().begin(), command.write().conflicts().end());
  }
  return conflicts;
}

// Whether a move to `target` with a number above `last_sent` ends before the next seal for it.
bool is_ended_later(SalvagedGroup::Commands::const_iterator after_seal,
                    SalvagedGroup::Commands::const_iterator end, uint32_t target,
                    uint64_t last_sent) {
  for (auto each = after_seal; each != end; ++each) {
    const pb::Command& command = each->second;
    if (command.has_seal() && command.seal().target() == target) return false;
    if (command.has_end_move() && command.end_move().target() == target &&
        command.end_move().outcome().number() > last_sent) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool SalvagedGroup::recover(std::string_view saved, const Commands& commands) {
  if (!state_.ParseFromArray(saved.data(), static_cast<int>(saved.size()))) return false;
  return (state_.request_id_table().root() == 0 || repair_branches()) && replay(commands);
}

bool SalvagedGroup::repair_branches() {
  std::vector<pb::SavedBranch*> saved;
  for (auto& owned : *state_.mutable_owned_branches()) saved.push_back(owned.mutable_branch());
  const size_t owned_count = saved.size();
  saved.push_back(state_.mutable_request_id_table());
  for (auto& closed : *state_.mutable_closed_ids()) saved.push_back(closed.mutable_branch());

  const auto read_node = std::bind_front(&SalvagedGroup::read, this);
  std::vector<tree::DamagedBranch> branches;
  for (const pb::SavedBranch* each : saved) {
    branches.emplace_back(read_node, group::restore_branch(*each));
  }
  adopt_unreached_leaves(*store_, branches, owned_count);

  for (size_t index = 0; index < branches.size(); ++index) {
    if (branches[index].is_whole()) continue;
    was_repaired_ = true;
    tree::Workspace nodes(*this, counters(), state_.config().node_bytes());
    const std::optional<tree::Branch> rebuilt = branches[index].rebuild(read_node, nodes);
    if (!rebuilt) return false;
    const uint64_t pages_before = group::restore_branch(*saved[index]).summary.pages;
    group::save_branch(*rebuilt, *saved[index]);
    commit(nodes.changes());
    if (index >= owned_count) {
      has_lost_retry_records_ |= !branches[index].lost().empty();
      doubts_.note_repaired_table(branches[index].lost(), pages_before, rebuilt->summary.pages);
      continue;
    }
    for (const KeyRange& range : branches[index].lost()) append(lost_, range);
  }
  return true;
}

bool SalvagedGroup::replay(const Commands& commands) {
  group::Group group(id_, *this, serialize(state_));
  const absl::flat_hash_set<uint64_t> conflicts = conflicts_among(commands);
  if (was_repaired_) group.never_stop_loads();
  for (auto next = commands.begin(); next != commands.end();) {
    auto [index, command] = *next++;
    if (command.has_seal() && was_repaired_) {
      pb::Command::Seal& seal = *command.mutable_seal();
      const uint64_t last_sent = group.owned_branches().partner(GroupId{seal.target()}).last_sent;
      if (is_ended_later(next, commands.end(), seal.target(), last_sent)) {
        seal.set_max_pages(UINT64_MAX);
      } else {
        doubts_.note_unsure_seal(seal);
        if (!make_seal_safe(seal)) continue;
      }
    }
    if (command.has_write() && was_repaired_) {
      if (conflicts.contains(index) || !make_write_safe(group, *command.mutable_write())) continue;
    }
    if (command.has_adopt()) doubts_.check_adoption(group, command.adopt().slice());
    if (!apply(group, command)) return false;
    // Repaired branches may need more steps to shift their holds than were logged.
    while (was_repaired_ && command.has_shift_holds() && group.hold_shift().is_under_way()) {
      if (!apply(group, command)) return false;
    }
    if (!command.has_end_move() && !command.has_rescue()) continue;
    // Keys that have been given away are no longer this group's loss.
    state_.ParseFromString(group.save());
    lost_ = intersection_of(lost_, held());
  }
  return state_.ParseFromString(group.save());
}

// A seal fails if its range has grown too large, and a repaired tree is smaller. If a seal that had
// failed succeeded here, the later writes to its range would be left out. To leave a seal out loses
// nothing, since the rescue gives the range to its target if that has adopted it. So a seal whose
// result is not in the log must fit with a wide margin. A home allows four times what it measured.
bool SalvagedGroup::make_seal_safe(pb::Command::Seal& seal) const {
  seal.set_max_pages(seal.max_pages() / 2);
  return !has_lost_retry_records_ && intersection_of(lost_, {{seal.low(), seal.high()}}).empty();
}

bool SalvagedGroup::make_write_safe(const group::Group& group, pb::Command::KeyWrite& logged) {
  const group::OwnedBranch* owned = group.owned_branches().find(Position{logged.key()});
  if (owned == nullptr || owned->sealed_for) return true;
  const bool is_skipped = depends_on_a_lost_row(group, logged);
  if (contains_key(lost_, logged.key())) doubts_.note_write_to_lost_key(logged, is_skipped);
  // The other keys of a write are doubtful if it is skipped, too.
  const bool has_one_key = group::LoggedWrite::of(logged).traits().reach != walk::Reach::kNamedKeys;
  if (!is_skipped || !has_one_key) doubts_.check_write(group, logged);
  if (is_skipped) return false;
  logged.mutable_write()->clear_leaf();
  return true;
}

bool SalvagedGroup::apply(group::Group& group, const pb::Command& command) {
  const std::optional<group::Effect> effect = group.apply(command);
  if (effect) commit(effect->changes);
  return effect.has_value();
}

// Such a write is skipped. Applied as if the row were absent, an insert could succeed although its
// caller was told that it had failed.
bool SalvagedGroup::depends_on_a_lost_row(const group::Group& group,
                                          const pb::Command::KeyWrite& logged) {
  const auto write = group::LoggedWrite::of(logged);
  // A resolution stores whole rows that its intent has checked already.
  if (!is_conditional(write) || write.kind == pb::Write::RESOLVE) return false;
  // A claim or a take would choose other keys than it did, if any on its way are missing.
  if (walk::travels(write.kind) && !intersection_of(lost_, write.keys_touched()).empty())
    return true;
  const auto is_lost = [&](std::string_view key) {
    const group::OwnedBranch* owned = group.owned_branches().find(Position{key});
    if (owned == nullptr || !contains_key(lost_, key)) return false;
    const tree::Node* leaf = tree::descend(*this, owned->branch, Position{key});
    return leaf == nullptr || !leaf->find(key);
  };
  for (walk::StepReader steps(walk::steps_of(write.kind, write.value)); auto step = steps.next();) {
    if (is_lost(step->key)) return true;
  }
  return is_lost(write.key);
}

std::optional<pb::SalvagedRows> SalvagedGroup::rows_in(const KeyRange& range, size_t bytes) {
  const pb::SavedBranch* saved = branch_at(range.low);
  if (saved == nullptr) return std::nullopt;
  const tree::Branch branch = group::restore_branch(*saved);
  const std::string_view end = lower_high(range.high, branch.range.high);

  pb::SalvagedRows found;
  tree::RowWriter writer(*found.mutable_rows());
  std::string cursor = range.low;
  do {
    const tree::Node* leaf = tree::descend(*this, branch, Position{cursor});
    if (leaf == nullptr) return std::nullopt;
    writer.add_leaf(*leaf, cursor, end, tree::Direction::kForwards);
    cursor = lower_high(leaf->high(), end);
  } while (cursor != end && found.rows().size() < bytes);
  pinned_.clear();
  found.mutable_range()->set_low(range.low);
  found.mutable_range()->set_high(cursor);
  return found;
}

bool SalvagedGroup::fill(const pb::SalvagedRows& rows) {
  const KeyRange range{rows.range().low(), rows.range().high()};
  if (!is_below(range.low, range.high) || !tree::count_sorted_rows(rows.rows())) return true;
  for (tree::RowReader reader(rows.rows()); const std::optional<tree::Row> row = reader.next();) {
    if (!range.contains(row->key) || !contains_key(lost_, row->key)) continue;
    pb::SavedBranch& saved = *branch_at(row->key);
    tree::Branch branch = group::restore_branch(saved);
    tree::Edit edit(*this, counters(), state_.config().node_bytes());
    const tree::Node* leaf = tree::descend(edit, branch, Position{row->key});
    if (leaf == nullptr || (!leaf->find(row->key) && !edit.put(branch, *row))) return false;
    group::save_branch(branch, saved);
    commit(edit.finish());
  }
  filled_ = union_of(filled_, intersection_of(lost_, {range}));
  lost_ = difference_of(lost_, {range});
  return true;
}

std::optional<SalvagedGroup::Image> SalvagedGroup::revive(const pb::Command& step,
                                                          const pb::Config& config) {
  group::Group group(id_, *this, serialize(state_));
  const bool had_begun = group.has_begun();
  pb::Command begin;
  *begin.mutable_begin() = config;
  if (!apply(group, begin) || !apply(group, step)) return std::nullopt;
  if (has_lost_retry_records_) group.bar_used_dates();
  state_.ParseFromString(group.save());
  // The first group begins with every key. Without them, the rescue finds and names what is lost.
  if (!had_begun && id_ != kTopGroup) state_.clear_owned_branches();

  Image image{.level = group.level(), .newest_node = NodeId{state_.next_node() - 1}};
  uint64_t rows = 0;
  for (const pb::SavedGroup::OwnedBranch& owned : state_.owned_branches()) {
    const std::optional<uint64_t> below = list_nodes(NodeId{owned.branch().root()}, image.nodes);
    if (!below) return std::nullopt;
    rows += *below;
  }
  if (!list_nodes(NodeId{state_.request_id_table().root()}, image.nodes)) return std::nullopt;
  for (const pb::SavedGroup::ClosedIds& closed : state_.closed_ids()) {
    if (!list_nodes(NodeId{closed.branch().root()}, image.nodes)) return std::nullopt;
  }
  std::ranges::sort(image.nodes);
  if (id_ != kTopGroup) state_.set_rows(rows);
  image.saved = serialize(state_);
  return image;
}

std::optional<uint64_t> SalvagedGroup::list_nodes(NodeId top, std::vector<NodeId>& ids) const {
  const tree::NodeRef node = read(top);
  if (!node) return std::nullopt;
  ids.push_back(top);
  if (node->is_leaf()) return node->count();
  uint64_t rows = 0;
  for (size_t index = 0; index < node->count(); ++index) {
    const std::optional<uint64_t> below = list_nodes(node->child_id(index), ids);
    if (!below) return std::nullopt;
    rows += *below;
  }
  return rows;
}

tree::NodeRef SalvagedGroup::read(NodeId id) const {
  if (const auto found = changed_.find(id); found != changed_.end()) return found->second;
  return store_ != nullptr ? store_->read(id) : tree::NodeRef();
}

const tree::Node* SalvagedGroup::get(NodeId id) {
  tree::NodeRef& node = pinned_[id];
  if (!node) node = read(id);
  return node.get();
}

void SalvagedGroup::commit(const tree::Changes& changes) {
  for (const tree::NodeRef& node : changes.written) changed_[node->id()] = node;
  for (const NodeId id : changes.freed) changed_.erase(id);
  for (const tree::LeafChange& change : changes.in_place) {
    tree::NodeRef& leaf = pinned_.at(change.leaf);
    change.apply_to(leaf);
    changed_[change.leaf] = leaf;
  }
  state_.set_next_node(changes.counters.next_node);
  state_.set_next_version(changes.counters.next_version);
  pinned_.clear();
}

KeyRanges SalvagedGroup::held() const {
  KeyRanges ranges;
  for (const pb::SavedGroup::OwnedBranch& owned : state_.owned_branches()) {
    append(ranges, {owned.branch().low(), owned.branch().high()});
  }
  return ranges;
}

pb::SavedBranch* SalvagedGroup::branch_at(std::string_view key) {
  for (pb::SavedGroup::OwnedBranch& owned : *state_.mutable_owned_branches()) {
    if (Position{key}.within(owned.branch().low(), owned.branch().high())) {
      return owned.mutable_branch();
    }
  }
  return nullptr;
}

}  // namespace roamtree::control
