// Finds what is left of a damaged page file. It never changes the file.
//
// Everything that leads to a node is stored twice. Each meta has a copy among the items, and each
// root a second chain. The node table and the map of segments each say which nodes are live. So one
// lost page costs only the nodes that lie in it, and an old version of a node is never taken for
// the last.
#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "store/node_store.h"
#include "store/pages/item.h"

namespace roamtree::store::pages {

// The members are as in DamagedStore (store/quarantine.h).
struct Remains {
  using Places = absl::btree_map<NodeId, Place>;

  std::optional<Checkpoint> checkpoint;
  Places nodes;
  Places unrecorded;
  bool nodes_add_up = false;
  bool may_hold_old_nodes = false;
  // Nothing says which nodes the last commit used.
  bool has_lost_last_map = false;
};

// Returns nothing if no part of the file shows that it is a page file. Unless a meta page does, or
// `may_search` is false, all of it is read to find out.
std::optional<Remains> salvage(const File& file, bool may_search);

// Visits every item that has a sound header, of whatever commit.
void visit_all_items(const File& file, absl::FunctionRef<void(const Item&)> visit);

}  // namespace roamtree::store::pages
