// Congestion windows: how many attempts a client may have out at each group, and the calls that
// wait their turn. See journal/window.md, journal/flat-waiting.md and journal/fair-windows.md.
//
// An overworked server that took all it was sent would answer later than its callers wait, and
// their retries would keep it so. Instead it marks its replies while it has a standing queue
// (flow/signal.h). A window narrows once in each round trip that brings a mark. Just after that it
// grows with its queue, which shares a home fairly, and otherwise it doubles in each round trip. So
// the queue forms here, where it costs nothing and can follow a range that moves.
// Latency alone narrows nothing, but a queue on the link counts as a mark (transit.h). Reads and
// writes have separate windows, so that neither waits behind the other.
//
// What becomes of the calls that wait is judged for all windows together, since a busy cluster
// keeps moving its ranges. It depends on the *backlog*: how much earlier the oldest call of a
// congested window came than its newest. A burst has none, however long it takes to serve. Backlogs
// are *broad* if many of the client's calls meet one. If few do, a move can still cure them.
//
//  - While the backlog is brief, or narrow, or no longer growing, the oldest call goes first.
//  - Otherwise there is a *surge*. The newest call goes first, since it can still be in time, until
//    the oldest has used half of its timeout. None is refused.
//  - Once the queues have grown so for longer than a surge lasts, there is an *overload*. The
//    newest call goes first, and the rest are refused after a short wait, until few are.
//  - A backlog that has come near its calls' timeouts is an overload too, if its queue would also
//    take that long to serve. It is one only to calls with such timeouts, and only in its own
//    window, unless such backlogs are broad by themselves.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace roamtree::client {

struct WindowSettings {
  // A window starts at the first width, and never gets narrower than the second.
  float first_width = 16;
  float least_width = 4;
  // Up to this backlog, the order of arrival gives the shortest of longest waits.
  Duration brief_backlog = 500ms;
  // Time enough to spread a range.
  Duration surge = 3s;
  // In an overload, a window holds the calls of this long.
  Duration overload_wait = 40ms;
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
    // No call passes one of a lower rank. Callers' priorities would be ranks beside kOrdinary.
    static constexpr uint64_t kCancellation = 0;
    static constexpr uint64_t kOrdinary = UINT64_MAX - 1;

    // A write that keeps its sequence number while it waits (client/request_id.h) has that for its
    // rank: a home may refuse all of a session's later writes until the oldest has ended, and their
    // retries would keep it out of the window for ever.
    uint64_t rank = kOrdinary;
    // A call that is tried again keeps its number, and so its place.
    uint64_t serial = 0;
    uint64_t attempt = 0;
    Duration timeout = Duration::max();
    // When the call began. A retry at the head of a queue would otherwise hide its backlog.
    Instant began_at = kNever;

    bool operator<(const Ticket& other) const {
      return std::tie(rank, serial) < std::tie(other.rank, other.serial);
    }
  };

  // A ticket that need wait no longer. Unless it is refused for overload, it may enter at once.
  struct Called {
    Ticket ticket;
    bool is_refused = false;
  };

  // Only Windows looks inside. A reference to one is good for ever.
  struct Window {
    float width = 0;
    uint32_t out = 0;
    // Those that no attempt has stated yet.
    uint32_t new_calls = 0;
    uint32_t refusals = 0;
    // Since the last review: the attempts, and the new calls that have met a backlog.
    uint32_t attempts = 0;
    uint32_t delayed = 0;
    absl::btree_set<Ticket> queue;
    Instant newest_came_at{};
    Instant narrowed_at{};
    Instant marked_at{};
    // When its latest answer came, and when that attempt had left.
    Instant answered_at{};
    Instant asked_at{};
    // When an attempt last brought a result.
    Instant served_at{};
    // Its own backlog has come near its calls' timeouts in the present overload.
    bool is_overloaded = false;
    Key key;

    bool has_room() const { return static_cast<float>(out) < width; }
    // Zero for a group that marks nothing. That is away, and not overloaded.
    Duration backlog(Instant now) const;
    // The period is that in which `attempts` were made.
    bool is_near_timeouts(Instant now, Duration period) const;
  };

  explicit Windows(const WindowSettings& settings) : settings_(settings) {}

  Window& window_of(Key key);
  // Either `enter` or `queue` follows. A call is new at the first attempt of a request.
  bool has_room_for(const Window& window, uint64_t serial) const {
    return window.has_room() && (window.queue.empty() || serial == called_);
  }
  static void enter(Window& window, bool is_new) {
    window.out++;
    window.new_calls += is_new ? 1 : 0;
  }
  void queue(Window& window, Ticket ticket, bool is_new, Instant now);
  // How many new calls some attempts stand for, which have just entered (Continuation.demand).
  uint32_t take_demand(Window& window, uint32_t attempts);

  // Before leaving: an attempt that left at `sent_at` has been answered.
  void answered(Window& window, Instant sent_at, bool marked, Instant now) const;
  void leave(Key key) { window_of(key).out--; }
  // Does both for each of several attempts.
  void leave_answered(Window& window, Instant sent_at, bool marked, Instant now,
                      uint32_t count) const;

  std::optional<Called> next(Instant now);
  bool has_room_for_queued() const;
  // Takes the tickets of which that is true out of the group's queues, in their order.
  std::vector<Ticket> recall(GroupId group, absl::FunctionRef<bool(const Ticket&)> has_moved);

 private:
  std::optional<Called> next_in(Window& window, Instant now);
  void review(Instant now);

  const WindowSettings settings_;
  absl::node_hash_map<Key, Window> windows_;
  absl::btree_map<Key, Window*> queueing_;
  // The call that `next` last gave, which does not go to the back of the queue.
  uint64_t called_ = 0;
  // Where `next` goes on. It has looked at the windows before this one since it last gave nothing.
  Key cursor_{};

  // As of the last review: the longest backlog, and the calls in all queues.
  Instant reviewed_at_{};
  Duration backlog_{};
  size_t queued_ = 0;
  // Since the backlog was last brief: the most calls that have been queued, for how long that has
  // been rising, and whether it rose in the last review.
  size_t most_queued_ = 0;
  Duration surged_for_{};
  bool is_surging_ = false;
  // Whether the present overload has, at some time, met many of the calls.
  bool is_overload_broad_ = false;
  // The attempts and the refusals since the overload was last judged.
  uint64_t sent_ = 0;
  uint64_t refused_ = 0;
  // At least until then, there is an overload for the calls whose timeouts are no longer than this.
  Instant overloaded_until_{};
  Duration longest_refused_timeout_{};
};

}  // namespace roamtree::client
