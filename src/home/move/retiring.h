// The homes' part in retiring a group, whose whole story is in balance/retirement.h.
#pragma once

#include <optional>

#include "group/group.h"

namespace roamtree::home {

// Whether the group should take no more keys. The directory may be of any age: `Close` is safe
// whenever it takes effect.
bool is_retiring(const group::Group& group, const pb::Directory& directory);
bool should_close(const group::Group& group, const pb::Directory& directory);

// What group 0 can tell of a move, from one state of its directory and its top branch. Nothing if
// the target is not retired there, if a rescue is to settle the move, or if a node is missing.
std::optional<pb::MoveFate::Kind> fate_of(const pb::MoveFate& move, const group::Group& top,
                                          tree::NodeSource& nodes);

}  // namespace roamtree::home
