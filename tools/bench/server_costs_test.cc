#include "bench/server_costs.h"

#include <gtest/gtest.h>

namespace roamtree::bench {
namespace {

TEST(ServerCostsTest, LeavesOutAServerThatRestartedOrWasNotHeardAtBothEnds) {
  const Costs idle = {{"cpu_seconds", 1}, {"writes", 900}};
  const Costs later = {{"cpu_seconds", 3}, {"writes", 1'000}};
  // It has used more CPU since its restart than it had before, but has not served as much.
  const Costs restarted = {{"cpu_seconds", 2}, {"writes", 50}};
  const ServerCosts costs =
      growth_between({{"a", idle}, {"b", idle}, {"c", idle}, {"d", {}}},
                     {{"a", later}, {"b", restarted}, {"d", later}, {"e", later}});
  EXPECT_EQ(costs.spent, (Costs{{"cpu_seconds", 2}, {"writes", 100}}));
  EXPECT_EQ(costs.servers_left_out, 4);
}

}  // namespace
}  // namespace roamtree::bench
