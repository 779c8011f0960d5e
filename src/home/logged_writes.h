// The writes that a home has logged and not yet applied: in the log's order, and by request.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <string>
#include <string_view>
#include <tuple>

#include "base/clock.h"
#include "proto/walk.pb.h"
#include "replica/state_machine.h"

namespace roamtree::home {

class LoggedWrites {
 public:
  struct Entry {
    replica::LogIndex index;
    pb::Continuation continuation;
    Instant at;
  };

  const std::deque<Entry>& all() const { return entries_; }
  bool holds_attempt_at(const pb::Continuation& write) const {
    return requests_.contains(request_of(write));
  }
  // Whether one of them gives the key a time to live that may have run out already.
  bool has_outlasted_a_hold(const std::string& key, Instant now) const {
    if (holds_.empty()) return false;
    const auto holds = holds_.find(key);
    return holds != holds_.end() && now >= holds->second.first_end;
  }

  void add(Entry entry) {
    if (is_hold(entry)) note_hold(entry);
    entries_.push_back(std::move(entry));
    requests_.insert(request_of(entries_.back().continuation));
  }

  // Gives up the write that was logged at `index`, if there is one.
  template <typename Use>
  void take(replica::LogIndex index, Use use) {
    if (entries_.empty() || entries_.front().index != index) return;
    requests_.erase(request_of(entries_.front().continuation));
    if (is_hold(entries_.front())) forget_hold(entries_.front());
    use(entries_.front());
    entries_.pop_front();
  }

 private:
  // The library's ID, or else the caller's with its key. The views are into `entries_`.
  using Request = std::tuple<uint64_t, uint64_t, std::string_view, std::string_view>;

  // A key's writes with a time to live.
  struct Holds {
    size_t count = 0;
    Instant first_end = kNever;
  };

  static bool is_hold(const Entry& entry) { return entry.continuation.write().ttl_ms() != 0; }

  void note_hold(const Entry& entry) {
    Holds& holds = holds_[entry.continuation.key()];
    holds.count++;
    // It counts from the start of the millisecond in which it was logged.
    const std::chrono::milliseconds least_life(entry.continuation.write().ttl_ms() - 1);
    holds.first_end = std::min<Instant>(holds.first_end, entry.at + least_life);
  }

  void forget_hold(const Entry& entry) {
    const auto holds = holds_.find(entry.continuation.key());
    if (--holds->second.count == 0) holds_.erase(holds);
  }

  static Request request_of(const pb::Continuation& continuation) {
    const pb::Write& write = continuation.write();
    if (write.has_caller_id()) return {0, 0, write.caller_id(), continuation.key()};
    return {write.session_id().session(), write.session_id().sequence(), {}, {}};
  }

  std::deque<Entry> entries_;
  absl::flat_hash_set<Request> requests_;
  absl::flat_hash_map<std::string, Holds> holds_;
};

}  // namespace roamtree::home
