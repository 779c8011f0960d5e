// The IDs that the library gives to writes, by which a home knows a retry.
//
// An ID is a session, a sequence number and a date. It is fixed while any attempt with it may have
// taken effect, and is otherwise drawn afresh for each attempt.
//
// Each attempt also acknowledges all of its session's numbers below the oldest that is still open,
// so that homes may drop those results. One write that is stuck would therefore make every group
// keep the results of all later ones. So a session that a group is holding up is used only for that
// group, and the other writes go on in another session.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <list>
#include <optional>

#include "base/network.h"
#include "client/discovery.h"
#include "proto/walk.pb.h"

namespace roamtree::client {

struct OpenWrite;

struct Session {
  uint64_t id = 0;
  uint64_t next_sequence = 1;
  // By sequence number.
  absl::btree_map<uint64_t, const OpenWrite*> open;
  // A copy of this process is using it too, so it gets no more writes.
  bool is_shared = false;
};

// A write that may yet be retried. It must not move while it has an ID.
struct OpenWrite {
  // Too old for any group to run, so an attempt with it risks nothing and learns the home's time.
  static constexpr WallTime kUndated{};

  // Whether it goes under the library's ID, and that ID. Between attempts the session may be null.
  bool uses_session = false;
  Session* session = nullptr;
  uint64_t sequence = 0;
  WallTime created;
  Instant numbered_at{};
  // Where its latest attempt went.
  GroupId sent_to{};
  // The date that the home asked for in refusing an attempt, until the next has left with it.
  std::optional<WallTime> home_time;
  // Attempts that may have taken effect, or may yet.
  struct Doubt {
    uint64_t attempt;
    LinkId link;
  };
  absl::InlinedVector<Doubt, 2> in_doubt;

  bool is_undated() const { return uses_session && created == kUndated; }
  void note_sent(GroupId group, Doubt attempt);
  template <typename Value>
  void rule_out(Value Doubt::*field, Value value) {
    in_doubt.erase(std::ranges::remove(in_doubt, value, field).begin(), in_doubt.end());
  }
};

class Sessions {
 public:
  // The group that a write will probably go to. It is asked only while some session is held up.
  using Destination = absl::FunctionRef<std::optional<GroupId>()>;

  Sessions(Random& random, Discovery& discovery) : random_(random), discovery_(discovery) {}

  // Puts the write's ID in an attempt. False if it must wait until the cluster's time is known.
  bool identify(OpenWrite& write, Destination destination, Instant now, pb::Write& attempt);
  // Takes the reply to an attempt whose date the home refused.
  void take_home_time(OpenWrite& write, const pb::Reply& reply);
  // There will be no more attempts, so homes may forget the write.
  void close(OpenWrite& write);
  // For a write that must wait for its next attempt, and would hold up its session meanwhile.
  void release_if_unused(OpenWrite& write);
  // This process may be one of several copies. Each skips a random stretch of numbers, so that two
  // which make the very same write in the same millisecond do not take it for one.
  void skip_numbers();

 private:
  WallTime choose_date(const OpenWrite& write) const;
  Session& choose_session(Destination destination, Instant now);

  Random& random_;
  Discovery& discovery_;
  // Oldest first. A list, since open writes point into it.
  std::list<Session> sessions_;
};

}  // namespace roamtree::client
