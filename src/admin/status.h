// The state of a cluster, pieced together from what each server says of itself.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/era.h"
#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace roamtree::admin {

struct ClusterStatus {
  struct Server {
    std::string address;
    std::string machine;
    std::string zone;
    bool up = false;
    bool draining = false;
    // The newest that it offers. The cluster's, if it is down.
    uint32_t feature_level = 0;
    // Every group that it is in would carry on without it.
    bool safe_to_stop = false;
    // Over all its replicas.
    uint64_t keys = 0;
    uint64_t bytes = 0;
    uint32_t replicas = 0;
    uint32_t groups_led = 0;
    // Totals since it started, such as CPU seconds, packets and bytes.
    std::map<std::string, double> counters;
    // How many of its replicas are catching up, and do not vote yet.
    uint32_t recovering = 0;
    // The URL of its status page; "" if it serves none.
    std::string page;
    // Its machine's wall clock, and by how much that has jumped without the server following it.
    WallTime system_clock{};
    std::chrono::milliseconds ignored_clock_jump{};
    // If the survey asked for it.
    pb::Activity activity;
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
    // Addresses. No leader is "".
    std::string leader;
    std::vector<std::string> members;
    std::vector<std::string> leaving;
    // How many replicas are up, vote and keep up.
    uint32_t healthy_replicas = 0;
    uint64_t keys = 0;
    uint64_t bytes = 0;
    uint64_t branches = 0;
    // Since 1970; zero if no row expires. One that is long past shows a backlog.
    uint64_t next_expiry_ms = 0;
    // How far its time is ahead of its members' clocks; zero unless it plainly is.
    std::chrono::milliseconds time_ahead{};
    // Enough of its voters are up, and vote, to elect a leader.
    bool has_majority = false;
    // The server that is up and has the best log; "" if none has any.
    std::string best_copy;
    LogEnd best_end;
    size_t voters = 0;
    // Of the servers that it names: those that are up and have opened their replicas, and whether
    // any that is up has not.
    std::vector<std::string> holders;
    bool is_opening = false;
    std::vector<QuarantinedCopy> quarantined;
    // The latest that any of its replicas has entered.
    Era era{};
    // A rescue has stopped its moves, and has not finished.
    bool frozen = false;

    bool names(const std::string& server) const;
    LogEnd quarantined_end() const;
    // How many servers have a damaged copy that had got further than every sound one.
    size_t servers_ahead_in_quarantine() const;
    // So much is damaged or wiped that it will not come back, even with all its servers up.
    bool needs_salvage() const;
  };

  uint64_t cluster = 0;
  uint64_t directory_version = 0;
  // See base/features.h.
  uint32_t feature_level = 0;
  // The latest that any server has entered.
  Era era{};
  uint64_t keys = 0;
  std::vector<Server> servers;
  std::vector<Group> groups;
  // Groups with fewer than three healthy replicas.
  std::vector<GroupId> under_replicated;
  // The keys that are not being served, as each group's leader tells it, or failing one a member.
  std::vector<pb::Outage> outages;
  // In plain words: who waits for whom, why, and what the operator can do.
  std::vector<std::string> notes;

  // Every group is founded and has a leader, and no rescue is under way.
  bool all_groups_led() const;
  // Besides, there is no outage.
  bool serving() const;
  // Besides, every group has three healthy replicas and none is changing its members.
  bool healthy() const;

  std::string to_json() const;
  std::string to_text() const;
};

// A server without an answer is down.
ClusterStatus summarise(const pb::Directory& directory,
                        const std::map<PeerId, pb::ServerStatus>& answers);

}  // namespace roamtree::admin
