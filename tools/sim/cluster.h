// A whole cluster in one thread, for tests that read as stories.
//
//   Cluster cluster({.servers = 3});
//   ASSERT_EQ(cluster.init(), "");
//   SimulatedClient& alice = cluster.add_client();
//   alice.put("seat", "alice");
//   cluster.home_of("seat").cut_power();
//   EXPECT_EQ(alice.get("seat").value, "alice");
//   EXPECT_EQ(cluster.check_history(), "");
//
// Time passes only inside the calls that wait for something. Those that return a string return
// what went wrong, or "".
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "balance/layout.h"
#include "check/history.h"
#include "sim/interceptor.h"
#include "sim/simulated_admin.h"
#include "sim/simulated_client.h"
#include "sim/simulated_server.h"
#include "sim/unvouched_lags.h"
#include "sim/world/world.h"

namespace roamtree::sim {

struct ClusterSettings {
  uint64_t seed = 1;
  size_t servers = 3;
  // What `init` asks for.
  int replicas = balance::kUsualReplicas;
  // Servers are dealt to this many zones in turn. With zero they name none.
  size_t zones = 0;
  // So many in a row say that they share a machine.
  size_t servers_per_machine = 1;
  // Each server is set to keep request IDs for up to this many times as long as `server` says.
  double retention_spread = 1;
  // When the servers' kernels say that their clocks are synchronised.
  MachineClock::Daemon time_daemon = MachineClock::Daemon::kWhileRight;
  // The addresses in these are filled in. Groups are relabelled to their wall clocks at once,
  // unless a story says otherwise, so that a wrong clock need not last for minutes to be put to the
  // test.
  server::ServerSettings server{.home = {.jump_wait = 0s}};
  client::EngineSettings client;
  // For the servers and the clients, if their hosts are not to be plain ones.
  Fabric::HostMaker host_maker;
};

using balance::names;

class Cluster {
 public:
  // Starts the servers, which wait for `init`.
  explicit Cluster(ClusterSettings settings);

  World& world() { return world_; }
  Instant now() const { return world_.scheduler.now(); }
  void wait(Duration length) { world_.scheduler.run_for(length); }
  bool wait_until(absl::FunctionRef<bool()> done, Duration limit = 30s) {
    return world_.scheduler.run_until(done, limit);
  }
  bool wait_for(const Trap& trap) {
    return wait_until([&] { return trap.caught() > 0; });
  }
  bool wait_for(const std::optional<Result>& result) {
    return wait_until([&] { return result.has_value(); });
  }

  // The machines.
  std::deque<SimulatedServer>& servers() { return servers_; }
  std::deque<SimulatedClient>& clients() { return clients_; }
  SimulatedServer& server(PeerId id);
  SimulatedServer& add_server(std::string zone = "");
  // Starts another machine at a server's address, and gives it that address. The old one runs on.
  // The new one is among `hosts` while it runs, but is not among `servers`.
  SimulatedServer& replace(SimulatedServer& server, store::Drive drive);
  SimulatedClient& add_client(Policy policy = Policy::kAdaptive);
  SimulatedClient& add_client(client::EngineSettings settings);
  // Calls `watch` after each turn of every server, present or future.
  void watch_turns(const std::function<void(SimulatedServer&)>& watch);
  // Those of the servers and the clients.
  std::vector<Host*> hosts();
  std::vector<std::string> addresses() const;

  // The operator.
  [[nodiscard]] std::string init();
  [[nodiscard]] std::string verify();
  [[nodiscard]] std::string drain(const SimulatedServer& server);
  admin::AdminResult rescue(const admin::RescueRequest& request);
  [[nodiscard]] std::string reset_time();
  // Has the planner name this many relays, and leave the leaders where they are.
  [[nodiscard]] std::string fix_relays(uint32_t count, std::optional<Duration> gap = {});
  [[nodiscard]] std::string set_replicas(int replicas);
  admin::AdminResult administer(SimulatedAdmin::Request request);
  admin::ClusterStatus status();
  // Until every group has a leader and all its replicas healthy, and no outage has another cause
  // than those excused.
  [[nodiscard]] std::string wait_until_healthy(Duration limit = 60s,
                                               const std::set<pb::Outage::Cause>& excused = {});

  // The network. See also Host::pause, and world().fabric for one-way cuts.
  void cut_between(const Host& a, const Host& b);
  // Cuts these off from every other server and client, but not from each other.
  void isolate(const std::vector<Host*>& side);
  void heal() { world_.fabric.heal_all(); }
  Trap& intercept(Trap::Predicate wanted) { return interceptor_.add(std::move(wanted)); }

  // The tree.
  // The newest that any server has held when this was called.
  const pb::Directory& directory();
  // The group's entry in it, which lasts until time passes.
  const pb::Directory::Group& listing_of(GroupId group);
  // Those that can hold records.
  std::vector<GroupId> data_groups();
  // Both wait until there is one.
  GroupId owner_of(const std::string& key);
  SimulatedServer& leader_of(GroupId group);
  SimulatedServer& home_of(const std::string& key) { return leader_of(owner_of(key)); }
  // Whether some home has begun to move the first slice of `range`.
  bool begin_move(const KeyRange& range, GroupId target);
  // Waits until that slice has arrived.
  [[nodiscard]] std::string move(const KeyRange& range, GroupId target);

  // Time of day.
  WallTime right_time() const;
  // Steps every wall clock ahead for good, so that retry records grow old without the wait.
  void skip_ahead(Duration length);
  // The same, but the monotonic clocks step too, as if every machine had been suspended. The
  // history does not show that time, so from now on its check lets any hold end early.
  void pass_time(Duration length);
  // As far as any clock has been ahead, so that no group's time is in the future.
  void skip_to_furthest_clock();
  // When servers will have followed that skip, and clients will have heard of it from them.
  Instant skip_is_known_at() const { return skip_is_known_at_; }
  // A write that begins before this may get a date which skips of any kind have made too old.
  Instant outdates_ids_until() const { return outdates_ids_until_; }
  void set_wall_error(Host& host, Duration error);
  // Has `check_history` insist that holds end on time although wall clocks have been wrong.
  void excuse_no_wall_clock() { walls_wrong_from_ = kNever; }
  Host& operators_host() { return admin_.host(); }
  RequestId new_request_id();

  // What the clients have sent and got back.
  check::History& history() { return history_; }
  [[nodiscard]] std::string check_history() const;
  // How long after its expiry time that lets a call which ended then find a hold on this key.
  Duration excused_lateness(std::string_view key, Instant end) const;

 private:
  void look_at(SimulatedServer& server);
  Instant when_a_skip_now_is_known() const;

  const ClusterSettings settings_;
  World world_;
  Interceptor interceptor_;
  check::History history_;
  WriteTrace trace_{world_.scheduler, history_};
  pb::Directory directory_;
  std::function<void(SimulatedServer&)> watch_;
  // When the wall clock of a server was first wrong.
  Instant walls_wrong_from_ = kNever;
  UnvouchedLags unvouched_lags_;
  Duration skipped_{};
  Duration furthest_{};
  Instant skip_is_known_at_{};
  Instant outdates_ids_until_{};
  // When each skip is known, and its length.
  std::vector<std::pair<Instant, Duration>> skips_;
  std::deque<SimulatedServer> servers_;
  std::deque<SimulatedServer> replacements_;
  std::deque<SimulatedClient> clients_;
  SimulatedAdmin admin_;
  // Finds owners, and takes no part in the story.
  std::optional<SimulatedClient> observer_;
};

}  // namespace roamtree::sim
