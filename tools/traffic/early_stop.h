// Tells, while a trial of a search is still running, that it has failed: most of a search's time
// would otherwise go on such trials. It counts by when answers came and not by when they were due,
// so it allows more than the rule in verdict.h does.
#pragma once

#include <array>
#include <span>

#include "traffic/live_counts.h"

namespace roamtree::traffic {

class EarlyStop {
 public:
  // `first_share` is the workload's share of the stated rate when the trial begins.
  EarlyStop(uint32_t seconds, std::span<const LiveCounts> clients, double first_share = 1)
      : seconds_(seconds),
        first_share_(first_share),
        clients_(clients),
        first_(count()),
        last_(first_) {}

  // Ask once a second.
  bool has_failed();

 private:
  using ByCategory = std::array<uint64_t, kCategoryNames.size()>;
  struct Counts {
    ByCategory judged{};
    ByCategory slow{};
    uint64_t errors = 0;
  };

  Counts count() const;

  const uint32_t seconds_;
  const double first_share_;
  const std::span<const LiveCounts> clients_;
  const Counts first_;
  Counts last_;
  ByCategory late_seconds_{};
  ByCategory busiest_second_{};
};

}  // namespace roamtree::traffic
