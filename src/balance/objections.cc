#include "balance/objections.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "balance/retirement.h"

namespace roamtree::balance {
namespace {

const char* in_words(int replicas) { return replicas == kMostReplicas ? "five" : "three"; }

int count_live_machines(const pb::Directory& directory, const Resources& resources) {
  std::set<std::string_view> machines;
  for (const pb::Directory::Server& each : directory.servers()) {
    if (each.draining() || resources.dead.contains(server_id(each.address()))) continue;
    machines.insert(each.machine());
  }
  return static_cast<int>(machines.size());
}

std::string name_servers(const std::vector<std::string>& addresses) {
  if (addresses.size() == 1) return addresses.front();
  return fmt::format("{} and {} more", addresses.front(), addresses.size() - 1);
}

// Takes the groups that would retire out of the directory, and shares their data among the others.
Resources retire_surplus(pb::Directory& directory, Resources resources) {
  mark_surplus_groups(directory, resources.groups_per_server);
  DiskReports& disks = resources.disks;
  const auto add = [&](const pb::Directory::Group& group, int64_t bytes) {
    disks.replica_bytes[GroupId{group.id()}] += bytes;
    for (const PeerId member : members_of(group)) {
      if (disks.free_bytes.contains(member)) disks.free_bytes[member] -= bytes;
    }
  };
  auto& groups = *directory.mutable_groups();
  int64_t given_bytes = 0;
  for (const pb::Directory::Group& group : groups) {
    const int64_t bytes = group.retiring() ? disks.replica_bytes[GroupId{group.id()}] : 0;
    given_bytes += bytes;
    add(group, -bytes);
  }
  groups.erase(
      std::remove_if(groups.begin(), groups.end(), std::mem_fn(&pb::Directory::Group::retiring)),
      groups.end());
  for (const pb::Directory::Group& group : groups) {
    if (GroupId{group.id()} != kTopGroup) add(group, given_bytes / (groups.size() - 1));
  }
  return resources;
}

// A layout in which every move is made at once.
class Trial {
 public:
  Trial(pb::Directory& directory, const Resources& resources)
      : directory_(directory),
        resources_(resources),
        layout_(
            directory, resources.groups_per_server,
            [&](PeerId server) { return !resources.dead.contains(server); }, resources.capacities,
            resources.disks) {}

  // Each of these returns whether there was room.
  bool drain() {
    return replace([&](PeerId member) {
      return layout_.is_draining(member) && !resources_.dead.contains(member);
    });
  }

  // Loses the fullest server of this zone or, if that has none left, of any.
  bool lose_a_server(const std::string& zone) {
    const std::vector<PeerId> servers = layout_.emptiest_first();
    if (servers.empty()) return true;
    absl::flat_hash_set<PeerId> of_zone;
    for (const pb::Directory::Server& listed : directory_.servers()) {
      if (listed.zone() == zone) of_zone.insert(server_id(listed.address()));
    }
    const auto in_zone = std::find_if(servers.rbegin(), servers.rend(),
                                      [&](PeerId server) { return of_zone.contains(server); });
    const PeerId lost = in_zone != servers.rend() ? *in_zone : servers.back();
    return replace([&](PeerId member) { return member == lost; });
  }

  bool enlarge_groups() {
    for (pb::Directory::Group& group : *directory_.mutable_groups()) {
      if (group.retiring() || group.members_size() >= replicas_per_group(directory_)) continue;
      const Members newcomers = layout_.newcomers_for(group);
      const auto has_room = [&](PeerId server) { return fits(group, server); };
      if (newcomers.empty() || !std::ranges::all_of(newcomers, has_room)) return false;
      layout_.resize(group, newcomers, {});
    }
    return true;
  }

 private:
  bool fits(const pb::Directory::Group& group, PeerId server) const {
    return layout_.disk_use().fits(server, layout_.disk_use().bytes_of(group));
  }

  // A member that nobody could stand in for, such as the last of its zone, is not a matter of room.
  bool replace(Layout::Filter unwanted) {
    for (pb::Directory::Group& group : *directory_.mutable_groups()) {
      for (const PeerId member : members_of(group)) {
        if (!unwanted(member)) continue;
        const auto move = layout_.move_from(group, member, [](PeerId) { return true; });
        if (move ? !fits(group, move->to) : layout_.lacks_room_for(group, member)) return false;
        if (move) layout_.apply(*move);
      }
    }
    return true;
  }

  pb::Directory& directory_;
  const Resources& resources_;
  Layout layout_;
};

}  // namespace

std::string objection_to_drain(const std::vector<std::string>& addresses, pb::Directory directory,
                               const Resources& resources) {
  // A drain that takes no live machine away, such as that of a dead server, makes nothing worse.
  const int replicas = replicas_per_group(directory);
  const int needed = std::min(count_live_machines(directory, resources), replicas);
  const bool had_zones = has_zones_for(directory, replicas);
  // Those of the servers whose replicas need room.
  std::set<std::string> zones;
  auto& servers = *directory.mutable_servers();
  for (const std::string& address : addresses) {
    const auto server = std::ranges::find(servers, address, &pb::Directory::Server::address);
    if (server == servers.end()) {
      return fmt::format("{} is not in this cluster; give an address that `roamtree status` lists.",
                         address);
    }
    if (!server->draining() && !resources.dead.contains(server_id(address))) {
      zones.insert(server->zone());
    }
    server->set_draining(true);
  }
  const std::string address = name_servers(addresses);
  if (count_machines(directory) < replicas || count_live_machines(directory, resources) < needed) {
    return fmt::format("Draining {} would leave fewer than {} machines; add a server first.",
                       address, in_words(replicas));
  }
  if (zones.empty()) return "";
  if (had_zones && !has_zones_for(directory, replicas) &&
      has_zones_for(directory, kUsualReplicas)) {
    return fmt::format(
        "Draining {} would put three of a group's five replicas in one zone; add a machine to its "
        "zone first.",
        address);
  }
  const Resources afterwards = retire_surplus(directory, resources);
  Trial trial(directory, afterwards);
  if (!trial.drain()) {
    return fmt::format(
        "Draining {} would give the servers that can take its place over three times their share "
        "of replicas, or more than they have memory or disk for. Add a server to its zone first. "
        "To "
        "give up the whole zone, stop its servers and then drain them.",
        address);
  }
  if (std::ranges::all_of(zones, std::bind_front(&Trial::lose_a_server, &trial))) return "";
  return fmt::format(
      "Draining {} would leave no room to repair the loss of another server: the rest would get "
      "over three times their share of replicas, or more than they have memory or disk for. Drain "
      "the larger zones first, or add a server.",
      address);
}

std::string objection_to_replicas(int replicas, pb::Directory directory,
                                  const Resources& resources) {
  if (replicas != kUsualReplicas && replicas != kMostReplicas) {
    return "A group has three replicas or five; give one of those numbers.";
  }
  if (replicas <= replicas_per_group(directory)) return "";
  if (count_live_machines(directory, resources) < replicas) {
    return "Five replicas need five machines; add a server first.";
  }
  if (has_zones_for(directory, kUsualReplicas) && !has_zones_for(directory, replicas)) {
    return "Three of a group's five replicas would be in one zone; add a machine to one of the "
           "smaller zones first.";
  }
  directory.set_replicas(replicas);
  if (Trial(directory, resources).enlarge_groups()) return "";
  return "The servers that are up have no room for five replicas of every group, with at most two "
         "in a zone; add servers, memory or disk first.";
}

}  // namespace roamtree::balance
