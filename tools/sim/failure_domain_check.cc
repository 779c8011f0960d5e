#include "sim/failure_domain_check.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace roamtree::sim {
namespace {

using Domain = std::string control::ControlSettings::*;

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

void FailureDomainCheck::note_zones(const pb::Directory& directory) {
  if (directory.version() <= directory_version_) return;
  directory_version_ = directory.version();
  std::set<std::string> zones;
  for (const pb::Directory::Server& server : directory.servers()) {
    if (!server.draining()) zones.insert(server.zone());
  }
  if (std::ssize(zones) < balance::kUsualReplicas) zones_count_ = false;
  if (balance::replicas_per_group(directory) == balance::kUsualReplicas) return;
  has_had_five_ = true;
  zones_count_ &= balance::has_zones_for(directory, balance::kMostReplicas);
}

void FailureDomainCheck::look_at(SimulatedServer& server) {
  note_zones(server.process().directory().get());
  if (!finding_.empty() || (server.settings.control_plane.machine.empty() && !zones_count_)) return;
  for (const replica::Replica* replica : server.process().replicas().replicas()) {
    if (!replica->leads() || replica->members().size() == 1) continue;
    std::vector<PeerId> voters = replica->members();
    if (voters.size() > balance::kUsualReplicas) {
      // Two that share a vote count once.
      const raft::Membership committed = replica->status().membership;
      if (std::ranges::count(voters, committed.outgoing) != 0)
        std::erase(voters, committed.incoming);
    }
    std::string holder = holder_of_quorum(voters, &control::ControlSettings::machine, cluster_);
    // Two members of one zone are a quorum of the three that a dark zone leaves of five.
    const bool may_be_reduced = has_had_five_ && voters.size() <= balance::kUsualReplicas;
    if (holder.empty() && zones_count_ && !may_be_reduced) {
      holder = holder_of_quorum(voters, &control::ControlSettings::zone, cluster_);
    }
    if (holder.empty()) continue;
    std::vector<std::string> addresses;
    addresses.reserve(voters.size());
    for (const PeerId voter : voters) addresses.push_back(cluster_.server(voter).address());
    finding_ = fmt::format("At {:.3f} s, {} alone is a quorum of group {}, whose voters are {}.\n",
                           to_seconds(cluster_.now().time_since_epoch()), holder,
                           raw(replica->group()), fmt::join(addresses, ", "));
    return;
  }
}

}  // namespace roamtree::sim
