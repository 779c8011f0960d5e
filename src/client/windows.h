// Congestion windows: how many attempts a client may have out at each group, and the calls that
// wait their turn. See journal/window.md.
//
// An overworked server that took all it was sent would answer later than its callers wait, and
// their retries would keep it so. Instead it marks its replies while it has a standing queue
// (flow/signal.h). A window narrows once in each round trip that brings a mark, and doubles in one
// that does not. So the queue forms here, where it costs nothing and can follow a range that moves.
// Latency alone narrows nothing, but a queue on the link counts as a mark (transit.h). Reads and
// writes have separate windows, so that neither waits behind the other.
//
// A queue that keeps growing is a surge at first, and is waited out. Once it has grown for longer
// than a surge lasts, or holds more than a surge's worth of calls, it is an overload: from then on,
// and for as long as there is an excess, calls are refused after a short wait. An overloaded
// cluster keeps moving its ranges, so meanwhile no other queue is given a whole surge. A queue that
// only stands or drains is never refused. One that is too long only for some calls' short timeouts
// is an overload only to the calls that are no more patient than those.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace roamtree::client {

struct WindowSettings {
  // A window starts at the first width, and never gets narrower than the second.
  float first_width = 16;
  float least_width = 4;
  // A queue may grow for this long, which is time enough to spread its range. It may hold the calls
  // of this long, or of three quarters of their timeout if that is less.
  Duration surge = 3s;
  // In an overload, it holds those of this long.
  Duration overload_wait = 20ms;
};

class Windows {
 public:
  // Windows are by group and not by server, so that the attempts lost at a dead leader do not hold
  // up the groups that one of its followers leads.
  struct Key {
    GroupId group;
    bool writes = false;

    auto operator<=>(const Key&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, Key key) {
      return Hash::combine(std::move(hash), uint64_t{raw(key.group)} << 1 | uint64_t{key.writes});
    }
  };

  // One attempt, which its caller may have abandoned by the time that it comes up.
  struct Ticket {
    uint64_t serial = 0;
    uint64_t attempt = 0;
    // The sequence number that a write keeps while it waits (client/request_id.h), if any. Such
    // writes go first, lowest number first: a home may refuse all of a session's later writes until
    // the oldest has ended, and their retries would keep it out of the window for ever.
    std::optional<uint64_t> held_sequence;
    // Whether this is its request's first attempt.
    bool is_new = false;
    Duration timeout = Duration::max();
    // Since when the call has waited, if that is longer than this attempt. A retry at the head of a
    // queue would otherwise hide its backlog.
    Instant began_at = kNever;
    // Set by `next`: the call should be refused for overload.
    bool refused = false;
  };

  explicit Windows(const WindowSettings& settings) : settings_(settings) {}

  // Takes a place in the window, and returns how many new calls this attempt stands for
  // (Continuation.demand). Or else queues the ticket, and returns nothing.
  std::optional<uint32_t> enter(Key key, const Ticket& ticket, Instant now);
  void leave(Key key) { window_of(key).out--; }
  // Before leaving: an attempt that left at `sent_at` has been answered.
  void answered(Key key, Instant sent_at, bool marked, Instant now);
  // For calls that come together. So many may enter at once, and `enter_new` then takes the places
  // of some that are new. It returns their demand.
  uint32_t room(Key key);
  uint32_t enter_new(Key key, uint32_t count);
  // Does `answered` and `leave` for each of several attempts.
  void leave_answered(Key key, Instant sent_at, bool marked, Instant now, uint32_t count);
  // The next ticket that need wait no longer. Unless it is refused, it may enter at once.
  std::optional<Ticket> next(Instant now);
  bool has_room_for_queued() const;
  // Takes the tickets of which that is true out of the group's queues, in their order.
  std::vector<Ticket> recall(GroupId group, absl::FunctionRef<bool(const Ticket&)> has_moved);

 private:
  struct Queued {
    Ticket ticket;
    Instant since;
  };
  // For how long a queue has grown steadily, both in its length and in its backlog. The queue of
  // callers who each wait for an answer cannot do that.
  struct Growth {
    Instant noted_at{};
    size_t length = 0;
    Duration backlog{};
    Duration lasted{};

    void note(size_t new_length, Duration new_backlog, Instant now);
  };
  struct Overload {
    Instant until{};
    // Calls with a longer timeout are not refused.
    Duration longest_timeout{};

    // Zero once it is over.
    Duration reach(Instant now) const { return now < until ? longest_timeout : Duration{}; }
    void extend(Duration timeout, Duration length, Instant now) {
      *this = {now + length, std::max(reach(now), timeout)};
    }
  };
  struct Window {
    float width = 0;
    uint32_t out = 0;
    Instant narrowed_at{};
    // By held sequence number, and then by serial number, so that a call that is tried again does
    // not lose its place.
    std::map<std::pair<uint64_t, uint64_t>, Queued> queue;
    Instant newest_came_at{};
    // Since an attempt last entered.
    uint32_t new_calls = 0;
    uint32_t refusals = 0;

    Instant marked_at{};
    Overload overload;
    // When its backlog was last looked at, and what that was, if the window was congested then.
    Instant reviewed_at{};
    std::optional<Duration> reviewed_backlog;
    Growth growth;

    bool has_room() const { return static_cast<float>(out) < width; }
  };

  Window& window_of(Key key);
  static uint32_t take_places(Window& window, uint32_t count);
  void answered(Window& window, Instant sent_at, bool marked, Instant now) const;
  void review_total(Instant now);
  bool must_refuse_first(Window& window, Instant now);

  const WindowSettings settings_;
  absl::flat_hash_map<Key, Window> windows_;
  absl::btree_set<Key> queueing_;
  // The call that `next` last gave, which does not go to the back of the queue.
  uint64_t called_ = 0;
  // The latest of all the windows'.
  Overload overload_;
  // How many calls were queued in all windows at the last count, and whether that was fewer than at
  // the one before. No overload begins while it is, since the cluster is catching up.
  Instant counted_at_{};
  size_t total_queued_ = 0;
  bool is_draining_ = false;
};

}  // namespace roamtree::client
