// A member catches up whatever the load, and one that has failed holds no writes up for long.
#include "base/known_issue.h"
#include "replica/test_cluster.h"

namespace roamtree::replica {
namespace {

constexpr GroupId kGroup{1};
const std::vector<size_t> kThree = {0, 1, 2};
constexpr size_t kSlow = 2;
constexpr size_t kLinkBytesPerS = 200'000;
constexpr size_t kWriteBytes = 6000;

class WriteThrottleTest : public ::testing::Test {
 protected:
  void SetUp() override {
    Settings& settings = cluster.settings;
    settings.raft.max_append_bytes = settings.snapshot.chunk_bytes = 10'000;
    settings.raft.max_in_flight_bytes = settings.tail_bytes = 20'000;
    settings.checkpoint_bytes = settings.max_catch_up_bytes = 200'000;
    for (const size_t server : kThree) cluster.start(server);
    cluster.model(kGroup).cell_bytes = 16'000;
    cluster.found(kGroup, kThree);
    ASSERT_TRUE(cluster.write(kGroup, 1000));
    ASSERT_TRUE(cluster.converges(kGroup, kThree));
    cluster.bytes_per_s_to[kSlow] = kLinkBytesPerS;
  }

  // Offers three times what the slow link carries. Returns the bytes a second that were taken.
  size_t write_for(Duration length) {
    size_t taken = 0;
    for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.run_for(10ms)) {
      taken += cluster.propose(kGroup, kWriteBytes) ? kWriteBytes : 0;
    }
    return taken / (length / 1s);
  }

  void expect_all_to_keep_up() {
    for (int second = 0; second < 10; second++) {
      EXPECT_GT(write_for(1s), kLinkBytesPerS / 2);
      const Status status = cluster.replica(cluster.leader(kGroup).value(), kGroup)->status();
      const auto slow =
          std::ranges::find(status.members, cluster.id(kSlow), &raft::MemberStatus::id);
      ASSERT_TRUE(slow->keeps_up);
    }
    EXPECT_TRUE(cluster.converges(kGroup, kThree));
  }

  TestCluster cluster{3};
};

TEST_F(WriteThrottleTest, AFollowerThatTheWritesOutrunCatchesUp) {
  write_for(40s);
  expect_all_to_keep_up();
}

TEST_F(WriteThrottleTest, SoDoesAnEmptyOne) {
  cluster.kill(kSlow);
  cluster.drive(kSlow) = {};
  write_for(3s);
  cluster.start(kSlow);
  cluster.host(kSlow).create(kGroup, cluster.ids(kThree), false);
  write_for(40s);
  expect_all_to_keep_up();
}

TEST_F(WriteThrottleTest, AMemberIsStillPacedAfterTheLeadHasBeenAway) {
  write_for(40s);
  const size_t first = cluster.leader(kGroup).value();
  for (const size_t next : {1 - first, first}) {
    ASSERT_TRUE(cluster.host(1 - next).find(kGroup)->transfer_leadership(cluster.id(next)));
    cluster.run_for(1s);
    ASSERT_EQ(cluster.leader(kGroup), next);
  }
  expect_all_to_keep_up();
}

// Pacing leaves a member one window behind, however long it takes for that.
TEST_F(WriteThrottleTest, KnownIssueOneThatTakesSecondsForAWindowCatchesUp) {
  cluster.settings.raft.max_in_flight_bytes = 10 * kLinkBytesPerS;
  for (const size_t server : kThree) {
    cluster.kill(server);
    cluster.start(server);
  }
  ASSERT_TRUE(cluster.converges(kGroup, kThree));
  ASSERT_GT(write_for(60s), 0);
  const Status status = cluster.replica(cluster.leader(kGroup).value(), kGroup)->status();
  EXPECT_KNOWN_ISSUE(
      "E11",
      std::ranges::find(status.members, cluster.id(kSlow), &raft::MemberStatus::id)->keeps_up);
}

TEST_F(WriteThrottleTest, APacedMemberThatDiesIsNotWaitedFor) {
  write_for(40s);
  ASSERT_LT(write_for(1s), 2 * kLinkBytesPerS);
  cluster.kill(kSlow);
  write_for(1s);
  EXPECT_EQ(write_for(5s), 3 * kLinkBytesPerS);
}

TEST_F(WriteThrottleTest, NorIsOneWhoseDiskHangs) {
  write_for(40s);
  ASSERT_LT(write_for(1s), 2 * kLinkBytesPerS);
  cluster.disk(kSlow).hung = true;
  write_for(3s);
  EXPECT_EQ(write_for(20s), 3 * kLinkBytesPerS);
}

}  // namespace
}  // namespace roamtree::replica
