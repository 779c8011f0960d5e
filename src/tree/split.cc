#include "tree/split.h"

#include "base/probes.h"

namespace roamtree::tree {
namespace {

// Leaves room for a few late rows, which would otherwise split a leaf that was just packed.
constexpr size_t kTightPercent = 96;
// Topping up a leaf that is fuller than this is not worth rewriting two.
constexpr size_t kTightEnoughPercent = 92;
// Far below the half that a split leaves, so that a node does not split and merge by turns.
constexpr size_t kUnderfullPercent = 25;

size_t fewest_entries(uint32_t level) { return level == 0 ? 1 : 2; }

// Binary search for the least number in [begin, end) that passes `test`, or `end`. Fences vary in
// length, so a node's size does not quite grow with every entry. The search therefore promises only
// that the number before the answer fails the test, or is outside the range.
template <typename Test>
size_t bisect(size_t begin, size_t end, Test test) {
  while (begin < end) {
    const size_t middle = (begin + end) / 2;
    if (test(middle)) {
      end = middle;
    } else {
      begin = middle + 1;
    }
  }
  return begin;
}

struct Splitter {
  const Frame& frame;
  const Draft& draft;
  size_t limit;
  absl::InlinedVector<size_t, 2> points;

  size_t size(size_t begin, size_t end) const {
    return NodeBuilder::size(part_of(frame, draft, begin, end), draft, begin, end);
  }

  bool is_one_node(size_t begin, size_t end) const {
    return end - begin < 2 * fewest_entries(frame.level) || size(begin, end) <= limit;
  }

  // Balances compressed sizes, so one key that spoils a long prefix is split off nearly alone.
  void split_evenly(size_t begin, size_t end) {
    if (is_one_node(begin, end)) return points.push_back(end);
    const size_t fewest = fewest_entries(frame.level);
    const size_t middle = bisect(begin + fewest, end - fewest,
                                 [&](size_t at) { return size(begin, at) >= size(at, end); });
    split_evenly(begin, middle);
    split_evenly(middle, end);
  }

  void split_tightly(size_t begin, size_t end) {
    const size_t target = limit * kTightPercent / 100;
    while (!is_one_node(begin, end)) {
      begin = bisect(begin + 2, end, [&](size_t at) { return size(begin, at) > target; }) - 1;
      points.push_back(begin);
    }
    points.push_back(end);
  }
};

}  // namespace

Frame part_of(const Frame& whole, const Draft& draft, size_t begin, size_t end) {
  Frame part = whole;
  if (begin > 0) part.low = draft[begin].key;
  if (end < draft.count()) part.high = draft[end].key;
  return part;
}

absl::InlinedVector<size_t, 2> split_points(const Frame& frame, const Draft& draft, size_t limit,
                                            Fill fill) {
  Splitter splitter{frame, draft, limit};
  if (fill == Fill::kTight) {
    splitter.split_tightly(0, draft.count());
  } else {
    splitter.split_evenly(0, draft.count());
  }
  if (splitter.points.size() > 1 && frame.level > 0) RT_REACHED("tree: an inner node split");
  return std::move(splitter.points);
}

bool is_degenerate(const Node& node) { return node.count() < fewest_entries(node.level()); }

bool is_underfull(const Node& node, size_t limit, size_t lost_bytes) {
  const size_t used = node.entry_bytes(0, node.count());
  const size_t room = limit - std::min(limit, node.size() - used);
  const size_t count = node.count() - (lost_bytes > 0 ? 1 : 0);
  return count < fewest_entries(node.level()) ||
         (used - lost_bytes) * 100 < room * kUnderfullPercent;
}

bool is_tight(const Node& leaf, size_t limit) {
  return leaf.size() * 100 >= limit * kTightEnoughPercent;
}

}  // namespace roamtree::tree
