#include "group/row_edits.h"

#include "base/work.h"

namespace roamtree::group {

void RowEdits::clear() {
  changes_.clear();
  erasures_.clear();
  copies_.clear();
}

bool RowEdits::stage(tree::Edit& edit) {
  for (const auto& [owned, range, now_ms] : erasures_) {
    if (!edit.erase_range(copy_of(*owned), range, now_ms)) return false;
  }
  note_work(Work::kLeafChange, changes_.size());
  for (const auto& [owned, change] : changes_) edit.note(change);
  if (changes_.size() == 1 && erasures_.empty() && stage_in_place(edit)) return true;
  for (const auto& [owned, change] : changes_) {
    tree::Branch& branch = copy_of(*owned);
    const bool is_put = change.kind == tree::RowChange::Kind::kPut;
    if (!(is_put ? edit.put(branch, change.row) : edit.erase(branch, change.row.key))) return false;
  }
  return true;
}

bool RowEdits::stage_in_place(tree::Edit& edit) {
  const auto& [owned, change] = changes_.front();
  const tree::Node& leaf = *first_leaf_;
  tree::Splice splice{.index = leaf.lower_bound(change.row.key)};
  splice.removes = leaf.key_is(splice.index, change.row.key);
  if (change.kind == tree::RowChange::Kind::kPut) {
    key_ = change.row.key;
    value_ = change.row.value;
    splice.adds = {key_, value_, change.row.expiry};
  }
  return edit.change_in_place(owned->branch, leaf, splice);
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
