// Stories in which holds keep ending, faster than they are erased.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/serialize.h"
#include "flow/signal.h"
#include "sim/testing.h"
#include "walk/policy.h"

namespace roamtree::sim {
namespace {

// By the time that one erasure has been applied, the next rows of the leaf are long overdue.
TEST(EndingHolds, DoNotStarveAScanOnASlowNetwork) {
  Cluster cluster({.servers = 3});
  found(cluster);
  SimulatedClient& writer = cluster.add_client();
  const WallTime first_end = cluster.right_time() + 2s;
  std::vector<Row> rows;
  for (int row = 0; row < 4000; row++) {
    rows.push_back({fmt::format("queue/{:06}", row), "x", first_end + row * 5ms});
  }
  ASSERT_TRUE(writer.load(rows).ok());
  cluster.world().fabric.conditions().least_delay = 40ms;
  cluster.world().fabric.conditions().most_delay = 41ms;
  cluster.wait(3s);

  const WallTime start = cluster.right_time();
  const Result found = cluster.add_client().scan({.limit = 1, .timeout = 3s});
  ASSERT_TRUE(found.ok()) << found.message;
  ASSERT_EQ(found.rows.size(), 1);
  // The row was not long overdue when the scan began, and the one before it has ended.
  EXPECT_GT(found.rows[0].expires_at, start - 100ms);
  EXPECT_LE(found.rows[0].expires_at, cluster.right_time() + 5ms);

  for (const Policy policy : walk::kPolicies) {
    const Result again = cluster.add_client(policy).scan({.limit = 1, .timeout = 3s});
    EXPECT_TRUE(again.ok()) << static_cast<int>(policy) << ": " << again.message;
  }
}

// Offers 200 holds a second, each of which has a leaf to itself and lasts a second. The servers
// tell each other that they are saturated, and that erasing a leaf costs this much.
class Backlog : public testing::Test {
 protected:
  void begin(Duration cost_of_a_leaf) {
    found_on_a_quick_network(cluster);
    signal.costs[flow::Work::kErase] = cost_of_a_leaf;
    cluster.world().fabric.set_filter([this](Parcel& parcel) {
      pb::Packet packet;
      if (!packet.ParseFromString(parcel.bytes) || packet.wall_ms() == 0) return true;
      packet.clear_signal();
      signal.state(*packet.mutable_signal());
      parcel.bytes = serialize(packet);
      return true;
    });
  }
  void TearDown() override {
    EXPECT_TRUE(cluster.wait_until([&] { return open == 0; }));
    cluster.world().fabric.set_filter(nullptr);
  }

  // Returns how many rows the index then has.
  uint64_t offer_holds_for(Duration length) {
    for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(5ms)) {
      if (open >= 20) continue;
      open++;
      client.host().post([this] {
        client.engine().put(fmt::format("{:016x}", random.next()), std::string(kValueBytes, 'v'),
                            {.ttl = 1s}, [this](const Result& result) {
                              taken += result.ok();
                              open--;
                            });
      });
    }
    return cluster.status().keys;
  }

  static constexpr size_t kValueBytes = 2100;
  Cluster cluster{{.servers = 3}};
  SimulatedClient& client = cluster.add_client();
  flow::Signal signal{.busy = 1};
  Random random{1};
  int open = 0;
  int taken = 0;
};

// At the members' price the sweep would clear 25 a second, and with no price 1,000.
TEST_F(Backlog, IsSweptFasterAsItAges) {
  begin(1ms);
  EXPECT_LT(offer_holds_for(20s), 1500);
  EXPECT_GT(taken, 3900);
}

// Even with no price the sweep clears only 50 a second.
TEST_F(Backlog, SlowsNewHoldsIfTheSweepCannotKeepUp) {
  begin(20ms);
  const uint64_t rows = offer_holds_for(13s);
  const int taken_before = taken;
  EXPECT_LE(offer_holds_for(10s), rows + 100);
  EXPECT_GT(taken, taken_before + 100);
}

}  // namespace
}  // namespace roamtree::sim
