// The top branch, whose rows are routes (routing/routes.h).
#pragma once

#include <optional>

#include "proto/walk.pb.h"
#include "routing/routes.h"
#include "tree/edit.h"

namespace roamtree::group::top {

// A top branch in which the first group owns every key.
tree::Branch create(tree::Edit& edit);

routing::Owner owner_at(const tree::Node& leaf, Position at);

// Gives the route those of its keys for which it has the highest epoch, so that routes may come
// late, twice or out of order. False if a node is missing.
[[nodiscard]] bool record(tree::Edit& edit, tree::Branch& top, const pb::Route& route);

}  // namespace roamtree::group::top
