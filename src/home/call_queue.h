// Flat calls (net/section.h) that outlive their packet, in the order in which they were added.
//
// A call stays the bytes that it came as, beside its return address. So to keep one costs a short
// copy, and no allocation.
#pragma once

#include <string>
#include <string_view>

#include "base/clock.h"
#include "net/section.h"
#include "raft/read_index.h"

namespace roamtree::home {

// Some calls of one section, and what their home knows of them.
struct ArrivedCalls {
  // Its `calls` are those that are meant.
  net::CallSection section;
  // When their packet came.
  Instant at;
  // As in ProvisionalAnswers::begin.
  uint64_t witnessed_flush = 0;
  // Whether a majority has confirmed the home since then. If they wait for that, their ticket.
  bool is_confirmed = false;
  raft::ReadTicket ticket{};
};

class CallQueue {
 public:
  // What a call takes beyond its own bytes.
  static constexpr size_t kOverheadBytes = sizeof(ArrivedCalls);

  // `call` is one of those of `from`, and must not lie in this queue.
  void push(const ArrivedCalls& from, std::string_view call);
  // The oldest call, as a section of its own. Its bytes last until the next `push` or `trim`, even
  // if it is removed.
  ArrivedCalls front() const;
  void pop();
  // Frees the memory that a burst has left.
  void trim();

  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  size_t bytes() const { return records_.size() - oldest_; }

 private:
  // Each is an ArrivedCalls, of whose `calls` only the size counts, and then the call.
  std::string records_;
  size_t oldest_ = 0;
  size_t size_ = 0;
};

}  // namespace roamtree::home
