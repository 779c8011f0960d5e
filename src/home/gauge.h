// Measures a server's load, round by round (balance/load.h). If packets are the trouble, it asks
// callers to come through relays (routing/relays.h).
#pragma once

#include <bitset>

#include "balance/load.h"
#include "home/counters.h"
#include "home/settings.h"
#include "walk/walker.h"

namespace roamtree::home {

class Gauge {
 public:
  Gauge(const LoadSettings& settings, balance::Load& load, const Counters& counters,
        walk::Walker& walker, net::Transport& transport)
      : settings_(settings),
        load_(load),
        counters_(counters),
        walker_(walker),
        transport_(transport) {}

  // Counts distinct callers, roughly. A peer's ID is random but for its lowest bit.
  void note_caller(uint64_t id) { callers_.set((id >> 1) % callers_.size()); }
  void note_turn(Duration length);
  bool is_due(Instant now) const { return now >= round_began_ + 50ms; }
  void end_round(Instant now);

  // The last turn took so long that callers should send less at once.
  bool is_congested() const { return congested_; }

 private:
  void measure(Instant now);
  void judge_crowd();

  const LoadSettings& settings_;
  balance::Load& load_;
  const Counters& counters_;
  walk::Walker& walker_;
  net::Transport& transport_;

  bool congested_ = false;
  Instant round_began_{};
  float round_seconds_ = 1;
  float busy_in_round_ = 0;
  Duration busy_before_{};
  // In seconds squared: the waiting that this round's turns would cause one arrival a second.
  float waiting_ = 0;
  Counters counted_before_;
  uint64_t relayed_before_ = 0;
  uint64_t packets_before_ = 0;
  std::bitset<1024> callers_;
};

}  // namespace roamtree::home
