// The frames that one link has yet to write, in order, each held until its time has come.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace roamtree::net {

class Outbox {
 public:
  void add(std::string_view packet);
  // Lets the frames added since the last call leave at `time`, which must not go back.
  void release_at(Instant time);
  // The bytes that may leave by `now`.
  std::string_view due(Instant now);
  // Drops the first `bytes` of the due bytes, which have been written.
  void consume(size_t bytes);

  // When more will fall due, or kNever.
  Instant next_release() const { return holds_.empty() ? kNever : holds_.front().until; }
  size_t size() const { return buffer_.size() - written_; }

 private:
  struct Hold {
    Instant until;
    size_t bytes = 0;
  };

  // Bytes written, then those due, then those held, then those not yet released.
  std::string buffer_;
  size_t written_ = 0;
  size_t due_ = 0;
  std::vector<Hold> holds_;
  size_t unreleased_ = 0;
};

}  // namespace roamtree::net
