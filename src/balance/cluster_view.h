// What the planner has heard from the servers. The view starts empty under each new planner.
//
// A server's silence is counted only while some planner was there to listen. The count passes from
// one planner to the next by way of the members of group 0 (pb::Silence). Otherwise, restarting
// the planner's server every so often would put repair off for good.
//
// When a server returns, the count starts again for the others of its zone or machine that went
// with it. They are likely to follow with their disks, and catching up costs far less than copying.
#pragma once

#include <absl/container/btree_map.h>

#include "balance/layout.h"
#include "balance/leaders.h"
#include "balance/settings.h"
#include "base/clock.h"
#include "base/ids.h"
#include "flow/signal.h"
#include "proto/cluster.pb.h"

namespace roamtree::balance {

class ClusterView {
 public:
  struct Server {
    pb::Directory::Server self;
    flow::Signal signal;
    float load = 0;
    float work = 0;
    // As in StolenShares. It rises at once, and falls slowly.
    float stolen = 0;
    bool is_stuck = false;
    uint32_t replica_capacity = 0;
    std::optional<uint64_t> free_bytes;
    uint64_t directory_version = 0;
    Instant reported_at{};
  };
  struct Group {
    PeerId leader = kNobody;
    pb::ReplicaReport report;
    // The version of the leader's copy of the directory.
    uint64_t directory_version = 0;
    Instant reported_at{};
  };

  ClusterView(const Settings& settings, Instant now);

  void hear(const pb::Report& report, const pb::Directory& directory, Instant now);
  // Every question below is answered as of the last call of `advance`.
  void advance(const pb::Directory& directory, Instant now);

  Instant now() const { return now_; }
  Duration period() const { return period_; }
  // Whether every server that is up has had time to report.
  bool is_complete() const { return now_ - listening_since_ >= freshness(); }

  // The servers that have reported lately, whether or not the directory lists them.
  const absl::btree_map<PeerId, Server>& present() const { return present_; }
  bool is_present(PeerId server) const { return present_.contains(server); }
  Capacities capacities() const;
  DiskReports disks() const;
  StolenShares stolen_shares() const;
  // How long it is since the server reported, or since a leader said that the server was keeping
  // up.
  Duration silence_of(PeerId server) const;
  bool is_heard(PeerId server) const { return silence_of(server) <= freshness(); }
  // Tells a member of group 0 of the listed servers that are not heard.
  void add_silences(const pb::Directory& directory, pb::PlannerAdvice& planner_advice) const;
  // Null unless the group has a leader that reported lately.
  const Group* led(GroupId group) const;
  // Whether keys may be sent to the group. One that is copying itself to a new member has enough to
  // do. One that is retiring, or has a single voter, as after a rescue, would refuse them.
  bool is_open_to_moves(const pb::Directory::Group& group) const;
  // The last report, however old; null if there was none.
  const Group* last_heard(GroupId group) const;

 private:
  Duration freshness() const { return period_ * settings_.missed_reports; }
  void await_returning_domains(const pb::Directory& directory);

  const Settings& settings_;
  Instant now_;
  Instant listening_since_;
  Duration period_;
  absl::btree_map<PeerId, Server> present_;
  absl::btree_map<PeerId, Instant> alive_at_;
  // Since when a server would have been silent, if all the listening had been in one stretch.
  absl::btree_map<PeerId, Instant> missed_since_;
  // The listed servers that were not heard at the last call of `advance`, and since when.
  absl::btree_map<PeerId, Instant> silent_since_;
  absl::btree_map<GroupId, Group> groups_;
};

}  // namespace roamtree::balance
