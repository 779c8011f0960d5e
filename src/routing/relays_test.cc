#include "routing/relays.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "routing/testing.h"

namespace roamtree::routing {
namespace {

constexpr GroupId kCrowded{1};
constexpr GroupId kOther{2};
// A client keeps a relay that gives it no trouble for at least this long.
constexpr Duration kShortestChoice = 10s;

class RelaysTest : public ::testing::Test {
 protected:
  RelaysTest() {
    pb::Directory listed;
    listed.set_version(1);
    for (int index = 0; index < 120; index++) {
      pb::Directory::Server& server = *listed.add_servers();
      server.set_address(fmt::format("server{}:7400", index));
      server.set_machine(fmt::format("machine{}", index / 2));
    }
    directory.update(listed);
    pool = relay_pool(listed);
  }

  // How many of a hundred shipments, so far apart, go by a relay.
  int relayed_to_other(Duration gap, bool in_crowd) {
    int relayed = 0;
    for (int shipment = 0; shipment < 100; shipment++, now += gap) {
      if (in_crowd) relays.note_crowded(kCrowded, now);
      relayed += relays.note_shipment(kOther, now) ? 1 : 0;
    }
    return relayed;
  }

  // The relays that are picked while `hear` is called every 10 ms.
  template <typename Hear>
  std::set<PeerId> picks(Duration time, Hear hear) {
    std::set<PeerId> picked;
    for (const Instant end = now + time; now < end; now += 10ms) {
      const PeerId relay = relays.pick(now);
      picked.insert(relay);
      if (std::exchange(last_picked, relay) != relay) choices++;
      hear();
    }
    return picked;
  }

  ManualClock clock;
  ScriptedNetwork network;
  net::Transport transport{network, clock, PeerId{77}};
  Directory directory{transport};
  Random random{1};
  Relays relays{random, directory};
  std::vector<PeerId> pool;
  Instant now{1h};
  PeerId last_picked = kNobody;
  // How often `picks` has seen a new one.
  int choices = 0;
};

TEST_F(RelaysTest, OneOfACrowdRelaysWhatTurnsHotBeforeItsHomeCanAsk) {
  EXPECT_EQ(relayed_to_other(1ms, /*in_crowd=*/false), 0);
  EXPECT_EQ(relayed_to_other(50ms, /*in_crowd=*/true), 0);
  EXPECT_GE(relayed_to_other(1ms, /*in_crowd=*/true), 98);
  now += 3s;
  EXPECT_EQ(relayed_to_other(1ms, /*in_crowd=*/false), 0);
}

TEST_F(RelaysTest, AClientLeavesARelayThatLagsAndDoesNotComeBack) {
  const PeerId first = relays.pick(now);
  Duration own_lag = 900us;
  const auto hear = [&] {
    for (const PeerId relay : pool) relays.note_lag(relay, relay == first ? own_lag : 500us, now);
  };
  hear();
  EXPECT_EQ(picks(9s, hear), std::set{first});
  own_lag = 2ms;
  picks(5s, hear);
  choices = 0;
  const std::set<PeerId> later = picks(1000s, hear);
  EXPECT_LE(choices, 1000s / kShortestChoice);
  EXPECT_FALSE(later.contains(first));
  EXPECT_GT(later.size(), pool.size() * 3 / 4);
}

TEST_F(RelaysTest, AClientDoesNotWaitForItsNextChoiceToLeaveARelayThatLags) {
  const PeerId first = relays.pick(now);
  picks(kShortestChoice - 1s, [&] {
    for (const PeerId relay : pool) relays.note_lag(relay, relay == first ? 2ms : 500us, now);
  });
  EXPECT_NE(relays.pick(now), first);
}

TEST_F(RelaysTest, AClientLeavesARelayThatStallsAndWaitsForTheNext) {
  const auto send_for = [&](Duration time) {
    for (const Instant end = now + time; now < end; now += 500us) relays.pick(now);
    return relays.pick(now);
  };
  const PeerId first = send_for(100ms);
  relays.note_lag(first, 0ms, now);
  EXPECT_EQ(send_for(15ms), first);
  const PeerId second = send_for(10ms);
  EXPECT_NE(second, first);
  EXPECT_EQ(send_for(100ms), second);
}

TEST_F(RelaysTest, OnlyARelayThatStaysBusyWidensThePool) {
  const auto hear_busy = [&] { relays.note_busy_relay(now); };
  const auto is_outside = [&](PeerId relay) { return std::ranges::count(pool, relay) == 0; };
  for (int surge = 0; surge < 50; surge++) {
    EXPECT_FALSE(std::ranges::any_of(picks(400ms, hear_busy), is_outside));
    now += 1s;
  }
  EXPECT_LE(choices, 1 + 50 * 1400ms / kShortestChoice);
  EXPECT_TRUE(std::ranges::any_of(picks(10s, hear_busy), is_outside));
}

}  // namespace
}  // namespace roamtree::routing
