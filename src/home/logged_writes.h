// The writes that a home has logged and not yet applied: in the log's order, and by request ID.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <string_view>

#include "base/clock.h"
#include "group/logged_write.h"
#include "proto/walk.pb.h"
#include "replica/state_machine.h"
#include "tree/node.h"

namespace roamtree::home {

class MemberClocks;

// A hash of the library's request ID, or else of the caller's own with its key.
uint64_t request_of(const group::LoggedWrite& write);
inline uint64_t request_of(const pb::Continuation& continuation) {
  return request_of(group::LoggedWrite::of(continuation.key(), continuation.write()));
}
// The most that the values which the write asks for can come to. A short write may ask for a
// megabyte, so whatever bounds the writes under way must count this too.
size_t most_result_bytes(const pb::Continuation& continuation);

class LoggedWrites {
 public:
  struct Entry {
    // The writes of a batch share an index.
    replica::LogIndex index;
    // Null for a flat write.
    std::unique_ptr<pb::Continuation> continuation;
    Instant at;
    // Its session, or zero for a caller's ID.
    uint64_t session = 0;
    // A hash of its request ID.
    uint64_t request = 0;
    size_t bytes = 0;
    size_t holds = 0;
    bool is_congested = false;
    // Its reply is to name its `contended_key`.
    bool has_queued = false;
  };

  const std::deque<Entry>& all() const { return entries_; }
  Entry& latest() { return entries_.back(); }
  // About the memory that the entries take, and that their results may.
  size_t bytes() const { return bytes_; }
  // How many writes have been taken.
  uint64_t taken() const { return taken_; }
  // Writes that find no room form a line. This gives the next place in it.
  uint64_t join_line() { return last_in_line_ = std::max(last_in_line_, called_) + 1; }
  // The last place that has been called. Each write that is taken calls one more.
  uint64_t called() const { return called_; }
  // For when there is much room, since some in the line may have gone away.
  void call_whole_line() { called_ = std::max(called_, last_in_line_); }
  // Whether an earlier attempt at the same request is among them. Requests are known by a hash, so
  // once in a very long while this is true of another write, which then waits for nothing.
  bool has_attempt_at(const group::LoggedWrite& write);
  bool has_holds() const { return !holds_.empty(); }
  bool has_hold_on(std::string_view key) const { return first_end_on(key) != tree::kNoExpiry; }
  // No later than the end of any of their holds, or kNoExpiry.
  uint64_t earliest_end_ms() const { return has_holds() ? earliest_end_ms_ : tree::kNoExpiry; }
  // The same for the holds that they may give this key.
  uint64_t first_end_on(std::string_view key) const;
  // Whether one of them gives the key a time to live that may have run out already.
  bool has_outlasted_a_hold(std::string_view key, const MemberClocks& clocks) const;

  // `kept_bytes` is the memory that is kept for the write's answer.
  Entry& add(replica::LogIndex index, const group::LoggedWrite& write, size_t kept_bytes,
             Instant now);
  // If the oldest write was logged at `index`, passes its entry to `use` and removes it.
  template <typename Use>
  void take(replica::LogIndex index, Use use) {
    if (entries_.empty() || entries_.front().index != index) return;
    forget(entries_.front());
    use(entries_.front());
    entries_.pop_front();
    taken_++;
    called_++;
  }

 private:
  // A key's logged holds, which are writes with a time to live.
  struct Holds {
    size_t count = 0;
    uint64_t first_end_ms = UINT64_MAX;
  };

  // A session's logged writes.
  struct Session {
    size_t count = 0;
    uint64_t highest_sequence = 0;
  };

  void forget(const Entry& oldest);

  std::deque<Entry> entries_;
  size_t bytes_ = 0;
  uint64_t taken_ = 0;
  uint64_t called_ = 0;
  uint64_t last_in_line_ = 0;
  // Nearly every write has a higher sequence number than any of its session here, and so is no
  // retry. A set of all the requests would cost each write two cache misses, so the newest
  // `unlisted_` entries join it only when some write needs to look there.
  absl::flat_hash_map<uint64_t, Session> sessions_;
  absl::flat_hash_set<uint64_t> requests_;
  size_t unlisted_ = 0;
  // By a hash of the key. If two keys share one, each seems to have the other's holds too, which
  // can only make a call wait.
  absl::flat_hash_map<uint64_t, Holds> holds_;
  uint64_t earliest_end_ms_ = 0;
  std::deque<uint64_t> holds_in_order_;
};

}  // namespace roamtree::home
