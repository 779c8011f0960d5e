// The IDs by which a home recognises the retry of a write, so that the write takes effect at most
// once.
//
// A caller may give a write a RequestId (roamtree/client.h), with which any process can retry it.
// Every other write gets a session ID from the library: a session, a sequence number and a date.
// That ID is fixed while any attempt with it may have taken effect, and is otherwise drawn afresh
// for each attempt.
//
// Each attempt also acknowledges all of its session's numbers below the oldest that is still open,
// so that homes may drop those results. One write that is stuck would therefore make every group
// keep the results of all later writes. So a session that a group is holding up is used only for
// that group, and the other writes go on in another session.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <list>
#include <memory>
#include <optional>

#include "base/clock.h"
#include "base/network.h"
#include "base/random.h"
#include "client/discovery.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"

namespace roamtree::client {

// Like RequestId::generate, but with the caller's time and source of randomness. The `salt` tells
// apart the copies of a process, whose `random` is the same.
RequestId make_request_id(WallTime created, Random& random, uint64_t salt = 0);

WallTime created_at(const RequestId& id);

inline bool rejects_id(const pb::Reply& reply) {
  return reply.status() == pb::Reply::ID_REUSED || reply.status() == pb::Reply::ID_TOO_OLD ||
         reply.status() == pb::Reply::ID_FROM_FUTURE;
}

struct OpenWrite;

struct Session {
  uint64_t id = 0;
  uint64_t next_sequence = 1;
  // The writes that may yet be retried, by sequence number.
  absl::btree_map<uint64_t, const OpenWrite*> open;
  // A copy of this process is using the session too, so it gets no more writes.
  bool is_shared = false;

  // What an attempt acknowledges. Some write must be open.
  uint64_t acknowledged() const { return open.begin()->first; }
};

// A write that may yet be retried. It must not move while it has an ID.
struct OpenWrite {
  // A date too old for any group to accept. An attempt with it cannot take effect, and its refusal
  // tells the home's time.
  static constexpr WallTime kUndated{};

  // Whether the write has a session ID, and that ID. Between attempts the session may be null.
  bool uses_session = false;
  Session* session = nullptr;
  uint64_t sequence = 0;
  WallTime created;
  Instant numbered_at{};
  // The group to which the latest attempt went.
  GroupId sent_to{};
  // The date that the home asked for when it refused an attempt. It is kept until the next attempt
  // has left with it.
  std::optional<WallTime> home_time;
  // Attempts that may have taken effect, or may yet.
  struct Doubt {
    uint64_t attempt;
    LinkId link;
    // Homes may send it on to other keys (walk/travel.h).
    bool may_go_onward = false;
  };
  absl::InlinedVector<Doubt, 2> in_doubt;
  // Its call has ended, but homes must still keep its records (abandoned_writes.h).
  bool is_abandoned = false;

  bool is_undated() const { return uses_session && created == kUndated; }
  // The sequence number, if the write must keep it because an attempt is in doubt.
  std::optional<uint64_t> held_sequence() const {
    return session != nullptr && !in_doubt.empty() ? std::optional(sequence) : std::nullopt;
  }
  void note_sent(GroupId group, Doubt attempt);
  template <typename Value>
  void rule_out(Value Doubt::*field, Value value) {
    in_doubt.erase(std::ranges::remove(in_doubt, value, field).begin(), in_doubt.end());
  }
};

class Sessions {
 public:
  // Returns the group that a write will probably go to. It is called only while some session is
  // held up.
  using Destination = absl::FunctionRef<std::optional<GroupId>()>;

  Sessions(Random& random, Discovery& discovery) : random_(random), discovery_(discovery) {}

  // Puts the write's ID in an attempt. Returns false if the write must wait until the cluster's
  // time is known.
  bool identify(OpenWrite& write, Destination destination, Instant now, pb::Write& attempt);
  // The same, but it only gives the write a new ID.
  bool number(OpenWrite& write, Destination destination, Instant now);
  // Opens a write that has left with this later number of `first`'s session, and with its date.
  static void adopt(OpenWrite& write, const OpenWrite& first, uint64_t sequence);
  // Puts the ID that the write has now in an attempt.
  static void restate(const OpenWrite& write, pb::SessionId& id);
  // Brings up to date what the ID of a write that has been closed acknowledges.
  void acknowledge_in(pb::SessionId& id) const;
  // Takes the reply to an attempt whose date the home refused.
  void take_home_time(OpenWrite& write, const pb::Reply& reply);
  // Notes that there will be no more attempts, so homes may forget the write.
  void close(OpenWrite& write);
  // Passes the ID of a write whose call has ended to a new OpenWrite, which must be closed in turn.
  static std::unique_ptr<OpenWrite> keep_open(OpenWrite& write);
  // Frees the sequence number of a write that must wait for its next attempt, unless an attempt is
  // in doubt. Otherwise the write would hold up its session meanwhile.
  void release_if_unused(OpenWrite& write);
  // The process may at any time be one of several copies. Each skips a different stretch of
  // numbers, so that they seldom share one. If two do, and make the very same write in the same
  // millisecond, only their nonces keep a home from taking one for a retry of the other.
  void skip_numbers(uint64_t drawn);

 private:
  WallTime choose_date(const OpenWrite& write) const;
  Session& choose_session(Destination destination, Instant now);

  Random& random_;
  Discovery& discovery_;
  // The latest number that tells copies apart. A new session's ID depends on it.
  uint64_t drawn_ = 0;
  // Oldest first. A list, since open writes point into it.
  std::list<Session> sessions_;
};

}  // namespace roamtree::client
