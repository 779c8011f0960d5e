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
  EarlyStop(uint32_t seconds, std::span<const LiveCounts> clients)
      : seconds_(seconds), clients_(clients), first_(count()), last_(first_) {}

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
  const std::span<const LiveCounts> clients_;
  const Counts first_;
  Counts last_;
  ByCategory late_seconds_{};
  ByCategory busiest_second_{};
};

}  // namespace roamtree::traffic
