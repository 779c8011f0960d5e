// A server's clocks, with a steady clock: the wall time at the server's first start after a boot,
// plus all that the monotonic clock has counted since. It never jumps. group/group_time.h tells
// what it is for.
//
// The monotonic clock outlives a process, so the next process carries on from a *note* of the
// steady clock's base and ID, which is kept in the machine's memory. A reboot loses both. If the
// note is lost in any other way, the server only seems to have rebooted. For one thread only.
#pragma once

#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/random.h"

namespace roamtree::control {

class SteadyClock final : public Clock {
 public:
  SteadyClock(const Clock& system, Random& random);

  std::string note() const;
  // Call this before any packet is stamped. It ignores a note that is not whole.
  void resume(std::string_view note);

  Instant now() const override { return system_.now(); }
  WallTime wall() const override { return system_.wall(); }
  SteadyTime steady() const override;

 private:
  const Clock& system_;
  uint64_t id_;
  // The steady clock less the monotonic one.
  Duration base_;
  // What was last found of the wall clock, which takes a system call.
  mutable SteadyTime last_;
  mutable Instant ask_again_at_{};
};

}  // namespace roamtree::control
