#include "walk/node_cache.h"

#include "base/bound.h"
#include "walk/continuation.h"
#include "walk/intervals.h"

namespace roamtree::walk {
namespace {

// However small the cache, a walk finds the nodes that it has just fetched.
const Bound kFewestCopies{"copies in the smallest cache", 32, /*least=*/2};
// The list's and the map's share of a copy, roughly.
constexpr size_t kOverheadBytes = 160;

std::string_view high_of(std::list<Copy>::iterator entry) { return entry->node->high(); }
size_t cost_of(const Copy& copy) { return copy.node->bytes().size() + kOverheadBytes; }

}  // namespace

Shelf Shelf::of(const tree::Node& node) {
  return {.top = group_of(node.id()) == kTopGroup, .level = node.level()};
}

Copy* NodeCache::find(Shelf shelf, Position at) {
  const auto level = shelves_.find(shelf);
  return level == shelves_.end() ? nullptr : find_in(level->second, at);
}

const Copy* NodeCache::find_lowest(Shelf from, Position at) {
  for (auto level = shelves_.lower_bound(from);
       level != shelves_.end() && level->first.top == from.top; ++level) {
    if (const Copy* copy = find_in(level->second, at)) return copy;
  }
  return nullptr;
}

const Copy* NodeCache::find_highest(Shelf from, Position at) {
  for (auto level = std::make_reverse_iterator(shelves_.upper_bound(from));
       level != shelves_.rend() && level->first.top == from.top; ++level) {
    if (const Copy* copy = find_in(level->second, at)) return copy;
  }
  return nullptr;
}

void NodeCache::insert(Copy copy) {
  const tree::Node& node = *copy.node;
  Level& level = shelves_[Shelf::of(node)];
  // Usually it is a version of a node that is here already.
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
    erase(Shelf::of(*oldest), Position{oldest->low()});
  }
}

void NodeCache::erase(Shelf shelf, Position at) {
  Level& level = shelves_[shelf];
  const auto found = find_interval(level, at, high_of);
  if (found == level.end()) return;
  release(found->second);
  level.erase(found);
}

void NodeCache::end_leases(std::string_view low, std::string_view high) {
  Level& level = shelves_[kLeaves];
  for (auto entry = first_overlapping(level, low, high_of);
       entry != level.end() && is_below(entry->first, high); ++entry) {
    entry->second->leased_until = {};
  }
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
