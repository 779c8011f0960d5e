#include "routing/relays.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "routing/testing.h"

namespace roamtree::routing {
namespace {

constexpr flow::Signal kIdle;
constexpr flow::Signal kShortOfPackets{.busy = 0.8F, .overhead = 0.6F};
constexpr flow::Signal kSaturated{.busy = 1, .overhead = 0.3F, .queue = 3ms};

// A crowd of clients that all hear the same from each of 36 servers, which are two to a machine.
class RelaysTest : public testing::Test {
 protected:
  static constexpr size_t kServers = 36;
  static constexpr size_t kClients = 200;

  RelaysTest() {
    std::vector<std::string> addresses;
    for (size_t i = 0; i < kServers; i++) addresses.push_back(fmt::format("s{}:1", i));
    pb::Directory listed = directory_of(addresses);
    for (size_t i = 0; i < kServers; i++) {
      listed.mutable_servers(static_cast<int>(i))->set_machine(std::to_string(i / 2));
    }
    order = relay_order(listed);
    directory.update(std::move(listed));
    home = order.back();
    for (size_t i = 0; i < kClients; i++) clients.emplace_back(random, directory, transport);
  }

  void hear(PeerId server, const flow::Signal& signal) {
    pb::Packet packet;
    packet.set_sender(raw(server));
    signal.state(*packet.mutable_signal());
    transport.open(transport.connect(server), packet.SerializeAsString());
    for (Relays& client : clients) client.note_signal(server, clock.now());
  }

  // Each client ships one operation to `to` in every step. Returns how many then use each relay.
  std::map<PeerId, size_t> ship(PeerId to, Duration length, Duration step = 1ms) {
    std::map<PeerId, size_t> users;
    for (const Instant end = clock.now() + length; clock.now() < end; clock.elapsed += step) {
      users.clear();
      for (Relays& client : clients) users[client.relay_for(to, clock.now())]++;
    }
    return users;
  }

  std::map<PeerId, size_t> crowd_the_home() {
    ship(home, 20ms);
    hear(home, kShortOfPackets);
    return ship(home, 1ms);
  }

  ManualClock clock;
  ScriptedNetwork network;
  Random random{1};
  net::Transport transport{network, clock, PeerId{2}};
  Directory directory{transport};
  std::vector<PeerId> order;
  PeerId home;
  std::vector<Relays> clients;
};

TEST_F(RelaysTest, AreUsedOnlyForAHomeThatIsShortOfPackets) {
  ship(home, 20ms);
  hear(home, {.busy = 0.3F, .overhead = 0.25F});
  hear(home, {.busy = 1, .overhead = 0.1F});
  EXPECT_EQ(ship(home, 1ms)[kNobody], kClients);

  const auto users = crowd_the_home();
  EXPECT_EQ(users.size(), 6);
  EXPECT_EQ(users.rbegin()->first, order[5]);
  EXPECT_FALSE(users.contains(kNobody));
}

TEST_F(RelaysTest, AreNotUsedIfTheyAreAsShortOfTimeAsTheHome) {
  for (const PeerId server : order) hear(server, kShortOfPackets);
  EXPECT_EQ(crowd_the_home()[kNobody], kClients);
}

TEST_F(RelaysTest, AreGivenUpWhenEveryServerIsSaturated) {
  crowd_the_home();
  for (const PeerId server : order) hear(server, kSaturated);
  EXPECT_EQ(ship(home, 1s)[kNobody], kClients);
}

TEST_F(RelaysTest, ServeAHomeThatIsNotHotOnlyWhileTheyHaveTime) {
  ship(home, 1ms);
  hear(home, kShortOfPackets);
  EXPECT_EQ(ship(home, 1ms)[kNobody], 0);
  for (const PeerId server : order) hear(server, kSaturated);
  EXPECT_EQ(ship(home, 1ms)[kNobody], kClients);
}

TEST_F(RelaysTest, AreNotMadeOfServersThatAreCheapOnlyForAMoment) {
  for (const PeerId server : order) hear(server, kSaturated);
  for (const PeerId server : order) hear(server, kIdle);
  EXPECT_EQ(crowd_the_home()[kNobody], kClients);
}

TEST_F(RelaysTest, AreGivenUpOnceTheHomeHasTimeForPackets) {
  crowd_the_home();
  EXPECT_EQ(ship(home, 7s, 10ms)[kNobody], kClients);
}

TEST_F(RelaysTest, OneOfACrowdRelaysWhatTurnsHotBeforeItsHomeCanSaySo) {
  crowd_the_home();
  const PeerId next_home = order[order.size() - 2];
  EXPECT_EQ(ship(next_home, 2ms)[kNobody], kClients);
  EXPECT_EQ(ship(next_home, 10ms)[kNobody], 0);
}

TEST_F(RelaysTest, AreKeptOffSlowMachinesAndThoseOfHotHomes) {
  const auto& servers = directory.get().servers();
  const auto first = std::ranges::find_if(
      servers, [&](const auto& server) { return server_id(server.address()) == order[0]; });
  home = server_id(servers[static_cast<int>(first - servers.begin()) ^ 1].address());
  hear(order[1], {.late = 5ms});
  EXPECT_EQ(crowd_the_home().begin()->first, order[2]);
}

TEST_F(RelaysTest, ClientsLeaveOneThatIsSaturatedSoonButNotAsAHerd) {
  const size_t at_first = crowd_the_home()[order[0]];
  hear(order[0], kSaturated);
  EXPECT_GT(ship(home, 40ms)[order[0]], at_first / 2);
  const auto users = ship(home, 160ms);
  EXPECT_LT(users.contains(order[0]) ? users.at(order[0]) : 0, at_first / 5);
  for (const auto& [relay, count] : users) EXPECT_LT(count, 2 * at_first);
}

TEST_F(RelaysTest, ClientsDriftTowardsAsFewAsHaveTimeToSpare) {
  auto users = crowd_the_home();
  for (int step = 0; step < 600; step++) {
    for (const PeerId relay : order) {
      if (relay != home) hear(relay, {.busy = static_cast<float>(users[relay]) / 150});
    }
    hear(home, kShortOfPackets);
    users = ship(home, 50ms, 25ms);
  }
  EXPECT_GT(users[order[0]] + users[order[1]] + users[order[2]], 0.9 * kClients);
  EXPECT_LT(users[order[0]], 100);
}

TEST_F(RelaysTest, ClientsLeaveOneThatStopsAnsweringAndWaitForTheNext) {
  crowd_the_home();
  pb::Continuation lookup;
  lookup.set_group(1);
  for (const PeerId relay : order) {
    if (relay == order[0]) hear(relay, kIdle);
    transport.post(relay, flow::Urgency::kAtOnce, lookup);
  }
  transport.flush();
  EXPECT_GT(ship(home, 10ms)[order[0]], 0);
  const auto users = ship(home, 10ms);
  EXPECT_FALSE(users.contains(order[0]));
  EXPECT_EQ(ship(home, 5ms), users);
}

TEST_F(RelaysTest, ClientsStayWithOneWhoseAnswersOftenTakeAWhile) {
  const size_t at_first = crowd_the_home()[order[0]];
  const auto users_after_a_wait_of = [&](Duration length) {
    hear(order[0], kIdle);
    pb::Continuation lookup;
    lookup.set_group(1);
    transport.post(order[0], flow::Urgency::kAtOnce, lookup);
    transport.flush();
    return ship(home, length)[order[0]];
  };
  for (int wait = 0; wait < 3; wait++) ASSERT_GE(users_after_a_wait_of(12ms), at_first);
  EXPECT_GE(users_after_a_wait_of(25ms), at_first);
  // A few others have only just drifted to it.
  EXPECT_LT(users_after_a_wait_of(100ms), at_first / 5);
}

}  // namespace
}  // namespace roamtree::routing
