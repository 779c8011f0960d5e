#include "bench/server_costs.h"

#include <algorithm>
#include <ctime>

#include "admin/admin.h"

namespace roamtree::bench {
namespace {

// A cluster that is down must not hold up the run.
constexpr Duration kStatusTimeout = 3s;

Counters cpu_of(const std::vector<int>& pids) {
  Counters counters;
  for (const int pid : pids) {
    clockid_t clock;
    timespec used;
    if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) continue;
    counters[std::to_string(pid)]["cpu_seconds"] = used.tv_sec + used.tv_nsec / 1e9;
  }
  return counters;
}

Counters counters_of(const Settings& settings) {
  if (!settings.server_pids.empty() || settings.system != "roamtree") {
    return cpu_of(settings.server_pids);
  }
  admin::AdminSettings admin{.cluster = settings.client.cluster, .timeout = kStatusTimeout};
  if (!settings.client.credentials.empty()) {
    const auto loaded =
        net::TlsContext::load(settings.client.credentials, roamtree::Role::kOperator);
    if (std::holds_alternative<std::string>(loaded)) return {};
    admin.tls = std::get<0>(loaded);
  }
  const admin::AdminResult result = admin::cluster_status(admin);
  Counters counters;
  for (const admin::ClusterStatus::Server& server : result.status.servers) {
    if (server.up) counters[server.address] = server.counters;
  }
  return counters;
}

}  // namespace

ServerCosts growth_between(const Counters& before, const Counters& after) {
  ServerCosts costs;
  for (const auto& [server, totals] : before) costs.servers_left_out += !after.contains(server);
  for (const auto& [server, totals] : after) {
    Costs earlier = before.contains(server) ? before.at(server) : Costs();
    const auto fell = [&](const auto& total) { return total.second < earlier[total.first]; };
    if (earlier.empty() || totals.empty() || std::ranges::any_of(totals, fell)) {
      ++costs.servers_left_out;
      continue;
    }
    for (const auto& [name, total] : totals) costs.spent[name] += total - earlier[name];
  }
  return costs;
}

ServerCosts measure_servers(const Settings& settings, Instant start, Instant end,
                            const std::future<void>& cut_short) {
  cut_short.wait_until(start);
  const Counters before = counters_of(settings);
  cut_short.wait_until(end);
  return growth_between(before, counters_of(settings));
}

}  // namespace roamtree::bench
