// Copies of nodes whose homes are elsewhere, found by level and key.
//
// These copies are only hints, and are never invalidated. None answers a read: that takes a mirror
// (mirror.h). Leaves are here only under the fetch policy, whose writes name their versions.
#pragma once

#include <absl/container/btree_map.h>

#include <compare>
#include <list>
#include <map>
#include <string>

#include "base/clock.h"
#include "tree/node.h"

namespace roamtree::walk {

// One level, of the top branch or of the branches below it.
struct TreeLevel {
  bool top = false;
  uint32_t level = 0;

  static TreeLevel of(const tree::Node& node);
  auto operator<=>(const TreeLevel&) const = default;
};

inline constexpr TreeLevel kLeaves{.top = false, .level = 0};

struct Copy {
  tree::NodeRef node;
  // When the copy was last known to match what its home holds.
  Instant checked;
};

class NodeCache {
 public:
  explicit NodeCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // The results of these three are valid until the next change to the cache.
  Copy* find(TreeLevel tree_level, Position at);
  // The lowest copy that covers `at`, on this tree level or one above it.
  const Copy* find_lowest(TreeLevel from, Position at);
  // The highest copy that covers `at`, on this tree level or one below it.
  const Copy* find_highest(TreeLevel from, Position at);

  // Replaces the copies that the new one overlaps, and evicts the least recently used.
  void insert(Copy copy);
  void erase(TreeLevel tree_level, Position at);
  size_t bytes() const { return bytes_; }

 private:
  using Entry = std::list<Copy>::iterator;
  using Level = absl::btree_map<std::string, Entry>;

  Copy* find_in(Level& level, Position at);
  void evict();
  void release(Entry entry);

  const size_t capacity_bytes_;
  size_t bytes_ = 0;
  std::list<Copy> newest_first_;
  std::map<TreeLevel, Level> tree_levels_;
};

}  // namespace roamtree::walk
