// Copies of nodes whose homes are elsewhere, found by level and key.
//
// A copy of an inner node is only a hint, and is never invalidated. A copy of a leaf answers
// nothing unless its home confirms it, in answer to a check or with a lease.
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
  // Until this time, the home has promised that the copy is current.
  Instant leased_until{};
  // Reads made under the lease, which the home has not yet been told of.
  uint32_t leased_reads = 0;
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
