// A branch, and the ways to read one.
//
// A branch is a B-link tree over one range of keys. On every level the fences are contiguous and
// span exactly that range, and each node links to the next; the last has no link.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/keys.h"
#include "tree/node.h"

namespace roamtree::tree {

// Where the tree's code gets its nodes: a replica's pager, or an edit that is under way.
class NodeSource {
 public:
  virtual ~NodeSource() = default;
  // Null means that the node is not in memory and has begun to load: try again later. A pointer
  // stays valid until the end of the turn or the next commit.
  virtual const Node* get(NodeId id) = 0;
  // The node, if it exists and is at hand. This loads nothing, and a source may always return null.
  virtual const Node* peek(NodeId /*id*/) { return nullptr; }
  // A hint that the node will soon be asked for. It has no effect but on the processor's cache.
  virtual void expect(NodeId /*id*/) {}
  // For a caller who has other work to do meanwhile. Returns the node if that is quick, and
  // otherwise prepares for a `get` of it.
  virtual const Node* begin_get(NodeId id) { return get(id); }
  // Like `get`, for a caller who will only read the node, and at once. A source need not keep such
  // a node. It then leaves the only reference in `loan`.
  virtual const Node* borrow(NodeId id, NodeRef& /*loan*/) { return get(id); }
};

// A handle on one branch. It is a plain value; the nodes themselves are in a NodeSource.
struct Branch {
  KeyRange range;
  NodeId root = kNoNode;
  uint32_t root_level = 0;
  Summary summary;

  bool operator==(const Branch&) const = default;
};

// Nodes from the root downwards, each the parent of the next.
using Path = absl::InlinedVector<const Node*, 8>;

// Returns the node of `level` that covers `at`, or the root if `level` is above the root's. `at`
// must be in the branch. Returns null if a node is missing. `path` is set to the nodes that were
// reached, the result included.
const Node* descend(NodeSource& source, const Branch& branch, Position at, uint32_t level = 0,
                    Path* path = nullptr);

// Calls `use` with each leaf below the node `id` that overlaps the range, in order. If a node is
// missing this returns false, but carries on, so that all that can be foreseen begin to load.
bool for_each_leaf(NodeSource& source, NodeId id, const KeyRange& range,
                   absl::FunctionRef<void(const Node&)> use);

// Appends the range's rows to `packed` (rows.h), and returns how many there were. Empty if a node
// is missing.
std::optional<size_t> pack_rows(NodeSource& source, const Branch& branch, const KeyRange& range,
                                std::string& packed);

// A fence about `pages` away from `from`, which must be in the branch: to the left if `from` is the
// gap before a key, else to the right. So Position{range.low} measures from the branch's start and
// Position{range.high, true} from its end. The answer is at least the far fence of `from`'s leaf
// and at most the branch's own. Reads no leaves. Empty if a node is missing.
std::optional<std::string> key_pages_away(NodeSource& source, const Branch& branch, Position from,
                                          uint64_t pages);

// The pages from the first leaf that overlaps a range of the branch to the start of the last one.
// Reads no leaves. Empty if a node is missing.
std::optional<uint64_t> pages_across(NodeSource& source, const Branch& branch,
                                     const KeyRange& range);

// Finds the leaves, from `from` onwards, that hold rows expired by `now_ms`. Adds their fences to
// `found` until it has `limit` ranges, and begins to load them. The search stops early at an inner
// node that is missing.
void find_expired_leaves(NodeSource& source, const Branch& branch, std::string_view from,
                         uint64_t now_ms, size_t limit, std::vector<KeyRange>& found);

}  // namespace roamtree::tree
