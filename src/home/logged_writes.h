// The writes that a home has logged and not yet applied: in the log's order, and by request ID.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <string>
#include <utility>

#include "base/clock.h"
#include "proto/walk.pb.h"
#include "replica/state_machine.h"
#include "tree/node.h"

namespace roamtree::home {

class MemberClocks;

// A hash of the library's request ID, or else of the caller's own with its key.
uint64_t request_of(const pb::Continuation& continuation);
// The most that the values which the write asks for can come to. A short write may ask for a
// megabyte, so whatever bounds the writes under way must count this too.
size_t most_result_bytes(const pb::Continuation& continuation);

class LoggedWrites {
 public:
  // A claim's holds are listed under this, since only applying it will tell their keys.
  static inline const std::string kAnyKey;

  struct Entry {
    // The writes of a batch share an index.
    replica::LogIndex index;
    pb::Continuation continuation;
    Instant at;
    // Its session, or zero for a caller's ID.
    uint64_t session = 0;
    // A hash of its request ID.
    uint64_t request = 0;
    size_t bytes = 0;
    size_t holds = 0;
    bool is_congested = false;
  };

  const std::deque<Entry>& all() const { return entries_; }
  Entry& latest() { return entries_.back(); }
  // About the memory that the entries take, and that their results may.
  size_t bytes() const { return bytes_; }
  // Whether an earlier attempt at the same request is among them. Requests are known by a hash, so
  // once in a very long while this is true of another write, which then waits for nothing.
  bool has_attempt_at(const pb::Continuation& write);
  bool has_holds() const { return !holds_.empty(); }
  bool has_hold_on(std::string_view key) const {
    return has_holds() &&
           (holds_.contains(absl::string_view(key.data(), key.size())) || holds_.contains(kAnyKey));
  }
  // No later than the end of any of their holds, or kNoExpiry.
  uint64_t earliest_end_ms() const { return has_holds() ? earliest_end_ms_ : tree::kNoExpiry; }
  // The same for the holds that they may give this key.
  uint64_t first_end_on(std::string_view key) const;
  // Whether one of them gives the key a time to live that may have run out already.
  bool has_outlasted_a_hold(std::string_view key, const MemberClocks& clocks) const;

  // Takes the continuation's contents. The write's time to live counts from `ttl_from_ms`.
  void add(replica::LogIndex index, pb::Continuation& continuation, Instant now,
           uint64_t ttl_from_ms);
  // If the oldest write was logged at `index`, passes its entry to `use` and removes it.
  template <typename Use>
  void take(replica::LogIndex index, Use use) {
    if (entries_.empty() || entries_.front().index != index) return;
    prefetch_next();
    forget(entries_.front());
    use(entries_.front());
    entries_.pop_front();
  }

 private:
  // A key's logged holds, which are writes with a time to live.
  struct Holds {
    size_t count = 0;
    uint64_t first_end_ms = UINT64_MAX;
  };
  using KeyHolds = std::pair<const std::string, Holds>;

  // A session's logged writes.
  struct Session {
    size_t count = 0;
    uint64_t highest_sequence = 0;
  };

  void prefetch_next() const;
  void forget(const Entry& oldest);

  std::deque<Entry> entries_;
  size_t bytes_ = 0;
  // Nearly every write has a higher sequence number than any of its session here, and so is no
  // retry. A set of all the requests would cost each write two cache misses, so the newest
  // `unlisted_` entries join it only when some write needs to look there.
  absl::flat_hash_map<uint64_t, Session> sessions_;
  absl::flat_hash_set<uint64_t> requests_;
  size_t unlisted_ = 0;
  absl::node_hash_map<std::string, Holds> holds_;
  uint64_t earliest_end_ms_ = 0;
  // These point into `holds_`, whose elements never move.
  std::deque<KeyHolds*> holds_in_order_;
};

}  // namespace roamtree::home
