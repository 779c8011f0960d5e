#include "sim/failure_domains.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace roamtree::sim {
namespace {

using Domain = std::string control::ControlSettings::*;

size_t count_zones(Cluster& cluster) {
  std::set<std::string> zones;
  for (const SimulatedServer& server : cluster.servers()) {
    zones.insert(server.settings.control_plane.zone);
  }
  return zones.size();
}

// Returns the name of the machine or zone that has a majority of `voters`, or "".
std::string holder_of_quorum(const std::vector<PeerId>& voters, Domain domain, Cluster& cluster) {
  const auto place_of = [&](PeerId voter) -> const std::string& {
    return cluster.server(voter).settings.control_plane.*domain;
  };
  for (const PeerId voter : voters) {
    const std::string& place = place_of(voter);
    if (place.empty()) continue;
    const size_t there = std::ranges::count(voters, place, place_of);
    if (2 * there > voters.size()) return place;
  }
  return "";
}

}  // namespace

std::string find_quorum_in_one_domain(SimulatedServer& server, Cluster& cluster) {
  const control::ControlSettings& own = server.settings.control_plane;
  if (own.machine.empty() && own.zone.empty()) return "";
  for (const replica::Replica* replica : server.process().replicas().replicas()) {
    const std::vector<PeerId>& voters = replica->members();
    if (!replica->leads() || voters.size() == 1) continue;
    std::string holder = holder_of_quorum(voters, &control::ControlSettings::machine, cluster);
    if (holder.empty()) {
      holder = holder_of_quorum(voters, &control::ControlSettings::zone, cluster);
      if (holder.empty() || count_zones(cluster) < size_t{balance::kReplicas}) continue;
    }
    std::vector<std::string> addresses;
    addresses.reserve(voters.size());
    for (const PeerId voter : voters) addresses.push_back(cluster.server(voter).address());
    return fmt::format("At {:.3f} s, {} alone is a quorum of group {}, whose voters are {}.\n",
                       to_seconds(cluster.now().time_since_epoch()), holder, raw(replica->group()),
                       fmt::join(addresses, ", "));
  }
  return "";
}

}  // namespace roamtree::sim
