// Continuations that cannot go on yet. None waits for more than half its caller's timeout, so that
// the caller hears that it was rejected, and knows that it had no effect.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <vector>

#include "home/outage_tracker.h"
#include "home/responder.h"
#include "home/settings.h"

namespace roamtree::home {

// The memory and the time that all the wait queues on one server share. The queues own it jointly,
// because a home belongs to its replica and so may be destroyed after Homes.
struct WaitBudget {
  // The memory that their continuations take.
  size_t bytes = 0;
  // When this turn must stop retrying continuations, and get on with its heartbeats.
  Instant retry_until = kNever;
};

class WaitQueue {
 public:
  // If the queue is a home's, `led` is that home's replica, and timeouts count toward an outage.
  WaitQueue(const WaitSettings& settings, std::shared_ptr<WaitBudget> budget, const Clock& clock,
            Responder& responder, OutageTracker& outages, const replica::Replica* led = nullptr)
      : settings_(settings),
        budget_(std::move(budget)),
        clock_(clock),
        responder_(responder),
        outages_(outages),
        led_(led) {}
  WaitQueue(const WaitQueue&) = delete;
  WaitQueue& operator=(const WaitQueue&) = delete;
  ~WaitQueue() { release(bytes_); }

  // Moves from the continuation, or turns it away if the room is full. Returns when it must be
  // rejected.
  Instant add(pb::Continuation& continuation);
  // Lets go of those for which `run` returns true, which may add others. Returns when the next
  // must be rejected, or the present if the turn had no time for all: the rest then come first.
  Instant retry(absl::FunctionRef<bool(pb::Continuation&)> run);
  std::vector<pb::Continuation> take_all();
  size_t size() const { return waiting_.size(); }
  bool holds(absl::FunctionRef<bool(const pb::Continuation&)> wanted) const;

 private:
  struct Waiting {
    std::unique_ptr<pb::Continuation> continuation;
    Instant give_up_at;
    size_t bytes;
  };

  bool is_full() const;
  Duration longest_wait(const pb::Continuation& continuation) const;
  void release(size_t bytes);
  void keep_or_reject(Waiting&& waiting, Instant now);

  const WaitSettings& settings_;
  const std::shared_ptr<WaitBudget> budget_;
  const Clock& clock_;
  Responder& responder_;
  OutageTracker& outages_;
  const replica::Replica* const led_;

  std::deque<Waiting> waiting_;
  size_t bytes_ = 0;
};

}  // namespace roamtree::home
