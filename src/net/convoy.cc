#include "net/convoy.h"

#include <algorithm>
#include <utility>

#include "net/knobs.h"

namespace roamtree::net {
namespace {

bool is_most(size_t part, size_t whole) { return part * 100 >= whole * RT_KNOB("MOST", 90); }

Duration times(Duration gap, double factor) { return std::chrono::round<Duration>(gap * factor); }

}  // namespace

bool Convoy::board(Rider& rider) {
  if (std::exchange(rider.is_aboard, true)) return false;
  if (rider.is_expected && rider.invited_by == number_) boarded_++;
  return true;
}

Instant Convoy::due_at() const {
  if (is_away_) {
    return is_most(answers_, calls_) ? departed_at_
                                     : departed_at_ + times(gap_, RT_KNOB("HOMES_BY", 3));
  }
  const Duration wait = is_most(boarded_, expected_) ? 0ns : times(gap_, RT_KNOB("CLIENTS_BY", 1));
  return std::max(returned_at_ + wait, departed_at_ + times(gap_, RT_KNOB("LEAST_CYCLE", 1)));
}

void Convoy::depart(size_t calls, Instant now) {
  knob_counts[0]++;
  knob_counts[1] += is_most(boarded_, expected_) ? 0 : 1;
  is_away_ = true;
  departed_at_ = now;
  calls_ = calls;
  answers_ = 0;
}

void Convoy::come_back(Instant now) {
  knob_counts[2] += is_most(answers_, calls_) ? 0 : 1;
  knob_counts[3] += (now - departed_at_) / 1us;
  is_away_ = false;
  returned_at_ = now;
  number_++;
  expected_ = 0;
  boarded_ = 0;
}

void Convoy::invite(Rider& rider) {
  rider = {.invited_by = number_, .is_expected = rider.invited_by + 1 == number_};
  if (rider.is_expected) expected_++;
}

}  // namespace roamtree::net
