// Which keys the calls of which connections have used, and when. Its memory is bounded, so it
// forgets the oldest uses, and takes every key for used at the times that it has forgotten.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <string>

#include "base/clock.h"
#include "gateway/call.h"

namespace roamtree::gateway {

class KeyUses {
 public:
  // `came_at` is when the call reached the kernel, or later.
  void note(Instant now, Instant came_at, uint64_t connection, const Call& call);
  // Whether a call of another connection may have used a key that `write` may change, at `time` or
  // later. Any key counts for a write to a range.
  bool by_another_since(Instant time, uint64_t connection, const Call& write) const;
  // Whether such a call that came at `time` or later may have used one.
  bool by_a_call_from(Instant time, uint64_t connection, const Call& write) const;

 private:
  struct Use {
    void note(Instant now, Instant came_at, uint64_t user);
    Instant latest_not_by(uint64_t user) const {
      return user == connection ? latest_by_another : latest;
    }

    Instant latest_arrival_not_by(uint64_t user) const {
      return user == connection ? latest_arrival_by_another : latest_arrival;
    }

    uint64_t connection = 0;
    Instant latest = Instant::min();
    Instant latest_by_another = Instant::min();
    Instant latest_arrival = Instant::min();
    // Of the calls before `connection` last took over, which may include its own.
    Instant latest_arrival_by_another = Instant::min();
  };
  struct Generation {
    // By the key's hash.
    absl::flat_hash_map<size_t, Use> keys;
    // Of any key, in this generation or before it.
    Use any;
  };
  struct Scan {
    KeyRange range;
    Use use;
  };

  void note_key(Instant now, Instant came_at, uint64_t connection, const std::string& key);
  // Whether any use of the write's keys counts. None from before `time` does.
  bool has_use(Instant time, const Call& write, absl::FunctionRef<bool(const Use&)> counts) const;

  Generation newer_;
  Generation older_;
  Use forgotten_keys_;
  // The oldest first.
  std::deque<Scan> scans_;
  Use forgotten_scans_;
};

}  // namespace roamtree::gateway
