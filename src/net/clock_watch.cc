#include "net/clock_watch.h"

#include <sys/timerfd.h>

#include <cerrno>
#include <limits>

#include "net/certificate_time.h"
#include "net/system_clock.h"

namespace roamtree::net {
namespace {

constexpr Duration kLookInterval = 1s;

}  // namespace

void ClockWatch::look(Instant now) {
  CertificateTime& time = CertificateTime::of_process();
  if (now >= look_at_) {
    // A loop that looks on time sees each step, and a small one must not prolong the jump.
    // A new loop, as in the child of a fork, has no timer to ask.
    if (look_at_ == Instant{} || (timer_ && was_clock_set()))
      time.forget_jump_unless_seen(now - 2 * kLookInterval);
    time.before_jump(SystemClock());
    look_at_ = now + kLookInterval;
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
