// The planner's timers and sizes.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "balance/topology.h"
#include "base/clock.h"

namespace roamtree::balance {

// Bounds every table of servers. Ten times the largest cluster that the planner is tested on.
inline constexpr size_t kMaxServers = 10000;

struct Settings {
  // With three replicas each, this puts a server in about a dozen groups.
  size_t groups_per_server = 4;
  // Tests of overfull servers turn this off.
  bool retires_surplus_groups = true;

  // How often a server reports, and the planner plans, in a small cluster.
  Duration report_period = 200ms;
  // The period stretches with the cluster, so that the planner hears no more than this.
  size_t max_reports_per_s = 500;
  // A server that has missed this many reports is given nothing new.
  int missed_reports = 5;

  // Longer than a restart takes, and short against the five minutes allowed for a repair.
  Duration repair_after = 30s;
  // If over a third of the servers are silent at once, the network is the likelier culprit, and
  // the planner waits this many times longer.
  int outage_multiplier = 10;
  // A server that answered while one of its replicas stalled is given no other for this long.
  Duration probation = 5min;
  // A silent server that holds nothing leaves the directory after this long.
  Duration forget_after = 1h;
  // A drained server leaves the directory after this much silence. If it comes back later with an
  // empty disk it counts as new, and is given replicas. So this must be long enough for the
  // operator to hear that the server is safe to stop.
  Duration forget_drained_after = 30s;
  // A retiring group is kept for this long after its last keys have left, so that its home corrects
  // the routes of most callers.
  Duration unlist_after = 5s;
  // How many replicas a server may be receiving, and sending, at once.
  int copies_in = 1;
  int copies_out = 2;

  // A group may differ from the mean size by this share, plus the slack, and be left alone.
  double size_tolerance = 0.08;
  uint64_t slack_pages = 32;
  // 32 MiB: enough to keep a home busy from one report to the next.
  uint64_t max_order_pages = 8192;
  // An order that has had no effect after this many report periods is withdrawn.
  int order_life_reports = 25;

  TopologySettings topology;

  // The report period for a cluster of this size.
  Duration period_for(size_t servers) const {
    return std::max(report_period, Duration(1s) * static_cast<int64_t>(servers) /
                                       static_cast<int64_t>(max_reports_per_s));
  }
};

}  // namespace roamtree::balance
