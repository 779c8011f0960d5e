// Orders the calls of different connections, so that a write which its client has given up cannot
// take effect after a command that the client sends later, on another connection. It does no I/O.
//
//  1. A write begins only if its connection's Presence (presence.h) allows that.
//  2. A call waits for every *late* write to its keys that began before it. A write is late if its
//     client may have left, or once it has run for a tenth of a second, in case the gateway is
//     never told.
//  3. The running writes of a client that has left soon stop being retried. If one then ends in
//     "unknown", the library keeps it before all later calls (client/abandoned_writes.h).
//  4. A call is judged only after the gateway has polled its sockets once more, and so has heard of
//     every close that reached it before that call did.
//  5. Calls for keys that another connection has reserved (reservation.h) are judged afterwards, in
//     the order in which they came.
//
// Other writes to one key run together, so a hot key is no slower for this.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "gateway/job.h"
#include "gateway/key_uses.h"
#include "gateway/presence.h"
#include "gateway/reservation.h"

namespace roamtree::gateway {

// A connection, as the sequencer sees it.
struct Caller {
  uint64_t connection = 0;
  Presence presence;
  // Asks the kernel whether the client has closed. It is called on the library's thread, which may
  // wake from a pause before the gateway's does.
  std::function<bool()> has_closed;
  // Has the connection served soon.
  std::function<void()> wake;
  // The keys of the writes that have been read, and not yet added.
  std::function<std::vector<std::string>()> keys_to_write;
};

// Names a call among those of all connections.
struct Origin {
  uint64_t connection = 0;
  Ticket ticket;
  // Calls are numbered in the order in which they are judged, from one.
  uint64_t number = 0;
};

class Sequencer {
 public:
  // Each call is given to exactly one of these. A timeout that is empty is the usual one.
  using Start = std::function<void(Origin, Call, Timeout)>;
  using Refuse = std::function<void(Origin, Result)>;

  // `timeout` is the usual one, and includes any wait here.
  Sequencer(Duration timeout, const Clock& clock, Start start, Refuse refuse)
      : timeout_(timeout), clock_(clock), start_(std::move(start)), refuse_(std::move(refuse)) {}

  // The caller must stay where it is until the call has ended.
  void add(Caller& caller, Ticket ticket, Call call);
  bool has_added() const { return !added_.empty(); }
  // When a write that is held is next due. Call `release_held` then, before a poll.
  Instant next_due() const {
    return std::min(held_.empty() ? kNever : held_.begin()->first, reservation_.ends_at());
  }
  void release_held();
  // Call it after a poll, once the departures that the poll showed have been noted.
  void start_added();
  void note_end(const Origin& origin);

  // It may be called again for the same caller.
  void note_departure(Caller& caller, Departure departure);

 private:
  struct Waiting {
    Origin origin;
    Call call;
    Caller* caller = nullptr;
    // When it was first judged, and last.
    Instant held_since = kNever;
    Instant since{};
  };
  // A write that is running, waits for another, or is held while its client may have left.
  struct Write {
    uint64_t connection = 0;
    std::string key;
    Instant since{};
    // The library's thread reads this.
    std::shared_ptr<std::atomic<bool>> has_departed;
    std::vector<Waiting> followers;
  };

  void note_slow_writes(Instant now);
  void judge(Waiting waiting);
  // Returns whether the write may begin. Otherwise it has been refused, or is held.
  bool admit_write(Waiting& waiting);
  bool has_its_place(const Waiting& waiting) const {
    return waiting.held_since != kNever && writes_.contains(waiting.origin.number);
  }
  void add_write(Waiting& waiting);
  void start_or_wait(Waiting waiting, Timeout timeout);
  // Returns null if the call need not wait.
  Write* late_write_before(const Waiting& waiting);

  const Duration timeout_;
  const Clock& clock_;
  const Start start_;
  const Refuse refuse_;

  std::vector<Waiting> added_;
  std::multimap<Instant, Waiting> held_;
  uint64_t last_number_ = 0;
  // By their numbers.
  absl::btree_map<uint64_t, Write> writes_;
  // The keys and numbers of the late writes. All writes below `first_recent_` are late.
  absl::btree_set<std::pair<std::string, uint64_t>> late_;
  uint64_t first_recent_ = 0;
  KeyUses uses_;
  Reservation reservation_;
  std::vector<Waiting> deferred_;
};

}  // namespace roamtree::gateway
