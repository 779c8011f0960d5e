#include "tree/edit.h"

#include <numeric>

#include "base/bound.h"
#include "base/check.h"
#include "tree/repack.h"
#include "tree/reshape.h"
#include "tree/rows.h"
#include "tree/seams.h"

namespace roamtree::tree {
namespace {

// Appends from many clients arrive out of order. A leaf this many leaves from the right edge is
// *settled*: it is assumed to have all its rows, because over a thousand small rows, or a few
// hundred wide ones, have come since.
const Bound kSettledLeaves{"leaves left unpacked at the right edge", 24, /*least=*/1};
// Bounds the memory that put_sorted uses for decoded rows, however well their keys were compressed.
const Bound kMaxDraftBytes{"bytes in the draft of a load", 256 << 10, /*least=*/64};
// Each takes some milliseconds. Erasures get less, since they need their leaves' siblings and so
// are begun again more often, and since nothing has to be sent again for the rest.
const Bound kMaxLoadWorkBytes{"bytes written for a load", 16 << 20, /*least=*/1};
const Bound kMaxErasureWorkBytes{"bytes written for an erasure", 4 << 20, /*least=*/1};
// Bounds the loads that one failed erase_expired starts.
const Bound kMaxExpiredLeavesAsked{"expired leaves asked for at once", 256, /*least=*/1};
// A mirror would sooner fetch its leaves again than replay more.
const Bound kMostListedErasures{"rows of a range that are listed", 8192, /*least=*/1};

// A split near the right edge makes one more leaf settled. Moving that leaf's rows into its left
// neighbour leaves full leaves behind, wherever the splits fell while rows were still arriving.
bool pack_settled_leaves(Workspace& nodes, Branch& branch, std::string_view split_at) {
  Path path;
  const Node* parent = descend(nodes, branch, {split_at}, 1, &path);
  if (parent == nullptr) return false;
  if (parent->right() != kNoNode || parent->count() < 2 ||
      !kSettledLeaves.is_reached_by(parent->count() - 2)) {
    return true;
  }
  const size_t newest_settled = parent->count() - kSettledLeaves.value() - 1;
  if (parent->child_index({split_at}) <= newest_settled) return true;

  const Node* left = nodes.get(parent->child_id(newest_settled - 1));
  const Node* right = nodes.get(parent->child_id(newest_settled));
  if (left == nullptr || right == nullptr) return false;
  if (!is_tight(*left, nodes.node_limit())) merge(nodes, branch, path, *left, *right, Fill::kTight);
  return true;
}

// Packed rows, with the next one in view.
class Input {
 public:
  explicit Input(std::string_view packed) : reader_(packed), row_(reader_.next()) {}

  bool has_row_below(std::string_view high) const { return row_ && is_below(row_->key, high); }
  const Row& row() const { return *row_; }
  void advance() { row_ = reader_.next(); }
  void skip_below(std::string_view high) {
    while (has_row_below(high)) advance();
  }

 private:
  RowReader reader_;
  std::optional<Row> row_;
};

// Drafts the leaf's rows together with the input's rows for that leaf. Where both have a key, the
// input wins. Older programs count the leaf's own rows towards the bound, and so may add only one
// row each time that they rewrite the leaf.
void interleave(const Node& leaf, Input& input, bool counts_own_rows, Draft& draft) {
  size_t next = 0;
  size_t input_bytes = 0;
  while (input.has_row_below(leaf.high()) &&
         !kMaxDraftBytes.is_reached_by(counts_own_rows ? draft.encoded_size(0, draft.count())
                                                       : input_bytes)) {
    if (next < leaf.count()) {
      const size_t place = leaf.lower_bound(input.row().key);
      draft.add(leaf, next, place);
      next = leaf.key_is(place, input.row().key) ? place + 1 : place;
    }
    draft.add(input.row());
    input_bytes += draft.encoded_size(draft.count() - 1, draft.count());
    input.advance();
  }
  draft.add(leaf, next, leaf.count());
}

void ask_for_leaves(NodeSource& source, const Branch& branch, Input& input) {
  for (Path path; input.has_row_below(branch.range.high);) {
    const Position at{input.row().key};
    const Node* leaf = descend(source, branch, at, 0, &path);
    if (path.empty()) return;
    input.skip_below(leaf != nullptr ? leaf->high() : path.back()->child_for(at).range.high);
  }
}

// Sets `path` to lead to the first leaf with an expired row. False if a node is missing.
bool descend_to_expired(NodeSource& source, const Branch& branch, uint64_t now_ms, Path& path) {
  path.clear();
  for (const Node* node = source.get(branch.root); node != nullptr;) {
    path.push_back(node);
    if (node->is_leaf()) return true;
    size_t child = 0;
    while (child + 1 < node->count() && !node->child_summary(child).has_expired_rows(now_ms)) {
      ++child;
    }
    node = source.get(node->child_id(child));
  }
  return false;
}

void ask_for_expired(NodeSource& source, NodeId id, uint64_t now_ms, bool with_siblings,
                     size_t& leaves_wanted) {
  const Node* node = source.get(id);
  if (node == nullptr || node->is_leaf()) {
    --leaves_wanted;
    return;
  }
  for (size_t child = 0; child < node->count() && leaves_wanted > 0; ++child) {
    if (node->child_summary(child).has_expired_rows(now_ms)) {
      // A child that shrinks may be merged with a sibling.
      if (with_siblings && child > 0) source.get(node->child_id(child - 1));
      if (with_siblings && child + 1 < node->count()) source.get(node->child_id(child + 1));
      ask_for_expired(source, node->child_id(child), now_ms, with_siblings, leaves_wanted);
    }
  }
}

// Carries on past a missing node, so that all are asked for.
bool free_subtree(Workspace& nodes, NodeId id, uint32_t level) {
  bool complete = true;
  if (level > 0) {
    const Node* node = nodes.get(id);
    if (node == nullptr) return false;
    for (size_t child = 0; child < node->count(); ++child) {
      complete &= free_subtree(nodes, node->child_id(child), level - 1);
    }
  }
  nodes.free(id);
  return complete;
}

// True for the usual write, after which the parent's entry for the node is still right.
bool leaves_parent_unchanged(const Node& old, const Siblings& written) {
  return written.size() == 1 && written[0]->summary() == old.summary();
}

// Installs a leaf that has lost rows.
bool install_shrunken(Workspace& nodes, Branch& branch, const Path& path, const Siblings& leaf) {
  if (!leaves_parent_unchanged(*path.back(), leaf))
    install(nodes, branch, ancestors_of_last(path), leaf);
  return !is_underfull(*leaf[0], nodes.node_limit()) || rebalance(nodes, branch, {leaf[0]->low()});
}

using Indexes = absl::InlinedVector<uint16_t, 32>;

// The leaf's expired rows from `begin` to `end`, or the first `limit` of those.
Indexes expired_rows(const Node& leaf, size_t begin, size_t end, uint64_t now_ms, size_t limit) {
  Indexes expired;
  for (size_t index = begin; index < end && expired.size() < limit; ++index) {
    if (has_expired(leaf.expiry_at(index), now_ms)) expired.push_back(index);
  }
  return expired;
}

// Writes the leaf without some of its rows. The others are not decoded if building them afresh
// would give the same bytes, as it does if the first and the last stay, and share no more than the
// prefix.
Siblings write_without(Workspace& nodes, const Node& leaf, const Indexes& erased) {
  const size_t last = leaf.count() - 1;
  if (erased.front() != 0 && erased.back() != last && leaf.size() <= nodes.node_limit() &&
      shared_prefix_size(leaf.entry_at(0).suffix, leaf.entry_at(last).suffix) == 0) {
    return {nodes.write(NodeBuilder::without(leaf, erased, nodes.new_version()))};
  }
  Draft kept;
  size_t next = 0;
  for (const size_t index : erased) kept.add(leaf, std::exchange(next, index + 1), index);
  kept.add(leaf, next, leaf.count());
  return write_nodes(nodes, Frame::of(leaf), kept);
}

}  // namespace

Branch Edit::create(KeyRange range) {
  RT_CHECK(is_below(range.low, range.high));
  Branch branch{.range = std::move(range)};
  const Frame frame{.id = nodes_.new_id(), .low = branch.range.low, .high = branch.range.high};
  build_root(nodes_, branch, write_nodes(nodes_, frame, Draft()));
  return branch;
}

bool Edit::put(Branch& branch, const Row& row) {
  nodes_.release_replaced();
  Path path;
  const Node* leaf = descend(nodes_, branch, {row.key}, 0, &path);
  if (leaf == nullptr) return false;
  const size_t index = leaf->lower_bound(row.key);
  const bool replaces = leaf->key_is(index, row.key);
  const bool appends = leaf->right() == kNoNode && index == leaf->count();

  const Siblings written = note_thinning(*leaf, write_change(nodes_, *leaf, {index, replaces, row},
                                                             appends ? Fill::kTight : Fill::kEven));
  row_change_ += replaces ? 0 : 1;
  if (leaves_parent_unchanged(*leaf, written)) return true;
  install(nodes_, branch, ancestors_of_last(path), written);
  return written.size() == 1 || pack_settled_leaves(nodes_, branch, row.key);
}

bool Edit::erase(Branch& branch, std::string_view key) {
  nodes_.release_replaced();
  Path path;
  const Node* leaf = descend(nodes_, branch, {key}, 0, &path);
  if (leaf == nullptr) return false;
  const size_t index = leaf->lower_bound(key);
  if (!leaf->key_is(index, key)) return true;
  --row_change_;
  return install_shrunken(
      nodes_, branch, path,
      note_thinning(*leaf, write_change(nodes_, *leaf, {.index = index, .removes = true})));
}

bool Edit::repack(Branch& branch, const KeyRange& range) {
  nodes_.release_replaced();
  return tree::repack(nodes_, branch, range);
}

bool Edit::change_in_place(const Branch& branch, const Node& leaf, const Splice& change) {
  if (!fit_in_place(branch, leaf, {&change, 1})) return false;
  RT_CHECK(std::ranges::count(in_place_, leaf.id(), &LeafChange::leaf) == 0);
  add_in_place(leaf, change);
  return true;
}

bool Edit::fit_in_place(const Branch& branch, const Node& leaf,
                        std::span<const Splice> changes) const {
  const uint64_t earliest = leaf.summary().earliest_expiry;
  size_t size = leaf.size();
  for (const Splice& change : changes) {
    const std::optional<size_t> size_if_alone = NodeBuilder::size_after(leaf, change);
    if (!size_if_alone) return false;
    size = size + *size_if_alone - leaf.size();
    if (size > nodes_.node_limit() || pages_for(size) != leaf.pages()) return false;
    if (NodeBuilder::removes_earliest(leaf, change)) return false;
    if (change.adds && earlier_expiry(earliest, change.adds->expiry) != earliest) return false;
    const bool may_merge = !change.adds && branch.root_level > 0 && size < leaf.size();
    if (may_merge && changes.size() >= leaf.count()) return false;
    if (may_merge && is_underfull(leaf, nodes_.node_limit(), leaf.size() - size)) return false;
  }
  return true;
}

void Edit::add_in_place(const Node& leaf, const Splice& change) {
  in_place_.push_back({leaf.id(), nodes_.new_version(), change});
  row_change_ += (change.adds ? 1 : 0) - (change.removes ? 1 : 0);
  if (!change.removes) return;
  const size_t size_after = NodeBuilder::size_after(leaf, change).value_or(leaf.size());
  thinned_bytes_ += leaf.size() - std::min<size_t>(leaf.size(), size_after);
}

Siblings Edit::note_thinning(const Node& leaf, Siblings written) {
  if (written.size() == 1 && written.front()->size() < leaf.size()) {
    thinned_bytes_ += leaf.size() - written.front()->size();
  }
  return written;
}

bool Edit::put_sorted(Branch& branch, std::string_view packed) {
  return put_sorted(branch, packed, /*may_stop=*/false).has_value();
}

std::optional<std::string> Edit::put_some_sorted(Branch& branch, std::string_view packed) {
  return put_sorted(branch, packed, /*may_stop=*/stops_loads_);
}

std::optional<std::string> Edit::put_sorted(Branch& branch, std::string_view packed,
                                            bool may_stop) {
  const size_t work_before = nodes_.work_bytes();
  Input input(packed);
  if (!branch.range.low.empty()) input.skip_below(branch.range.low);
  for (Path path; input.has_row_below(branch.range.high);) {
    if (may_stop && kMaxLoadWorkBytes.is_reached_by(nodes_.work_bytes() - work_before)) {
      return std::string(input.row().key);
    }
    nodes_.release_replaced();
    const Node* leaf = descend(nodes_, branch, {input.row().key}, 0, &path);
    if (leaf == nullptr) {
      ask_for_leaves(nodes_, branch, input);
      return std::nullopt;
    }
    const bool appends =
        leaf->right() == kNoNode && leaf->lower_bound(input.row().key) == leaf->count();
    Draft draft;
    interleave(*leaf, input, /*counts_own_rows=*/!is_bounded_, draft);
    // A few rows scattered among old ones say nothing of where the next will land. A long run is
    // part of a bulk load.
    const bool loads = appends || draft.count() >= 2 * leaf->count();
    install(nodes_, branch, ancestors_of_last(path),
            note_thinning(*leaf, write_nodes(nodes_, Frame::of(*leaf), draft,
                                             loads ? Fill::kTight : Fill::kEven)));
    row_change_ += static_cast<int64_t>(draft.count() - leaf->count());
  }
  return branch.range.high;
}

bool Edit::has_erased_enough() const {
  return is_bounded_ && kMaxErasureWorkBytes.is_reached_by(nodes_.work_bytes());
}

std::optional<size_t> Edit::erase_expired(Branch& branch, uint64_t now_ms, size_t limit) {
  size_t erased = 0;
  // The next try repeats all the work so far, so it must not find only one more node in memory.
  const auto ask_ahead = [&](bool with_siblings) {
    size_t leaves_wanted = kMaxExpiredLeavesAsked.clamp(limit - erased);
    ask_for_expired(nodes_, branch.root, now_ms, with_siblings, leaves_wanted);
    return std::nullopt;
  };
  for (Path path;
       erased < limit && branch.summary.has_expired_rows(now_ms) && !has_erased_enough();) {
    nodes_.release_replaced();
    if (!descend_to_expired(nodes_, branch, now_ms, path))
      return ask_ahead(/*with_siblings=*/false);
    const Node& leaf = *path.back();
    const Indexes expired = expired_rows(leaf, 0, leaf.count(), now_ms, limit - erased);
    RT_CHECK(!expired.empty());
    if (!install_shrunken(nodes_, branch, path, write_without(nodes_, leaf, expired))) {
      return ask_ahead(/*with_siblings=*/true);
    }
    erased += expired.size();
  }
  row_change_ -= static_cast<int64_t>(erased);
  return erased;
}

bool Edit::erase_expired_in_leaf(Branch& branch, std::string_view low, std::string_view high,
                                 uint64_t now_ms) {
  nodes_.release_replaced();
  Path path;
  const Node* leaf = descend(nodes_, branch, {low}, 0, &path);
  if (leaf == nullptr) return false;
  if (!leaf->summary().has_expired_rows(now_ms)) return true;
  Indexes expired =
      expired_rows(*leaf, leaf->lower_bound(low), leaf->count_below(high), now_ms, kAllRows);
  if (kept_ != nullptr) {
    const auto is_kept = [&](size_t index) { return kept_->keeps(leaf->key_at(index)); };
    expired.erase(std::ranges::remove_if(expired, is_kept).begin(), expired.end());
  }
  if (expired.empty()) return true;
  for (const size_t index : expired) {
    if (takes_notes()) {
      note({RowChange::Kind::kExpire, {.key = leaf->key_at(index)}}, leaf);
    } else if (expiry_observer_ != nullptr) {
      expiry_observer_->note_expiry(*leaf, index);
    }
  }
  row_change_ -= std::ssize(expired);
  return install_shrunken(nodes_, branch, path,
                          note_thinning(*leaf, write_without(nodes_, *leaf, expired)));
}

bool Edit::erase_range(Branch& branch, const KeyRange& range, uint64_t now_ms) {
  nodes_.release_replaced();
  size_t rows = 0;
  const auto count = [&](const Node& leaf) {
    const size_t begin = leaf.lower_bound(range.low);
    const size_t end = leaf.count_below(range.high);
    rows += end - begin;
    if (expiry_observer_ == nullptr || !leaf.summary().has_expired_rows(now_ms)) return;
    for (const size_t index : expired_rows(leaf, begin, end, now_ms, kAllRows)) {
      expiry_observer_->note_expiry(leaf, index);
    }
  };
  if (!for_each_leaf(nodes_, branch.root, range, count)) return false;
  if (observer_ != nullptr) observer_->note_erasure(nodes_, branch, range);
  if (rows == 0) return true;
  const auto list = [&](const Node& leaf) {
    const size_t end = leaf.count_below(range.high);
    for (size_t index = leaf.lower_bound(range.low); index < end && lists_changes(); ++index) {
      const bool has_ended = has_expired(leaf.expiry_at(index), now_ms);
      append_change(*change_list_, {has_ended ? RowChange::Kind::kExpire : RowChange::Kind::kDelete,
                                    {.key = leaf.key_at(index)}});
    }
  };
  if (lists_changes() && kMostListedErasures.is_exceeded_by(rows)) make_full(*change_list_);
  if (lists_changes()) for_each_leaf(nodes_, branch.root, range, list);
  row_change_ -= static_cast<int64_t>(rows);

  Path path;
  const Node& leaf = *descend(nodes_, branch, {range.low}, 0, &path);
  const size_t begin = leaf.lower_bound(range.low);
  if (leaf.count_below(range.high) - begin < rows) return drop_range(branch, range);
  Indexes erased(rows);
  std::iota(erased.begin(), erased.end(), begin);
  return install_shrunken(nodes_, branch, path,
                          note_thinning(leaf, write_without(nodes_, leaf, erased)));
}

bool Edit::drop_range(Branch& branch, const KeyRange& range) {
  const std::optional<Pieces> pieces = cut_out(branch, range);
  if (!pieces || !drop(pieces->middle)) return false;
  const std::optional<Branch> whole = rejoin({pieces->left, create(range), pieces->right});
  if (whole) branch = *whole;
  return whole.has_value();
}

std::optional<std::pair<Branch, Branch>> Edit::cut(const Branch& branch, std::string_view key) {
  return cut_branch(nodes_, branch, key);
}

std::optional<Branch> Edit::join(const Branch& left, const Branch& right) {
  return join_branches(nodes_, left, right);
}

std::optional<Pieces> Edit::cut_out(const Branch& branch, const KeyRange& range) {
  Pieces pieces{.middle = branch};
  if (range.low != branch.range.low) {
    auto parts = cut(pieces.middle, range.low);
    if (!parts) return std::nullopt;
    std::tie(pieces.left, pieces.middle) = std::move(*parts);
  }
  if (range.high != branch.range.high) {
    auto parts = cut(pieces.middle, range.high);
    if (!parts) return std::nullopt;
    std::tie(pieces.middle, pieces.right) = std::move(*parts);
  }
  return pieces;
}

std::optional<Branch> Edit::rejoin(const Pieces& pieces) {
  std::optional<Branch> whole = pieces.middle;
  if (pieces.left) whole = join(*pieces.left, *whole);
  if (whole && pieces.right) whole = join(*whole, *pieces.right);
  return whole;
}

bool Edit::drop(const Branch& branch) {
  return free_subtree(nodes_, branch.root, branch.root_level);
}

Changes Edit::finish() const {
  Changes changes = nodes_.changes();
  changes.in_place = in_place_;
  changes.row_change = row_change_;
  return changes;
}

}  // namespace roamtree::tree
