// Changes to several of a group's rows, in any of its branches, that are made all together or not
// at all. They are listed, then staged in an edit, which may find a node missing, and then
// committed.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "group/owned_branches.h"
#include "tree/edit.h"

namespace roamtree::group {

class RowEdits {
 public:
  void clear();
  // `leaf` covers the row, whose bytes must live until `stage`. No key may be given twice, and one
  // that is to be erased must be present.
  void add(OwnedBranch& owned, const tree::Node& leaf, const tree::RowChange& change) {
    first_leaf_ = changes_.empty() ? &leaf : first_leaf_;
    changes_.emplace_back(&owned, change);
  }
  // Has the range erased, as by Edit::erase_range. That comes before the changes to rows.
  void add_range(OwnedBranch& owned, const KeyRange& range, uint64_t now_ms) {
    erasures_.push_back({&owned, range, now_ms});
  }
  // Returns false if a node is missing. The edit must make no other use of these branches.
  [[nodiscard]] bool stage(tree::Edit& edit);
  // Gives the owned branches their new roots. Returns whether any has one.
  bool commit();

 private:
  struct Erasure {
    OwnedBranch* owned;
    KeyRange range;
    uint64_t now_ms;
  };

  bool stage_in_place(tree::Edit& edit);
  tree::Branch& copy_of(OwnedBranch& owned);

  std::vector<std::pair<OwnedBranch*, tree::RowChange>> changes_;
  std::vector<Erasure> erasures_;
  const tree::Node* first_leaf_ = nullptr;
  std::vector<std::pair<OwnedBranch*, tree::Branch>> copies_;
  // A row that is changed in place is read only when the edit is committed.
  std::string key_;
  std::string value_;
};

}  // namespace roamtree::group
