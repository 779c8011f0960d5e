#include "routing/directory.h"

#include <xxhash.h>

#include <algorithm>

#include "base/bound.h"

namespace roamtree::routing {
namespace {

// Enough servers that no partition cuts them all off, and that 4,000 new clients ask each of them
// only 250 times.
const Bound kServersPerKey{"servers that hand out one node", 16, /*least=*/2};

void move_to_front(std::vector<PeerId>& members, PeerId server) {
  const auto found = std::ranges::find(members, server);
  if (found != members.end()) std::rotate(members.begin(), found, found + 1);
}

}  // namespace

bool Directory::update(pb::Directory directory) {
  if (directory.version() <= directory_.version()) return false;
  directory_ = std::move(directory);
  transport_.set_cluster_gap(gap());
  transport_.set_cluster_size(directory_.servers_size());

  servers_.clear();
  for (const pb::Directory::Server& server : directory_.servers()) {
    servers_.push_back(transport_.introduce_advertised(server.address()));
  }
  absl::flat_hash_map<GroupId, Group> groups;
  for (const pb::Directory::Group& listed : directory_.groups()) {
    Group& group = groups[GroupId{listed.id()}];
    for (const uint64_t member : listed.members()) group.members.push_back(PeerId{member});
    for (const uint64_t member : listed.leaving()) group.members.push_back(PeerId{member});
    const auto old = groups_.find(GroupId{listed.id()});
    if (old != groups_.end() && old->second.term != 0 && !old->second.members.empty()) {
      group.term = old->second.term;
      move_to_front(group.members, old->second.members.front());
    }
  }
  groups_ = std::move(groups);
  return true;
}

void Directory::replace(pb::Directory directory) {
  directory_.Clear();
  groups_.clear();
  update(std::move(directory));
}

PeerId Directory::leader_of(GroupId id) const {
  const auto group = groups_.find(id);
  if (group == groups_.end()) return kNobody;
  PeerId longest_suspected = kNobody;
  for (const PeerId member : group->second.members) {
    if (!can_reach(member)) continue;
    const auto suspect = suspects_.find(member);
    if (suspect == suspects_.end()) return member;
    if (longest_suspected == kNobody || suspect->second < suspects_.at(longest_suspected)) {
      longest_suspected = member;
    }
  }
  return longest_suspected;
}

PeerId Directory::avoided_leader_of(GroupId id) const {
  if (suspects_.empty()) return kNobody;
  const auto group = groups_.find(id);
  if (group == groups_.end() || group->second.members.empty()) return kNobody;
  const PeerId leader = group->second.members.front();
  return suspects_.contains(leader) ? leader : kNobody;
}

std::vector<PeerId> Directory::members_of(GroupId id) const {
  const auto group = groups_.find(id);
  return group != groups_.end() ? group->second.members : std::vector<PeerId>();
}

bool Directory::lists(GroupId id, PeerId member) const {
  const auto group = groups_.find(id);
  return group != groups_.end() && std::ranges::count(group->second.members, member) != 0;
}

void Directory::note_leader(GroupId id, PeerId server, uint64_t term) {
  const auto group = groups_.find(id);
  if (group == groups_.end() || term < group->second.term) return;
  group->second.term = term;
  // A suspect that is never asked is never heard from, so a server accepts another's word for it.
  const bool is_client = transport_.address_of(transport_.self()).empty();
  if (!is_client) heard_from(server);
  std::vector<PeerId>& members = group->second.members;
  // The leader may have joined the group after this copy of the directory was made.
  if (std::ranges::count(members, server) == 0 && !transport_.address_of(server).empty()) {
    members.push_back(server);
  }
  move_to_front(members, server);
}

void Directory::note_successors(const pb::TopologyNotice& notice) {
  for (const pb::TopologyNotice::Successor& successor : notice.successors()) {
    note_leader(GroupId{successor.group()}, PeerId{successor.server()}, successor.term());
  }
}

PeerId Directory::any_server(Random& random) const {
  return servers_.empty() ? kNobody : first_present_from(random.below(servers_.size()));
}

PeerId Directory::server_for(std::string_view key, Random& random) const {
  if (!kServersPerKey.is_exceeded_by(servers_.size())) return any_server(random);
  const uint64_t hash =
      XXH3_64bits_withSeed(key.data(), key.size(), random.below(kServersPerKey.value()));
  return first_present_from(hash % servers_.size());
}

PeerId Directory::first_present_from(size_t first) const {
  PeerId suspected = kNobody;
  for (size_t offset = 0; offset < servers_.size(); offset++) {
    const PeerId server = servers_[(first + offset) % servers_.size()];
    if (!can_reach(server)) continue;
    if (!suspects_.contains(server)) return server;
    if (suspected == kNobody) suspected = server;
  }
  return suspected;
}

void Directory::suspect(PeerId server) { suspects_[server] = ++suspicions_; }

void Directory::heard_from(PeerId server) {
  if (!suspects_.empty()) suspects_.erase(server);
}

void Directory::pass_over(GroupId id, PeerId server) {
  const auto group = groups_.find(id);
  if (group == groups_.end()) return;
  std::vector<PeerId>& members = group->second.members;
  const auto found = std::ranges::find(members, server);
  if (found == members.end()) return;
  std::rotate(found, found + 1, members.end());
  if (leader_of(id) != server) return;
  // The others are all suspects, and unless one is asked again, none will be heard from.
  const auto suspected_at = [&](PeerId member) {
    const auto suspect = suspects_.find(member);
    return suspect != suspects_.end() && can_reach(member) ? suspect->second : UINT64_MAX;
  };
  heard_from(std::ranges::min(members, {}, suspected_at));
}

bool Directory::can_reach(PeerId server) const {
  return server != transport_.self() && !transport_.is_down(server);
}

}  // namespace roamtree::routing
