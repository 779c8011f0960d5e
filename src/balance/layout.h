// Which servers hold which groups: a directory, indexed for choosing and open to edits.
//
// Every choice weighs the same things in the same order: replicas of a group stay apart; they go
// where a disk has room; servers hold equally many; and a server has few distinct peers, so that
// its replication batches well. *Apart* means that no machine has two members of a group, and no
// zone a majority: three members are in three zones, and five may be 2-2-1.
//
// Where zones are very unequal, that would give a few servers every group. So a server that holds
// three times its share, or all that it has memory for, is *full*, and is given no more, and the
// cluster has fewer groups. Group 0 holds no records and counts toward nobody's share, nor does a
// group that is retiring. See journal/placement.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <set>
#include <vector>

#include "balance/disk_use.h"
#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace roamtree::balance {

// How many replicas each group of a new cluster gets.
inline constexpr int kUsualReplicas = 3;
inline constexpr int kMostReplicas = 5;
// How many members each of this cluster's groups should have. After a change of that number, a
// group keeps the old one until its turn comes.
inline int replicas_per_group(const pb::Directory& directory) {
  return directory.replicas() == kMostReplicas ? kMostReplicas : kUsualReplicas;
}

// Servers, in the directory's order of preference.
using Members = std::vector<PeerId>;

Members members_of(const pb::Directory::Group& group);
// Whether the group lists the server, either as a member or as one that is leaving.
bool names(const pb::Directory::Group& group, PeerId server);
// The servers that some group names.
std::set<PeerId> holders(const pb::Directory& directory);
// Each returns null if the directory has no such entry.
const pb::Directory::Group* find_group(const pb::Directory& directory, GroupId id);
const pb::Directory::Server* find_server(const pb::Directory& directory, PeerId id);
const pb::Directory::Drained* find_drained(const pb::Directory& directory, PeerId id);
// Whether the functions here are safe to call on this directory. Check any directory that comes
// from outside.
bool is_well_formed(const pb::Directory& directory);
// How many machines have a server that is not draining.
int count_machines(const pb::Directory& directory);

// Whether the servers that are not draining could hold a group of this size with no majority in any
// zone. That takes three zones, and for five members a second machine in two of them.
bool has_zones_for(const pb::Directory& directory, int replicas);

// Numbers each server's failure domain: its zone if the cluster has zones for its groups, and
// otherwise its machine.
using FailureDomains = absl::flat_hash_map<PeerId, int>;
FailureDomains failure_domains(const pb::Directory& directory);

// The directory of a new cluster, whose servers must span `replicas` machines.
pb::Directory found_cluster(uint64_t cluster, std::vector<pb::Directory::Server> servers,
                            size_t groups_per_server, int replicas = kUsualReplicas);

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
         const Capacities& capacities = {}, const DiskReports& disks = {});

  // Marks a server that is up, but was not given as present because a replica has stalled on it. It
  // keeps its place in its zone, and a group that has nowhere else to grow may use it.
  void put_on_probation(PeerId server);

  int replicas_on(PeerId server) const { return servers_.at(server).replicas; }
  int domain_of(PeerId server) const { return servers_.at(server).domain; }
  bool is_draining(PeerId server) const { return servers_.at(server).draining; }
  bool has_memory_for(PeerId server, int more_replicas) const;
  const DiskUse& disk_use() const { return disk_use_; }
  // Whether the server holds over three times its share, or more than it has memory for.
  bool is_overfull(PeerId server) const;
  // The servers that are present and not draining, those with the fewest replicas first.
  std::vector<PeerId> emptiest_first() const;

  // Whether the group is founded, is neither retiring nor changing its members, and has only usable
  // ones.
  bool is_at_rest(const pb::Directory::Group& group) const;
  // Whether the server is apart from these members of a group that is to have `size` in all.
  bool can_join(PeerId server, const Members& others, int size) const;
  // Whether a member is not apart from those that come before it.
  bool is_misplaced(const pb::Directory::Group& group, PeerId member) const;
  // The best of the `free` servers to take over a member's replica. That is never one which is
  // full, unless the group `must_move`.
  std::optional<Move> move_from(pb::Directory::Group& group, PeerId member, Filter free,
                                bool must_move = false) const;
  // For a failed member that no usable server could stand in for: the move to a server whose drain
  // has not ended. That drain cannot end before there is another server anyway.
  std::optional<Move> move_to_draining(pb::Directory::Group& group, PeerId member,
                                       Filter free) const;
  // Whether some usable server, full or not, could take over a member's replica.
  bool has_successor_for(const pb::Directory::Group& group, PeerId member) const;
  // Whether some usable server could take over a member's replica, but all that could are full.
  bool lacks_room_for(const pb::Directory::Group& group, PeerId member) const;
  // The best replica for `taker` to take from a server that holds at least two more. The caller
  // checks that it has the memory.
  std::optional<Move> move_to(PeerId taker) const;
  // The move by which a server whose disk is tight makes room, if a `free` one has far more.
  std::optional<Move> move_off_disk(PeerId giver, Filter free) const;
  // The best servers to bring a group up to the directory's size: all of them, or none.
  Members newcomers_for(const pb::Directory::Group& group) const;
  // The members that a group above that size can best do without.
  Members surplus_of(const pb::Directory::Group& group) const;

  // The old member stays on as `leaving`; the new one takes its place in the order.
  void apply(const Move& move);
  void resize(pb::Directory::Group& group, const Members& newcomers, const Members& surplus);
  // Adds groups until there are `groups_per_server` for each usable server, or until another
  // would leave some server too little room for repairs.
  void grow();
  // Whether it cannot, since too few of the numbers for groups are unused.
  bool lacks_group_numbers() const;

 private:
  struct Server {
    // As in FailureDomains.
    int domain = 0;
    int machine = 0;
    bool draining = false;
    bool present = false;
    bool usable = false;
    bool on_probation = false;
    // As in Capacities.
    uint32_t capacity = 0;
    int replicas = 0;
    // Its replicas of retiring groups, which are not among the others.
    int retiring = 0;
    int leads = 0;
    // How many groups it shares with each peer.
    absl::flat_hash_map<PeerId, int> ties;
  };

  // Group 0 is among them.
  int staying_groups() const { return directory_.groups_size() - retiring_groups_; }
  int missing_groups() const;
  int share_or_mean() const;
  int most_replicas_in_place_of(const pb::Directory::Group& group, PeerId member) const;
  // The server for `move_from`, or kNobody.
  PeerId successor_of(const pb::Directory::Group& group, PeerId member, Filter free,
                      bool must_move) const;
  int count_in_domain_of(PeerId server, const Members& members) const;
  static int ties_between(const Server& server, const Members& others);
  // For a loop over all servers, which should not look the same few up each time.
  using Neighbours = absl::InlinedVector<const Server*, kMostReplicas>;
  Neighbours look_up(const Members& members) const;
  static bool is_apart(const Server& server, const Neighbours& others, int size);
  // What a server is wanted for: so many replicas, of groups of this size and this many bytes.
  struct Need {
    int size = 0;
    int count = 1;
    int64_t bytes = 0;
  };
  // The best server to hold those beside `others`, or kNobody.
  PeerId best_host(const Members& others, Need need, Filter free) const {
    return best_of(usable_, others, need, free);
  }
  PeerId best_of(const std::vector<PeerId>& hosts, const Members& others, Need need,
                 Filter free) const;
  // Counts a group in (+1) or out (-1).
  void count(const pb::Directory::Group& group, int sign);

  pb::Directory& directory_;
  const int groups_per_server_;
  DiskUse disk_use_;
  int retiring_groups_ = 0;
  absl::flat_hash_map<PeerId, Server> servers_;
  // In the directory's order, which breaks ties.
  std::vector<PeerId> usable_;
  // The servers of last resort. All are up, and none is in both.
  std::vector<PeerId> on_probation_;
  std::vector<PeerId> draining_;
};

}  // namespace roamtree::balance
