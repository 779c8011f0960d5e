#include "sim/staggered_restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

namespace roamtree::sim {
namespace {

// The groups that have this many of their members among `servers`.
std::vector<GroupId> groups_sharing(size_t count, const std::vector<PeerId>& servers,
                                    Cluster& cluster) {
  std::vector<GroupId> groups = cluster.data_groups();
  std::erase_if(groups, [&](GroupId group) {
    const pb::Directory::Group& listed = cluster.listing_of(group);
    const auto is_member = [&](PeerId id) { return names(listed, id); };
    return std::cmp_not_equal(std::ranges::count_if(servers, is_member), count);
  });
  return groups;
}

}  // namespace

void restore_one_groups_servers(Nemesis& nemesis) {
  Cluster& cluster = nemesis.cluster;
  Random& random = nemesis.random;
  // Its routes stay as they are now.
  SimulatedClient& bystander = cluster.add_client(nemesis.model.clients.front());
  SimulatedClient& writer = cluster.add_client(nemesis.model.clients.back());
  for (const std::string& key : nemesis.workload.keys()) bystander.put(key, "before " + key);
  cluster.wait(nemesis.model.clients.front().options.timeout + 1s);

  const std::string& key = random.pick(nemesis.workload.keys());
  const GroupId source = cluster.owner_of(key);
  const std::vector<PeerId> restored = balance::members_of(cluster.listing_of(source));
  const std::vector<GroupId> far = groups_sharing(0, restored, cluster);
  std::map<PeerId, store::Drive> backups;
  for (const PeerId id : restored) backups[id] = cluster.server(id).drive;

  // The keys may pass through another group that goes back.
  const std::vector<GroupId> near = groups_sharing(restored.size(), restored, cluster);
  std::vector<GroupId> way = {random.pick(near)};
  if (way.front() == source || random.chance(0.5)) way.clear();
  if (!far.empty()) way.push_back(random.pick(far));
  for (const GroupId target : way) {
    const KeyRange range{key, successor_of(key)};
    cluster.wait_until([&] { return cluster.begin_move(range, target); }, 1s);
    cluster.wait(2s);
  }
  if (std::ranges::count(far, cluster.owner_of(key)) != 0) writer.put(key, "after its move");

  spdlog::info("FAULT: the servers of group {} are restored", raw(source));
  for (SimulatedServer& server : cluster.servers()) {
    const bool is_restored = backups.contains(server.id());
    server.cut_power();
    if (is_restored) {
      server.drive = std::move(backups[server.id()]);
      server.drive.cut_power(random);
    }
    const Duration absence = random.between(0s, nemesis.model.length / (is_restored ? 8 : 2));
    nemesis.after(absence, [&nemesis, &server] { nemesis.simulated_operator.restart(server); });
  }
}

}  // namespace roamtree::sim
