// Encodes nodes (docs/formats/node.md). The caller must supply keys and fences in the right order;
// nothing here checks them.
#pragma once

#include "tree/draft.h"
#include "tree/node.h"

namespace roamtree::tree {

// All of a node but its entries.
struct Frame {
  NodeId id = kNoNode;
  uint64_t version = 0;
  uint32_t level = 0;
  std::string_view low;
  std::string_view high;
  NodeId right = kNoNode;

  static Frame of(const Node& node) {
    return {node.id(), node.version(), node.level(), node.low(), node.high(), node.right()};
  }
};

// A change to one entry of a node: an insertion, a replacement or a removal.
struct Splice {
  size_t index = 0;
  bool removes = false;
  const Row* adds = nullptr;
};

class NodeBuilder {
 public:
  // `build` makes a node of the draft's entries in [begin, end), and `size` says how large that
  // node would be.
  static NodeRef build(const Frame& frame, const Draft& draft, size_t begin, size_t end);
  static size_t size(const Frame& frame, const Draft& draft, size_t begin, size_t end);

  // A copy with one change, made without decoding the other entries. Null if the new key lacks the
  // node's prefix, or if the copy would be larger than `limit`.
  static NodeRef splice(const Node& node, const Splice& change, uint64_t version, size_t limit);

 private:
  static void seal(Node& node, const Summary& summary);
};

}  // namespace roamtree::tree
