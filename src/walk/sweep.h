// What a scan takes from one leaf, whichever way it is spelled and wherever it runs.
#pragma once

#include <algorithm>
#include <optional>

#include "base/keys.h"
#include "base/probes.h"
#include "tree/rows.h"

namespace roamtree::walk {

// The rest of a scan. It owns none of its bytes.
struct Sweep {
  // It goes left if this is the gap before a key.
  Position at;
  // These two are as in pb::Scan.
  std::string_view bound;
  uint64_t limit = 0;

  // How far it can get in the leaf that covers its position.
  std::string_view edge_in(const tree::Node& leaf) const {
    return at.before ? std::max(leaf.low(), bound) : lower_high(leaf.high(), bound);
  }

  // Adds its rows of that leaf, and returns how many. `index` is the lower bound of its key there,
  // if that is known.
  size_t take_rows(const tree::Node& leaf, std::optional<size_t> index,
                   tree::RowWriter& rows) const {
    const size_t before = rows.count();
    const size_t most = limit == 0 ? tree::kAllRows : limit;
    if (planted(Bug::kSkipNewSiblingInScan) && before > 0 && leaf.right() != kNoNode &&
        leaf.id() > leaf.right()) {
      // Takes nothing.
    } else if (at.before) {
      rows.add_leaf(leaf, edge_in(leaf), at.key, tree::Direction::kBackwards, most);
    } else {
      rows.add_leaf(leaf, index ? *index : leaf.lower_bound(at.key), edge_in(leaf),
                    tree::Direction::kForwards, most);
    }
    return rows.count() - before;
  }

  // Takes those rows, and moves past the leaf. Returns false if that ends the scan.
  bool cross(const tree::Node& leaf, std::optional<size_t> index, tree::RowWriter& rows) {
    const size_t taken = take_rows(leaf, index, rows);
    at.key = edge_in(leaf);
    return (limit == 0 || (limit -= taken) != 0) && at.key != bound;
  }
};

}  // namespace roamtree::walk
