// Drains of a whole machine, and of more servers at once than the planner can judge singly.
#include <fmt/ranges.h>

#include "balance/planner_testing.h"

namespace roamtree::balance {
namespace {

class ManyDrains : public PlannerTest {
 protected:
  pb::Verdict drain_machine(const std::string& machine) {
    std::vector<std::string> addresses;
    for (const auto& server : directory.servers()) {
      if (server.machine() == machine) addresses.push_back(server.address());
    }
    return planner->requests().drain(fmt::to_string(fmt::join(addresses, ",")), directory);
  }

  int64_t draining() const {
    return std::ranges::count(directory.servers(), true, &pb::Directory::Server::draining);
  }

  // Repeats each request until it has a verdict, as the command does. Returns those accepted.
  std::vector<PeerId> ask_for_drains(std::vector<PeerId> waiting) {
    std::vector<PeerId> accepted;
    run_until([&] {
      const Stopwatch stopwatch(longest_requests);
      std::erase_if(waiting, [&](PeerId server) {
        const pb::Verdict::Kind verdict = drain(server);
        if (verdict == pb::Verdict::DONE) accepted.push_back(server);
        return verdict != pb::Verdict::PENDING;
      });
      return waiting.empty();
    });
    return accepted;
  }

  void drain_a_tenth_of(int count) {
    const std::vector<pb::Directory::Server> servers = make_servers(count, 1, 3);
    start(servers);
    for (auto& [id, group] : groups) group.pages = GroupId{id} == kTopGroup ? 0 : 4000;
    RecordProperty("longest_plan_at_rest_us", static_cast<int>(longest_plan / 1us));
    longest_plan = {};
    const Instant began = now;
    std::vector<PeerId> leavers;
    for (int server = 0; server < count; server += 10) {
      leavers.push_back(server_id(servers[server].address()));
    }
    EXPECT_EQ(ask_for_drains(leavers).size(), leavers.size());
    EXPECT_LE(now - began, 3 * settings.period_for(count));
    run_until([&] {
      const std::set<PeerId> holding = holders(directory);
      return std::ranges::none_of(leavers, [&](PeerId server) { return holding.contains(server); });
    });
    EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::zone));
    RecordProperty("drained_after_s", static_cast<int>((now - began) / 1s));
    RecordProperty("longest_plan_us", static_cast<int>(longest_plan / 1us));
    RecordProperty("longest_requests_us", static_cast<int>(longest_requests / 1us));
  }

  Duration longest_requests{};
};

TEST_F(ManyDrains, AMachineIsAcceptedWhole) {
  start(make_servers(16, 4));
  EXPECT_EQ(drain_machine("m0").kind(), pb::Verdict::PENDING);
  step();
  EXPECT_EQ(draining(), 4);
  EXPECT_EQ(drain_machine("m0").kind(), pb::Verdict::DONE);
}

TEST_F(ManyDrains, AMachineIsRefusedWhole) {
  start(make_servers(12, 4));
  EXPECT_EQ(drain_machine("m0").kind(), pb::Verdict::REFUSED);
  const std::string with_stranger = directory.servers(0).address() + ",stranger:1";
  const pb::Verdict verdict = planner->requests().drain(with_stranger, directory);
  EXPECT_EQ(verdict.kind(), pb::Verdict::REFUSED);
  EXPECT_TRUE(verdict.reason().starts_with("stranger:1 is not in"));
  run_for(5s);
  EXPECT_EQ(draining(), 0);
}

TEST_F(ManyDrains, ATenthOf300IsAcceptedAtOnce) { drain_a_tenth_of(300); }

// This is for the times that it records (journal/bulk-jobs.md).
TEST_F(ManyDrains, DISABLED_ATenthOf1000IsAcceptedAtOnce) { drain_a_tenth_of(1000); }

// Those beyond the first few are not judged when they come, and must not slip through.
TEST_F(ManyDrains, ThoseThatAreNotSafeTogetherEachGetAVerdict) {
  start(make_servers(120, 1, 3));
  std::vector<PeerId> of_zone;
  for (const auto& server : directory.servers()) {
    if (server.zone() == "z0") of_zone.push_back(server_id(server.address()));
  }
  of_zone.resize(38);
  const std::vector<PeerId> accepted = ask_for_drains(of_zone);
  EXPECT_GE(accepted.size(), 20);
  EXPECT_LT(accepted.size(), of_zone.size());
  EXPECT_EQ(draining(), accepted.size());
  run_until([&] {
    return std::ranges::none_of(accepted, [&](PeerId one) { return holds_anything(one); });
  });
}

}  // namespace
}  // namespace roamtree::balance
