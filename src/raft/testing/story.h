// For tests: the setting that most stories begin in. A leads B and C, and a safety checker watches.
#pragma once

#include <gmock/gmock.h>

#include "raft/testing/group.h"

namespace roamtree::raft::testing {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Story : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.found({A, B, C}));
    ASSERT_EQ(group.leader(), A);
    group.run_for(100ms);
  }
  void TearDown() override { EXPECT_EQ(group.safety_checker.violation(), ""); }

  Raft& raft(PeerId id) { return group.raft(id); }
  bool is_recovering(PeerId id) { return raft(id).role() == Role::kRecovering; }
  std::vector<std::string> history() const { return group.safety_checker.committed_commands(); }

  bool catches_up(PeerId id) {
    return group.await_leader() && group.run_until([&] {
      return !is_recovering(id) && group.leader() != kNobody &&
             group[id].applied == raft(group.leader()).last_index();
    });
  }

  // Each of these asks the leader until it agrees, and waits for the change to be complete.
  bool add_learner(PeerId id) {
    std::vector<PeerId> members = raft(group.leader()).membership().everybody();
    members.push_back(id);
    group[id].set_hint({members});
    group.restart_with(id, Saved{});
    return change([&](Raft& leader) { return leader.add_learner(id); });
  }
  bool promote(PeerId id) {
    return change([&](Raft& leader) { return leader.promote(id, clock(group.leader())); });
  }
  bool remove(PeerId id) {
    return change([&](Raft& leader) { return leader.remove(id); });
  }
  bool hand_over(PeerId to) {
    return raft(group.leader()).transfer_leadership(to, clock(group.leader())) &&
           group.run_until([&] { return group.leader() == to; });
  }

  Instant clock(PeerId id) { return group[id].clock(group.now()); }

  Group group;

 private:
  bool change(const std::function<bool(Raft&)>& request) {
    const auto at_leader = [&](const auto& holds) {
      return group.run_until(
          [&] { return group.leader() != kNobody && holds(raft(group.leader())); });
    };
    return at_leader(request) && at_leader([](Raft& at) { return at.membership_is_settled(); });
  }
};

}  // namespace roamtree::raft::testing
