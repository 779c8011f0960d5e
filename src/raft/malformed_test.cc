// Messages that no correct member would send. They may confuse a group, but must not crash it.
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

using MalformedMessages = Story;

// Real traffic of every kind, which makes the best raw material.
std::vector<std::string> record_traffic(Group& group) {
  std::vector<std::string> traffic;
  group.filter = [&](PeerId, PeerId, const pb::RaftMessage& message) {
    traffic.push_back(message.SerializeAsString());
    return true;
  };
  RT_CHECK(group.found({A, B, C}) && group.raft(A).add_learner(D) && group.commit("entry"));
  RT_CHECK(group.raft(A).transfer_leadership(B, group[A].clock(group.now())));
  RT_CHECK(group.await_leader());
  group.filter = nullptr;
  return traffic;
}

std::string mangle(std::string bytes, Random& random) {
  for (uint64_t edits = random.below(4); edits > 0; --edits) {
    char& byte = random.pick(bytes);
    byte = static_cast<char>(random.chance(0.5) ? random.next() : byte + random.below(5) - 2);
  }
  return bytes;
}

TEST(MangledMessages, NeverCrashAReplica) {
  size_t delivered = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Group group(seed);
    Random& random = group.random;
    const std::vector<std::string> traffic = record_traffic(group);
    const std::vector<PeerId> members{A, B, C};
    for (int i = 0; i < 1000; ++i) {
      const PeerId to = random.pick(members);
      pb::RaftMessage message;
      if (!message.ParseFromString(mangle(random.pick(traffic), random))) continue;
      if (random.chance(0.8)) message.set_term(raw(group.raft(to).term()));
      group.deliver(PeerId{random.below(5)}, to, message);
      ++delivered;
      if (random.chance(0.005)) {
        group.restart_with(to, random.chance(0.5) ? group[to].disk : Saved{});
      }
      group.run_for(random.between(0ms, 5ms));
    }
  }
  EXPECT_GT(delivered, 50'000);
}

TEST_F(MalformedMessages, WithExtremeNumbersChangeNothing) {
  pb::RaftMessage last_term;
  last_term.set_term(UINT64_MAX);
  last_term.mutable_append();

  pb::RaftMessage far_ahead;
  far_ahead.set_term(raw(raft(A).term()));
  far_ahead.mutable_append()->mutable_entries()->set_previous_index(UINT64_MAX);
  far_ahead.mutable_append()->mutable_entries()->set_commit(UINT64_MAX);

  pb::RaftMessage boast = far_ahead;
  boast.mutable_append_reply()->set_synced(UINT64_MAX);
  boast.mutable_append_reply()->set_stamp(INT64_MAX);

  const Instant lease_end = raft(A).lease_end();
  for (const pb::RaftMessage& message : {last_term, far_ahead, boast}) {
    group.deliver(A, B, message);
    group.deliver(B, A, message);
  }
  group.run_for(1ms);
  EXPECT_LE(raft(A).lease_end(), lease_end + group.settings.heartbeat);
  EXPECT_TRUE(group.commit("still here"));
  EXPECT_TRUE(catches_up(B));
  EXPECT_EQ(group.safety_checker.elections(), 1);
}

}  // namespace
}  // namespace roamtree::raft::testing
