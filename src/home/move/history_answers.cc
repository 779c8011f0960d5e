#include "home/move/history_answers.h"

#include <algorithm>

#include "balance/layout.h"
#include "raft/membership.h"

namespace roamtree::home {

bool HistoryAnswers::has_all_from(PeerId server) const {
  const auto found = by_server_.find(server);
  return found != by_server_.end() && found->second.is_complete();
}

const pb::HistoryAnswer::Replica* HistoryAnswers::replica_at(PeerId server, GroupId group) const {
  const auto answer = by_server_.find(server);
  if (answer == by_server_.end()) return nullptr;
  const auto& replicas = answer->second.replicas();
  const auto found = std::ranges::find(replicas, raw(group), &pb::HistoryAnswer::Replica::group);
  return found == replicas.end() ? nullptr : &*found;
}

Coverage HistoryAnswers::coverage(const pb::Directory& directory, GroupId own,
                                  bool majority_counts) const {
  Coverage coverage{.is_enough = directory.version() != 0};
  for (const pb::Directory::Server& listed : directory.servers()) {
    const PeerId server = server_id(listed.address());
    if (has_all_from(server)) continue;
    coverage.unheard.push_back(server);
    coverage.is_enough &= majority_counts;
  }
  std::set<PeerId> awaited;
  for (const pb::Directory::Group& listed : directory.groups()) {
    const GroupId group{listed.id()};
    if (group == own || group == kTopGroup) continue;
    std::vector<PeerId> servers = balance::members_of(listed);
    for (const uint64_t leaver : listed.leaving()) servers.push_back(PeerId{leaver});
    std::vector<PeerId> silent;
    bool has_leader = false;
    for (const PeerId server : servers) {
      const pb::HistoryAnswer::Replica* replica = replica_at(server, group);
      has_leader |= replica != nullptr && replica->leads();
      if (replica == nullptr && !has_all_from(server)) silent.push_back(server);
    }
    if (has_leader || silent.empty()) continue;
    coverage.open.insert(servers.begin(), servers.end());
    if (!majority_counts || !has_majority(listed, servers, silent.size())) {
      coverage.is_enough = false;
      awaited.insert(silent.begin(), silent.end());
    }
  }
  coverage.awaited.assign(awaited.begin(), awaited.end());
  return coverage;
}

void Coverage::await_spare_servers(const pb::Directory& directory) {
  for (const PeerId server : unheard) {
    const auto gives_it_keys = [&](const pb::Directory::Group& listed) {
      return GroupId{listed.id()} != kTopGroup && balance::names(listed, server);
    };
    if (std::ranges::any_of(directory.groups(), gives_it_keys)) continue;
    is_enough = false;
    awaited.push_back(server);
  }
}

// Fewer voters may be missing than a committed entry has copies. The voters are those
// of the best log, since the directory also lists a newcomer that has nothing yet.
bool HistoryAnswers::has_majority(const pb::Directory::Group& listed,
                                  const std::vector<PeerId>& servers, size_t silent) const {
  const GroupId group{listed.id()};
  const auto end_of = [](const pb::HistoryAnswer::Replica* replica) {
    return std::pair(replica->last_term(), replica->last_index());
  };
  const pb::HistoryAnswer::Replica* best = &pb::HistoryAnswer::Replica::default_instance();
  for (const PeerId server : servers) {
    const pb::HistoryAnswer::Replica* replica = replica_at(server, group);
    if (replica != nullptr && end_of(replica) > end_of(best)) best = replica;
  }
  const size_t voters = best->voters_size();
  const size_t missing = std::ranges::count_if(best->voters(), [&](uint64_t voter) {
    const pb::HistoryAnswer::Replica* replica = replica_at(PeerId{voter}, group);
    return replica == nullptr || !replica->established();
  });
  // The members of a group that is being founded are not established, and have had nothing to lose.
  return missing < std::min(voters, raft::fewest_copies(voters)) ||
         (!listed.founded() && silent < raft::fewest_copies(listed.members_size()));
}

}  // namespace roamtree::home
