// The state of a cluster, pieced together from what each server says of itself.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/era.h"
#include "base/ids.h"
#include "base/key_ranges.h"
#include "proto/cluster.pb.h"

namespace roamtree::admin {

// A server that runs sends something to each fellow member of its groups more often than this.
inline constexpr Duration kLatelyHeard = 2s;

struct ClusterStatus {
  struct Server {
    std::string address;
    std::string machine;
    std::string zone;
    bool up = false;
    // A server that has had a packet from it within kLatelyHeard; "" if none has.
    std::string heard_by;
    bool draining = false;
    // The newest level that this server offers, or the cluster's level if the server is down.
    uint32_t feature_level = 0;
    // Every group that it is in has a majority of sound replicas without it.
    bool safe_to_stop = false;
    // Totals over all its replicas.
    uint64_t keys = 0;
    uint64_t bytes = 0;
    uint32_t replicas = 0;
    uint32_t groups_led = 0;
    // Totals since it started, such as CPU seconds, packets and bytes.
    std::map<std::string, double> counters;
    // Figures of the moment, such as the memory that its mirrors take.
    std::map<std::string, double> gauges;
    // Its program's release and commit; "" if it is down, or too old to say.
    std::string version;
    // How many of its replicas are catching up, and do not vote yet.
    uint32_t recovering = 0;
    // The URL of its status page; "" if it serves none.
    std::string page;
    // Its machine's wall clock, and by how much that has jumped without the server following it.
    WallTime system_clock{};
    std::chrono::milliseconds ignored_clock_jump{};
    // Its recent activity, if the survey asked for that.
    pb::Activity activity;
    // The rescues that it knows of (net/lineage.h), and whether its disk does.
    pb::Lineage lineage;
    bool lineage_is_saved = false;
    // Two rescues have forked, and it still has a replica or a directory from before that.
    bool is_halted = false;
    // The era of the directory that it has.
    Era directory_era{};
  };
  struct LogEnd {
    uint64_t term = 0;
    uint64_t index = 0;

    auto operator<=>(const LogEnd&) const = default;
  };
  // A damaged replica that its server has set aside.
  struct QuarantinedCopy {
    std::string server;
    uint32_t slot = 0;
    LogEnd end;

    bool operator==(const QuarantinedCopy&) const = default;
  };
  struct Group {
    GroupId id{};
    bool founded = false;
    uint32_t feature_level = 0;
    // These three are addresses. `leader` is "" if there is none.
    std::string leader;
    std::vector<std::string> members;
    std::vector<std::string> leaving;
    // The servers whose replicas have yet to receive a whole copy, or are being sent a new one.
    std::vector<std::string> incomplete;
    // The members and leavers whose replicas have yet to read their stores.
    std::vector<std::string> unread;
    // How many replicas are sound (base/soundness.h).
    uint32_t healthy_replicas = 0;
    uint64_t keys = 0;
    uint64_t bytes = 0;
    uint64_t branches = 0;
    // When its next row expires, in milliseconds since 1970; zero if no row does. A time that is
    // long past shows a backlog.
    uint64_t next_expiry_ms = 0;
    // How far its time is ahead of its members' wall clocks, or behind; zero unless it plainly is.
    std::chrono::milliseconds time_ahead{};
    std::chrono::milliseconds time_behind{};
    // The time by which it judges request IDs, if its leader has told, and how long it keeps them.
    std::optional<WallTime> time;
    std::chrono::milliseconds retention{};
    // Enough of its voters are up, and vote, to elect a leader.
    bool has_majority = false;
    // It has stopped, because acknowledged writes may be on none of its members' disks.
    bool may_lack_commits = false;
    // It has no majority though all its members are up, and none has had a leader for 30 s.
    bool is_stalled = false;
    // The server that is up and has the best log; "" if none has any.
    std::string best_copy;
    LogEnd best_end;
    size_t voters = 0;
    // The servers that the best log counts on, and that the directory no longer names for the
    // group.
    std::vector<std::string> former_voters;
    // The members and leavers that are up and have opened their replicas.
    std::vector<std::string> holders;
    // Whether any member or leaver is up but has not opened its replica yet.
    bool is_opening = false;
    std::vector<QuarantinedCopy> quarantined;
    // The latest era that any of its replicas has entered.
    Era era{};
    // Its leader's era, and the servers that are up with a copy from an earlier one.
    Era leaders_era{};
    std::vector<std::string> outdated;
    // A rescue has stopped its moves, and has not finished.
    bool frozen = false;
    // It is from before one of its moves, and has stopped until a rescue.
    bool went_back = false;

    bool names(const std::string& server) const;
    LogEnd quarantined_end() const;
    // How many servers have a damaged copy that had got further than every sound one.
    size_t servers_ahead_in_quarantine() const;
    // Whether so much is damaged or wiped that the group will not come back, even with all its
    // servers up.
    bool needs_salvage() const;
  };

  uint64_t cluster = 0;
  uint64_t directory_version = 0;
  // See base/features.h.
  uint32_t feature_level = 0;
  // The latest era that any server has entered.
  Era era{};
  uint64_t keys = 0;
  // How many replicas each group is meant to have.
  int replicas = 3;
  std::vector<Server> servers;
  std::vector<Group> groups;
  pb::Topology topology;
  // How long ago the last mark was made that a backup asked for (home/marks/mark_coordinator.h).
  std::optional<std::chrono::milliseconds> last_instant_age;
  // If the cluster is a standby, the age of the instant that it holds (cli/standby.h).
  std::optional<std::chrono::milliseconds> standby_lag;
  // Groups with fewer healthy replicas than they are meant to have.
  std::vector<GroupId> under_replicated;
  // The keys that are not being served, according to each group's leader or, if it has none, a
  // member.
  std::vector<pb::Outage> outages;
  // A range that is kept spread for `roamtree prepare`.
  struct Prepared {
    KeyRange keys;
    std::set<std::string> servers;
    // Until the first of its pieces may be joined to its neighbours again.
    std::chrono::milliseconds left{};
  };
  // In the order of their keys. Pieces that touch are one range.
  std::vector<Prepared> prepared;
  // Groups that would refuse a request ID dated by the operator's clock; see `compare_clocks`.
  std::vector<GroupId> refusing_own_date;
  // In plain words: who waits for whom, why, and what the operator can do.
  std::vector<std::string> notes;

  // If most of a group's clocks are wrong together, no server can tell; the operator's clock can.
  void compare_clocks(WallTime own);

  // If servers are up on several sides of a fork (net/lineage.h): which of them hold what, and what
  // to do. Likewise if the directory in use is that of a side which is down. Otherwise "".
  std::string describe_sides() const;

  // One sentence on how calls reach the homes, and one on what an operator has fixed, if anything.
  std::string describe_topology() const;

  // Every group is founded and has a leader, and no rescue is under way.
  bool all_groups_led() const;
  // Leaves out new groups that are still starting, and so hold no keys.
  bool all_owners_led() const;
  // Some of those have no leader, but each of them has a majority, and none has an outage for that.
  bool is_electing() const;
  // All groups are led, and there is no outage.
  bool serving() const;
  // The cluster is serving, every group has all its replicas healthy, and none is changing its
  // members or refusing the operator's date.
  bool healthy() const;
  bool lists(GroupId group) const;

  std::string to_json() const;
  std::string to_text() const;
};

// How long ago a time in a leader's report was. Nothing for a time of zero.
std::optional<std::chrono::milliseconds> age_of(uint64_t time_ms, const pb::ReplicaReport& report);

// Combines the servers' answers into one status. A server without an answer is shown as down.
ClusterStatus summarise(const pb::Directory& directory,
                        const std::map<PeerId, pb::ServerStatus>& answers);

}  // namespace roamtree::admin
