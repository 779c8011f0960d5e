#include "replica/quarantined_replicas.h"

#include <gtest/gtest.h>

namespace roamtree::replica {
namespace {

struct PartedStore : store::DamagedStore {
  std::vector<NodeId> ids() const override { return {}; }
  tree::NodeRef read(NodeId /*id*/) const override { return {}; }
  std::vector<NodeId> unrecorded_ids() const override { return {}; }
  tree::NodeRef read_unrecorded(NodeId /*id*/) const override { return {}; }
};

// The store's checkpoint is at entry 5 of term 2. Each note has one entry, after its position.
size_t entries_read_with(const std::vector<raft::LogPosition>& notes) {
  const Checkpoint checkpoint{
      .raft = {.last = {raft::Term{2}, raft::Index{5}}, .membership = {.voters = {PeerId{1}}}},
      .machine = "state",
      .cluster = 1,
      .group = kFirstGroup};
  auto parted = std::make_unique<PartedStore>();
  parted->checkpoint = store::Checkpoint{.blob = checkpoint.blob()};
  for (const raft::LogPosition before : notes) {
    ReplayedLog log;
    log.before_entries = before;
    log.entries.push_back({.term = before.term, .data = "sale"});
    parted->possible_notes.push_back(log.encode());
  }
  return QuarantinedData::read(std::move(parted), kFirstGroup, /*cluster=*/1).entries.size();
}

TEST(QuarantinedData, APartedStoreTakesTheOneNoteThatContinuesItsCheckpoint) {
  const raft::LogPosition own{raft::Term{2}, raft::Index{5}};
  const raft::LogPosition later{raft::Term{2}, raft::Index{9}};
  const raft::LogPosition other_history{raft::Term{3}, raft::Index{5}};
  EXPECT_EQ(entries_read_with({later, own, other_history}), 1);
  EXPECT_EQ(entries_read_with({later, other_history}), 0);
  EXPECT_EQ(entries_read_with({own, own}), 0);
}

}  // namespace
}  // namespace roamtree::replica
