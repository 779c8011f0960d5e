// When a read is confirmed, and what that costs. A message takes 1 ms here.
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

class Confirmation : public Story {
 protected:
  // Returns how long a read that arrives now waits, or a second if it is not confirmed by then.
  Duration wait_of_a_read() {
    const Instant began = group.now();
    const ReadTicket ticket = raft(A).take_read_ticket();
    group.run_until([&] { return raft(A).confirmed_reads() >= ticket; }, 1s);
    return group.now() - began;
  }

  void learn_the_usual_time() {
    for (int read = 0; read < 100; read++) wait_of_a_read();
  }

  // Counts, by receiver, the appends that ask for a reply at once.
  void count_requests() {
    group.filter = [this](PeerId /*from*/, PeerId to, const pb::RaftMessage& message) {
      if (message.append().reply_at_once()) requests[to]++;
      return true;
    };
  }

  std::map<PeerId, int> requests;
};

TEST_F(Confirmation, TakesOneRoundTripToOneFollower) {
  learn_the_usual_time();
  count_requests();
  EXPECT_LE(wait_of_a_read(), 3ms);
  EXPECT_EQ(requests[B] + requests[C], 1);
  group.run_for(1s);
  EXPECT_EQ(requests[B] + requests[C], 1);
}

TEST_F(Confirmation, TheReadsOfATurnShareARound) {
  learn_the_usual_time();
  count_requests();
  for (int read = 0; read < 100; read++) raft(A).take_read_ticket();
  group.run_for(1s);
  EXPECT_EQ(requests[B] + requests[C], 1);
}

TEST_F(Confirmation, AReadWaitsForNoEarlierRound) {
  group.weather.min_delay = group.weather.max_delay = 5ms;
  learn_the_usual_time();
  raft(A).take_read_ticket();
  group.run_for(2ms);
  EXPECT_LE(wait_of_a_read(), 11ms);
}

TEST_F(Confirmation, ALiveLeaseConfirmsNothing) {
  group.isolate(A);
  EXPECT_TRUE(group[A].serves_reads(group.now()));
  EXPECT_GE(wait_of_a_read(), 1s);
}

TEST_F(Confirmation, AReplyToAnEarlierAppendConfirmsNothing) {
  raft(A).take_read_ticket();
  group.run_for(1ms);
  group.cut(A, B);
  group.cut(A, C);
  EXPECT_GE(wait_of_a_read(), 1s);
}

TEST_F(Confirmation, ARecoveringMemberConfirmsNothing) {
  group.isolate(C);
  group[B].crash();
  group.start(B);
  group.run_for(100ms);
  ASSERT_TRUE(is_recovering(B));
  EXPECT_GE(wait_of_a_read(), 1s);
}

TEST_F(Confirmation, WaitsForNoDisk) {
  learn_the_usual_time();
  group[B].sync_time = group[C].sync_time = 1s;
  ASSERT_TRUE(raft(A).propose("unsynced"));
  EXPECT_LE(wait_of_a_read(), 3ms);
}

TEST_F(Confirmation, GoesRoundEitherFollower) {
  for (const PeerId silent : {B, C}) {
    learn_the_usual_time();
    group.isolate(silent);
    for (int read = 0; read < 50; read++) EXPECT_LE(wait_of_a_read(), 10ms);
    group.heal();
    group.run_for(100ms);
  }
}

TEST_F(Confirmation, WaitsOnlyOnceForAFollowerThatHasStalled) {
  for (const PeerId silent : {B, C}) {
    learn_the_usual_time();
    group.isolate(silent);
    wait_of_a_read();
    for (int read = 0; read < 100; read++) ASSERT_LE(wait_of_a_read(), 3ms);
    group.heal();
    group.run_for(100ms);
  }
}

TEST_F(Confirmation, WorksWithFollowersThatIgnoreTheRequestForHaste) {
  group.filter = [](PeerId /*from*/, PeerId /*to*/, const pb::RaftMessage& message) {
    if (message.has_append()) {
      const_cast<pb::RaftMessage&>(message).mutable_append()->clear_reply_at_once();
    }
    return true;
  };
  EXPECT_LE(wait_of_a_read(), 3ms);
  group[B].sync_time = group[C].sync_time = 1s;
  ASSERT_TRUE(raft(A).propose("unsynced"));
  EXPECT_LE(wait_of_a_read(), 3ms + group.settings.heartbeat / 4);
}

}  // namespace
}  // namespace roamtree::raft::testing
