#include "control/unrecorded_leaves.h"

#include <gtest/gtest.h>

#include "tree/node_builder.h"

namespace roamtree::control {
namespace {

constexpr NodeId kLeaf{7};

tree::NodeRef leaf_of(uint64_t version) {
  tree::Draft draft;
  draft.add({"seat", "free"});
  return tree::NodeBuilder::build({.id = kLeaf, .version = version, .low = "s", .high = "t"}, draft,
                                  0, 1);
}

struct TwoCheckpoints final : store::DamagedStore {
  std::vector<NodeId> ids() const override { return {kLeaf}; }
  tree::NodeRef read(NodeId /*id*/) const override { return leaf_of(5); }
  std::vector<NodeId> unrecorded_ids() const override { return {kLeaf}; }
  tree::NodeRef read_unrecorded(NodeId /*id*/) const override { return leaf_of(last_version); }

  uint64_t last_version = 0;
};

TEST(UnrecordedLeaves, LeaveOutOneThatIsOlderThanInTheCheckpointBefore) {
  TwoCheckpoints store;
  for (const uint64_t version : {4, 5, 6}) {
    store.last_version = version;
    EXPECT_EQ(UnrecordedLeaves(store).keys().empty(), version == 4) << version;
  }
}

}  // namespace
}  // namespace roamtree::control
