// Changes to several of a group's rows, in any of its branches, that are made all together or not
// at all. They are listed, then staged in an edit, which may find a node missing, and then
// committed. A leaf is changed in place unless it would split or merge, or its parent would change.
#pragma once

#include <span>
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
  // that is to be erased must be present. `guess` is as in Node::lower_bound.
  void add(OwnedBranch& owned, const tree::Node& leaf, const tree::RowChange& change,
           size_t guess = SIZE_MAX) {
    changes_.push_back({&owned, &leaf, change, guess});
  }
  // Has the range erased, as by Edit::erase_range. That comes before the changes to rows.
  void add_range(OwnedBranch& owned, const KeyRange& range, uint64_t now_ms) {
    erasures_.push_back({&owned, range, now_ms});
  }
  // The same as the only change. If the range has few rows, they are erased one by one, which
  // costs a small part of what it takes to cut a range out. False if a leaf is missing.
  [[nodiscard]] bool add_rows_of(OwnedBranch& owned, const KeyRange& range, uint64_t now_ms,
                                 tree::NodeSource& nodes);
  // Returns false if a node is missing. The edit must make no other use of these branches.
  [[nodiscard]] bool stage(tree::Edit& edit, FeatureLevel level);
  // Gives the owned branches their new roots. Returns whether any has one.
  bool commit();

 private:
  struct Erasure {
    OwnedBranch* owned;
    KeyRange range;
    uint64_t now_ms;
  };

  struct Change {
    OwnedBranch* owned;
    // Null once the change has been made by copying.
    const tree::Node* leaf;
    tree::RowChange of_row;
    size_t guess;
  };

  bool stage_in_place(tree::Edit& edit);
  void make_splices();
  bool stage_by_copying(tree::Edit& edit, std::span<Change> changes);
  tree::Branch& copy_of(OwnedBranch& owned);

  std::vector<Change> changes_;
  std::vector<Erasure> erasures_;
  std::vector<std::pair<OwnedBranch*, tree::Branch>> copies_;
  // One for each change, with its row in `row_bytes_`. A row that is changed in place is read only
  // when the edit is committed.
  std::vector<tree::Splice> splices_;
  std::string row_bytes_;
  // The keys of the rows that `add_rows_of` has found.
  std::vector<std::string> found_keys_;
};

}  // namespace roamtree::group
