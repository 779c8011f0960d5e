// The writes that a home has logged and not yet applied: in the log's order, and by request.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <deque>
#include <string>
#include <string_view>
#include <tuple>

#include "base/clock.h"
#include "proto/walk.pb.h"
#include "replica/state_machine.h"
#include "tree/rows.h"
#include "walk/continuation.h"

namespace roamtree::home {

class LoggedWrites {
 public:
  struct Entry {
    replica::LogIndex index;
    pb::Continuation continuation;
    Instant at;
    size_t bytes = 0;
  };

  const std::deque<Entry>& all() const { return entries_; }
  // About the memory that they take.
  size_t bytes() const { return bytes_; }
  bool holds_attempt_at(const pb::Continuation& write) const {
    return requests_.contains(request_of(write));
  }
  // Whether one of them gives the key a time to live that may have run out already.
  bool has_outlasted_a_hold(const std::string& key, const Clock& clock) const {
    if (holds_.empty()) return false;
    const auto holds = holds_.find(key);
    return holds != holds_.end() && to_unix_ms(clock.wall()) >= holds->second.first_end_ms;
  }

  // `ttl_from_ms` is as in its command.
  void add(Entry entry, uint64_t ttl_from_ms) {
    entry.bytes = walk::footprint(entry.continuation);
    for_each_hold(entry, ttl_from_ms, [&](std::string_view key, uint64_t end_ms) {
      KeyHolds& of_key = *holds_.try_emplace(std::string(key)).first;
      Holds& holds = of_key.second;
      holds.count++;
      holds.first_end_ms = std::min(holds.first_end_ms, end_ms);
      holds_in_order_.push_back({entry.index, &of_key});
      entry.bytes += kHoldBytes + key.size();
    });
    bytes_ += entry.bytes;
    entries_.push_back(std::move(entry));
    requests_.insert(request_of(entries_.back().continuation));
  }

  // Gives up the write that was logged at `index`, if there is one.
  template <typename Use>
  void take(replica::LogIndex index, Use use) {
    if (entries_.empty() || entries_.front().index != index) return;
    requests_.erase(request_of(entries_.front().continuation));
    forget_holds_at(index);
    bytes_ -= entries_.front().bytes;
    use(entries_.front());
    entries_.pop_front();
  }

 private:
  // What the tables below spend on a row with a time to live, besides its key.
  static constexpr size_t kHoldBytes = 96;

  // The library's ID, or else the caller's with its key. The views are into `entries_`.
  using Request = std::tuple<uint64_t, uint64_t, std::string_view, std::string_view>;

  // A key's writes with a time to live.
  struct Holds {
    size_t count = 0;
    uint64_t first_end_ms = UINT64_MAX;
  };
  using KeyHolds = std::pair<const std::string, Holds>;
  struct Hold {
    replica::LogIndex index;
    KeyHolds* of_key;
  };

  void forget_holds_at(replica::LogIndex index) {
    while (!holds_in_order_.empty() && holds_in_order_.front().index == index) {
      auto& [key, holds] = *holds_in_order_.front().of_key;
      holds_in_order_.pop_front();
      if (--holds.count == 0) holds_.erase(key);
    }
  }

  template <typename Use>
  static void for_each_hold(const Entry& entry, uint64_t ttl_from_ms, Use use) {
    const pb::Write& write = entry.continuation.write();
    if (write.kind() != pb::Write::LOAD) {
      if (write.ttl_ms() != 0) use(entry.continuation.key(), ttl_from_ms + write.ttl_ms());
      return;
    }
    for (tree::RowReader reader(write.value()); const auto row = reader.next();) {
      if (row->expiry != tree::kNoExpiry) use(row->key, row->expiry);
    }
  }

  static Request request_of(const pb::Continuation& continuation) {
    const pb::Write& write = continuation.write();
    if (write.has_caller_id()) return {0, 0, write.caller_id(), continuation.key()};
    return {write.session_id().session(), write.session_id().sequence(), {}, {}};
  }

  std::deque<Entry> entries_;
  size_t bytes_ = 0;
  absl::flat_hash_set<Request> requests_;
  absl::node_hash_map<std::string, Holds> holds_;
  // These point into `holds_`, whose elements never move.
  std::deque<Hold> holds_in_order_;
};

}  // namespace roamtree::home
