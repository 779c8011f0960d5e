// The cores that some simulated processes share with each other, and with the work that is done for
// them on other threads: carrying their packets and writing to their disks.
//
// Work is served in the order in which it comes, by whichever core is free first. It is never
// interrupted, but a turn is drawn out as much as interruptions would draw it out on average. Now
// and then the whole machine stalls, as a virtual one does when its host is busy.
#pragma once

#include <vector>

#include "base/clock.h"
#include "base/random.h"

namespace roamtree::sim {

struct MachineSettings {
  size_t cores = 4;
  // Stalls come at random, and their lengths are exponentially distributed.
  double stalls_per_s = 0;
  Duration mean_stall = 2ms;
};

class Machine {
 public:
  Machine(const MachineSettings& settings, double slowness, uint64_t seed);

  // All work here takes this many times its price.
  double slowness() const { return slowness_; }
  void set_slowness(double slowness) { slowness_ = slowness; }

  // When work that comes at `now` can begin. `now` must never go back.
  Instant free_at(Instant now);
  // Queues work that takes this long, and returns when it will be done.
  Instant run(Instant now, Duration length);

  // How many times as long as its work a turn takes, since it must share its core.
  double stretch() const { return stretch_; }

  size_t cores() const { return free_at_.size(); }
  Duration time_worked() const { return time_worked_; }

 private:
  Instant& first_free_core(Instant now);
  void measure_use(Instant now);
  Duration draw(Duration mean);

  const MachineSettings settings_;
  double slowness_;
  Random random_;
  std::vector<Instant> free_at_;
  Instant next_stall_;
  Duration time_worked_{};
  // The share of the cores' time that has been used lately.
  double use_ = 0;
  Instant measured_at_{};
  Duration worked_when_measured_{};
  double stretch_ = 1;
};

}  // namespace roamtree::sim
