#include "admin/hidden_groups.h"

#include <algorithm>

#include "balance/layout.h"
#include "balance/settings.h"

namespace roamtree::admin {

HiddenGroups find_hidden_groups(const pb::Directory& directory,
                                const std::map<PeerId, pb::ServerStatus>& answers) {
  HiddenGroups hidden;
  const auto add_member = [&](pb::Directory::Group& group, PeerId server, int most) {
    if (group.members_size() < most && !balance::names(group, server) &&
        balance::find_server(directory, server) != nullptr) {
      group.add_members(raw(server));
    }
  };
  for (const auto& [server, answer] : answers) {
    for (const pb::ReplicaReport& replica : answer.replicas()) {
      // An older program lists no hidden groups, but says whether a replica is established now.
      const bool is_member =
          !replica.refilling() || std::ranges::count(answer.hidden_groups(), replica.group()) != 0;
      if (replica.group() <= directory.last_group() || !is_member || replica.closed() ||
          replica.halted()) {
        continue;
      }
      add_member(hidden[GroupId{replica.group()}], server, balance::kMostReplicas);
    }
  }
  for (auto& [id, group] : hidden) {
    group.set_id(raw(id));
    group.set_founded(true);
    for (const auto& [server, answer] : answers) add_member(group, server, balance::kUsualReplicas);
    // A rescue makes sure that these are up or lost.
    for (const PeerId server : balance::members_of(*balance::find_group(directory, kTopGroup))) {
      add_member(group, server, balance::kUsualReplicas);
    }
  }
  return hidden;
}

pb::Directory with_groups(pb::Directory directory, const HiddenGroups& hidden) {
  for (const auto& [id, group] : hidden) {
    if (raw(id) <= directory.last_group()) continue;
    *directory.add_groups() = group;
    directory.set_last_group(raw(id));
  }
  return directory;
}

void add_to_request(const HiddenGroups& hidden, pb::SalvageRequest::Install& install) {
  for (const auto& [id, group] : hidden) {
    pb::SalvageRequest::Install::HiddenGroup& added = *install.add_hidden_groups();
    added.set_id(raw(id));
    *added.mutable_members() = group.members();
  }
}

HiddenGroups hidden_groups_in(const pb::SalvageRequest::Install& install) {
  HiddenGroups hidden;
  for (const pb::SalvageRequest::Install::HiddenGroup& each : install.hidden_groups()) {
    pb::Directory::Group& group = hidden[GroupId{each.id()}];
    group.set_id(each.id());
    group.set_founded(true);
    *group.mutable_members() = each.members();
  }
  return hidden;
}

}  // namespace roamtree::admin
