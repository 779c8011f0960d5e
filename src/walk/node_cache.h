// Copies of nodes whose homes are elsewhere, found by level and key.
//
// An inner copy is only a hint, and is never invalidated. A leaf answers nothing unless its home
// vouches for it, in answer to a check or with a lease.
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
  // When this was last known to be what its home holds.
  Instant checked;
  // Until then it is what its home holds.
  Instant leased_until{};
  // Those that its home has not been told of.
  uint32_t leased_reads = 0;
};

class NodeCache {
 public:
  explicit NodeCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Results last until the next change to the cache.
  Copy* find(TreeLevel tree_level, Position at);
  // The lowest copy that covers `at`, on this tree level or one above it.
  const Copy* find_lowest(TreeLevel from, Position at);
  // The highest, on this tree level or one below it.
  const Copy* find_highest(TreeLevel from, Position at);

  // Replaces the copies that it overlaps, and evicts those least recently used.
  void insert(Copy copy);
  void erase(TreeLevel tree_level, Position at);
  void end_leases(std::string_view low, std::string_view high);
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
