// Orders the calls of different connections, so that a write which its client has given up cannot
// take effect after a command that the client sends later, on another connection. It does no I/O.
//
// A client gives up by closing its connection. Unless that resets it, the gateway cannot tell this
// from a client that has only finished sending, and still wants its replies. So the commands of a
// client that has *hung up* go on, but only where nobody can be misled:
//
//  1. A call waits for every *late* write to its keys that came before it. A write is late once its
//     client has hung up, or once it has run for a second, in case the gateway is never told.
//  2. A write of a client that has hung up is refused if another connection has used its key since.
//     One of a client that is gone is always refused.
//  3. Such a client's running writes soon stop being retried. If one then ends in "unknown", the
//     library keeps it before all later calls (client/abandoned_writes.h).
//  4. A call is judged only after the gateway has polled its sockets once more, and so has heard of
//     every hang-up that reached it before that call did. The exception is a connection that has
//     yet to be accepted, so a hang-up during a backlog of those is dated back to the backlog's
//     start.
//
// Other writes to one key run together, so a hot key is no slower for this.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "gateway/job.h"

namespace roamtree::gateway {

enum class Departure { kHungUp, kGone };

// Names a call among those of all connections.
struct Origin {
  uint64_t connection = 0;
  Ticket ticket;
  // Calls are numbered in the order in which they are judged, from one.
  uint64_t number = 0;
};

// Which keys the calls of which connections have used. If that is too much to remember, it takes
// all keys for used.
class KeyUses {
 public:
  void note(const Origin& origin, const Call& call);
  // Whether a call of another connection, with a number above `number`, may have used any key of
  // this call.
  bool by_another_since(uint64_t number, uint64_t connection, const Call& call) const;

 private:
  struct Use {
    void note(const Origin& origin);
    uint64_t latest_not_by(uint64_t user) const {
      return connection == user ? latest_by_another : latest;
    }

    uint64_t connection = 0;
    uint64_t latest = 0;
    uint64_t latest_by_another = 0;
  };

  Use of_any_key_;
  // By the key's hash.
  absl::flat_hash_map<size_t, Use> keys_;
  std::vector<std::pair<KeyRange, Origin>> scans_;
  uint64_t latest_forgotten_ = 0;
};

class Sequencer {
 public:
  // Each call is given to exactly one of these. A timeout that is empty is the usual one.
  using Start = std::function<void(Origin, Call, Timeout)>;
  using Refuse = std::function<void(Origin, Result)>;

  // `timeout` is the usual one, and includes any wait here.
  Sequencer(Duration timeout, const Clock& clock, Start start, Refuse refuse)
      : timeout_(timeout), clock_(clock), start_(std::move(start)), refuse_(std::move(refuse)) {}

  void add(uint64_t connection, Ticket ticket, Call call);
  bool has_added() const { return !added_.empty(); }
  // Call it after a poll, once the departures that the poll showed have been noted.
  void start_added();
  void note_end(const Origin& origin);

  // Whether the gateway has left connections waiting to be accepted. Say that it has not only once
  // the last of them has been polled.
  void note_backlog(bool has_backlog);
  // It may be called again for the same connection.
  void note_departure(uint64_t connection, Departure departure);
  // The connection has no calls left, and will add none.
  void forget(uint64_t connection);

 private:
  struct Waiting {
    Origin origin;
    Call call;
    Instant since{};
  };
  // A write that is running, or waits for another.
  struct Write {
    uint64_t connection = 0;
    absl::InlinedVector<std::string, 1> keys;
    KeyRanges ranges;
    Instant since{};
    // The library's thread reads this.
    std::shared_ptr<std::atomic<bool>> has_departed;
    std::vector<Waiting> followers;
  };
  struct Departed {
    Departure how = Departure::kHungUp;
    // The number of the last call before it.
    uint64_t after = 0;
  };

  bool needs_uses() const { return backlog_after_ || !departed_.empty(); }
  void note_slow_writes(Instant now);
  void note_late(uint64_t number, const Write& write);
  void judge(Waiting waiting);
  bool may_mislead(const Waiting& write) const;
  void add_write(Waiting& waiting);
  void start_or_wait(Waiting waiting, Timeout timeout);
  // Returns null if the call need not wait.
  Write* late_write_before(const Waiting& waiting);
  Write* late_write_in(const KeyRange& range, uint64_t before);

  const Duration timeout_;
  const Clock& clock_;
  const Start start_;
  const Refuse refuse_;

  std::vector<Waiting> added_;
  uint64_t last_number_ = 0;
  // By their numbers.
  absl::btree_map<uint64_t, Write> writes_;
  // The keys and numbers of the late writes. All writes below `first_recent_` are late.
  absl::btree_set<std::pair<std::string, uint64_t>> late_;
  // The numbers of the late writes to ranges.
  absl::btree_set<uint64_t> late_in_ranges_;
  uint64_t first_recent_ = 0;
  absl::flat_hash_map<uint64_t, Departed> departed_;
  // The number of the last call before the backlog, if there is one.
  std::optional<uint64_t> backlog_after_;
  // It is kept only during a backlog, and while some connection that has hung up is still there.
  KeyUses uses_;
};

}  // namespace roamtree::gateway
