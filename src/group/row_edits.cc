#include "group/row_edits.h"

#include <algorithm>

#include "base/bound.h"
#include "base/check.h"

namespace roamtree::group {
namespace {

const Bound kMostRowsErasedSingly{"rows of a take that are erased one by one", 32, /*least=*/0};

}  // namespace

void RowEdits::clear() {
  changes_.clear();
  erasures_.clear();
  copies_.clear();
}

bool RowEdits::add_rows_of(OwnedBranch& owned, const KeyRange& range, uint64_t now_ms,
                           tree::NodeSource& nodes) {
  RT_CHECK(changes_.empty());
  size_t rows = 0;
  found_keys_.resize(kMostRowsErasedSingly.value());
  const auto add_rows = [&](const tree::Node& leaf) {
    using enum tree::RowChange::Kind;
    const size_t end = leaf.count_below(range.high);
    for (size_t index = leaf.lower_bound(range.low); index < end; index++) {
      if (kMostRowsErasedSingly.is_exceeded_by(++rows)) return;
      const tree::Node::Entry entry = leaf.entry_at(index);
      const std::string& key = found_keys_[rows - 1].assign(leaf.prefix()).append(entry.suffix);
      add(owned, leaf, {tree::has_expired(entry.expiry, now_ms) ? kExpire : kDelete, {.key = key}});
    }
  };
  if (!tree::for_each_leaf(nodes, owned.branch.root, range, add_rows)) return false;
  if (rows == changes_.size()) return true;
  changes_.clear();
  add_range(owned, range, now_ms);
  return true;
}

bool RowEdits::stage(tree::Edit& edit, FeatureLevel level) {
  for (const auto& [owned, range, now_ms] : erasures_) {
    if (!edit.erase_range(copy_of(*owned), range, now_ms)) return false;
  }
  for (const Change& change : changes_) edit.note(change.of_row, change.leaf);
  const bool may_be_in_place =
      erasures_.empty() && (changes_.size() == 1 || level >= kStepsInPlace);
  return may_be_in_place ? stage_in_place(edit) : stage_by_copying(edit, changes_);
}

bool RowEdits::stage_in_place(tree::Edit& edit) {
  std::ranges::sort(changes_, std::greater{},
                    [](const Change& change) { return change.of_row.row.key; });
  make_splices();
  for (size_t first = 0, count = 0; first < changes_.size(); first += count) {
    const Change& change = changes_[first];
    count = 1;
    while (first + count < changes_.size() && changes_[first + count].leaf == change.leaf) count++;
    if (!edit.fit_in_place(change.owned->branch, *change.leaf,
                           std::span(splices_).subspan(first, count)) &&
        !stage_by_copying(edit, std::span(changes_).subspan(first, count))) {
      return false;
    }
  }
  // A split or a merge may have rewritten the leaves beside it. A descent that finds a node missing
  // must not decide anything, since replicas have different nodes in memory.
  for (const Change& change : std::span(changes_).first(copies_.empty() ? 0 : changes_.size())) {
    if (change.leaf == nullptr) continue;
    const tree::Node* leaf = tree::descend(edit, copy_of(*change.owned), {change.of_row.row.key});
    if (leaf != change.leaf) return leaf != nullptr && stage_by_copying(edit, changes_);
  }
  for (size_t index = 0; index < changes_.size(); index++) {
    if (changes_[index].leaf != nullptr) edit.add_in_place(*changes_[index].leaf, splices_[index]);
  }
  return true;
}

void RowEdits::make_splices() {
  row_bytes_.clear();
  for (const Change& change : changes_) {
    row_bytes_.append(change.of_row.row.key).append(change.of_row.row.value);
  }
  splices_.clear();
  std::string_view bytes = row_bytes_;
  const tree::Node* last_leaf = nullptr;
  for (const auto& [owned, leaf, of_row, guess] : changes_) {
    const tree::Row& row = of_row.row;
    // Neighbours that are inserted together have the same place.
    const bool follows = std::exchange(last_leaf, leaf) == leaf && guess == SIZE_MAX;
    const size_t index = leaf->lower_bound(row.key, follows ? splices_.back().index : guess);
    tree::Splice& splice = splices_.emplace_back();
    splice.index = index;
    splice.removes = leaf->key_is(splice.index, row.key);
    if (of_row.kind == tree::RowChange::Kind::kPut) {
      splice.adds = {bytes.substr(0, row.key.size()),
                     bytes.substr(row.key.size(), row.value.size()), row.expiry, row.origin};
    }
    bytes.remove_prefix(row.key.size() + row.value.size());
  }
}

bool RowEdits::stage_by_copying(tree::Edit& edit, std::span<Change> changes) {
  for (auto& [owned, leaf, of_row, guess] : changes) {
    if (std::exchange(leaf, nullptr) == nullptr) continue;
    tree::Branch& branch = copy_of(*owned);
    const bool is_put = of_row.kind == tree::RowChange::Kind::kPut;
    if (!(is_put ? edit.put(branch, of_row.row) : edit.erase(branch, of_row.row.key))) return false;
  }
  return true;
}

tree::Branch& RowEdits::copy_of(OwnedBranch& owned) {
  for (auto& [original, copy] : copies_) {
    if (original == &owned) return copy;
  }
  return copies_.emplace_back(&owned, owned.branch).second;
}

bool RowEdits::commit() {
  for (auto& [original, copy] : copies_) original->branch = std::move(copy);
  return !copies_.empty();
}

}  // namespace roamtree::group
