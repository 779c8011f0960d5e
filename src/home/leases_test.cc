#include "home/leases.h"

#include <gtest/gtest.h>

#include "routing/testing.h"

namespace roamtree::home {
namespace {

constexpr PeerId kAlice{1};
constexpr PeerId kBob{2};

class LeasesTest : public testing::Test {
 protected:
  Duration grant(PeerId holder, const KeyRange& range) {
    return leases.grant(holder, range, kNever, clock.now());
  }
  bool recall(const KeyRange& range) { return leases.recall(range, clock.now()); }
  pb::Recall last_recall_to(PeerId holder) { return *transport.to(holder).recalls().rbegin(); }
  void wait(Duration length) {
    clock.elapsed += length;
    leases.turn(clock.now());
  }

  routing::ManualClock clock;
  routing::ScriptedNetwork network;
  net::Transport transport{network, clock, PeerId{77}};
  Leases leases{{.length = 200ms, .max_bytes = 3 * kLeaseBytes}, 0.25, transport, kFirstGroup, 5};
};

TEST_F(LeasesTest, AHolderIsToldLessThanIsLeftOfTheHomesOwn) {
  EXPECT_EQ(grant(kAlice, {"a", "m"}), 150ms);
  EXPECT_EQ(leases.grant(kBob, {"a", "m"}, clock.now() + 40ms, clock.now()), 30ms);
  EXPECT_EQ(leases.grant(kBob, {"m", ""}, clock.now(), clock.now()), 0ms);
}

TEST_F(LeasesTest, ARangeIsFreeOnceEveryHolderHasLetGoOrRunOut) {
  grant(kAlice, {"a", "m"});
  grant(kBob, {"a", "m"});
  EXPECT_TRUE(recall({"m", ""}));
  EXPECT_FALSE(recall({"", "b"}));
  leases.release(kAlice, last_recall_to(kAlice));
  EXPECT_EQ(grant(kAlice, {"a", "m"}), 0ms);
  wait(199ms);
  EXPECT_FALSE(recall({"c", "d"}));
  wait(20ms);
  EXPECT_TRUE(recall({"c", "d"}));
  EXPECT_EQ(grant(kBob, {"a", "m"}), 0ms);
  EXPECT_GT(grant(kAlice, {"a", "m"}), 0ms);
}

TEST_F(LeasesTest, ALeaseOutlivesTheLeafThatItWasGrantedOn) {
  grant(kAlice, {"f", "m"});
  EXPECT_EQ(grant(kBob, {"a", "m"}), 0ms);
  EXPECT_TRUE(recall({"b", "c"}));
  EXPECT_FALSE(recall({"g", "h"}));
}

TEST_F(LeasesTest, ALateAnswerToAnEarlierRecallEndsNothing) {
  grant(kAlice, {"a", "m"});
  recall({});
  const pb::Recall first = last_recall_to(kAlice);
  leases.release(kAlice, first);
  grant(kAlice, {"a", "m"});
  leases.release(kAlice, first);
  EXPECT_FALSE(recall({}));
  leases.release(kAlice, first);
  pb::Recall of_another_term = last_recall_to(kAlice);
  of_another_term.set_term(4);
  leases.release(kAlice, of_another_term);
  EXPECT_FALSE(recall({}));
}

TEST_F(LeasesTest, TheirNumberIsBounded) {
  for (uint64_t holder = 1; holder <= 3; holder++) EXPECT_GT(grant(PeerId{holder}, {}), 0ms);
  EXPECT_EQ(grant(PeerId{4}, {}), 0ms);
  wait(200ms);
  EXPECT_TRUE(leases.empty());
  EXPECT_GT(grant(PeerId{4}, {}), 0ms);
}

TEST_F(LeasesTest, LongKeysCountAgainstTheBound) {
  const KeyRange range{std::string(kMaxKeyBytes, 'a'), ""};
  EXPECT_GT(grant(kAlice, range), 0ms);
  EXPECT_EQ(grant(kBob, range), 0ms);
  wait(200ms);
  EXPECT_GT(grant(kBob, range), 0ms);
}

TEST_F(LeasesTest, AHomeThatIsBusyWithWritesOrHandingOverGrantsNone) {
  for (int write = 0; write < 100; write++) leases.note_write(clock.now());
  EXPECT_EQ(grant(kAlice, {}), 0ms);
  wait(1s);
  EXPECT_GT(grant(kAlice, {}), 0ms);
  EXPECT_FALSE(leases.drain(clock.now()));
  leases.release(kAlice, last_recall_to(kAlice));
  EXPECT_EQ(grant(kAlice, {}), 0ms);
  EXPECT_TRUE(leases.drain(clock.now()));
}

}  // namespace
}  // namespace roamtree::home
