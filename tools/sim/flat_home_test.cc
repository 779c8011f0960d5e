// Stories about what a home does with flat calls (src/home/batch_runner.h), and with calls that
// wait.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/probes.h"
#include "sim/atomic_story.h"
#include "sim/testing.h"

namespace roamtree::sim::flat_home_test {
namespace {

// How often a probe has been reached since this was made.
class Reached {
 public:
  explicit Reached(std::string name) : name_(std::move(name)) {}
  uint64_t times() const { return Probe::counts().at(name_) - before_; }

 private:
  const std::string name_;
  const uint64_t before_ = Probe::counts().at(name_);
};

std::string seat(int number) { return fmt::format("seat{:04}", number); }

// The planner moves nothing, so all the seats stay in one branch.
ClusterSettings unmoved() {
  ClusterSettings settings;
  settings.server.control_plane.placement.slack_pages = 1 << 20;
  settings.server.home.comfortable_load = 1;
  settings.server.home.node_bytes = 200;
  return settings;
}

void load_seats(int count, SimulatedClient& client) {
  std::vector<Row> rows;
  rows.reserve(count);
  for (int number = 0; number < count; number++) rows.push_back({seat(number), "free"});
  ASSERT_TRUE(client.load(rows).ok());
}

TEST(FlatHome, RunsHoldsIdsConditionsAndShortScansWithoutInflatingThem) {
  Cluster cluster(unmoved());
  found_on_a_quick_network(cluster);
  SimulatedClient& alice = cluster.add_client(Policy::kRoute);
  load_seats(100, alice);
  cluster.wait(1s);
  const Reached inflated("home: a flat call was inflated");
  const Reached confirmed("home: a flat call waited for a majority");

  ASSERT_TRUE(alice.put(seat(7), "held", {.if_value = "free", .ttl = 1min}).ok());
  EXPECT_EQ(confirmed.times(), 1);
  const Result lost = alice.insert(seat(7), "bob");
  EXPECT_EQ(lost.outcome, Outcome::kNo);
  EXPECT_EQ(lost.value, "held");
  EXPECT_GT(alice.get(seat(7)).expires_at, cluster.right_time() + 50s);
  EXPECT_TRUE(
      alice.put(seat(7), "sold", {.if_value = "held", .request_id = cluster.new_request_id()})
          .ok());
  EXPECT_TRUE(alice.erase(seat(8)).ok());

  const Result forwards = alice.scan({.from = seat(5), .limit = 30});
  ASSERT_EQ(forwards.rows.size(), 30);
  EXPECT_EQ(forwards.rows.back().key, seat(35));
  const Result backwards = alice.scan({.from = seat(7), .to = seat(40), .reverse = true});
  ASSERT_EQ(backwards.rows.size(), 32);
  EXPECT_EQ(backwards.rows.back().value, "sold");
  EXPECT_EQ(inflated.times(), 0);

  EXPECT_EQ(alice.scan({.from = "seat", .to = "seau"}).rows.size(), 99);
  expect_all_to_be_well(cluster);
}

TEST(FlatHome, KeepsReadsFlatWhileTheirLeavesLoad) {
  ClusterSettings settings = unmoved();
  settings.server.replica.cache_bytes = 0;
  settings.server.replica.checkpoint_bytes = 4 << 10;
  Cluster cluster(settings);
  found_on_a_quick_network(cluster);
  SimulatedClient& alice = cluster.add_client(Policy::kRoute);
  load_seats(2000, alice);
  cluster.wait(5s);
  const Reached inflated("home: a flat call was inflated");
  const Reached cold("home: a flat call waited for a node");

  for (int number = 0; number < 1900; number += 97) {
    EXPECT_EQ(alice.get(seat(number)).value, "free");
    EXPECT_EQ(alice.scan({.from = seat(number + 40), .limit = 25}).rows.size(), 25);
  }
  EXPECT_GT(cold.times(), 0);
  EXPECT_EQ(inflated.times(), 0);
  expect_all_to_be_well(cluster);
}

TEST(FlatHome, GivesUpAHoldThatWaitsForAMajorityWhichHasGone) {
  Cluster cluster(unmoved());
  found_on_a_quick_network(cluster);
  SimulatedClient& alice = cluster.add_client(Policy::kRoute);
  ASSERT_TRUE(alice.put("aisle", "a").ok());
  SimulatedServer& home = cluster.home_of("seat");
  const Reached confirmed("home: a flat call waited for a majority");
  for (SimulatedServer& other : cluster.servers()) {
    if (&other != &home) cluster.cut_between(home.host(), other.host());
  }

  EXPECT_TRUE(alice.insert("seat", "alice", {.ttl = 1min}).ok());
  EXPECT_GT(confirmed.times(), 0);
  EXPECT_NE(&cluster.home_of("seat"), &home);
  cluster.heal();
  EXPECT_EQ(alice.get("seat").value, "alice");
  expect_all_to_be_well(cluster);
}

// Begins a lookup of each of so many seats at once, and waits until all have succeeded.
void read_together(int seats, SimulatedClient& client, Cluster& cluster) {
  int found = 0;
  for (int number = 0; number < seats; number++) {
    client.begin({.key = seat(number)},
                 [&](const check::Call& call) { found += call.result.ok() ? 1 : 0; });
  }
  ASSERT_TRUE(cluster.wait_until([&] { return found == seats; }));
}

TEST(FlatHome, ThatNoLongerLeadsForwardsAllCallsButOneWhichNamesTheLeader) {
  constexpr int kSeats = 12;
  Cluster cluster(unmoved());
  found_on_a_quick_network(cluster);
  SimulatedClient& alice = cluster.add_client(Policy::kRoute);
  load_seats(kSeats, alice);
  cluster.wait(1s);
  read_together(kSeats, alice, cluster);
  const GroupId group = cluster.owner_of("seat");
  SimulatedServer& home = cluster.leader_of(group);
  SimulatedServer& next = *std::ranges::find_if(
      cluster.servers(), [&](const SimulatedServer& server) { return &server != &home; });
  ASSERT_TRUE(home.process().replicas().find(group)->transfer_leadership(next.id()));
  ASSERT_TRUE(cluster.wait_until(
      [&] { return home.process().replicas().find(group)->leader() == next.id(); }));

  const Reached forwarded("home: a flat call was forwarded to its leader");
  read_together(kSeats, alice, cluster);
  EXPECT_EQ(forwarded.times(), kSeats - 1);
  read_together(kSeats, alice, cluster);
  EXPECT_EQ(forwarded.times(), kSeats - 1);
  expect_all_to_be_well(cluster);
}

// The parameter says whether the calls come through a relay.
class FlatMove : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr int kSeats = 40;

  static ClusterSettings settings(FeatureLevel level) {
    ClusterSettings settings = unmoved();
    settings.servers = 5;
    settings.server.control_plane.feature_level = level;
    settings.client.windows.first_width = 4 * kSeats;
    return settings;
  }

  // Seals all the seats. Then each is bought by two buyers, and is read, before the move goes on.
  void buy_during_a_move(Cluster& cluster) {
    found_on_a_quick_network(cluster);
    if (GetParam()) relay_around("seat", cluster);
    SimulatedClient& alice = cluster.add_client(Policy::kRoute);
    load_seats(kSeats, alice);
    ASSERT_TRUE(alice.put(seat(0), "free").ok());
    cluster.wait(1s);
    const std::vector<GroupId> groups = cluster.data_groups();
    const GroupId target = *std::ranges::find_if(groups, [&](GroupId group) {
      return &cluster.leader_of(group) != &cluster.home_of("seat");
    });
    Trap& offers = cluster.intercept(is_offer);
    ASSERT_TRUE(cluster.begin_move({"seat", "seau"}, target));
    ASSERT_TRUE(cluster.wait_for(offers));

    const Reached held("home: a flat call waited for a move");
    int ended = 0;
    int sold = 0;
    const auto done = [&](const check::Call& call) {
      EXPECT_LE(call.result.outcome, Outcome::kNo) << call.result.message;
      sold += call.kind == check::Kind::kPut && call.result.ok() ? 1 : 0;
      ended++;
    };
    for (int number = 0; number < kSeats; number++) {
      for (const char* buyer : {"ann", "ben"}) {
        alice.begin(
            {.kind = check::Kind::kPut, .key = seat(number), .value = buyer, .if_value = "free"},
            done);
      }
      alice.begin({.key = seat(number)}, done);
    }
    ASSERT_TRUE(cluster.wait_until([&] { return held.times() == 3 * kSeats; }));
    offers.release();
    ASSERT_TRUE(cluster.wait_until([&] { return ended == 3 * kSeats; }));
    EXPECT_EQ(sold, kSeats);
    EXPECT_EQ(cluster.owner_of(seat(0)), target);
  }
};

TEST_P(FlatMove, HoldsCallsAndForwardsAllButOneWhichCorrectsTheRoute) {
  Cluster cluster(settings(kNewestFeatureLevel));
  const Reached forwarded("home: a flat call was forwarded after its key");
  buy_during_a_move(cluster);
  EXPECT_EQ(forwarded.times(), 3 * kSeats - 1);

  const double stale = total_of("stale_routes", cluster);
  EXPECT_TRUE(cluster.clients().front().get(seat(1)).ok());
  EXPECT_EQ(total_of("stale_routes", cluster), stale);
  EXPECT_EQ(forwarded.times(), 3 * kSeats - 1);
  expect_all_to_be_well(cluster);
}

TEST_P(FlatMove, ForwardsNoSectionWhileAServerMayBeTooOldToReadIt) {
  Cluster cluster(settings(FeatureLevel{raw(kForwardedSections) - 1}));
  const Reached forwarded("home: a flat call was forwarded after its key");
  buy_during_a_move(cluster);
  EXPECT_EQ(forwarded.times(), 0);
  expect_all_to_be_well(cluster);
}

INSTANTIATE_TEST_SUITE_P(, FlatMove, ::testing::Bool(),
                         [](const auto& run) { return run.param ? "Relayed" : "Direct"; });

// The sweep is as slow as it can be, so the reads must have their leaves erased themselves.
TEST(EndedHolds, ThatManyReadsMeetAreErasedInAFewEntriesAndEachReadWaitsOnce) {
  constexpr int kLeaves = 400;
  ClusterSettings settings = unmoved();
  settings.server.home.expiry.time_per_leaf = 1s;
  Cluster cluster(settings);
  found_on_a_quick_network(cluster);
  SimulatedClient& alice = cluster.add_client(Policy::kRoute);
  const WallTime end = cluster.right_time() + 2s;
  std::vector<Row> rows;
  for (int leaf = 0; leaf < kLeaves; leaf++) {
    rows.push_back({seat(2 * leaf), "held", end});
    rows.push_back({seat(2 * leaf + 1), std::string(120, 's')});
  }
  ASSERT_TRUE(alice.load(rows).ok());
  cluster.wait(end - cluster.right_time() + 300ms);
  ASSERT_TRUE(alice.get(seat(1)).ok());
  const Reached waits("expiry: a read waited for an overdue row to be erased");

  const replica::Replica& led =
      *cluster.home_of("seat").process().replicas().find(cluster.owner_of("seat"));
  const uint64_t entries = raw(led.last_index());
  int absent = 0;
  for (int leaf = 0; leaf < kLeaves; leaf++) {
    alice.begin({.key = seat(2 * leaf)},
                [&](const check::Call& call) { absent += call.result.outcome == Outcome::kNo; });
  }
  ASSERT_TRUE(cluster.wait_until([&] { return absent == kLeaves; }));
  // A read is stopped once while it is flat, and once as a continuation.
  EXPECT_GT(waits.times(), kLeaves);
  EXPECT_LE(waits.times(), 2 * kLeaves);
  EXPECT_LT(raw(led.last_index()) - entries, kLeaves / 32);
  EXPECT_EQ(cluster.verify(), "");
}

using PinnedReads = AtomicStory;

TEST_F(PinnedReads, AreRunAgainOnlyWhenAPinHasGone) {
  Trap& answers = hold_answers_to_prepares();
  const Pending& write = begin(alice, {S::put("a", "sold"), S::put("m", "sold")});
  ASSERT_TRUE(cluster.wait_until([&] { return answers.caught() > 0; }));
  const Reached waits("atomic: a read waited for an intent");
  const Pending& read = begin_get(bob, "m");
  ASSERT_TRUE(cluster.wait_until([&] { return waits.times() > 0; }));
  // Each of these gives the home several turns.
  for (int other = 0; other < 4; other++) EXPECT_EQ(get("n"), std::nullopt);
  EXPECT_FALSE(read.has_value());
  EXPECT_LE(waits.times(), 2);

  answers.release();
  EXPECT_TRUE(end(write).ok());
  EXPECT_EQ(end(read).value, "sold");
}

}  // namespace
}  // namespace roamtree::sim::flat_home_test
