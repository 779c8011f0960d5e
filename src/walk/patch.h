// A patch is the few rows by which two versions of a leaf differ. It spares the answer to a version
// check from carrying the whole leaf.
//
// A patched copy has exactly the bytes that the home holds: the patch carries their checksum, and a
// copy that does not match it is thrown away.
#pragma once

#include <optional>

#include "proto/walk.pb.h"
#include "tree/node.h"

namespace roamtree::walk {

// Returns nothing if the leaves differ in more than a few rows, or in anything but rows.
std::optional<pb::Patch> make_patch(const tree::Node& older, const tree::Node& newer);
// Safe on any input. Returns null unless the patch was made from this leaf.
tree::NodeRef apply_patch(const tree::Node& older, const pb::Patch& patch);

}  // namespace roamtree::walk
