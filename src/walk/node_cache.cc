#include "walk/node_cache.h"

#include "base/bound.h"
#include "base/intervals.h"
#include "walk/continuation.h"

namespace roamtree::walk {
namespace {

// However small the cache, a walk finds the nodes that it has just fetched.
const Bound kFewestCopies{"copies in the smallest cache", 32, /*least=*/2};
// Roughly the memory that the list and the map spend on each copy.
constexpr size_t kOverheadBytes = 160;

std::string_view high_of(std::list<Copy>::iterator entry) { return entry->node->high(); }
size_t cost_of(const Copy& copy) { return copy.node->size() + kOverheadBytes; }

}  // namespace

TreeLevel TreeLevel::of(const tree::Node& node) {
  return {.top = group_of(node.id()) == kTopGroup, .level = node.level()};
}

Copy* NodeCache::find(TreeLevel tree_level, Position at) {
  const auto level = tree_levels_.find(tree_level);
  return level == tree_levels_.end() ? nullptr : find_in(level->second, at);
}

const Copy* NodeCache::find_lowest(TreeLevel from, Position at) {
  for (auto level = tree_levels_.lower_bound(from);
       level != tree_levels_.end() && level->first.top == from.top; ++level) {
    if (const Copy* copy = find_in(level->second, at)) return copy;
  }
  return nullptr;
}

const Copy* NodeCache::find_highest(TreeLevel from, Position at) {
  for (auto level = std::make_reverse_iterator(tree_levels_.upper_bound(from));
       level != tree_levels_.rend() && level->first.top == from.top; ++level) {
    if (const Copy* copy = find_in(level->second, at)) return copy;
  }
  return nullptr;
}

void NodeCache::insert(Copy copy) {
  const tree::Node& node = *copy.node;
  Level& level = tree_levels_[TreeLevel::of(node)];
  // Usually the copy is a new version of a node that is here already.
  if (const auto same = find_interval(level, Position{node.low()}, high_of);
      same != level.end() && same->first == node.low() && high_of(same->second) == node.high()) {
    bytes_ += cost_of(copy) - cost_of(*same->second);
    *same->second = std::move(copy);
    newest_first_.splice(newest_first_.begin(), newest_first_, same->second);
    return evict();
  }
  erase_overlapping(level, node.low(), node.high(), high_of, [&](Entry old) { release(old); });
  bytes_ += cost_of(copy);
  newest_first_.push_front(std::move(copy));
  level.emplace(std::string(node.low()), newest_first_.begin());
  evict();
}

void NodeCache::evict() {
  while (bytes_ > capacity_bytes_ && kFewestCopies.is_exceeded_by(newest_first_.size())) {
    const tree::NodeRef oldest = newest_first_.back().node;
    erase(TreeLevel::of(*oldest), Position{oldest->low()});
  }
}

void NodeCache::erase(TreeLevel tree_level, Position at) {
  Level& level = tree_levels_[tree_level];
  const auto found = find_interval(level, at, high_of);
  if (found == level.end()) return;
  release(found->second);
  level.erase(found);
}

Copy* NodeCache::find_in(Level& level, Position at) {
  const auto found = find_interval(level, at, high_of);
  if (found == level.end()) return nullptr;
  newest_first_.splice(newest_first_.begin(), newest_first_, found->second);
  return &*found->second;
}

void NodeCache::release(Entry entry) {
  bytes_ -= cost_of(*entry);
  newest_first_.erase(entry);
}

}  // namespace roamtree::walk
