#include "tree/in_place.h"

#include "tree/node_builder.h"

namespace roamtree::tree {

bool put_row(NodeRef& leaf, const Row& row, uint64_t version) {
  if (row.key.size() > kMaxRowKeyBytes || row.value.size() > kMaxRowValueBytes) return false;
  if (!leaf->covers({row.key})) return false;
  const size_t index = leaf->lower_bound(row.key);
  const Splice change{index, leaf->key_is(index, row.key), row};
  if (const std::optional<size_t> size = NodeBuilder::size_after(*leaf, change)) {
    if (*size > kMaxNodeBytes) return false;
    NodeBuilder::splice(leaf, change, version);
    return true;
  }

  // The key lacks the leaf's prefix, so it is new, and every entry must be encoded again.
  Draft draft;
  draft.add(*leaf, 0, index);
  draft.add(row);
  draft.add(*leaf, index, leaf->count());
  Frame frame = Frame::of(*leaf);
  frame.version = version;
  if (NodeBuilder::size(frame, draft, 0, draft.count()) > kMaxNodeBytes) return false;
  leaf = NodeBuilder::build(frame, draft, 0, draft.count());
  return true;
}

bool erase_row(NodeRef& leaf, std::string_view key, uint64_t version) {
  const size_t index = leaf->lower_bound(key);
  if (!leaf->key_is(index, key)) return false;
  NodeBuilder::splice(leaf, {.index = index, .removes = true}, version);
  return true;
}

}  // namespace roamtree::tree
