#include "replica/checkpoint.h"

#include <gtest/gtest.h>

namespace roamtree::replica {
namespace {

store::Status::Code parse(Checkpoint checkpoint, FeatureLevel level) {
  checkpoint.raft.membership.voters = {PeerId{1}, PeerId{3}, PeerId{5}};
  return Checkpoint::parse({.blob = checkpoint.blob(level)}).status.code;
}

TEST(Checkpoint, WithoutItsMachinesStateIsDamagedAndNotANewGroups) {
  EXPECT_EQ(parse({.machine = "state"}, kNewestFeatureLevel), store::Status::kOk);
  EXPECT_EQ(parse({.machine = ""}, kNewestFeatureLevel), store::Status::kDamaged);
}

TEST(Checkpoint, OfAnUnknownFeatureLevelStopsTheServer) {
  const FeatureLevel unknown{raw(kNewestFeatureLevel) + 1};
  EXPECT_EQ(parse({.machine = "state"}, unknown), store::Status::kFatal);
}

}  // namespace
}  // namespace roamtree::replica
