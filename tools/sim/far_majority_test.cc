// A read waits for a round trip from its home to a majority, however long that is.
#include <gtest/gtest.h>

#include "sim/testing.h"
#include "walk/policy.h"

namespace roamtree::sim {
namespace {

TEST(FarMajority, ConfirmsReadsUnderEveryPolicy) {
  for (const Duration one_way : {40ms, 60ms}) {
    Cluster cluster({.servers = 3});
    found(cluster);
    ASSERT_TRUE(cluster.add_client().put("seat", "taken").ok());
    cluster.world().fabric.conditions().least_delay = one_way;
    cluster.world().fabric.conditions().most_delay = one_way;
    cluster.wait(1s);
    for (const auto& policy : walk::kPolicies) {
      SCOPED_TRACE(testing::Message() << one_way / 1ms << " ms, " << static_cast<int>(policy));
      SimulatedClient& client = cluster.add_client(policy);
      for (int read = 0; read < 3; read++) EXPECT_EQ(client.get("seat").value, "taken");
      const std::optional<Result>& scan = client.begin({.kind = check::Kind::kScan});
      ASSERT_TRUE(cluster.wait_for(scan));
      EXPECT_EQ(scan->rows.size(), 1) << scan->message;
    }
  }
}

}  // namespace
}  // namespace roamtree::sim
