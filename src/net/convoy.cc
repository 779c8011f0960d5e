#include "net/convoy.h"

#include <algorithm>
#include <utility>

namespace roamtree::net {
namespace {

// Whatever misses a convoy waits for a whole one, so it pays to wait for nearly all.
constexpr size_t kMostPercent = 95;
constexpr int kGapsForClients = 2;
constexpr int kGapsForHomes = 4;

bool is_most(size_t part, size_t whole) { return part * 100 >= whole * kMostPercent; }

}  // namespace

bool Convoy::board(Rider& rider) {
  if (std::exchange(rider.is_aboard, true)) return false;
  if (rider.is_regular && rider.invited_by == number_) boarded_++;
  return true;
}

Instant Convoy::departs_at() const {
  const Duration wait = is_most(boarded_, expected_) ? 0ns : kGapsForClients * gap_;
  return std::max(returned_at_ + wait, departed_at_ + gap_);
}

// A few calls that are slow, such as those of watches, must not hold up more that are waiting.
Instant Convoy::returns_at(size_t waiting_calls) const {
  if (is_most(answers_, calls_)) return departed_at_;
  return departed_at_ + (waiting_calls >= calls_ ? gap_ : kGapsForHomes * gap_);
}

void Convoy::depart(size_t calls, Instant now) {
  is_away_ = true;
  departed_at_ = now;
  calls_ = calls;
  answers_ = 0;
}

void Convoy::come_back(Instant now) {
  is_away_ = false;
  returned_at_ = now;
  number_++;
  expected_ = 0;
  boarded_ = 0;
}

void Convoy::invite(Rider& rider) {
  rider = {.invited_by = number_, .is_regular = rider.invited_by + 1 == number_};
  if (rider.is_regular) expected_++;
}

}  // namespace roamtree::net
