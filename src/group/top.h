// Reading and changing the top branch, which group 0 holds. Its rows are routes: they say which
// group owns which keys (routing/routes.h).
#pragma once

#include <optional>
#include <vector>

#include "base/features.h"
#include "proto/walk.pb.h"
#include "routing/routes.h"
#include "tree/edit.h"

namespace roamtree::group::top {

// A top branch in which the first group owns every key.
tree::Branch create(tree::Edit& edit);

routing::Owner owner_at(const tree::Node& leaf, Position at);
// Those of all the routes that overlap a range. Nothing if a node is missing.
std::optional<std::vector<routing::Owner>> owners_of(tree::NodeSource& nodes,
                                                     const tree::Branch& top,
                                                     const KeyRange& range);
// Nothing if a node is missing.
std::optional<routing::Routes> all_routes(tree::NodeSource& nodes, const tree::Branch& top);

// Records a route for those of its keys that have no route of a higher or equal epoch yet. So
// routes may arrive late, twice or out of order. Returns false if a node is missing.
[[nodiscard]] bool record(tree::Edit& edit, tree::Branch& top, const pb::Route& route,
                          FeatureLevel level);

}  // namespace roamtree::group::top
