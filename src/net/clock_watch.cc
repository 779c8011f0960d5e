#include "net/clock_watch.h"

#include <sys/timerfd.h>

#include <cerrno>
#include <limits>

namespace roamtree::net {
namespace {

constexpr Duration kLookInterval = 1s;

}  // namespace

// The process may be stopped between any two lines. So the jump is judged by a reading from before
// the kernel was asked, or by the one that has decided whether it is a new jump.
void ClockWatch::look(Instant now, const Clock& clock, CertificateTime& time) {
  if (now >= look_at_) {
    CertificateTime::Reading reading(clock);
    // A loop that looks on time sees each step, and a small one must not prolong the jump.
    // A new loop, as in the child of a fork, has no timer to ask.
    if (look_at_ == Instant{} || (timer_ && was_clock_set())) {
      reading = CertificateTime::Reading(clock);
      time.forget_jump_unless_seen(reading.at - 2 * kLookInterval);
    }
    time.before_jump(reading);
    look_at_ = reading.at + kLookInterval;
  }
  if (!time.is_in_jump()) {
    timer_ = {};
  } else if (!timer_) {
    timer_ = Descriptor(timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC));
    was_clock_set();
  }
}

Instant ClockWatch::due() const {
  const bool has_looked = look_at_ != Instant{};
  return has_looked && CertificateTime::of_process().is_in_jump() ? look_at_ : kNever;
}

bool ClockWatch::was_clock_set() {
  const itimerspec never{.it_value = {.tv_sec = std::numeric_limits<time_t>::max()}};
  const int flags = TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET;
  return timerfd_settime(timer_.get(), flags, &never, nullptr) != 0 && errno == ECANCELED;
}

}  // namespace roamtree::net
