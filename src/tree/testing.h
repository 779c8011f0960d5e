// What the tree's tests and benchmarks share.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/random.h"
#include "tree/edit.h"
#include "tree/memory_nodes.h"
#include "tree/rows.h"

namespace roamtree::tree {

// Two big-endian numbers, like an event and a seat.
inline std::string pair_key(uint64_t first, uint64_t second) {
  std::string key(16, '\0');
  put_fixed(put_fixed(key.data(), __builtin_bswap64(first)), __builtin_bswap64(second));
  return key;
}

// The key of the nth row when every other seat of every event is held.
inline std::string held_seat(uint64_t n) { return pair_key(n / 32768, n % 32768 * 2); }

inline constexpr std::string_view kSmallValue = "twenty bytes of data";

inline std::string pack_held_seats(uint64_t begin, uint64_t end) {
  std::string packed;
  RowWriter writer(packed);
  for (uint64_t n = begin; n < end; ++n) writer.add({held_seat(n), kSmallValue});
  return packed;
}

// A source in which the inner nodes are in memory and every leaf is missing.
class NoLeaves : public NodeSource {
 public:
  explicit NoLeaves(NodeSource& all) : all_(all) {}
  const Node* get(NodeId id) override {
    if (id == spared || !all_.get(id)->is_leaf()) return all_.get(id);
    asked.insert(id);
    return nullptr;
  }
  std::set<NodeId> asked;
  // One leaf that is in memory all the same.
  NodeId spared = kNoNode;

 private:
  NodeSource& all_;
};

// One branch over every key, with an edit for each change.
struct TestTree {
  explicit TestTree(size_t limit = kDefaultNodeLimitBytes) : node_limit(limit) {
    change([&](Edit& edit) {
      branch = edit.create({});
      return true;
    });
  }

  template <typename Operation>
  Changes change(Operation operation) {
    Edit edit(nodes, nodes.counters(), node_limit);
    RT_CHECK(operation(edit));
    Changes changes = edit.finish();
    nodes.commit(changes);
    return changes;
  }
  Changes put(const Row& row) {
    return change([&](Edit& edit) { return edit.put(branch, row); });
  }
  Changes erase(std::string_view key) {
    return change([&](Edit& edit) { return edit.erase(branch, key); });
  }
  Changes load(std::string_view packed) {
    return change([&](Edit& edit) { return edit.put_sorted(branch, packed); });
  }
  void cut_and_join(std::string_view key) {
    change([&](Edit& edit) {
      const auto [left, right] = edit.cut(branch, key).value();
      branch = edit.join(left, right).value();
      return true;
    });
  }

  // Keys by time and client, each arriving up to `lateness` rows after its turn.
  void append(uint64_t rows, uint64_t lateness, std::string_view value = kSmallValue) {
    Random random(1);
    for (uint64_t n = 0; n < rows; ++n) {
      const uint64_t time = (lateness + n - random.below(lateness + 1)) * 1000;
      put({pair_key(time, random.below(400)), value});
    }
  }
  void put_at_random(uint64_t rows) {
    Random random(1);
    for (uint64_t n = 0; n < rows; ++n) put({held_seat(random.below(rows * 16)), kSmallValue});
  }

  // The nodes of one level, by their right links.
  std::vector<const Node*> level(uint32_t number) {
    std::vector<const Node*> row = {descend(nodes, branch, {branch.range.low}, number)};
    while (row.back()->right() != kNoNode) row.push_back(nodes.get(row.back()->right()));
    return row;
  }
  // The leaves' mean size, as a share of the limit.
  double fill() {
    const std::vector<const Node*> leaves = level(0);
    double bytes = 0;
    for (const Node* leaf : leaves) bytes += static_cast<double>(leaf->size());
    return bytes / static_cast<double>(leaves.size() * node_limit);
  }

  size_t node_limit;
  MemoryNodes nodes;
  Branch branch;
};

}  // namespace roamtree::tree
