// Tells an overload, whose excess should be refused, from a surge, which should be waited out.
//
// They differ only in how long they last. The time is counted for the whole client, because an
// overloaded cluster keeps moving its queues from group to group. While most calls still flow, the
// trouble is one home's, and a move or an election is likely to cure it. That is waited for longer,
// and adds nothing to a surge that follows.
//
// Callers that each wait for one call before they make the next form a queue that stands but never
// grows. Refusing them would only bring their next calls sooner. So an overload begins only once a
// queue has grown long. See journal/overload.md.
#pragma once

#include <cstddef>

#include "base/clock.h"

namespace roamtree::client {

class Strain {
 public:
  explicit Strain(Duration surge) : surge_(surge) {}

  void note_call(bool had_to_queue);
  // Some queue's first call has `waited`, its home is overworked, and calls are still joining it.
  void note_backed_up(Duration waited, Instant now);
  void update(size_t queued, Instant now);
  bool is_overload() const { return is_overload_; }

 private:
  bool has_outlasted_a_surge() const;

  const Duration surge_;
  // Of recent calls.
  float queueing_share_ = 0;
  // Each grows with the time in which a queue is backed up, and shrinks with the rest.
  Duration wide_{};
  Duration narrow_{};
  Instant updated_at_{};
  Instant backed_up_at_{};
  // Since the wide strain began.
  size_t most_queued_ = 0;
  bool is_overload_ = false;
};

}  // namespace roamtree::client
