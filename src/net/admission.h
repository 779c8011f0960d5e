// Admission control: limits on how much of one turn a server gives to what others ask of it.
//
// Votes and heartbeats leave only at the end of a turn, so a turn must stay short however much has
// arrived. Operations beyond the limit are refused, and control messages beyond it are ignored.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "base/network.h"
#include "base/random.h"

namespace roamtree::net {

// Admits at most `max_operations` in a turn, and none later than `max_time` after the first.
class OperationAdmission {
 public:
  OperationAdmission(const Clock& clock, size_t max_operations, Duration max_time)
      : clock_(clock), max_operations_(max_operations), max_time_(max_time) {}

  // Counts one operation, or returns false if this turn has no room for it. The clock is read
  // before each costly one, and otherwise only now and then.
  bool try_admit(bool is_costly = false);
  void end_turn() { admitted_ = 0; }

 private:
  const Clock& clock_;
  const size_t max_operations_;
  const Duration max_time_;

  size_t admitted_ = 0;
  Instant admit_until_{};
  bool out_of_time_ = false;
};

// Gives each link's control messages `max_time` of a turn.
class ControlAdmission {
 public:
  ControlAdmission(const Clock& clock, Random& random, Duration max_time)
      : clock_(clock), random_(random), max_time_(max_time) {}

  // A packet from `link` holds `count` control messages, at least one. Calls `handle` with the
  // index of each one that there is time for.
  void admit(LinkId link, int count, absl::FunctionRef<void(int)> handle);
  void end_turn() { link_ = kNoLink; }

 private:
  const Clock& clock_;
  Random& random_;
  const Duration max_time_;

  // The last link to bring control messages in this turn, the time that they have taken, and the
  // number of packets that they came in.
  LinkId link_ = kNoLink;
  Duration time_spent_{};
  uint64_t packets_ = 0;
};

}  // namespace roamtree::net
