// A walker's environment: what it needs of the process that it runs in, which is either a client or
// a server, and the counters that it keeps for that process.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/ids.h"
#include "routing/relays.h"
#include "walk/continuation.h"

namespace roamtree::walk {

struct CheckedRead;

// A client, as its walker sees it.
class Caller {
 public:
  virtual ~Caller() = default;
  // Called before an attempt leaves the process. Returns false if the caller no longer wants it
  // sent.
  virtual bool may_ship(pb::Continuation& continuation, PeerId server) = 0;
  // Called after that. Returns true if the caller has sent the attempt itself, in a section.
  virtual bool post_flat(const pb::Continuation& /*attempt*/, PeerId /*server*/) { return false; }
  virtual void deliver(pb::Reply& reply) = 0;
  // The checks that some of its flat reads have waited for have ended.
  virtual void run_flat_reads(CheckedRead& /*checked*/) {}
  // Whether an earlier attempt of the same call has failed.
  virtual bool is_retry(uint64_t /*call*/) { return false; }
  virtual routing::Way way_of(uint64_t /*call*/) { return routing::Way::kUsualRelay; }
  // The top branch is out of reach, and a call needs the route for this position.
  virtual void find_route_elsewhere(Position /*at*/) {}
  // These two let a fetch wait for as long as its answer may be queued on a narrow link.
  virtual void note_fetch_reply(Instant /*sent_at*/, const pb::Reply& /*reply*/) {}
  virtual bool may_be_in_transit(PeerId /*server*/, Instant /*sent_at*/) { return false; }
};

// A server's homes, as its walker sees them.
class LocalHomes {
 public:
  virtual ~LocalHomes() = default;
  // Takes the continuation and returns true, if this server leads its group.
  virtual bool take(pb::Continuation& continuation) = 0;
  // The server to which the group's continuations should go instead. kNobody if this server is a
  // member of the group and knows of no leader.
  virtual PeerId leader_of(GroupId group) = 0;
  // What this server says as a witness for the group (walk/witnesses.h), or zero.
  virtual uint64_t term_digest(GroupId /*group*/) { return 0; }
  // Adds to a refusal the outage that the continuation's key is part of, if there is one.
  virtual void explain_refusal(const pb::Continuation& /*continuation*/, pb::Reply& /*reply*/) {}
};

// Totals since the walker was made.
struct WalkerCounters {
  uint64_t ships = 0;
  // Whole nodes received.
  uint64_t fetches = 0;
  // Requests for a version check. One request may cover many ranges, and serve many reads.
  uint64_t version_checks = 0;
  // Reads that were answered from a mirror, and the changes that were replayed on mirrors.
  uint64_t mirrored_reads = 0;
  uint64_t mirrored_changes = 0;
  uint64_t back_ups = 0;
  // A server's own requests that have been answered, or given up.
  uint64_t requests_ended = 0;
  // Continuations that a client sent through a relay, or that a server relayed.
  uint64_t relayed = 0;
};

}  // namespace roamtree::walk
