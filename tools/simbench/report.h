// What a simulated run of the benchmark measured.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "simbench/fleet.h"
#include "simbench/priced_host.h"
#include "traffic/verdict.h"

namespace roamtree::sim {

// The totals of every process and machine, at one moment.
struct Snapshot {
  struct Process {
    Usage usage;
    // Its own, which count what was simulated and do not allow for the scale. Empty if it is down.
    std::map<std::string, double> counters;
  };

  std::vector<Process> servers;
  std::vector<Process> clients;
  // The time that their cores have worked.
  std::vector<Duration> server_machines;
  std::vector<Duration> client_machines;
};

struct Report {
  traffic::WorkloadSettings workload;
  Fleet fleet;
  Policy policy = Policy::kAdaptive;
  double rate = 0;
  // It counts simulated operations, and does not allow for the scale.
  traffic::Tally tally;
  // At the start of each second, and at the end.
  std::vector<Snapshot> snapshots;
  size_t audited_calls = 0;

  traffic::Limits limits() const;
  // Empty if the run was within the limit.
  std::optional<std::string> why_not_served() const;
  uint64_t errors() const { return tally.total(&traffic::Tick::errors); }
  double served_per_s() const;
  double quantile_ms(traffic::Category category, double share) const;
  // How much one of Server::counters grew over the run, on all servers together.
  double count(const std::string& counter) const;
};

nlohmann::ordered_json to_json(const Report& report);
std::string to_text(const Report& report);

}  // namespace roamtree::sim
