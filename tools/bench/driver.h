// One client of a run, in real time: it carries the requests of a Caller to the system that is
// measured, and the answers back.
#pragma once

#include <memory>

#include "bench/audit.h"
#include "bench/own_cpu.h"
#include "bench/settings.h"
#include "bench/target.h"
#include "bench/waits.h"
#include "traffic/caller.h"

namespace roamtree::bench {

class Driver {
 public:
  Driver(const Settings& settings, uint32_t client, const HistoryFile& history, LiveCounts& live);

  // Returns once every operation of the stage has ended.
  Tally run(const Stage& stage);

 private:
  void offer_until(Instant end);
  void send_next(Instant turn);
  void save_recorded(size_t from_bytes);
  Costs costs() const;

  const Duration batch_;
  const Duration p99_limit_;
  const HistoryFile& history_;
  LiveCounts& live_;
  Caller caller_;
  OwnCpu own_cpu_;
  // Lines for the history that are not written yet.
  std::string recorded_;
  WaitSums waits_;
  // Last, so that the callbacks of its destructor find the rest alive.
  const std::unique_ptr<Target> target_;
};

}  // namespace roamtree::bench
