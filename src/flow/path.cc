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
// A smaller rise in the round trip makes nobody refuse a call, and is left to that.
constexpr Duration kLeastJump = 40ms;
// A run of long round trips is judged once it has lasted this long, and has this many.
constexpr Duration kShortestRun = 1s;
constexpr int kFewestTrips = 4;
// It is steady if the mean is within this part of the rise above the shortest.
constexpr int kSteadiness = 4;
// A process that carries no more than this in a round trip has not filled a queue.
constexpr double kMostQuietBytes = 64 << 10;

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

std::optional<Duration> Path::hear(const pb::Signal& stated, const Signal& own,
                                   uint64_t carried_bytes, Instant now) {
  signal_ = Signal::from(stated);
  heard_at_ = now;
  stamp_us_ = stated.stamp_us();
  const Duration took = static_cast<int32_t>(stamp_of(now) - stated.echo_us()) * 1us;
  // The echo may also be of a process that ran here before.
  if (stated.echo_us() == 0 || took < 0ns || took > kSignalLife) return std::nullopt;
  round_trip_ = timed_at_ ? std::min(round_trip_ + (now - *timed_at_) / kForgetting, took) : took;
  timed_at_ = now;
  const Duration unexplained = took - round_trip_ - explained_by(own) - explained_by(signal_);
  if (unexplained < kLeastJump) {
    long_trips_.reset();
  } else {
    note_long_trip(took, carried_bytes, now);
  }
  return std::max(unexplained, Duration{});
}

void Path::note_long_trip(Duration took, uint64_t carried_bytes, Instant now) {
  if (!long_trips_) long_trips_ = LongTrips{.began = now, .carried_before = carried_bytes};
  LongTrips& run = *long_trips_;
  run.shortest = std::min(run.shortest, took);
  run.sum += took;
  run.count++;
  if (run.count < kFewestTrips || now - run.began < kShortestRun) return;
  const double bytes_per_trip =
      static_cast<double>(carried_bytes - run.carried_before) * run.shortest / (now - run.began);
  const Duration spread = run.sum / run.count - run.shortest;
  if (bytes_per_trip <= kMostQuietBytes && spread <= (run.shortest - round_trip_) / kSteadiness) {
    round_trip_ = run.shortest;
  }
  long_trips_.reset();
}

const Signal& Path::signal(Instant now) const {
  static constexpr Signal kIdle;
  return heard_at_ && now - *heard_at_ < kSignalLife ? signal_ : kIdle;
}

}  // namespace roamtree::flow
