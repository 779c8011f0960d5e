#include "flow/path.h"

#include <algorithm>

#include "flow/batching.h"

namespace roamtree::flow {
namespace {

// Long enough that a slow machine is not tried again and again.
constexpr Duration kSignalLife = 30s;
// An older stamp is not echoed, since clocks that drift would blur it.
constexpr Duration kEchoLife = 100ms;
// A path may get longer for good, so its round trip is taken to grow by this part of the time.
constexpr int kForgetting = 500;

// Zero stands for no stamp.
uint32_t stamp_of(Instant time) {
  return std::max(static_cast<uint32_t>(time.time_since_epoch() / 1us), 1U);
}

// A packet may wait out the receiver's pause, a turn at each end, and a late wake-up. A turn is at
// least twice the mean wait for it.
Duration explained_by(const Signal& signal) {
  return kLongestTurn + 4 * signal.queue + signal.late;
}

}  // namespace

void Path::tell(const Meter& meter, Instant now, pb::Signal& stated) {
  told_round_ = meter.round();
  meter.signal().state(stated);
  stated.set_stamp_us(stamp_of(now));
  if (heard_at_ && now - *heard_at_ <= kEchoLife) {
    stated.set_echo_us(stamp_us_ + static_cast<uint32_t>((now - *heard_at_) / 1us));
  }
}

std::optional<Duration> Path::hear(const pb::Signal& stated, const Signal& own, Instant now) {
  signal_ = Signal::from(stated);
  heard_at_ = now;
  stamp_us_ = stated.stamp_us();
  const Duration took = static_cast<int32_t>(stamp_of(now) - stated.echo_us()) * 1us;
  // The echo may also be of a process that ran here before.
  if (stated.echo_us() == 0 || took < 0ns || took > kSignalLife) return std::nullopt;
  round_trip_ = timed_at_ ? std::min(round_trip_ + (now - *timed_at_) / kForgetting, took) : took;
  timed_at_ = now;
  return std::max(took - round_trip_ - explained_by(own) - explained_by(signal_), Duration{});
}

const Signal& Path::signal(Instant now) const {
  static constexpr Signal kIdle;
  return heard_at_ && now - *heard_at_ < kSignalLife ? signal_ : kIdle;
}

}  // namespace roamtree::flow
