// Short requests that would make a home keep long results, or nest its calls deeply.
#include <fmt/format.h>

#include <array>

#include "sim/atomic_story.h"

namespace roamtree::sim {
namespace {

class LongResults : public AtomicStory {
 protected:
  LongResults() : AtomicStory(with_little_room()) {}

  static ClusterSettings with_little_room() {
    ClusterSettings chosen = settings();
    chosen.server.home.max_logged_bytes = 4 << 20;
    return chosen;
  }
};

// An attempt may come to hold its result of 1 MiB twice.
TEST_F(LongResults, AHomeOpensOnlyTheAttemptsWhoseResultsFit) {
  Steps steps(64, S::get("m"));
  steps[0] = S::get("a");
  ASSERT_TRUE(run(steps).ok());
  const double before = total_of("attempts", cluster);
  Trap& prepares = cluster.intercept(is_prepare);
  std::array<const Pending*, 8> calls{};
  for (const Pending*& call : calls) call = &begin(alice, steps);
  cluster.wait(50ms);
  EXPECT_EQ(total_of("attempts", cluster) - before, 2);
  prepares.release();
  for (const Pending* call : calls) EXPECT_TRUE(end(*call).ok());
}

TEST_F(LongResults, AHomeLogsOnlyTheTakesWhoseResultsFit) {
  ASSERT_TRUE(run({S::put("a", "ticket")}).ok());
  replica::Replica& home = *cluster.home_of("a").process().replicas().find(cluster.owner_of("a"));
  const uint64_t before = raw(home.status().last.index);
  Trap& replication = cluster.intercept(is_replication);
  std::array<const Pending*, 8> calls{};
  for (const Pending*& call : calls) {
    call = &begin(alice, &client::Engine::take, "a", "b", TakeOptions{.limit = 1000});
    cluster.wait(5ms);
  }
  EXPECT_EQ(raw(home.status().last.index) - before, 4);
  replication.release();
  size_t taken = 0;
  for (const Pending* call : calls) taken += end(*call).rows.size();
  EXPECT_EQ(taken, 1);
}

// The calls nest as long as the next branch has its home on the same server.
TEST_F(LongResults, AScanEntersOnlySoManyEmptyBranchesAtOnce) {
  std::vector<GroupId> neighbours = cluster.data_groups();
  std::erase_if(neighbours, [&](GroupId group) {
    return group == cluster.owner_of("a") || &cluster.leader_of(group) != &cluster.home_of("a");
  });
  ASSERT_FALSE(neighbours.empty());
  const auto key = [](int number) { return fmt::format("b{:03}", number); };
  for (int branch = 0; branch < 100; branch += 2) {
    ASSERT_EQ(cluster.move({key(branch), key(branch + 1)}, neighbours[0]), "");
  }
  ASSERT_TRUE(run({S::put("c", "last")}).ok());
  const auto scan = [&]() -> const Pending& {
    return begin(cluster.add_client(Policy::kRoute), &client::Engine::scan,
                 ScanOptions{.from = "a", .to = "d"});
  };
  // This teaches the server every route.
  ASSERT_EQ(end(scan()).rows.size(), 1);
  cluster.wait(1s);

  Trap& chunks =
      cluster.intercept([](const Message& message) { return message.reply().has_chunk(); });
  const double before = total_of("scans", cluster);
  const Pending& call = scan();
  cluster.wait(100ms);
  EXPECT_EQ(total_of("scans", cluster) - before, 1 + 64);
  chunks.release();
  EXPECT_EQ(end(call).rows.size(), 1);
}

}  // namespace
}  // namespace roamtree::sim
