#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "sim/faults.h"
#include "sim/nemesis.h"

namespace roamtree::sim {
namespace {

// Shorter than it takes to make a server a voter.
constexpr Duration kWatchGap = 2ms;

Duration draw_wild_error(Nemesis& nemesis) {
  const Duration retention = nemesis.model.cluster.server.home.retention;
  const Duration most = nemesis.random.chance(0.5) ? 4 * retention : 24h * 365;
  return nemesis.random.between(-most, most);
}

void misset(Nemesis& nemesis, Host& host, Duration error, Duration length) {
  spdlog::info("{}'s clock is off by {:.3f} s", host.address(), to_seconds(error));
  nemesis.cluster.set_wall_error(host, error);
  nemesis.after(length, [&nemesis, &host] { nemesis.cluster.set_wall_error(host, 0s); });
}

bool drift_clock(Nemesis& nemesis) {
  for (Host* host : nemesis.cluster.hosts()) {
    host->clock().set_rate(nemesis.random.chance(0.5) ? 1 : nemesis.model.slowest_clock());
  }
  return true;
}

bool step_clock(Nemesis& nemesis) {
  const std::vector<Host*> hosts = nemesis.cluster.hosts();
  const size_t index = nemesis.random.below(hosts.size());
  // Only a majority of clocks can move a group's time, so among servers only the first's goes wild.
  // The clients come last, after the machines that have replaced a server.
  const bool wild = index == 0 || index >= hosts.size() - nemesis.cluster.clients().size();
  const Duration retention = nemesis.model.cluster.server.home.retention;
  const Duration error =
      wild ? draw_wild_error(nemesis) : nemesis.random.between(-retention / 8, retention / 8);
  misset(nemesis, *hosts[index], error, nemesis.draw_length());
  return true;
}

std::vector<Host*> other_servers(const Host* host, Cluster& cluster) {
  std::vector<Host*> others;
  for (SimulatedServer& server : cluster.servers()) {
    if (&server.host() != host) others.push_back(&server.host());
  }
  return others;
}

// One hypervisor pauses both, so the client has no reason to doubt the home when they wake. It then
// reads a key that another client has written meanwhile.
bool pause_a_home_and_its_client(Nemesis& nemesis) {
  Cluster& cluster = nemesis.cluster;
  const std::string& key = nemesis.random.pick(nemesis.workload.keys());
  SimulatedClient& reader = nemesis.random.pick(cluster.clients());
  const auto server = std::ranges::find_if(
      cluster.servers(), [&](SimulatedServer& each) { return each.believes_it_is_home_of(key); });
  if (server == cluster.servers().end() || server->host().paused() || reader.host().paused()) {
    return false;
  }
  Host& home = server->host();
  spdlog::info("{} and {} are paused, and their clocks stop", home.address(),
               reader.host().address());
  home.freeze();
  reader.host().freeze();
  const Duration election = nemesis.model.raft().election_max;
  nemesis.cut_for(3 * election, other_servers(&home, cluster), {&home});
  nemesis.after(3 * election / 2, [&nemesis, &key] {
    for (SimulatedClient& writer : nemesis.cluster.clients()) {
      if (!writer.host().paused()) nemesis.workload.overwrite(writer, key);
    }
  });
  nemesis.after(5 * election / 2, [&nemesis, &home, &reader, &key] {
    home.resume();
    reader.host().resume();
    nemesis.workload.look_up(reader, key);
  });
  return true;
}

// A virtual machine is paused with its clocks, so a home cannot tell that its lease has ended.
bool pause_with_clocks(Nemesis& nemesis) {
  Cluster& cluster = nemesis.cluster;
  const std::vector<Host*> hosts = cluster.hosts();
  Host* host = nemesis.random.pick(hosts);
  if (!host->running() || host->paused()) return false;
  spdlog::info("{} is paused, and its clocks stop", host->address());
  host->freeze();
  const Duration election = nemesis.model.raft().election_max;
  const Duration length = nemesis.draw_length() + nemesis.random.between(0s, 3 * election);
  // Its peers repeat what it missed at times of their own, so a client may reach it first.
  nemesis.cut_for(length + nemesis.random.between(0s, election), other_servers(host, cluster),
                  {host});
  // The wall clock is put right at once, or after a while if it is no further off than a step.
  const bool stays_behind =
      nemesis.random.chance(0.3) && length <= nemesis.model.cluster.server.home.retention / 8;
  nemesis.after(length, [&nemesis, host, length, stays_behind] {
    if (stays_behind && !nemesis.stopped()) misset(nemesis, *host, -length, nemesis.draw_length());
    host->resume();
  });
  return true;
}

bool skip_ahead(Nemesis& nemesis) {
  nemesis.cluster.skip_ahead(
      nemesis.random.between(0s, 2 * nemesis.model.cluster.server.home.retention));
  return true;
}

bool shares_a_group_with_first(Cluster& cluster, const SimulatedServer& server) {
  return std::ranges::any_of(cluster.directory().groups(), [&](const auto& group) {
    return names(group, server.id()) && names(group, cluster.servers().front().id());
  });
}

// Puts the second wild clock right at `until`, or before the two can be in one group.
void watch_second_clock(Nemesis& nemesis, SimulatedServer& server, Instant until) {
  Cluster& cluster = nemesis.cluster;
  if (nemesis.stopped() || cluster.now() >= until || shares_a_group_with_first(cluster, server)) {
    return cluster.set_wall_error(server.host(), 0s);
  }
  nemesis.after(kWatchGap, [=, &nemesis, &server] { watch_second_clock(nemesis, server, until); });
}

// No group has both, so nothing may come of it.
bool step_two_clocks(Nemesis& nemesis) {
  SimulatedServer* second = nemesis.second_wild_clock;
  if (second == nullptr) second = nemesis.running_server();
  Cluster& cluster = nemesis.cluster;
  if (second == nullptr || second == &cluster.servers().front() ||
      shares_a_group_with_first(cluster, *second)) {
    return false;
  }
  const Duration error = draw_wild_error(nemesis);
  const Duration length = nemesis.draw_length();
  misset(nemesis, cluster.servers().front().host(), error, length);
  nemesis.second_wild_clock = second;
  cluster.set_wall_error(second->host(), error);
  watch_second_clock(nemesis, *second, cluster.now() + length);
  return true;
}

// Returns how long they stay wrong.
Duration misset_most(Nemesis& nemesis) {
  const Duration error = draw_wild_error(nemesis);
  const Duration length = nemesis.draw_length();
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    if (nemesis.random.chance(0.7)) misset(nemesis, server.host(), error, length);
  }
  return length;
}

// Groups follow a majority that steps ahead. The wait for the right time to catch up is skipped.
bool step_most_clocks(Nemesis& nemesis) {
  nemesis.after(misset_most(nemesis), [&nemesis] { nemesis.cluster.skip_to_furthest_clock(); });
  return true;
}

// With none of the operator's checks, since no write may run twice whatever the clocks say.
bool reset_time(Nemesis& nemesis) {
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    if (server.running()) server.host().post([&server] { server.process().reset_time(); });
  }
  return true;
}

// The reset may miss some groups, which then stay ahead until the faults stop.
bool step_most_clocks_and_reset(Nemesis& nemesis) {
  const Duration length = misset_most(nemesis);
  nemesis.after(length + nemesis.draw_length(), [&nemesis] { reset_time(nemesis); });
  nemesis.after(nemesis.model.length, [&nemesis] { nemesis.cluster.skip_to_furthest_clock(); });
  return true;
}

// No server follows it before its wait is over, though it lasts for all the run.
constexpr Duration kLargeJump = 10min;
// No server takes it for a step.
constexpr Duration kSmallJump = 3s;

Duration draw_jump(Nemesis& nemesis) {
  const bool is_followed = nemesis.model.cluster.server.home.jump_wait < nemesis.model.length;
  if (is_followed && nemesis.random.chance(0.5)) {
    return nemesis.random.between(kSmallJump, 4 * kSmallJump);
  }
  return nemesis.random.between(kLargeJump, 24h);
}

// One at a time, since two jumps might differ by a step that is too small to be measured.
bool jump_and_return(Nemesis& nemesis) {
  if (std::exchange(nemesis.clocks_have_jumped, true)) return false;
  const Duration error = draw_jump(nemesis) * (nemesis.random.chance(0.7) ? 1 : -1);
  const Duration length = nemesis.draw_length();
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    if (nemesis.random.chance(0.7)) misset(nemesis, server.host(), error, length);
  }
  nemesis.after(length + nemesis.model.longest_fault / 4,
                [&nemesis] { nemesis.clocks_have_jumped = false; });
  return true;
}

bool jump_for_good(Nemesis& nemesis) {
  if (std::exchange(nemesis.clocks_have_jumped, true)) return false;
  nemesis.cluster.skip_ahead(draw_jump(nemesis));
  nemesis.after(nemesis.model.longest_fault / 4,
                [&nemesis] { nemesis.clocks_have_jumped = false; });
  return true;
}

// A group that has both servers hears only two clocks, and one is wrong. The silence outlasts
// an election, and the second for which a silent member's clock still counts.
bool slow_beside_silence(Nemesis& nemesis) {
  SimulatedServer& slow = nemesis.cluster.servers().front();
  SimulatedServer* silent = nemesis.running_server();
  if (silent == nullptr || silent == &slow || nemesis.clocks_have_jumped) return false;
  nemesis.clocks_have_jumped = true;
  const Duration length = 2s + nemesis.model.raft().election_max + nemesis.draw_length();
  nemesis.isolate_for(length, {&silent->host()});
  misset(nemesis, slow.host(), -nemesis.random.between(100ms, 5s), length);
  nemesis.after(length, [&nemesis] { nemesis.clocks_have_jumped = false; });
  return true;
}

// Most members of a group may be among them, so that its time falls behind other groups'.
bool pause_several_with_clocks(Nemesis& nemesis) {
  const Duration length = nemesis.random.between(10ms, 1500ms);
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    Host& host = server.host();
    if (!host.running() || host.paused() || nemesis.random.chance(0.5)) continue;
    spdlog::info("{} is paused, and its clocks stop", host.address());
    host.freeze();
    nemesis.after(length, [&host] { host.resume(); });
  }
  return true;
}

// Too small to be followed, but more than wall clocks may decide (group/group_time.h).
bool step_clocks_a_little(Nemesis& nemesis) {
  const Duration error = nemesis.random.between(50ms, 1s) * (nemesis.random.chance(0.5) ? 1 : -1);
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    if (nemesis.random.chance(0.6)) misset(nemesis, server.host(), error, nemesis.draw_length());
  }
  return true;
}

bool reboot_with_wrong_clocks(Nemesis& nemesis) {
  const Duration error = draw_jump(nemesis) * (nemesis.random.chance(0.7) ? 1 : -1);
  const double share = nemesis.random.chance(0.5) ? 1 : 0.5;
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    if (!server.running() || !nemesis.random.chance(share)) continue;
    server.cut_power();
    misset(nemesis, server.host(), error, nemesis.model.longest_fault + nemesis.draw_length());
    nemesis.restart_later(server);
  }
  return true;
}

}  // namespace

Faults jump_faults() {
  return {{"clocks jump and return", jump_and_return},
          {"all clocks jump for good", jump_for_good},
          {"several pauses in which the clocks stop", pause_several_with_clocks},
          {"small steps of clocks", step_clocks_a_little},
          {"reboots with wrong clocks", reboot_with_wrong_clocks},
          {"slow clock beside a silent server", slow_beside_silence}};
}

Faults clock_faults() {
  return {{"clock drift", drift_clock},
          {"clock step", step_clock},
          {"clocks step in different groups", step_two_clocks},
          {"most clocks step together", step_most_clocks},
          {"most clocks step, and the time is reset", step_most_clocks_and_reset},
          {"pause in which the clocks stop", pause_with_clocks},
          {"a home and a client pause together", pause_a_home_and_its_client},
          {"time reset", reset_time},
          {"all clocks skip ahead", skip_ahead}};
}

}  // namespace roamtree::sim
