// What a read does at a leaf, to answer a caller that is elsewhere.
#pragma once

#include <absl/functional/function_ref.h>

#include "proto/walk.pb.h"
#include "tree/node.h"
#include "tree/rows.h"

namespace roamtree::walk {

// A copy that its home has vouched for since the read began, or null.
using LeafAt = absl::FunctionRef<const tree::Node*(Position)>;

void look_up(const tree::Node& leaf, std::string_view key, pb::Reply& reply);
void advise(const tree::Node& leaf, float writes_per_s, pb::Advice& advice);

// One chunk of a scan, gathered from neighbouring leaves.
class Sweep {
 public:
  // Begins an empty chunk at the continuation's position.
  Sweep(pb::Continuation& continuation, pb::Chunk& chunk);

  // Takes the rows of the leaf that covers the continuation's position, and moves the continuation
  // past it. Returns false if that ends the scan.
  bool cross(const tree::Node& leaf);

 private:
  pb::Continuation& continuation_;
  pb::Chunk& chunk_;
  tree::RowWriter rows_;
};

}  // namespace roamtree::walk
