// Keeps other connections off the keys that one pipeline is about to write, for a short time.
//
// A write to a key that another has used waits until its client has acknowledged a reply
// (presence.h). Beside a steady reader, the next key would be used during each such wait, and only
// one write would run for each acknowledgement. With a reservation, one serves many.
//
// There is one at a time, and a rest after each, so the others get on too.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "gateway/job.h"

namespace roamtree::gateway {

class Reservation {
 public:
  bool may_begin(Instant now) const { return keys_.empty() && now >= rests_until_; }
  // Does nothing if the keys are few.
  void begin(Instant now, uint64_t connection, std::vector<std::string> keys);
  // A write has begun, or has been refused.
  void note_write(Instant now, uint64_t connection, const Call& write);
  bool defers(uint64_t connection, const Call& call) const;
  // Call `end` then. It is kNever if nothing is reserved.
  Instant ends_at() const { return ends_at_; }
  void end(Instant now);

 private:
  uint64_t connection_ = 0;
  // Sorted.
  std::vector<std::string> keys_;
  size_t writes_ = 0;
  Instant began_at_{};
  Instant ends_at_ = kNever;
  Instant rests_until_{};
};

}  // namespace roamtree::gateway
