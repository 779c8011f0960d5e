// Measures a server's load, round by round (balance/load.h). If packets are the trouble, it asks
// callers to come through relays (routing/relays.h).
#pragma once

#include <bitset>
#include <span>

#include "home/home.h"

namespace roamtree::home {

class Gauge {
 public:
  explicit Gauge(Context& context) : context_(context) {}

  // A peer's ID is random but for its lowest bit.
  void note_caller(uint64_t id) { callers_.set((id >> 1) % callers_.size()); }
  void note_turn(Duration length);
  bool is_due(Instant now) const { return now >= round_began_ + context_.settings.heat_round; }
  void end_round(std::span<Home* const> homes, Instant now);

  float round_seconds() const { return round_seconds_; }
  // Callers are being held back, so nobody knows how much more they would send.
  bool is_saturated() const;
  // It has been saturated for longer than a backlog explains, and had no relief meanwhile.
  bool is_stuck() const;
  void note_relief() { saturated_rounds_ = 0; }

 private:
  void measure(std::span<Home* const> homes, Instant now);
  void judge_crowd();

  Context& context_;
  Instant round_began_{};
  float round_seconds_ = 1;
  float busy_in_round_ = 0;
  int saturated_rounds_ = 0;
  Duration busy_before_{};
  // In seconds squared: the waiting that this round's turns would cause one arrival a second.
  float waiting_ = 0;
  Counters counted_before_;
  uint64_t relayed_before_ = 0;
  uint64_t packets_before_ = 0;
  std::bitset<1024> callers_;
};

}  // namespace roamtree::home
