// Finds the places of several keys at once.
//
// One descent waits for memory about ten times in a row. These take their steps in turn, and each
// asks for the memory of its next step first, so all of them wait together. Those that need a node
// which is not in memory are finished last, when the source has had time to find where it lies.
#pragma once

#include <span>
#include <string_view>

#include "tree/branch.h"

namespace roamtree::tree {

// Where a key is, or would be: its leaf, and the first entry there that is not less. It is valid
// for as long as a pointer from a NodeSource is.
struct Place {
  // Null if the place is not known.
  const Node* leaf = nullptr;
  size_t index = 0;
};

struct Descent {
  // Null to leave this one out.
  NodeSource* source = nullptr;
  // Of a branch that holds the key. It may also be any leaf, which is then searched alone.
  NodeId root = kNoNode;
  std::string_view key;
  // How many rows will be read from there.
  size_t rows = 1;
  // Whether the leaf is needed no longer than this object lasts, as by a read.
  bool may_borrow = false;
  // The result. It stays unknown if a node must be loaded first. That is then `missing`, and its
  // load has begun.
  Place place;
  NodeId missing = kNoNode;
  // The leaf, if the source has not kept it.
  NodeRef loan;
};

// About as many as a core can wait for at once.
inline constexpr size_t kMostDescents = 16;

void locate(std::span<Descent> descents);
// The same for one key.
Place locate(NodeSource& source, const Branch& branch, std::string_view key);

}  // namespace roamtree::tree
