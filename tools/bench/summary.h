// The results of a run, for programs and for people.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "bench/settings.h"
#include "traffic/capacity.h"

namespace roamtree::bench {

// What was asked for. The parts of one run agree on all of it.
struct Setup {
  std::string system;
  std::string workload;
  std::string records;
  std::string policy;
  // For `random`.
  uint64_t shape = 0;
  bool held_still = false;
  bool holds = false;
  bool request_ids = false;
  bool counter = false;
  uint64_t keys = 0;
  uint64_t seed = 0;
  uint32_t clients = 0;
  uint32_t parts = 1;
  uint32_t seconds = 0;
  double rate = 0;
  double p99_limit_ms = 0;
  double batch_ms = 0;
  uint32_t opening_seconds = 0;
  // Zero if none was given.
  double start_at = 0;

  Limits limits() const { return {p99_limit_ms, rule_of(workload)}; }
  bool operator==(const Setup&) const = default;
};

// All that is known of a run, or of some of its parts. After a search, `setup` and `tally` are
// those of the step that confirmed the capacity, or else of the last.
struct Run {
  Setup setup;
  std::vector<uint32_t> parts_present;
  // Of the machines that ran the clients.
  uint32_t client_cores = 0;
  // When the measurement began, in seconds since 1970.
  double measured_from = 0;
  uint64_t audited_calls = 0;
  // Those that the audit of the books read, after purchases.
  uint64_t audited_keys = 0;
  // Those that are missing from the servers' costs.
  uint32_t servers_left_out = 0;
  Tally tally;
  std::vector<SearchStep> steps;
  double capacity = 0;
  // Whether the search was of the shape held still, and the measurement at half of its capacity.
  bool at_fair_rate = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Setup, system, workload, records, policy, shape,
                                                held_still, holds, request_ids, counter, keys, seed,
                                                clients, parts, seconds, rate, p99_limit_ms,
                                                batch_ms, opening_seconds, start_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Run, audited_keys, setup, parts_present,
                                                client_cores, measured_from, audited_calls,
                                                servers_left_out, tally, steps, capacity,
                                                at_fair_rate)

// The figures, and under "raw" the Run itself, which `report` reads.
nlohmann::ordered_json summarise(const Run& run);
std::string to_table(const Run& run);
std::string describe(const SearchStep& step);

}  // namespace roamtree::bench
