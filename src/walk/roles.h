// What a walker needs of the process that it runs in, which is either a client or a server.
#pragma once

#include "base/ids.h"
#include "walk/continuation.h"
#include "walk/reading.h"

namespace roamtree::walk {

// A client, as its walker sees it.
class Caller {
 public:
  virtual ~Caller() = default;
  // Asked before an attempt leaves the process. False if the caller no longer wants it made.
  virtual bool may_ship(const pb::Continuation& continuation, PeerId server) = 0;
  virtual void deliver(pb::Reply& reply) = 0;
  // Whether an earlier attempt of the same call has come to grief.
  virtual bool is_retry(uint64_t /*call*/) { return false; }
  // Answers a read from copies, with no reply in between. False if none holds its position.
  virtual bool read(uint64_t call, LeafAt leaf_at, const pb::Trace* trace) = 0;
  // Writes a read's position and operation again. False if the caller no longer wants it made.
  virtual bool restate(uint64_t call, pb::Continuation& continuation) = 0;
};

// A server's homes, as its walker sees them.
class LocalHomes {
 public:
  virtual ~LocalHomes() = default;
  // Takes the continuation if this server leads its group.
  virtual bool take(pb::Continuation& continuation) = 0;
  // Whom to send it to if not. kNobody if this server is a member and knows of no leader.
  virtual PeerId leader_of(GroupId group) = 0;
  virtual bool is_busy() const { return false; }
  // Adds to a refusal the outage that the continuation's key is part of, if there is one.
  virtual void explain_refusal(const pb::Continuation& /*continuation*/, pb::Reply& /*reply*/) {}
};

}  // namespace roamtree::walk
