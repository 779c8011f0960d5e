// Continuations that cannot go on yet. None waits for more than half its caller's timeout, so that
// the caller hears that it was rejected, and knows that it had no effect.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <vector>

#include "home/context.h"

namespace roamtree::home {

class WaitQueue {
 public:
  // If the room is a home's, `led` is its replica, and those that time out count toward an outage.
  explicit WaitQueue(Context& context, const replica::Replica* led = nullptr)
      : context_(context), led_(led), bytes_in_all_rooms_(context.waiting_bytes) {}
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

  Context& context_;
  const replica::Replica* const led_;
  std::deque<Waiting> waiting_;
  size_t bytes_ = 0;
  const std::shared_ptr<size_t> bytes_in_all_rooms_;
};

}  // namespace roamtree::home
