// Gives a follower of release 0.7.0 only marks that begin after it has printed its last instant.
//
// That release's guide to a planned switch says to stop the writers, and wait until the follower
// has printed two more instants. The second must then have every write. But the follower may ask
// for its mark in the turn that completes the first, and only afterwards store and print that one.
//
// Its turn ends at the first look at the clock after 20 ms, and it polls at most every 50 ms. So
// the third poll of a call was sent after the printing, and the call counts as made only then.
#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "proto/marks.pb.h"

namespace roamtree::home {

class OlderMarkCalls {
 public:
  // From the feature level kMarkHistory, later followers set one of these fields.
  static bool may_be_one(const pb::MarkQuery& query) {
    return query.has_wanted_after() && !query.has_earlier() && !query.is_for_watch();
  }

  // Returns the last mark that is too early for the call, which so far may be every mark. A call
  // that has been forgotten only waits longer.
  uint64_t note_poll(uint64_t nonce, uint64_t last_begun) {
    if (!calls_.contains(nonce)) nonces_.push_back(nonce);
    if (nonces_.size() > kMostCalls) {
      calls_.erase(nonces_.front());
      nonces_.pop_front();
    }
    Call& call = calls_[nonce];
    if (++call.polls == kFirstPollAfterPrinting) call.last_too_early = last_begun;
    return call.last_too_early;
  }

 private:
  static constexpr uint64_t kFirstPollAfterPrinting = 3;
  static constexpr size_t kMostCalls = 16'384;

  struct Call {
    uint64_t polls = 0;
    uint64_t last_too_early = UINT64_MAX;
  };

  std::map<uint64_t, Call> calls_;
  // The oldest first.
  std::deque<uint64_t> nonces_;
};

}  // namespace roamtree::home
