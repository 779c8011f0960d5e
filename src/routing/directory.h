// A process's copy of the cluster's directory, and its best guess at each group's home.
//
// The directory lists the servers and each group's members. Everything here is a hint: a wrong
// guess costs a hop or a retry, never a wrong answer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "base/features.h"
#include "base/ids.h"
#include "base/random.h"
#include "net/transport.h"
#include "proto/cluster.pb.h"

namespace roamtree::routing {

class Directory {
 public:
  explicit Directory(net::Transport& transport) : transport_(transport) {}

  // Takes a newer directory, and makes its servers reachable. Returns whether it was newer.
  bool update(pb::Directory directory);
  // Takes a directory whatever its version, and forgets what was known of the leaders.
  void replace(pb::Directory directory);
  const pb::Directory& get() const { return directory_; }
  bool known() const { return directory_.version() != 0; }
  const std::vector<PeerId>& servers() const { return servers_; }
  // Which links carry the clients' calls, and how long their packets may wait to fill.
  const pb::Topology& topology() const { return directory_.topology(); }
  Duration gap() const { return std::chrono::microseconds(topology().gap_us()); }
  bool is_relay(PeerId server) const {
    return std::ranges::count(topology().relays(), raw(server)) != 0;
  }

  // The level that groups should have. It may be that of a directory which this server has seen but
  // cannot yet use, because its disk is too full to be marked (base/features.h).
  FeatureLevel highest_level() const {
    return std::max(noted_level_, FeatureLevel{directory_.feature_level()});
  }
  void note_level(FeatureLevel level) { noted_level_ = std::max(noted_level_, level); }

  // The group's last known leader or, if that server is suspected, another member, which will know
  // better. kNobody if the group is unknown or no member can be reached. Never this process.
  PeerId leader_of(GroupId group) const;
  // The group's last known leader if that server is suspected, and otherwise kNobody.
  PeerId avoided_leader_of(GroupId group) const;
  // Includes the members that are leaving the group. Empty if the group is unknown.
  std::vector<PeerId> members_of(GroupId group) const;
  bool lists(GroupId group, PeerId member) const;
  // Whether the group has left the cluster for good, having given all its keys away.
  bool is_retired(GroupId group) const {
    const uint32_t last = directory_.last_group();
    return groups_.size() <= last && known() && raw(group) <= last && !groups_.contains(group);
  }
  void note_leader(GroupId group, PeerId server, uint64_t term);
  void note_successors(const pb::TopologyNotice& notice);
  // Some other server that seems to be there, or kNobody.
  PeerId any_server(Random& random) const;
  // Like any_server, but chooses among a few servers that every process picks alike for this key.
  // If only those few are asked for a node of the top branch, only they need fetch it from its
  // home.
  PeerId server_for(std::string_view key, Random& random) const;

  bool seems_present(PeerId server) const {
    return can_reach(server) && !suspects_.contains(server);
  }
  // Suspects a server that left a message unanswered. A suspect is passed over until it is heard
  // from. In a server, another's word that the suspect leads a group also clears it; in a client it
  // does not (routing/detours.h).
  void suspect(PeerId server);
  void heard_from(PeerId server);
  // A member that could not help with a group is asked after the others next time, even if that
  // means giving a suspect another chance.
  void pass_over(GroupId group, PeerId server);

 private:
  struct Group {
    // In the order in which to try them.
    std::vector<PeerId> members;
    uint64_t term = 0;
  };

  PeerId first_present_from(size_t first) const;
  bool can_reach(PeerId server) const;

  net::Transport& transport_;
  pb::Directory directory_;
  FeatureLevel noted_level_ = kOldestFeatureLevel;
  std::vector<PeerId> servers_;
  absl::flat_hash_map<GroupId, Group> groups_;
  // Each suspect's value gives the order in which it came under suspicion.
  absl::flat_hash_map<PeerId, uint64_t> suspects_;
  uint64_t suspicions_ = 0;
};

}  // namespace roamtree::routing
