#include "balance/settlement.h"

#include <gtest/gtest.h>

#include "base/known_issue.h"

namespace roamtree::balance {
namespace {

constexpr GroupId kSource{2};
constexpr GroupId kTarget{3};
constexpr GroupId kThird{4};
constexpr GroupId kFourth{5};
constexpr uint64_t kMove = 7;

// Every claim is to all keys. The source has sealed them for the target.
class Settlement : public testing::Test {
 protected:
  Settlement() {
    for (const GroupId group : {kTopGroup, kSource, kTarget, kThird, kFourth}) frozen[group];
    claim_sealed(kSource, 10, kTarget);
  }

  void revive(GroupId group) { frozen[group].mutable_state()->set_revived(true); }
  void claim(GroupId group, uint64_t epoch) { frozen[group].add_claims()->set_epoch(epoch); }
  void claim_sealed(GroupId group, uint64_t epoch, GroupId target) {
    claim(group, epoch);
    *frozen[group].mutable_claims(0)->mutable_move() = move(target, kMove);
  }
  void stamp(GroupId group, uint64_t stamp) {
    pb::RescueAnswer::Claim& claim = *frozen[group].mutable_claims(0);
    claim.clear_stamps();
    claim.add_stamps()->set_stamp(stamp);
    if (claim.has_move()) claim.set_seal_stamp(stamp);
  }
  void adopt(GroupId target, GroupId source, uint64_t number = kMove) {
    *frozen[target].add_adopted() = move(source, number);
  }
  GroupId owner() const {
    return GroupId{settle(frozen, recorded).at(kTopGroup).routes(0).group()};
  }
  KeyRanges doubtful() const { return doubtfully_settled(frozen, recorded); }
  void retire(GroupId group) { frozen.erase(group); }

  routing::Routes recorded;

 private:
  static pb::RescueAnswer::Move move(GroupId group, uint64_t number) {
    pb::RescueAnswer::Move made;
    made.set_group(raw(group));
    made.set_number(number);
    return made;
  }

  std::map<GroupId, pb::RescueAnswer> frozen;
};

TEST_F(Settlement, ASealStandsUntilItsTargetHasAdoptedThatVeryMove) {
  revive(kTarget);
  claim(kTarget, 11);
  adopt(kTarget, kSource, kMove - 1);
  adopt(kTarget, kThird);
  EXPECT_EQ(owner(), kSource);
  adopt(kTarget, kSource);
  EXPECT_EQ(owner(), kTarget);
}

TEST_F(Settlement, ASoundGroupKeepsWhatItHasNotSealedWhateverEpochARevivedOneClaims) {
  adopt(kTarget, kSource);
  claim(kTarget, 11);
  revive(kThird);
  claim(kThird, 99);
  EXPECT_EQ(owner(), kTarget);
}

TEST_F(Settlement, KeysAreFollowedPastAGroupThatHasForgottenThem) {
  revive(kTarget);
  claim_sealed(kThird, 12, kFourth);
  EXPECT_EQ(owner(), kThird);
  revive(kFourth);
  adopt(kFourth, kThird);
  claim(kFourth, 13);
  EXPECT_EQ(owner(), kFourth);
}

TEST_F(Settlement, OnlyALaterRouteShowsThatARetiredTargetAdoptedASlice) {
  retire(kTarget);
  revive(kThird);
  claim(kThird, 12);
  recorded.learn(KeyRange{}, {kThird, 9});
  EXPECT_EQ(owner(), kSource);
  recorded.learn(KeyRange{}, {kSource, 11});
  EXPECT_EQ(owner(), kSource);
  recorded.learn(KeyRange{}, {kThird, 12});
  EXPECT_EQ(owner(), kThird);
}

// The third group has had the keys from the retired one, and group 0 has forgotten their route.
TEST_F(Settlement, ASliceIsFollowedPastARetiredGroupThoughGroup0WasRevived) {
  retire(kTarget);
  for (const GroupId group : {kTopGroup, kThird}) revive(group);
  adopt(kThird, kTarget);
  claim(kThird, 12);
  recorded.learn(KeyRange{}, {kSource, 10});
  stamp(kSource, 20);
  stamp(kThird, 22);
  EXPECT_EQ(owner(), kThird);
  // It had them before the source, and what it adopted was their neighbours.
  stamp(kThird, 19);
  EXPECT_EQ(owner(), kSource);
}

// The same, if the keys moved before feature level 8.
TEST_F(Settlement, KnownIssueASliceWithoutStampsIsFollowedThereToo) {
  retire(kTarget);
  for (const GroupId group : {kTopGroup, kThird}) revive(group);
  adopt(kThird, kTarget);
  claim(kThird, 12);
  recorded.learn(KeyRange{}, {kSource, 10});
  EXPECT_KNOWN_ISSUE("F9", owner() == kThird);
}

TEST_F(Settlement, KeysAreNamedIfOnlyEpochsTellTheirCopiesApart) {
  retire(kTarget);
  for (const GroupId group : {kTopGroup, kThird}) revive(group);
  claim(kThird, 12);
  EXPECT_EQ(doubtful(), KeyRanges{KeyRange{}});
  revive(kSource);
  EXPECT_EQ(doubtful(), KeyRanges{KeyRange{}});
  stamp(kSource, 20);
  stamp(kThird, 22);
  EXPECT_EQ(doubtful(), KeyRanges{});
}

TEST_F(Settlement, ButNotIfASoundGroupServesThem) {
  adopt(kTarget, kSource);
  claim(kTarget, 11);
  revive(kThird);
  claim(kThird, 99);
  EXPECT_EQ(doubtful(), KeyRanges{});
}

TEST_F(Settlement, AmongRevivedGroupsTheHighestEpochWins) {
  revive(kSource);
  revive(kThird);
  claim(kThird, 12);
  EXPECT_EQ(owner(), kThird);
}

}  // namespace
}  // namespace roamtree::balance
