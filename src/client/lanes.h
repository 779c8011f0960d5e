// How many attempts a client may have out at each group, and the calls that wait their turn.
//
// An overworked home that took all it was sent would answer later than its callers wait, and their
// retries would keep it so. Instead it marks its replies, and each caller narrows its lane, so that
// the queue forms here, where it costs nothing and can follow a range that moves. An overworked
// relay marks nothing, so it counts the same if all the reads that go through it are late. Writes
// tell nothing of the kind: they are late whenever disks are slow.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "base/ids.h"
#include "client/strain.h"

namespace roamtree::client {

struct LaneSettings {
  // A lane starts at the first width, and never gets narrower than the second.
  float first_width = 16;
  float least_width = 4;
  // A relayed read is late if it took this much longer than the quickest: well above a busy
  // cluster's p99, and well short of a retry.
  Duration lateness = 60ms;
  // A surge is waited out for at least this long (client/strain.h), which is time enough for its
  // range to be spread. After that it is overload, and calls that have queued for longer than
  // `overload_wait` are refused.
  Duration surge = 3s;
  Duration overload_wait = 20ms;
};

class Lanes {
 public:
  // One attempt, which its caller may have abandoned by the time that it comes up.
  struct Ticket {
    uint64_t serial = 0;
    uint64_t attempt = 0;
    // The sequence number that a write keeps while it waits (client/request_id.h), if any. Such
    // writes go first, lowest number first: a home may refuse all of a session's later writes until
    // the oldest has ended, and their retries would keep it out of the lane for ever.
    std::optional<uint64_t> held_sequence;
    // It has waited too long for an overloaded group.
    bool hopeless = false;
  };

  explicit Lanes(const LaneSettings& settings) : settings_(settings) {}

  // Takes a place in the lane, or else queues the ticket and returns false.
  bool enter(GroupId group, Ticket ticket, Instant now);
  void leave(GroupId group);
  // Before leaving: the group's home has answered.
  void answered(GroupId group, bool marked, Instant now);
  void note_relayed_read(Duration took, Instant now);
  // The next ticket that need wait no longer. Unless it is hopeless, it may enter at once.
  std::optional<Ticket> next(Instant now);
  bool has_room_for_queued() const;

 private:
  struct Queued {
    Ticket ticket;
    Instant since;
  };
  struct Lane {
    float width = 0;
    uint32_t out = 0;
    // By held sequence number, and then by serial number, so that a call that is tried again does
    // not lose its place.
    std::map<std::pair<uint64_t, uint64_t>, Queued> queue;
    Instant narrowed_at{};
    uint64_t newest_serial = 0;
    Instant newest_came_at{};

    bool has_room() const { return static_cast<float>(out) < width; }
  };

  Lane& lane_of(GroupId group);
  bool relay_is_behind(Instant now) const;
  bool is_backed_up(const Lane& lane, Instant now) const;

  const LaneSettings settings_;
  absl::flat_hash_map<GroupId, Lane> lanes_;
  absl::btree_set<GroupId> queueing_;
  // The call that `next` last gave, which does not go to the back of the queue.
  uint64_t called_ = 0;
  size_t queued_ = 0;
  Strain strain_{settings_.surge};
  // Of relayed reads.
  Duration quickest_ = 1h;
  Instant prompt_at_{};
  Instant late_at_{};
};

}  // namespace roamtree::client
