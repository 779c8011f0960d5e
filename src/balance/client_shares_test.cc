#include "balance/client_shares.h"

#include <gtest/gtest.h>

namespace roamtree::balance {
namespace {

using Counts = std::vector<uint32_t>;

// The relays' clients after one step. Work waits for 1 ms at those that `waits` leaves out.
Counts step(Counts clients, const std::vector<Duration>& waits = {}) {
  std::vector<RelayShare> shares;
  for (size_t index = 0; index < clients.size(); index++) {
    shares.push_back({PeerId{index}, clients[index], index < waits.size() ? waits[index] : 1ms});
  }
  for (const auto& [from, takers] : share_out_clients(shares)) {
    for (const PeerId to : takers) {
      clients[raw(from)]--;
      clients[raw(to)]++;
    }
  }
  return clients;
}

TEST(ClientShares, AreEvenedOutByMovingOnlyTheSurplus) {
  EXPECT_EQ(step({30, 20, 12, 18}), (Counts{20, 20, 20, 20}));
  EXPECT_EQ(share_out_clients({{PeerId{1}, 30}, {PeerId{2}, 20}, {PeerId{3}, 10}}).size(), 1);
}

TEST(ClientShares, StayAsTheyAreWhileWaitsDifferLittle) {
  EXPECT_EQ(step({20, 20, 21, 20}, {1700us, 600us}), (Counts{20, 20, 21, 20}));
}

TEST(ClientShares, StayAsTheyAreWhenAllRelaysAreSlow) {
  EXPECT_EQ(step({20, 20, 20}, {9ms, 10ms, 12ms}), (Counts{20, 20, 20}));
}

TEST(ClientShares, LeaveASlowRelayAtOnceAndReturnByDegrees) {
  EXPECT_EQ(step({20, 20, 20, 20}, {5ms}), (Counts{2, 26, 26, 26}));
  EXPECT_EQ(step({2, 26, 26, 26}, {5ms})[0], 0);
  EXPECT_EQ(step({0, 27, 27, 26})[0], 6);
  EXPECT_EQ(step(step(step({0, 27, 27, 26}))), (Counts{20, 20, 20, 20}));
}

TEST(ClientShares, DoNotBuryTheRelaysThatAreLeft) {
  EXPECT_EQ(step({40, 40}, {9ms}), (Counts{19, 61}));
}

}  // namespace
}  // namespace roamtree::balance
