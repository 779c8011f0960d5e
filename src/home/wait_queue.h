// Continuations that cannot go on yet.
//
// A continuation waits for at most half of its caller's timeout, so that the rejection reaches the
// caller in time, and the caller knows that the attempt had no effect.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "home/responder.h"
#include "home/settings.h"
#include "home/upkeep/outage_tracker.h"
#include "home/wait.h"
#include "net/admission.h"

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

  // Moves the continuation into the queue, and returns when it will time out. If the queue is full,
  // rejects it and returns kNever.
  Instant add(pb::Continuation& continuation, raft::ReadTicket ticket = {}, Wait wait = {});
  // Removes each continuation for which `run` returns true, and rejects any other that has timed
  // out. `run` may add to the queue. Returns when the next will time out, or the present if the
  // turn had no time to try them all: the rest are then tried first in the next turn.
  Instant retry(absl::FunctionRef<bool(pb::Continuation&)> run,
                pb::Reply::Status rejection = pb::Reply::UNAVAILABLE);
  // Like `retry`, but runs only those whose waits are over by these counts, or that have timed out.
  // `run` returns the continuation's next wait, if it has one.
  Instant wake(const AwaitedCounts& counts,
               absl::FunctionRef<std::optional<Wait>(pb::Continuation&)> run,
               pb::Reply::Status rejection = pb::Reply::UNAVAILABLE);
  // Like `retry`, for a queue whose tickets rise. It removes and runs the continuations whose
  // tickets are `confirmed` or earlier, and looks at the others only when one has timed out.
  Instant run_confirmed(raft::ReadTicket confirmed, absl::FunctionRef<void(pb::Continuation&)> run);
  std::vector<pb::Continuation> take_all();
  size_t size() const { return waiting_.size(); }

 private:
  struct Waiting {
    std::unique_ptr<pb::Continuation> continuation;
    Instant give_up_at;
    size_t bytes;
    raft::ReadTicket ticket;
    Wait wait;
  };

  bool is_full_for(const pb::Continuation& continuation) const;
  Duration longest_wait(const pb::Continuation& continuation) const;
  void release(size_t bytes);
  void keep_or_reject(Waiting&& waiting, Instant now, pb::Reply::Status rejection);

  const WaitSettings& settings_;
  const std::shared_ptr<WaitBudget> budget_;
  const Clock& clock_;
  Responder& responder_;
  OutageTracker& outages_;
  const replica::Replica* const led_;

  std::deque<Waiting> waiting_;
  size_t bytes_ = 0;
  // No continuation times out before this.
  Instant first_timeout_ = kNever;
  // No wait is over below these counts.
  AwaitedCounts first_ends_ = AwaitedCounts::of_no_waits();
};

}  // namespace roamtree::home
