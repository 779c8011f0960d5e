#include "group/splice.h"

namespace roamtree::group {

std::optional<Pieces> cut_out(tree::Edit& edit, const tree::Branch& branch, const KeyRange& range) {
  Pieces pieces{.middle = branch};
  if (range.low != branch.range.low) {
    auto parts = edit.cut(pieces.middle, range.low);
    if (!parts) return std::nullopt;
    std::tie(pieces.left, pieces.middle) = std::move(*parts);
  }
  if (range.high != branch.range.high) {
    auto parts = edit.cut(pieces.middle, range.high);
    if (!parts) return std::nullopt;
    std::tie(pieces.middle, pieces.right) = std::move(*parts);
  }
  return pieces;
}

std::optional<tree::Branch> rejoin(tree::Edit& edit, const Pieces& pieces) {
  std::optional<tree::Branch> whole = pieces.middle;
  if (pieces.left) whole = edit.join(*pieces.left, *whole);
  if (whole && pieces.right) whole = edit.join(*whole, *pieces.right);
  return whole;
}

}  // namespace roamtree::group
