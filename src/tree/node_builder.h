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
  // Must not be a view into the node that is changed.
  std::optional<Row> adds;
};

class NodeBuilder {
 public:
  // `build` makes a node of the draft's entries in [begin, end), and `size` says how large that
  // node would be.
  static NodeRef build(const Frame& frame, const Draft& draft, size_t begin, size_t end);
  static size_t size(const Frame& frame, const Draft& draft, size_t begin, size_t end);

  // A splice moves the bytes of the other entries without decoding them. This gives the node's size
  // after one, or nothing if the new key lacks the node's prefix.
  static std::optional<size_t> size_after(const Node& node, const Splice& change);
  // Makes a change for which `size_after` is at most kMaxNodeBytes. It is made in place if `node`
  // is the only reference and has room, and otherwise `node` is pointed at a changed copy.
  static void splice(NodeRef& node, const Splice& change, uint64_t version);
  // Whether the change takes away the entry that is the first to expire.
  static bool removes_earliest(const Node& node, const Splice& change);

  // A copy of a leaf without the entries at these ascending indexes, made in the same way.
  static NodeRef without(const Node& leaf, std::span<const uint16_t> erased, uint64_t version);

 private:
  static Node& make_writable(NodeRef& node, size_t new_size);
  static void move_entries(Node& node, const Splice& change, size_t new_size);
};

}  // namespace roamtree::tree
