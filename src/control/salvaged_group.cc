#include "control/salvaged_group.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>

#include "base/serialize.h"
#include "base/uuid.h"
#include "group/request_id_table.h"
#include "tree/rows.h"
#include "walk/travel.h"

namespace roamtree::control {
namespace {

// More intervals of dates than this are merged, which bars more request IDs and never fewer.
constexpr size_t kMostDateIntervals = 32;

// A leaf that no inner node reaches could hold rows or be part of the request ID table, whose
// generations follow the first `owned` branches. If both have lost inner nodes, only the leaf's
// contents tell. Nothing tells one generation's leaves from another's, so those are given up if
// several have.
void adopt_unreached_leaves(const store::DamagedStore& store, tree::ReadNode read,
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
    const tree::NodeRef node = reached.contains(id) ? tree::NodeRef() : read(id);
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

uint64_t root_of_last_closed_generation(const pb::SavedGroup& state) {
  return state.closed_ids().empty() ? 0 : state.closed_ids().rbegin()->branch().root();
}

}  // namespace

bool SalvagedGroup::recover(std::string_view saved, const Commands& commands,
                            const Corrections& corrections) {
  if (!state_.ParseFromArray(saved.data(), static_cast<int>(saved.size()))) return false;
  next_version_at_checkpoint_ = state_.next_version();
  outcomes_at_checkpoint_ = state_.write_outcomes();
  if (state_.request_id_table().root() != 0 &&
      !(repair_branches(corrections) && fill_holes(corrections))) {
    return false;
  }
  doubts_.inherit(corrections.doubtful);
  // A leaf that was built again has another version.
  const auto is_versioned = [](const auto& each) { return each.second.write().write().has_leaf(); };
  was_repaired_ |= !corrections.doubtful.empty() ||
                   (!changed_.empty() && std::ranges::any_of(commands, is_versioned));
  const uint64_t last_closed = root_of_last_closed_generation(state_);
  if (!replay(commands, {corrections.outcomes, outcomes_at_checkpoint_.count()})) return false;
  has_same_generations_ &= !was_repaired_ || root_of_last_closed_generation(state_) == last_closed;
  if (state_.has_used_dates()) {
    // A write whose ID was dated further ahead did not run.
    group::DateSet used = skipped_dates_.through(state_.time_ms() + kMostFutureMs);
    used.add(group::DateSet(state_.used_dates(), kMostDateIntervals), kMostDateIntervals);
    state_.mutable_used_dates()->Clear();
    used.save(*state_.mutable_used_dates());
  }
  return true;
}

bool SalvagedGroup::repair_branches(const Corrections& corrections) {
  std::vector<pb::SavedBranch*> saved;
  for (auto& owned : *state_.mutable_owned_branches()) saved.push_back(owned.mutable_branch());
  const size_t owned_count = saved.size();
  saved.push_back(state_.mutable_request_id_table());
  for (auto& closed : *state_.mutable_closed_ids()) saved.push_back(closed.mutable_branch());

  holes_at_checkpoint_.resize(1 + saved.size() - owned_count);
  const auto tree_of = [&](size_t index) {
    return static_cast<uint32_t>(index < owned_count ? 0 : 1 + index - owned_count);
  };

  for (const NodeId id : corrections.old_nodes) changed_[id] = {};
  const auto read_node = std::bind_front(&SalvagedGroup::read, this);
  std::vector<tree::DamagedBranch> branches;
  for (const pb::SavedBranch* each : saved) {
    const auto rows = corrections.trees.find(tree_of(branches.size()));
    tree::DamagedBranch& branch = branches.emplace_back(read_node, group::restore_branch(*each));
    if (rows != corrections.trees.end() && rebuild_lost_leaves(branch, rows->second)) {
      branch = tree::DamagedBranch(read_node, group::restore_branch(*each));
    }
  }
  adopt_unreached_leaves(*store_, read_node, branches, owned_count);

  for (size_t index = 0; index < branches.size(); ++index) {
    if (branches[index].is_whole()) continue;
    was_repaired_ = true;
    if (index < owned_count) {
      branches[index].visit_lost_leaves(
          [&](const tree::Child& lost, NodeId /*right*/) { lost_leaves_[lost.id] = lost.range; });
    }
    tree::Workspace nodes(*this, counters(), state_.config().node_bytes());
    const std::optional<tree::Branch> rebuilt = branches[index].rebuild(read_node, nodes);
    if (!rebuilt) return false;
    const uint64_t pages_before = group::restore_branch(*saved[index]).summary.pages;
    group::save_branch(*rebuilt, *saved[index]);
    commit(nodes.changes());
    if (index >= owned_count) {
      doubts_.note_repaired_table(pages_before, rebuilt->summary.pages);
    }
    for (const KeyRange& range : branches[index].lost()) {
      append(holes_at_checkpoint_[tree_of(index)], range);
    }
  }
  return true;
}

// Such a leaf has its old ID, fences and size, so the tree keeps its shape. It takes the last
// version that was drawn, which no other contents of that leaf can have had.
bool SalvagedGroup::rebuild_lost_leaves(const tree::DamagedBranch& branch,
                                        const ReplacementRows& rows) {
  bool has_built = false;
  branch.visit_lost_leaves([&](const tree::Child& lost, NodeId right) {
    const tree::NodeRef leaf =
        rows.build_leaf({lost.id, next_version_at_checkpoint_ - 1,
                         /*level=*/0, lost.range.low, lost.range.high, right});
    if (!leaf) return;
    changed_[lost.id] = leaf;
    has_built = true;
  });
  return has_built;
}

bool SalvagedGroup::fill_holes(const Corrections& corrections) {
  leftovers_ = find_leftover_rows(*store_, corrections.old_nodes, holes_at_checkpoint_.front(),
                                  lost_leaves_, next_version_at_checkpoint_);
  for (const auto& [tree, rows] : corrections.trees) {
    KeyRanges& holes = holes_at_checkpoint_.at(tree);
    if (!put_rows(tree, rows, holes)) return false;
    holes = difference_of(holes, rows.keys());
  }
  for (const KeyRanges& rows : std::span(holes_at_checkpoint_).subspan(1)) {
    has_lost_retry_records_ |= !rows.empty();
    doubts_.note_lost_records(rows);
  }
  lost_ = holes_ = holes_at_checkpoint_.front();
  leftover_keys_ = intersection_of(holes_, leftovers_.keys());
  return defers_leftovers_ || use_leftovers();
}

bool SalvagedGroup::use_leftovers() {
  filled_ = union_of(filled_, leftover_keys_);
  lost_ = difference_of(lost_, leftover_keys_);
  return put_rows(0, std::exchange(leftovers_, {}), leftover_keys_);
}

bool SalvagedGroup::put_rows(uint32_t tree, const ReplacementRows& rows, const KeyRanges& keys) {
  for (const KeyRange& range : keys) {
    for (const tree::Row& row : rows.rows_in(range)) {
      if (!put_if_absent(tree, row)) return false;
    }
  }
  return true;
}

bool SalvagedGroup::put_if_absent(uint32_t tree, const tree::Row& row) {
  pb::SavedBranch& saved = *branch_at(tree, row.key);
  tree::Branch branch = group::restore_branch(saved);
  tree::Edit edit(*this, counters(), state_.config().node_bytes());
  const tree::Node* leaf = tree::descend(edit, branch, Position{row.key});
  if (leaf == nullptr || (!leaf->find(row.key) && !edit.put(branch, row))) return false;
  group::save_branch(branch, saved);
  commit(edit.finish());
  return true;
}

bool SalvagedGroup::replay(const Commands& commands, KnownOutcomes outcomes) {
  group::Group group(id_, *this, serialize(state_));
  const absl::flat_hash_set<uint64_t> conflicts = conflicts_among(commands);
  // No other copy can tell which rows that shift has reached.
  if (group.hold_shift().is_under_way()) {
    holes_at_checkpoint_.clear();
    has_same_generations_ = false;
  }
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
      if (const std::optional<group::WriteOutcome> outcome = outcomes.next(group)) {
        if (!repeat_write(group, command, *outcome)) return false;
        continue;
      }
      has_judged_writes_ = true;
      if (conflicts.contains(index) || !make_write_safe(group, *command.mutable_write())) continue;
    }
    if (command.has_expire() && was_repaired_) split_by_leaves(group, *command.mutable_expire());
    if (command.has_adopt()) doubts_.check_adoption(group, command.adopt().slice());
    if (!apply(group, command)) return false;
    // Repaired branches may need more steps to shift their holds than were logged.
    while (was_repaired_ && command.has_shift_holds() && group.hold_shift().is_under_way()) {
      if (!apply(group, command)) return false;
    }
    if (!command.has_end_move() && !command.has_rescue()) continue;
    // Keys that have been given away are no longer this group's loss.
    state_.ParseFromString(group.save());
    for (KeyRanges* keys : {&holes_, &lost_, &filled_, &leftover_keys_}) {
      *keys = intersection_of(*keys, held());
    }
  }
  return state_.ParseFromString(group.save());
}

bool SalvagedGroup::repeat_write(group::Group& group, pb::Command& command,
                                 const group::WriteOutcome& outcome) {
  if (outcome.kind == group::WriteOutcome::kNotRun) {
    // Only its time has had an effect.
    command.clear_write();
    return apply(group, command);
  }
  command.mutable_write()->mutable_write()->clear_leaf();
  const auto write = group::LoggedWrite::of(command.write());
  const auto is_unsure = [&](const KeyRanges& keys) {
    return !intersection_of(holes_, keys).empty() || doubts_.doubts_any_of(keys);
  };
  const auto has_no_row = [&](std::string_view key) { return is_lost(group, key); };
  const std::optional<GuidedWrite> guided = guide(group, command, outcome, {is_unsure, has_no_row});
  if (!guided) {
    doubts_.note_guess(keys_of(write));
    note_lost_record(write);
    return true;
  }
  const auto effect = guided->redo ? group.redo(command, *guided->redo) : group.apply(command);
  if (!effect) return false;
  commit(effect->changes);
  const group::WriteOutcome& own = effect->apply_result.outcome;
  const bool is_alike =
      own == outcome || (guided->redo && own.kind == group::WriteOutcome::kPassed);
  if (!is_alike) doubts_.note_guess(keys_of(write));
  if (!is_alike || (guided->redo && !write.has_caller_id())) note_lost_record(write);
  return true;
}

void SalvagedGroup::note_lost_record(const group::LoggedWrite& write) {
  const uint64_t date_ms = group::request_date_ms(write);
  skipped_dates_.add(date_ms, date_ms, kMostDateIntervals);
  has_lost_retry_records_ = true;
}

// Each range was one leaf of the group, and only one leaf is erased for it.
void SalvagedGroup::split_by_leaves(const group::Group& group, pb::Command::Expire& expire) {
  for (int index = 0; index < expire.leaves_size(); ++index) {
    pb::Command::Expire::Leaf rest = expire.leaves(index);
    const Position low{rest.low()};
    const group::OwnedBranch* owned = group.owned_branches().find(low);
    const tree::Node* leaf = owned != nullptr ? tree::descend(*this, owned->branch, low) : nullptr;
    if (leaf == nullptr || leaf->high() == owned->branch.range.high ||
        !is_below(leaf->high(), rest.high()))
      continue;
    rest.mutable_low()->assign(leaf->high());
    *expire.add_leaves() = std::move(rest);
  }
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
  doubts_.check_write(group, logged, holes_, is_skipped);
  if (is_skipped) {
    note_lost_record(group::LoggedWrite::of(logged));
    return false;
  }
  if (logged.write().kind() == pb::Write::LOAD && logged.write().if_absent()) {
    const auto has_no_row = [&](std::string_view key) { return is_lost(group, key); };
    logged.mutable_write()->set_value(rows_to_load(group::LoggedWrite::of(logged), "", has_no_row));
  }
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
  if (!is_conditional(write) || write.kind == pb::Write::LOAD) return false;
  // A claim or a take would choose other keys than it did, if any on its way are missing.
  if (walk::travels(write.kind) && !intersection_of(lost_, write.keys_touched()).empty())
    return true;
  for (walk::StepReader steps(walk::steps_of(write.kind, write.value)); auto step = steps.next();) {
    if (is_lost(group, step->key)) return true;
  }
  return is_lost(group, write.key);
}

bool SalvagedGroup::is_lost(const group::Group& group, std::string_view key) {
  const group::OwnedBranch* owned = group.owned_branches().find(Position{key});
  if (owned == nullptr || !contains_key(lost_, key)) return false;
  const tree::Node* leaf = tree::descend(*this, owned->branch, Position{key});
  return leaf == nullptr || !leaf->find(key);
}

KeyRanges SalvagedGroup::known_in(uint32_t tree) const {
  if (tree == 0) return difference_of(held(), union_of(holes_, doubts_.guessed()));
  if (!has_same_generations_ || std::cmp_greater(tree, 1 + state_.closed_ids_size())) return {};
  KeyRanges records;
  for (const KeyRange& keys : union_of(has_judged_writes_ ? holes_ : KeyRanges{}, doubtful())) {
    append(records, group::request_id_table::rows_for(keys));
  }
  // Generations may have been dropped since the checkpoint, so the holes of each count for all.
  for (size_t each = 1; each < holes_at_checkpoint_.size(); ++each) {
    records = union_of(records, holes_at_checkpoint_[each]);
  }
  return difference_of({KeyRange{}}, records);
}

std::optional<pb::SalvagedRows> SalvagedGroup::rows_in(
    uint32_t tree, const KeyRange& range, size_t bytes,
    absl::FunctionRef<void(const tree::Node&)> note) {
  const pb::SavedBranch* saved = branch_at(tree, range.low);
  if (saved == nullptr) return std::nullopt;
  const tree::Branch branch = group::restore_branch(*saved);
  const std::string_view end = lower_high(range.high, branch.range.high);

  pb::SalvagedRows found;
  tree::RowWriter writer(*found.mutable_rows());
  std::string cursor = range.low;
  do {
    const tree::Node* leaf = tree::descend(*this, branch, Position{cursor});
    if (leaf == nullptr) return std::nullopt;
    note(*leaf);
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
    if (!put_if_absent(0, *row)) return false;
  }
  filled_ = union_of(filled_, intersection_of(lost_, {range}));
  lost_ = difference_of(lost_, {range});
  leftover_keys_ = difference_of(leftover_keys_, {range});
  return true;
}

std::optional<SalvagedGroup::Image> SalvagedGroup::revive(const pb::Command& step,
                                                          const pb::Config& config,
                                                          uint64_t used_until_ms) {
  if (!use_leftovers()) return std::nullopt;
  group::Group group(id_, *this, serialize(state_));
  const bool had_begun = group.has_begun();
  pb::Command begin;
  *begin.mutable_begin() = config;
  if (!apply(group, begin) || !apply(group, step)) return std::nullopt;
  if (has_lost_retry_records_) group.bar_used_dates();
  state_.ParseFromString(group.save());
  // The replay has not counted every write, and no copy of the new era has an earlier checkpoint.
  state_.clear_write_outcomes();
  pb::RescueState& rescue = *state_.mutable_rescue();
  rescue.set_used_until_ms(std::max(rescue.used_until_ms(), used_until_ms));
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

tree::NodeRef SalvagedGroup::replayed_node(NodeId id) const {
  const auto found = changed_.find(id);
  if (was_repaired_ || found == changed_.end() || !found->second) return {};
  return found->second->version() >= next_version_at_checkpoint_ ? found->second : tree::NodeRef();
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

pb::SavedBranch* SalvagedGroup::branch_at(uint32_t tree, std::string_view key) {
  if (tree == 1) return state_.mutable_request_id_table();
  if (tree > 1) return state_.mutable_closed_ids(static_cast<int>(tree) - 2)->mutable_branch();
  for (pb::SavedGroup::OwnedBranch& owned : *state_.mutable_owned_branches()) {
    if (Position{key}.within(owned.branch().low(), owned.branch().high())) {
      return owned.mutable_branch();
    }
  }
  return nullptr;
}

}  // namespace roamtree::control
