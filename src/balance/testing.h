// Makes servers and measures directories, for this folder's tests.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "balance/layout.h"

namespace roamtree::balance {

inline std::vector<pb::Directory::Server> make_servers(int count, int per_machine = 1,
                                                       int zones = 0) {
  std::vector<pb::Directory::Server> servers(count);
  for (int index = 0; index < count; index++) {
    const int machine = index / per_machine;
    servers[index].set_address(fmt::format("m{}:{}", machine, index));
    servers[index].set_machine(fmt::format("m{}", machine));
    if (zones != 0) servers[index].set_zone(fmt::format("z{}", machine % zones));
  }
  return servers;
}

// Whether no machine or zone has over `most` members of any group.
template <typename Domain>
bool are_apart(const pb::Directory& directory, Domain domain, int most = 1) {
  return std::ranges::all_of(directory.groups(), [&](const pb::Directory::Group& group) {
    std::map<std::string, int> members_in;
    return std::ranges::all_of(members_of(group), [&](PeerId member) {
      return ++members_in[std::invoke(domain, *find_server(directory, member))] <= most;
    });
  });
}

// Of the servers that hold anything, leaving out group 0.
struct Shares {
  explicit Shares(const pb::Directory& directory) {
    for (const pb::Directory::Group& group : directory.groups()) {
      if (GroupId{group.id()} == kTopGroup) continue;
      const Members members = members_of(group);
      sets.emplace(members.begin(), members.end());
      for (const PeerId member : members) {
        replicas[member]++;
        leads[member] += member == members.front();
        circles[member].insert(members.begin(), members.end());
      }
    }
  }

  int most_peers() const {
    size_t most = 0;
    for (const auto& [server, circle] : circles) most = std::max(most, circle.size() - 1);
    return static_cast<int>(most);
  }

  std::map<PeerId, int> replicas;
  std::map<PeerId, int> leads;
  std::map<PeerId, std::set<PeerId>> circles;
  std::set<std::set<PeerId>> sets;
};

// The least and the most.
inline std::pair<int, int> range_of(const std::map<PeerId, int>& counts) {
  const auto [least, most] =
      std::ranges::minmax_element(counts, {}, [](const auto& entry) { return entry.second; });
  return {least->second, most->second};
}

}  // namespace roamtree::balance
