#include "control/replacement_rows.h"

#include <functional>

#include "group/request_id_table.h"
#include "tree/rows.h"

namespace roamtree::control {
namespace {

KeyRanges fences_of(const tree::Node& leaf) {
  return {{std::string(leaf.low()), std::string(leaf.high())}};
}

}  // namespace

void ReplacementRows::add(const KeyRanges& keys, std::string_view packed) {
  for (tree::RowReader rows(packed); const std::optional<tree::Row> row = rows.next();) {
    if (!contains_key(keys, row->key) || contains_key(keys_, row->key)) continue;
    rows_[std::string(row->key)] = {std::string(row->value), row->expiry};
  }
  keys_ = union_of(keys_, keys);
}

std::vector<tree::Row> ReplacementRows::rows_in(const KeyRange& range) const {
  std::vector<tree::Row> rows;
  for (auto row = rows_.lower_bound(range.low); row != rows_.end() && range.contains(row->first);
       ++row) {
    rows.push_back({row->first, row->second.bytes, row->second.expiry});
  }
  return rows;
}

tree::NodeRef ReplacementRows::build_leaf(const tree::Frame& frame) const {
  // More than a node spends on its header, and on a row besides its key and its value.
  constexpr size_t kHeaderBytes = 256;
  constexpr size_t kBytesPerRow = 24;
  const KeyRange range{std::string(frame.low), std::string(frame.high)};
  if (!difference_of({range}, keys_).empty()) return {};
  tree::Draft draft;
  size_t bytes = kHeaderBytes + range.low.size() + range.high.size();
  for (const tree::Row& row : rows_in(range)) {
    bytes += row.key.size() + row.value.size() + kBytesPerRow;
    if (bytes > tree::kMaxNodeBytes) return {};
    draft.add(row);
  }
  return tree::NodeBuilder::build(frame, draft, 0, draft.count());
}

ReplacementRows find_leftover_rows(const store::DamagedStore& store,
                                   const std::set<NodeId>& old_nodes, const KeyRanges& keys,
                                   const LostLeaves& lost_leaves, uint64_t next_version) {
  if (keys.empty()) return {};
  std::multimap<uint64_t, tree::NodeRef, std::greater<>> leaves_by_version;
  const auto consider = [&](const tree::NodeRef& node) {
    if (!node || !node->is_leaf() || node->version() >= next_version) return;
    if (intersection_of(keys, fences_of(*node)).empty()) return;
    if (group::request_id_table::could_be_leaf(*node)) return;
    leaves_by_version.emplace(node->version(), node);
  };
  store.visit_unindexed(consider);
  for (const NodeId id : old_nodes) consider(store.read(id));

  ReplacementRows found;
  std::set<NodeId> used;
  KeyRanges unclaimed = keys;
  for (const auto& [id, fences] : lost_leaves) unclaimed = difference_of(unclaimed, {fences});
  for (const auto& [version, leaf] : leaves_by_version) {
    if (!used.insert(leaf->id()).second) continue;
    const KeyRanges fences = fences_of(*leaf);
    const auto lost = lost_leaves.find(leaf->id());
    const bool fits = lost == lost_leaves.end() ? difference_of(fences, unclaimed).empty()
                                                : fences == KeyRanges{lost->second};
    if (!fits) continue;
    unclaimed = difference_of(unclaimed, fences);
    std::string packed;
    tree::RowWriter(packed).add_leaf(*leaf, leaf->low(), leaf->high(), tree::Direction::kForwards);
    found.add(intersection_of(keys, fences), packed);
  }
  return found;
}

}  // namespace roamtree::control
