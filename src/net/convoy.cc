#include "net/convoy.h"
#include "net/knobs.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace roamtree::net {
namespace {

// Whatever misses a convoy waits for a whole one, so it pays to wait for nearly all.
constexpr size_t kEnoughPercent = 95;
constexpr int kGapsForClients = 2;
constexpr int kGapsForHomes = 4;

}  // namespace

bool Convoy::board(Rider& rider, bool is_regular) {
  if (std::exchange(rider.is_aboard, true)) return false;
  rider.is_regular = is_regular;
  if (!is_away_ && rider.expected_by == number_) arrived_++;
  return true;
}

Instant Convoy::next_step_at(size_t waiting_calls, Instant now) {
  Instant due = waits_since_ + std::lround(is_away_ ? RT_KNOB("HOMES_BY", kGapsForHomes) : RT_KNOB("CLIENTS_BY", kGapsForClients)) * gap_;
  if (arrived_ * 100 >= expected_ * RT_KNOB("MOST", kEnoughPercent)) {
    due = waits_since_;
  } else if (arrived_ * 2 >= expected_) {
    half_arrived_at_ = std::min(half_arrived_at_, now);
    due = std::min(due, half_arrived_at_ + (half_arrived_at_ - waits_since_) * std::lround(RT_KNOB("AGAIN", 100)) / 100);
  }
  const Instant next_departure = departed_at_ + gap_;
  if (!is_away_) return std::max(due, next_departure);
  // A few calls that are slow, such as those of watches, must not hold up more that are waiting.
  return waiting_calls >= expected_ ? std::min(due, next_departure) : due;
}

void Convoy::depart(size_t calls, Instant now) {
  knob_counts[0]++;
  knob_counts[1] += arrived_ * 100 < expected_ * 90;
  is_away_ = true;
  departed_at_ = now;
  begin_waiting(calls, now);
}

void Convoy::come_back(Instant now) {
  knob_counts[2] += arrived_ * 100 < expected_ * 90;
  knob_counts[3] += (now - departed_at_) / 1us;
  is_away_ = false;
  number_++;
  begin_waiting(0, now);
}

void Convoy::invite(Rider& rider) {
  rider.is_aboard = false;
  if (!rider.is_regular) return;
  rider.expected_by = number_;
  expected_++;
}

void Convoy::begin_waiting(size_t expected, Instant now) {
  expected_ = expected;
  arrived_ = 0;
  waits_since_ = now;
  half_arrived_at_ = kNever;
}

}  // namespace roamtree::net
