// What the homes on one server share.
#pragma once

#include <cmath>
#include <memory>

#include "balance/activity_recorder.h"
#include "balance/load.h"
#include "base/clock.h"
#include "base/random.h"
#include "home/move/move_channel.h"
#include "home/outage_tracker.h"
#include "home/settings.h"
#include "net/transport.h"
#include "proto/cluster.pb.h"
#include "walk/walker.h"

namespace roamtree::home {

struct Counters {
  uint64_t lookups = 0;
  uint64_t scans = 0;
  uint64_t writes = 0;
  uint64_t fetches = 0;
  uint64_t checks = 0;
  // Continuations and fetches that reached the top branch's home.
  uint64_t top_visits = 0;
  uint64_t rejected = 0;
  uint64_t moves = 0;
  // Continuations that homes have taken, and the packets that they would take if none were relayed.
  uint64_t arrivals = 0;
  uint64_t bundles = 0;
};

struct Context {
  const Settings settings;
  const Clock& clock;
  Random& random;
  net::Transport& transport;
  walk::Walker& walker;
  MoveChannel& move_channel;
  const routing::Directory& directory;
  // The planner's latest advice.
  const pb::PlannerAdvice& planner_advice;
  OutageTracker& outages;
  Counters counters;
  balance::Recorder recorder;
  // In all wait queues. Shared, since a home's room may outlive this.
  const std::shared_ptr<size_t> waiting_bytes = std::make_shared<size_t>(0);
  balance::Load load;
  // The last turn took so long that callers should send less at once.
  bool congested = false;
  // When this turn must leave those that wait, and get on with its heartbeats.
  Instant retry_until = kNever;
  // When some home may next erase expired rows that no read waits for.
  Instant reap_at{};

  // The setting's share of the time that is not lost to the handicap (balance/carriers.h).
  float crowded_busy_limit() const {
    return std::lerp(settings.crowded_busy_limit, 1.0F, planner_advice.handicap());
  }

  void reject(const pb::Continuation& continuation, pb::Reply::Status status) {
    counters.rejected++;
    walker.refuse(continuation, status);
  }
};

}  // namespace roamtree::home
