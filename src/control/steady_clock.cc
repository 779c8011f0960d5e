#include "control/steady_clock.h"

#include <cstdlib>

#include "store/bytes.h"

namespace roamtree::control {
namespace {

using std::chrono::milliseconds;

// The kernel is asked this often whether the wall clock is synchronised, and at once after a step.
constexpr Duration kAskInterval = 1s;

// A note is laid out as release 0.4.0 has it, so that either carries on from the other's.
struct Note {
  // The steady clock said `time` at this moment.
  Instant at;
  WallTime time;
  uint64_t id = 0;
  uint64_t unused = 0;
};
// That release has zero or one in place of an ID.
constexpr uint64_t kLeastId = 2;
// It then lists the jumps that its clock has made, and that some group may not have logged yet.
struct Leap {
  WallTime from;
  WallTime to;
  uint64_t unused = 0;
};

}  // namespace

SteadyClock::SteadyClock(const Clock& system, Random& random)
    : system_(system), id_(random.next() | kLeastId), base_(system.wall_less_monotonic()) {}

std::string SteadyClock::note() const {
  const auto time = std::chrono::floor<milliseconds>(base_ + now().time_since_epoch());
  std::string bytes;
  store::put(bytes, Note{.at = Instant(time - base_), .time = WallTime(time), .id = id_});
  return bytes;
}

void SteadyClock::resume(std::string_view note) {
  Note last;
  if (!store::take(note, last) || last.at > now()) return;
  id_ = last.id >= kLeastId ? last.id : 0;
  for (Leap leap; store::take(note, leap);) last.time -= leap.to - leap.from;
  base_ = last.time.time_since_epoch() - last.at.time_since_epoch();
  ask_again_at_ = {};
}

SteadyTime SteadyClock::steady() const {
  const Instant monotonic = now();
  last_.id = id_;
  last_.ms = (monotonic.time_since_epoch() + base_) / 1ms;
  const int64_t step_ms = wall().time_since_epoch().count() - last_.ms - last_.wall_lead_ms;
  if (std::abs(step_ms) > 1 || monotonic >= ask_again_at_) {
    ask_again_at_ = monotonic + kAskInterval;
    // In this order, so that no step can come between a clock's reading and the word for it.
    last_.wall_lead_ms =
        std::chrono::round<milliseconds>(system_.wall_less_monotonic() - base_).count();
    last_.is_synchronised = system_.is_synchronised();
  }
  return last_;
}

}  // namespace roamtree::control
