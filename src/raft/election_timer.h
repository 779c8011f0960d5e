// The timer of a follower's election timeout and of a leader's CheckQuorum. It does not blame other
// servers for a pause of this process.
#pragma once

#include "base/clock.h"
#include "base/probes.h"

namespace roamtree::raft {

class ElectionTimer {
 public:
  explicit ElectionTimer(Instant deadline) : deadline_(deadline) {}

  Instant deadline() const { return deadline_; }
  void restart(Instant deadline) { *this = ElectionTimer(deadline); }

  // `due` is when the process meant to run. If the process is far behind that, messages may be
  // waiting unread, or their senders may have been paused too. The deadline is then extended by two
  // heartbeats, once.
  bool has_expired(Instant now, Instant due, Duration heartbeat) {
    if (!extended_ && now > due + heartbeat && now + 2 * heartbeat > deadline_) {
      RT_REACHED("raft: waited longer after a pause of its own");
      extended_ = true;
      deadline_ = now + 2 * heartbeat;
    }
    return now >= deadline_;
  }

 private:
  Instant deadline_;
  bool extended_ = false;
};

}  // namespace roamtree::raft
