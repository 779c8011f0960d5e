// What a replica has found out about a write just before it applies it (lookahead.h).
//
// It only spares searches, and has no bearing on any result. Earlier writes of the batch may have
// changed the leaves since, so a place is believed only while its leaf has the same version.
#pragma once

#include <cstdint>
#include <string>

#include "tree/node.h"

namespace roamtree::group {

struct OwnedBranch;

struct PlaceHint {
  // A leaf that covered the key, or none.
  NodeId leaf = kNoNode;
  uint64_t version = 0;
  // The key's lower bound in it.
  size_t index = SIZE_MAX;

  bool is_exact_in(const tree::Node& node) const {
    return node.id() == leaf && node.version() == version;
  }
};

struct Foresight {
  // The branch that covers the key, or null. No write adds or removes a branch.
  const OwnedBranch* owned = nullptr;
  PlaceHint row;
  // Whether the key is at that place.
  bool has_row = false;

  // The rest is for a write with a caller's ID: the key of its record, and where that belongs in
  // the generation with this root (id_generations.h).
  std::string record_key;
  NodeId record_root = kNoNode;
  PlaceHint record;
  // Whether that leaf shows that the generation has neither the record nor a cancellation.
  bool is_unrecorded = false;
};

}  // namespace roamtree::group
