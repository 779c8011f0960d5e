#include "tree/branch.h"

#include "base/check.h"
#include "tree/rows.h"

namespace roamtree::tree {
namespace {

// The pages [begin, end) of one leaf. A branch's pages are numbered from the left, with each inner
// node's before its children's.
struct PageSpan {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// `path` ends at the leaf's parent.
PageSpan pages_of_leaf(const Path& path, Position at) {
  PageSpan span;
  for (const Node* node : path) {
    const size_t child = node->child_index(at);
    span.begin += node->pages();
    for (size_t index = 0; index < child; ++index) span.begin += node->child_summary(index).pages;
    span.end = span.begin + node->child_summary(child).pages;
  }
  return span;
}

// The fences of the leaf that holds a page, or of the nearest one.
std::optional<KeyRange> leaf_at_page(NodeSource& source, const Node* node, uint64_t page) {
  while (node != nullptr) {
    page -= std::min(page, node->pages());
    size_t child = 0;
    while (child + 1 < node->count() && page >= node->child_summary(child).pages) {
      page -= node->child_summary(child++).pages;
    }
    if (node->level() == 1) return node->child_at(child).range;
    node = source.get(node->child_id(child));
  }
  return std::nullopt;
}

// False if it met an inner node that is missing.
bool find_expired_below(NodeSource& source, NodeId id, std::string_view from, uint64_t now_ms,
                        size_t limit, std::vector<KeyRange>& found) {
  const Node* node = source.get(id);
  if (node == nullptr) return false;
  const size_t first = node->covers({from}) ? node->child_index({from}) : 0;
  for (size_t child = first; child < node->count() && found.size() < limit; ++child) {
    if (!node->child_summary(child).has_expired_rows(now_ms)) continue;
    if (node->level() == 1) {
      source.get(node->child_id(child));
      found.push_back(node->child_at(child).range);
    } else if (!find_expired_below(source, node->child_id(child), from, now_ms, limit, found)) {
      return false;
    }
  }
  return true;
}

}  // namespace

const Node* descend(NodeSource& source, const Branch& branch, Position at, uint32_t level,
                    Path* path) {
  RT_CHECK(branch.range.contains(at));
  if (path != nullptr) path->clear();
  const Node* node = source.get(branch.root);
  while (node != nullptr) {
    node->prefetch();
    if (path != nullptr) path->push_back(node);
    if (node->level() <= level) break;
    node = source.get(node->child_id(node->child_index(at)));
  }
  return node;
}

bool for_each_leaf(NodeSource& source, NodeId id, const KeyRange& range,
                   absl::FunctionRef<void(const Node&)> use) {
  const Node* node = source.get(id);
  if (node == nullptr) return false;
  if (node->is_leaf()) {
    use(*node);
    return true;
  }
  bool complete = true;
  const size_t end = node->count_below(range.high);
  for (size_t child = node->floor({range.low}).value_or(0); child < end; ++child) {
    complete &= for_each_leaf(source, node->child_id(child), range, use);
  }
  return complete;
}

std::optional<size_t> pack_rows(NodeSource& source, const Branch& branch, const KeyRange& range,
                                std::string& packed) {
  RowWriter rows(packed, RowWriter::Origins::kKept);
  const bool is_complete = for_each_leaf(source, branch.root, range, [&](const Node& leaf) {
    rows.add_leaf(leaf, range.low, range.high, Direction::kForwards);
  });
  return is_complete ? std::optional(rows.count()) : std::nullopt;
}

std::optional<std::string> key_pages_away(NodeSource& source, const Branch& branch, Position from,
                                          uint64_t pages) {
  if (branch.root_level == 0) return from.before ? branch.range.low : branch.range.high;
  Path path;
  if (descend(source, branch, from, 1, &path) == nullptr) return std::nullopt;
  const PageSpan start = pages_of_leaf(path, from);
  pages = std::clamp<uint64_t>(pages, 1, branch.summary.pages);
  const uint64_t page =
      from.before ? start.end - std::min(start.end, pages) : start.begin + pages - 1;
  const std::optional<KeyRange> leaf = leaf_at_page(source, path.front(), page);
  if (!leaf) return std::nullopt;
  return from.before ? leaf->low : leaf->high;
}

std::optional<uint64_t> pages_across(NodeSource& source, const Branch& branch,
                                     const KeyRange& range) {
  if (branch.root_level == 0 || !is_below(range.low, range.high)) return 0;
  const Position first{range.low};
  const Position last{range.high, true};
  Path to_first;
  Path to_last;
  const bool has_first = descend(source, branch, first, 1, &to_first) != nullptr;
  if (descend(source, branch, last, 1, &to_last) == nullptr || !has_first) return std::nullopt;
  return pages_of_leaf(to_last, last).begin - pages_of_leaf(to_first, first).begin;
}

void find_expired_leaves(NodeSource& source, const Branch& branch, std::string_view from,
                         uint64_t now_ms, size_t limit, std::vector<KeyRange>& found) {
  if (found.size() >= limit || !branch.summary.has_expired_rows(now_ms)) return;
  if (!is_below(from, branch.range.high)) return;
  if (branch.root_level == 0) return found.push_back(branch.range);
  find_expired_below(source, branch.root, from, now_ms, limit, found);
}

}  // namespace roamtree::tree
