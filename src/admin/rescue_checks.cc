#include "admin/rescue_checks.h"

#include <fmt/format.h>

#include <algorithm>

#include "net/lineage.h"

namespace roamtree::admin {
namespace {

// Two rescues with no server in common are further apart than this.
constexpr std::chrono::milliseconds kMostDisagreement = 10s;

}  // namespace

std::optional<WallTime> time_of_most_clocks(const ClusterStatus& status, WallTime own) {
  std::vector<WallTime> times{own};
  for (const ClusterStatus::Server& server : status.servers) {
    if (server.up && server.system_clock != WallTime{}) times.push_back(server.system_clock);
  }
  std::ranges::sort(times);
  const WallTime median = times[times.size() / 2];
  const size_t close = std::ranges::count_if(
      times, [&](WallTime time) { return std::chrono::abs(time - median) <= kMostDisagreement; });
  return 2 * close > times.size() ? std::optional(median) : std::nullopt;
}

Era era_for_rescue(const ClusterStatus& status, Era heard, std::optional<WallTime> now) {
  // The new era is also no less than the time in seconds, since the lost servers may have seen a
  // rescue that no other server has. Only that time orders the two, so no one clock decides it.
  const uint64_t seconds = to_unix_ms(now.value_or(WallTime{})) / 1000;
  Era latest = std::max(status.era, heard);
  // A rescue of this very second may share its era, unless a server that is down has entered it.
  const bool all_up = std::ranges::all_of(status.servers, &ClusterStatus::Server::up);
  for (const ClusterStatus::Server& server : status.servers) {
    const Era noticed = net::latest_era(server.lineage);
    if (!all_up || raw(noticed) != seconds) latest = std::max(latest, noticed);
  }
  return static_cast<Era>(std::max<uint64_t>(seconds, raw(latest) + 1));
}

std::string check_lost_servers(const ClusterStatus& status, const std::vector<std::string>& lost) {
  for (const std::string& address : lost) {
    if (std::ranges::count(status.servers, address, &ClusterStatus::Server::address) == 0) {
      return address + " is not in this cluster; give an address that `roamtree status` lists.";
    }
  }
  for (const ClusterStatus::Server& server : status.servers) {
    const bool is_named = std::ranges::count(lost, server.address) != 0;
    if (is_named && server.up) return server.address + " answers; stop it, or leave it out.";
    const auto is_missed = [&](const ClusterStatus::Group& group) {
      return (group.founded || group.may_lack_commits) && !group.has_majority &&
             group.names(server.address);
    };
    if (!is_named && !server.up && std::ranges::any_of(status.groups, is_missed)) {
      return server.address + " is down too; start it, or name it among the lost.";
    }
  }
  return "";
}

// The operator's machine may be the only one that cannot reach it.
std::string find_running_lost_server(const ClusterStatus& status,
                                     const std::vector<std::string>& lost) {
  std::string running;
  for (const ClusterStatus::Server& server : status.servers) {
    if (server.heard_by.empty() || std::ranges::count(lost, server.address) == 0) continue;
    running = fmt::format("{} is still running, since {} hears from it; stop it, or leave it out.",
                          server.address, server.heard_by);
  }
  return running;
}

std::string find_unread_copy(const ClusterStatus& status) {
  for (const ClusterStatus::Group& group : status.groups) {
    if (group.has_majority || group.unread.empty()) continue;
    return fmt::format(
        "{} has yet to read all its data of group {}; run this again once `roamtree status` no "
        "longer says so.",
        group.unread.front(), raw(group.id));
  }
  return "";
}

}  // namespace roamtree::admin
