// Which servers hold which groups: a directory, indexed for choosing and open to edits.
//
// Every choice weighs the same things in the same order: replicas of a group stay apart; servers
// hold equally many; and a server has few distinct peers, so that its replication batches well.
// Where zones are very unequal, the first of those would give a few servers every group. So a
// server that holds three times its share, or all that it has memory for, is *full*, and is given
// no more, and the cluster has fewer groups. Group 0 holds no records and counts toward nobody's
// share. See journal/placement.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace roamtree::balance {

// How many replicas each group of a new cluster gets.
inline constexpr int kUsualReplicas = 3;
inline constexpr int kMostReplicas = 5;
// How many members each of this cluster's groups should have. After a change of that number, a
// group has any from kUsualReplicas to kMostReplicas for a while.
inline int replicas_per_group(const pb::Directory& directory) {
  return directory.replicas() == kMostReplicas ? kMostReplicas : kUsualReplicas;
}

// Servers, in the directory's order of preference.
using Members = std::vector<PeerId>;

Members members_of(const pb::Directory::Group& group);
// Whether the group lists the server, either as a member or as one that is leaving.
bool names(const pb::Directory::Group& group, PeerId server);
// Each returns null if the directory has no such entry.
const pb::Directory::Group* find_group(const pb::Directory& directory, GroupId id);
const pb::Directory::Server* find_server(const pb::Directory& directory, PeerId id);
// Whether the functions here are safe to call on this directory. Check any directory that comes
// from outside.
bool is_well_formed(const pb::Directory& directory);
// How many machines have a server that is not draining.
int count_machines(const pb::Directory& directory);

// Numbers each server's failure domain: its zone if at least three zones have a server that is not
// draining, and otherwise its machine.
using FailureDomains = absl::flat_hash_map<PeerId, int>;
FailureDomains failure_domains(const pb::Directory& directory);

// The directory of a new cluster, whose servers must span kUsualReplicas machines.
pb::Directory found_cluster(uint64_t cluster, std::vector<pb::Directory::Server> servers,
                            size_t groups_per_server);

// What a rescue revives group 0 with. The lost servers may have founded groups that no other has
// heard of, and must not take new groups for those if they return, so some IDs are skipped.
pb::Directory directory_for_rescue(pb::Directory newest_known);

// How many replicas each server has memory for. One that is left out, or has zero, has not said.
using Capacities = absl::flat_hash_map<PeerId, uint32_t>;

class Layout {
 public:
  using Filter = absl::FunctionRef<bool(PeerId)>;
  struct Move {
    pb::Directory::Group* group;
    PeerId from;
    PeerId to;
  };

  // Edits go straight into `directory`. Only servers that are `present` are given anything.
  Layout(pb::Directory& directory, size_t groups_per_server, Filter present,
         const Capacities& capacities = {});

  int replicas_on(PeerId server) const { return servers_.at(server).replicas; }
  bool is_draining(PeerId server) const { return servers_.at(server).draining; }
  bool has_memory_for(PeerId server, int more_replicas) const;
  // Whether the server holds over three times its share, or more than it has memory for.
  bool is_overfull(PeerId server) const;
  // The servers that are present and not draining, those with the fewest replicas first.
  std::vector<PeerId> emptiest_first() const;

  // Whether the group is founded, is not changing its members, and has only usable ones.
  bool is_at_rest(const pb::Directory::Group& group) const;
  // Whether a member shares its machine or zone with one that comes before it.
  bool is_misplaced(const pb::Directory::Group& group, PeerId member) const;
  // The best of the `free` servers to take over a member's replica. That is never one which is
  // full, unless the group `must_move`.
  std::optional<Move> move_from(pb::Directory::Group& group, PeerId member, Filter free,
                                bool must_move = false) const;
  // Whether some usable server could take over a member's replica, but all that could are full.
  bool lacks_room_for(const pb::Directory::Group& group, PeerId member) const;
  // The best replica for `taker` to take from a server that holds at least two more. The caller
  // checks that it has the memory.
  std::optional<Move> move_to(PeerId taker) const;

  // The old member stays on as `leaving`; the new one takes its place in the order.
  void apply(const Move& move);
  // Adds groups until there are `groups_per_server` for each usable server, or until another
  // would leave some server too little room for repairs.
  void grow();

 private:
  struct Server {
    // As in FailureDomains.
    int domain = 0;
    bool draining = false;
    bool present = false;
    bool usable = false;
    // As in Capacities.
    uint32_t capacity = 0;
    int replicas = 0;
    int leads = 0;
    // How many groups it shares with each peer.
    absl::flat_hash_map<PeerId, int> ties;
  };

  int share_or_mean() const;
  int most_replicas_in_place_of(const pb::Directory::Group& group, PeerId member) const;
  // The server for `move_from`, or kNobody.
  PeerId successor_of(const pb::Directory::Group& group, PeerId member, Filter free,
                      bool must_move) const;
  bool are_apart(PeerId a, PeerId b) const;
  bool can_join(PeerId server, const Members& others) const;
  int ties_between(PeerId server, const Members& others) const;
  // The best server to hold `count` more replicas beside `others`, or kNobody.
  PeerId best_host(const Members& others, int count, Filter free) const;
  // Counts a group in (+1) or out (-1).
  void count(const pb::Directory::Group& group, int sign);

  pb::Directory& directory_;
  const int groups_per_server_;
  absl::flat_hash_map<PeerId, Server> servers_;
  // In the directory's order, which breaks ties.
  std::vector<PeerId> usable_;
};

}  // namespace roamtree::balance
