// The adaptive policy, with the settings that it ships with, under a mix that changes.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/testing.h"

namespace roamtree::sim {
namespace {

constexpr size_t kClients = 8;
constexpr size_t kKeys = 600;

class Shift : public testing::Test {
 protected:
  void SetUp() override {
    found(cluster);
    for (size_t i = 0; i < kClients; i++) cluster.add_client(Policy::kAdaptive);
    std::vector<Row> rows;
    for (size_t i = 0; i < kKeys; i++) rows.push_back({key(i), std::string(20, '.')});
    ASSERT_TRUE(cluster.clients()[0].load(rows).ok());
  }

  static std::string key(size_t index) { return fmt::format("seat {:04}", index); }

  uint64_t total(uint64_t ClientCounters::*counter) {
    uint64_t sum = 0;
    for (SimulatedClient& client : cluster.clients()) sum += client.engine().counters().*counter;
    return sum;
  }

  // Each client makes so many calls a millisecond, among the first few keys. Returns the share of
  // the reads that were shipped.
  double offer(double share_of_writes, Duration length, size_t calls = 1, size_t keys = kKeys) {
    const uint64_t ships_before = total(&ClientCounters::ships);
    double reads = 0;
    double writes = 0;
    for (Duration passed{}; passed < length; passed += 1ms) {
      for (size_t turn = 0; turn < calls * kClients; turn++) {
        SimulatedClient& client = cluster.clients()[turn / calls];
        check::Call call{.kind = check::Kind::kGet, .key = key(random.below(keys))};
        if (random.chance(share_of_writes)) {
          call.kind = check::Kind::kPut;
          call.value = fmt::format("{:020}", random.next());
        }
        (call.kind == check::Kind::kPut ? writes : reads)++;
        client.begin(std::move(call));
      }
      cluster.wait(1ms);
    }
    return (static_cast<double>(total(&ClientCounters::ships) - ships_before) - writes) / reads;
  }

  Cluster cluster{{.servers = 3}};
  Random random{1};
};

TEST_F(Shift, IsFollowedWithinASecondAndWithoutFlapping) {
  for (int round = 0; round < 2; round++) {
    offer(0.001, 1s);
    const uint64_t fetches = total(&ClientCounters::fetches);
    EXPECT_LT(offer(0.001, 1s), 0.05);
    // One that flapped would drop its copy and fetch it again.
    EXPECT_LT(total(&ClientCounters::fetches) - fetches, kClients);
    offer(0.2, 1s);
    EXPECT_GT(offer(0.2, 1s), 0.95);
  }
  cluster.wait(1s);
  EXPECT_EQ(cluster.check_history(), "");
}

TEST_F(Shift, ALeafThatIsOftenWrittenIsCopiedOnlyWhileReadsShareItsChecks) {
  constexpr size_t kKeysInALeaf = 50;
  offer(0.2, 100ms, 12, kKeysInALeaf);
  EXPECT_LT(offer(0.2, 100ms, 12, kKeysInALeaf), 0.05);
  offer(0.2, 1s);
  EXPECT_GT(offer(0.2, 200ms), 0.95);
  cluster.wait(1s);
  EXPECT_EQ(cluster.check_history(), "");
}

}  // namespace
}  // namespace roamtree::sim
