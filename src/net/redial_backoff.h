// When a client may dial a server again, after that server took its connection and the TLS
// handshake did not end. The likely reason is that too many are dialling, so from the second
// failure in a row there is a pause. It doubles each time, and is drawn at random so that a crowd
// spreads out.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>

#include "base/clock.h"
#include "base/random.h"

namespace roamtree::net {

class RedialBackoff {
 public:
  static constexpr Duration kFirstPause = 100ms;
  // Short against a call's timeout, since it also delays finding that a server is well again.
  static constexpr Duration kLongestPause = 2s;

  explicit RedialBackoff(uint64_t seed) : random_(seed) {}

  bool must_wait(const std::string& address, Instant now) const {
    const auto found = pauses_.find(address);
    return found != pauses_.end() && now < found->second.until;
  }
  void note_success(const std::string& address) { pauses_.erase(address); }
  void note_failure(const std::string& address, Instant now) {
    absl::erase_if(pauses_, [&](const auto& entry) { return now > entry.second.until + kMemory; });
    const auto [entry, is_first] = pauses_.try_emplace(address, Pause{.until = now});
    if (is_first) return;
    Pause& pause = entry->second;
    pause.longest = std::clamp(2 * pause.longest, kFirstPause, kLongestPause);
    pause.until = now + random_.between(pause.longest / 2, pause.longest);
  }

 private:
  static constexpr Duration kMemory = 30s;
  struct Pause {
    Duration longest{};
    Instant until{};
  };

  Random random_;
  absl::flat_hash_map<std::string, Pause> pauses_;
};

}  // namespace roamtree::net
