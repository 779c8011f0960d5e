// Everything counted in one measurement at one rate. The tallies of clients, and of machines, merge
// without loss; every reported figure is worked out afterwards.
#pragma once

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/clock.h"
#include "traffic/histogram.h"
#include "traffic/workload.h"

namespace roamtree::traffic {

enum Category { kLookups, kScans, kWrites };
inline constexpr std::array<const char*, 3> kCategoryNames = {"lookup", "scan", "write"};

using Latencies = std::array<Histogram, kCategoryNames.size()>;

inline constexpr Duration kTickLength = 100ms;

struct Tick {
  // Of the operations that were due in it. The slow ones took longer than the p99 limit.
  uint64_t offered = 0;
  uint64_t errors = 0;
  uint64_t slow = 0;
  uint64_t max_us = 0;
  // The longest that any of the errors really took to come.
  uint64_t max_error_us = 0;
  // Answered in it, whenever they were due.
  uint64_t served = 0;
  // At its end.
  uint64_t in_flight = 0;
  // What the policy did in it.
  uint64_t ships = 0;
  uint64_t fetches = 0;
};

// Such as CPU seconds and packets, by name.
using Costs = std::map<std::string, double>;

// What the clients of purchases were told. A call that ended in unknown widens a range.
struct Takings {
  // The change in the number of orders, and in the sum of the counters of `checkout`.
  int64_t least_orders = 0;
  int64_t most_orders = 0;
  int64_t least_sum = 0;
  int64_t most_sum = 0;
  int64_t claims = 0;
  int64_t claims_won = 0;

  void merge(const Takings& other);
};

// A measurement's latencies as one rule for openings divides them.
struct JudgedLatencies {
  // What is held to the p99 limit: by the second in which it was due, and all together.
  std::vector<Latencies> windows;
  Latencies overall;
  // What the rule sets apart.
  Latencies opening;
};

struct Tally {
  Tally() = default;
  explicit Tally(uint32_t seconds) : windows(seconds), ticks(seconds * (1s / kTickLength)) {}

  void merge(const Tally& other);
  // A few, for a person to read.
  void add_example(std::string text);

  uint32_t seconds() const { return windows.size(); }
  uint64_t total(uint64_t Tick::*field) const;
  // Where to count an operation that was due in this second, so long after the last opening.
  Latencies& latencies_for(uint32_t second, Duration since_opening);
  JudgedLatencies judged_by(const OpeningRule& rule) const;

  // By the second in which they were due. An operation that failed took the whole time-out.
  std::vector<Latencies> windows;
  // Instead of there, those that both rules for openings set apart, and by their second those that
  // only kFirstSecondRule does. So any run can be judged by either.
  Latencies opening;
  std::map<uint32_t, Latencies> settling;
  std::vector<Tick> ticks;

  // Also those of the warm-up, which counts for nothing else.
  uint64_t wrong_answers = 0;
  uint64_t warmup_errors = 0;
  Takings takings;
  uint64_t rows = 0;
  uint64_t writes_answered = 0;
  uint64_t writes_done = 0;
  Costs client_costs;
  Costs server_costs;
  // For each kind of traced call: the seconds in each stage, and the "count" (bench/waits.h).
  std::map<std::string, Costs> waits;
  std::vector<std::string> examples;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Tick, offered, errors, slow, max_us, max_error_us,
                                                served, in_flight, ships, fetches)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Takings, least_orders, most_orders, least_sum, most_sum, claims,
                                   claims_won)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Tally, takings, windows, opening, settling, ticks,
                                                wrong_answers, warmup_errors, rows, writes_answered,
                                                writes_done, client_costs, server_costs, waits,
                                                examples)

}  // namespace roamtree::traffic
