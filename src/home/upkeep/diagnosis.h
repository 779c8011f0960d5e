// The known reasons why a group refuses operations: how to see each in a replica's state, and what
// to tell the operator. home/upkeep/outage_tracker.h times them, and catches what is not known
// here.
//
// To add a cause, give it a value in pb::Outage::Cause, a test in `diagnose`, and words in
// `advise`.
#pragma once

#include <optional>
#include <vector>

#include "base/keys.h"
#include "net/transport.h"
#include "proto/walk.pb.h"
#include "replica/replica.h"

namespace roamtree::home {

// Something that makes a group refuse even a caller who does everything right.
struct Obstacle {
  pb::Outage::Cause cause = pb::Outage::UNEXPLAINED;
  // Empty for all the group's keys.
  std::optional<KeyRange> range;
  bool reads = true;
  bool writes = true;
  // When it will end by itself, in Unix milliseconds; zero if that is not known.
  uint64_t end_ms = 0;
  // For CONTENDED.
  std::string contended_key{};
};

// The obstacles at this instant, most of which will be gone in a moment: at most one for the whole
// group, and one for each sealed or barred range. `applied_before` is from the previous call, and
// `cluster_time` is the time by which callers date their request IDs. `era` is the server's.
std::vector<Obstacle> diagnose(const replica::Replica& replica, replica::LogIndex applied_before,
                               WallTime cluster_time, Era era, Instant now);

// Fills in the outage's reason and remedy.
void advise(const Obstacle& obstacle, const replica::Replica& replica,
            const net::Transport& transport, pb::Outage& outage);

}  // namespace roamtree::home
