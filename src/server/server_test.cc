// Whole servers and the operator's tasks, in a simulated world.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "admin/admin.h"
#include "client/engine.h"
#include "server/server.h"
#include "sim/world/world.h"
#include "store/simulated/simulated_disk.h"

namespace roamtree::server {
namespace {

using admin::AdminResult;
using admin::ClusterStatus;
using testing::Contains;
using testing::HasSubstr;
using Addresses = std::vector<std::string>;

std::string address_of(size_t index) { return fmt::format("m{}:7000", index); }

class ControlPlaneTest : public testing::Test {
 protected:
  struct Machine {
    sim::Host& host;
    ServerSettings settings;
    store::Drive drive;
    std::optional<Random> random;
    std::optional<store::SimulatedDisk> disk;
    std::optional<Server> server;
  };
  struct Operator {
    Operator(sim::World& world, const std::string& name, const Addresses& cluster)
        : host(world.fabric.add_host(name)),
          random(world.random.next()),
          admin({.cluster = cluster, .timeout = 20s}, host, host.clock(), random) {
      host.start(admin);
    }
    auto done() {
      return [this](AdminResult ended) { result = std::move(ended); };
    }

    sim::Host& host;
    Random random;
    admin::Admin admin;
    std::optional<AdminResult> result;
  };

  Machine& add(Addresses join) {
    Machine& machine = machines.emplace_back(world.fabric.add_host(address_of(machines.size())));
    machine.settings.control_plane.address = machine.host.address();
    machine.settings.control_plane.join = std::move(join);
    machine.settings.control_plane.placement.groups_per_server = 2;
    machine.settings.control_plane.placement.repair_after = 10s;
    return machine;
  }

  void start(Machine& machine) {
    machine.random.emplace(world.random.next());
    const auto schedule = [&host = machine.host](Duration delay, store::Task task) {
      host.post_after(delay, std::move(task));
    };
    machine.disk.emplace(machine.drive, schedule, *machine.random);
    machine.server.emplace(machine.settings, machine.host, machine.host.clock(), *machine.random,
                           *machine.disk);
    machine.host.start(*machine.server);
  }

  void kill(Machine& machine) {
    machine.host.kill();
    machine.server.reset();
    machine.disk.reset();
  }

  // The first joins the first three, and each other only the first. Returns their addresses.
  Addresses start_servers(size_t count) {
    Addresses started;
    const std::string first = address_of(machines.size());
    Addresses seeds;
    while (seeds.size() < std::min<size_t>(count, 3)) {
      seeds.push_back(address_of(machines.size() + seeds.size()));
    }
    while (started.size() < count) {
      start(add(started.empty() ? seeds : Addresses{first}));
      started.push_back(machines.back().host.address());
    }
    return started;
  }

  Addresses start_cluster(size_t count) {
    cluster = start_servers(count);
    const AdminResult result = init(cluster);
    EXPECT_EQ(result.outcome, Outcome::kDone) << result.message;
    await(&ClusterStatus::healthy);
    return cluster;
  }

  Operator& new_operator(const Addresses& servers) {
    return operators.emplace_back(world, fmt::format("operator{}", operators.size()), servers);
  }
  AdminResult result_of(Operator& asker) {
    world.scheduler.run_until([&] { return asker.result.has_value(); }, 5min);
    return asker.result.value();
  }
  template <typename... Parameters, typename... Arguments>
  AdminResult ask(const Addresses& servers, void (admin::Admin::*task)(Parameters...),
                  Arguments... arguments) {
    Operator& asker = new_operator(servers);
    (asker.admin.*task)(arguments..., asker.done());
    return result_of(asker);
  }
  AdminResult init(const Addresses& servers) { return ask(servers, &admin::Admin::init); }
  ClusterStatus status() { return ask(cluster, &admin::Admin::status).status; }

  ClusterStatus await(const std::function<bool(const ClusterStatus&)>& holds) {
    ClusterStatus seen = status();
    for (int tries = 0; tries < 120 && !holds(seen); tries++) {
      world.scheduler.run_for(500ms);
      seen = status();
    }
    EXPECT_TRUE(holds(seen)) << seen.to_text();
    return seen;
  }

  // Healthy, with the wanted leaders, and no replica to spare.
  static bool is_settled(const ClusterStatus& status) {
    size_t replicas = 0;
    for (const auto& server : status.servers) replicas += server.replicas;
    return status.healthy() && replicas == 3 * status.groups.size() &&
           std::ranges::all_of(status.groups,
                               [](const auto& group) { return group.leader == group.members[0]; });
  }

  uint64_t cluster_of(size_t index) { return machines[index].server->directory().get().cluster(); }

  sim::World world{1};
  std::deque<Machine> machines;
  std::deque<Operator> operators;
  Addresses cluster;
};

TEST_F(ControlPlaneTest, InitIncludesEveryServerThatMadeItselfKnownAndIsSafeToRepeat) {
  cluster = start_servers(6);
  world.scheduler.run_for(5s);
  EXPECT_THAT(ask(cluster, &admin::Admin::status).message, HasSubstr("roamtree init"));

  const AdminResult first = init({cluster[4]});
  ASSERT_EQ(first.outcome, Outcome::kDone) << first.message;
  EXPECT_EQ(first.message, "Created a cluster of 6 servers and 13 groups.");
  const AdminResult second = init({cluster[2]});
  EXPECT_EQ(second.outcome, Outcome::kDone);
  EXPECT_THAT(second.message, HasSubstr("already"));
  EXPECT_EQ(second.status.cluster, first.status.cluster);
  await(is_settled);

  const AdminResult verified = ask(cluster, &admin::Admin::verify, nullptr);
  EXPECT_EQ(verified.outcome, Outcome::kDone) << verified.message;
}

TEST_F(ControlPlaneTest, InitNeedsThreeMachines) {
  cluster = start_servers(2);
  add({cluster[0]}).settings.control_plane.machine = "m1";
  start(machines[2]);
  const AdminResult result = init(cluster);
  EXPECT_EQ(result.outcome, Outcome::kBadInput);
  EXPECT_THAT(result.message, HasSubstr("three machines"));
  EXPECT_FALSE(machines[0].drive.identity);
}

TEST_F(ControlPlaneTest, InitFoundsNoSecondClusterOnAnEmptiedServerThatJoinsOnlyItself) {
  for (size_t index = 0; index < 3; index++) {
    start(add({address_of(0)}));
    cluster.push_back(address_of(index));
  }
  ASSERT_EQ(init(cluster).outcome, Outcome::kDone);
  for (Machine& machine : machines) kill(machine);
  machines[0].drive = {};
  start(machines[0]);
  start(add({cluster[0]}));
  start(add({cluster[0]}));

  EXPECT_THAT(init(cluster).message, HasSubstr("does not answer"));
  for (const Addresses& named : {Addresses{cluster[0]}, Addresses{address_of(3), address_of(4)}}) {
    EXPECT_THAT(init(named).message, HasSubstr("--join of " + cluster[0] + " leads to fewer"));
  }
  EXPECT_EQ(cluster_of(0), 0);
}

TEST_F(ControlPlaneTest, InitWaitsAMomentForServersThatAreStarting) {
  cluster = {address_of(0), address_of(1), address_of(2)};
  start(add(cluster));
  start(add({cluster[0]}));
  Operator& asker = new_operator({cluster[1]});
  asker.admin.init(asker.done());
  world.scheduler.run_for(1s);
  start(add({cluster[0]}));
  EXPECT_EQ(result_of(asker).status.servers.size(), 3);
}

TEST_F(ControlPlaneTest, RacingInitsFoundOneCluster) {
  world.fabric.conditions().most_delay = 30ms;
  for (int round = 0; round < 8; round++) {
    const size_t first = machines.size();
    const Addresses servers = start_servers(6);
    std::vector<Operator*> racers;
    for (const std::string& server : servers) {
      Operator& racer = *racers.emplace_back(&new_operator({server}));
      racer.admin.init(racer.done());
      world.scheduler.run_for(world.random.between(0ms, 20ms * round));
    }
    for (Operator* racer : racers) {
      const AdminResult result = result_of(*racer);
      EXPECT_EQ(result.outcome, Outcome::kDone) << result.message;
      EXPECT_EQ(result.status.cluster, cluster_of(first));
    }
    for (size_t index = first; index < machines.size(); index++) kill(machines[index]);
  }
}

TEST_F(ControlPlaneTest, NeitherSideOfAPartitionCanFound) {
  for (size_t index = 0; index < 7; index++) cluster.push_back(address_of(index));
  for (size_t index = 0; index < 7; index++) add(cluster);
  for (size_t few = 0; few < 3; few++) {
    for (size_t many = 3; many < 7; many++) {
      world.fabric.cut(machines[few].host, machines[many].host);
      world.fabric.cut(machines[many].host, machines[few].host);
    }
  }
  for (Machine& machine : machines) start(machine);
  EXPECT_THAT(init({cluster[0]}).message, HasSubstr("does not answer"));
  EXPECT_THAT(init({cluster[6]}).message, HasSubstr("does not answer"));
  world.fabric.heal_all();
  EXPECT_EQ(init({cluster[6]}).outcome, Outcome::kDone);
  await([](const auto& seen) { return seen.servers.size() == 7 && seen.healthy(); });
}

TEST_F(ControlPlaneTest, InitIsRefusedOverADiskThatWasAClusters) {
  start_cluster(3);
  for (Machine& machine : machines) kill(machine);
  machines[0].drive = {};
  machines[1].drive = {};
  // No copy of its identity is left.
  machines[2].drive.rot_identity();
  machines[2].drive.log.clear();
  for (Machine& machine : machines) start(machine);
  const AdminResult result = init({cluster[0]});
  EXPECT_EQ(result.outcome, Outcome::kBadInput);
  EXPECT_THAT(result.message, HasSubstr(cluster[2] + " already belongs to a cluster"));
}

TEST_F(ControlPlaneTest, AServerStopsOnAnotherAddressesDisk) {
  start_cluster(3);
  Machine& copy = add(cluster);
  copy.drive = machines[1].drive;
  start(copy);
  EXPECT_THAT(copy.server->fatal_error().value().sentence, HasSubstr("--listen " + cluster[1]));
}

TEST_F(ControlPlaneTest, AServerStaysInItsClusterWhoeverHasItsJoinAddresses) {
  const Addresses theirs = start_cluster(3);
  const Addresses ours = start_cluster(3);
  Machine& machine = machines[5];
  kill(machine);
  machine.settings.control_plane.join = {theirs[0], "away:1", "away:2"};
  start(machine);
  world.scheduler.run_for(5s);
  EXPECT_FALSE(machine.server->fatal_error());

  kill(machine);
  machine.settings.control_plane.join = theirs;
  start(machine);
  world.scheduler.run_for(1s);
  EXPECT_FALSE(machine.server->fatal_error());
  EXPECT_EQ(cluster_of(5), await(is_settled).cluster);
  EXPECT_FALSE(machines[0].server->fatal_error());
  EXPECT_EQ(ask(theirs, &admin::Admin::status).status.servers.size(), 3);
}

TEST_F(ControlPlaneTest, EverythingRestartsWithOneDiskEmptyOrDamaged) {
  start_cluster(4);
  const uint64_t id = cluster_of(0);
  for (const bool wipe : {true, false}) {
    for (Machine& machine : machines) kill(machine);
    // A damaged disk still names its cluster, so the others can find it. An empty one needs --join.
    machines[0].settings.control_plane.join = wipe ? cluster : Addresses{cluster[0]};
    if (wipe) machines[0].drive = {};
    if (!wipe) machines[0].drive.rot_identity();
    for (Machine& machine : machines) start(machine);
    await(is_settled);
    EXPECT_EQ(cluster_of(0), id);
  }
}

TEST_F(ControlPlaneTest, ThePlannersServerIsReplacedAndTakesItsShareAgainOnItsReturn) {
  start_cluster(5);
  const std::string planner = await(is_settled).groups[0].leader;
  Machine& lost = machines[std::ranges::find(cluster, planner) - cluster.begin()];
  kill(lost);
  world.scheduler.run_for(3s);
  EXPECT_FALSE(status().under_replicated.empty());
  await(is_settled);

  start(lost);
  await([](const auto& seen) {
    const auto has_share = [](const auto& server) { return server.replicas >= 6; };
    return is_settled(seen) && std::ranges::all_of(seen.servers, has_share);
  });
}

TEST_F(ControlPlaneTest, ANewServerLetsAnOldOneBeDrained) {
  start_cluster(3);
  EXPECT_EQ(ask(cluster, &admin::Admin::drain, cluster[0], nullptr).outcome, Outcome::kBadInput);
  start(add({cluster[1]}));
  await([](const auto& seen) { return is_settled(seen) && seen.groups.size() == 9; });

  const AdminResult drained = ask(cluster, &admin::Admin::drain, cluster[0], nullptr);
  ASSERT_EQ(drained.outcome, Outcome::kDone) << drained.message;
  await(is_settled);
  EXPECT_TRUE(machines[0].drive.stores.empty());
  kill(machines[0]);
  await([](const auto& seen) { return is_settled(seen) && seen.servers.size() == 3; });
}

TEST_F(ControlPlaneTest, ANewcomerIsAdmittedThoughAllItsNeighboursHaveGone) {
  start_cluster(3);
  // It learns the directory, and is stopped before it can report.
  Machine& newcomer = add({cluster[1]});
  start(newcomer);
  ASSERT_TRUE(world.scheduler.run_until([&] { return cluster_of(3) != 0; }, 1min));
  kill(newcomer);
  ASSERT_EQ(status().servers.size(), 3);

  // Only the first server remains of those that it knows, and that is not a neighbour.
  for (const size_t leaver : {1, 2}) {
    start(add({cluster[0]}));
    await([](const auto& seen) { return is_settled(seen) && seen.servers.size() == 4; });
    ASSERT_EQ(ask(cluster, &admin::Admin::drain, cluster[leaver], nullptr).outcome, Outcome::kDone);
    kill(machines[leaver]);
    await([](const auto& seen) { return is_settled(seen) && seen.servers.size() == 3; });
  }
  // Nor may it be the planner, whose advice would bring the news.
  ASSERT_NE(status().groups[0].leader, cluster[0]);
  start(newcomer);
  await([](const auto& seen) { return seen.servers.size() == 4; });
}

// After a power cut it would be made again, empty, and refer others to members that are gone.
TEST_F(ControlPlaneTest, NoReplicaIsDeletedWhileTheDirectoryOnDiskStillNamesIt) {
  start_cluster(4);
  await(is_settled);
  Machine& leaver = machines[3];
  kill(leaver);
  world.scheduler.run_for(30s);
  await(is_settled);
  const store::Drive before = leaver.drive;

  for (int round = 0; round < 10; round++) {
    leaver.drive = before;
    start(leaver);
    leaver.disk->behaviour() = {.stall_chance = 0.5, .max_stall = 2s};
    ASSERT_TRUE(world.scheduler.run_until(
        [&] { return leaver.drive.stores.size() < before.stores.size(); }, 1min));
    EXPECT_TRUE(leaver.drive.identity != before.identity);
    kill(leaver);
  }
}

TEST_F(ControlPlaneTest, DataSpreadsEvenlyAndOntoANewServer) {
  constexpr uint64_t kRows = 50'000;
  start_cluster(6);
  std::vector<Row> rows;
  while (rows.size() < kRows)
    rows.push_back({fmt::format("{:08}", rows.size()), std::string(400, 'v')});
  sim::Host& host = world.fabric.add_host("loader");
  client::Engine engine({.options = {.cluster = cluster}}, host, host.clock(), world.random);
  std::optional<Outcome> loaded;
  engine.load(std::move(rows), 1min, [&](const Result& result) { loaded = result.outcome; });
  host.start(engine);
  world.scheduler.run_until([&] { return loaded.has_value(); }, 2min);
  host.kill();
  ASSERT_EQ(loaded, Outcome::kDone);

  const auto is_even = [](const ClusterStatus& seen) {
    return is_settled(seen) && seen.keys == kRows &&
           std::ranges::all_of(seen.servers, [&](const auto& server) {
             return server.keys * seen.servers.size() <= 3 * kRows * 12 / 10;
           });
  };
  await(is_even);
  start(add(cluster));
  await([&](const auto& seen) { return is_even(seen) && seen.servers.back().keys > kRows / 3; });
  EXPECT_THAT(ask(cluster, &admin::Admin::verify, nullptr).message, HasSubstr("sound: 50000 keys"));
}

TEST_F(ControlPlaneTest, VerifyNamesAReplicaThatDiffers) {
  start_cluster(3);
  world.fabric.set_filter([&](sim::Parcel& parcel) {
    pb::Packet packet;
    if (parcel.from != &machines[1].host || !packet.ParseFromString(parcel.bytes)) return true;
    for (pb::ControlMessage& message : *packet.mutable_control()) {
      if (message.audit_answer().group() != 4) continue;
      message.mutable_audit_answer()->set_digest(message.audit_answer().digest() + 1);
    }
    parcel.bytes = packet.SerializeAsString();
    return true;
  });
  const AdminResult result = ask(cluster, &admin::Admin::verify, nullptr);
  EXPECT_EQ(result.outcome, Outcome::kNo);
  EXPECT_THAT(result.message, testing::AllOf(HasSubstr("group 4"), HasSubstr(cluster[1])));
}

TEST_F(ControlPlaneTest, StatusSaysWhoWaitsForWhomWithoutAnyLeader) {
  start_cluster(3);
  EXPECT_TRUE(status().servers[1].safe_to_stop);
  kill(machines[0]);
  EXPECT_FALSE(await(&ClusterStatus::serving).servers[1].safe_to_stop);

  kill(machines[1]);
  start(machines[1]);
  world.scheduler.run_for(5s);
  const ClusterStatus stuck = status();
  EXPECT_FALSE(stuck.serving());
  EXPECT_THAT(stuck.notes, Contains(HasSubstr("m1:7000 has restarted, and waits for m0:7000")));
  EXPECT_THAT(stuck.notes, Contains(HasSubstr("restart m1:7000 with --trust-disk")));

  kill(machines[1]);
  machines[1].settings.replica.trust_disk = true;
  start(machines[1]);
  await(&ClusterStatus::serving);
}

}  // namespace
}  // namespace roamtree::server
