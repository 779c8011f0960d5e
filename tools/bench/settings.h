// What the command line chooses.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/failure.h"
#include "roamtree/client.h"
#include "traffic/stage.h"
#include "traffic/workload.h"

namespace roamtree::bench {

using cli::Failure;
using namespace traffic;

// One of several equal shares of a job, numbered from zero.
struct Part {
  uint32_t index = 0;
  uint32_t of = 1;

  // This share of `total` things is [begin, end). The first parts take any that are left over.
  uint64_t begin(uint64_t total) const { return (total * index + of - 1) / of; }
  uint64_t end(uint64_t total) const { return Part{index + 1, of}.begin(total); }
};

struct Settings {
  // One of system_names(). Of the client's options, a peer heeds only the addresses and time-out.
  std::string system = "roamtree";
  ClientOptions client{.own_thread = false};
  WorkloadSettings workload;
  Part part;
  bool json = false;

  // For load and count: key ranges that this part works on at once.
  uint32_t streams = 8;

  // Over all parts. In a search, the first to try.
  double rate = 0;
  bool find_capacity = false;
  // Whether to find the fair rate of a shape first, and then to measure at that.
  bool at_fair_rate = false;
  double p99_limit_ms = 10;
  uint32_t seconds = 65;
  uint32_t step_seconds = 4;
  double warmup_seconds = 3;
  // Whether the rate rises through the first two thirds of a warm-up. If not it comes all at once,
  // which tests a cold start as much as a capacity.
  bool ramp = false;
  Surge surge;
  // Of the workload's schedule, so that short steps can try a later phase.
  uint32_t skip_seconds = 0;
  // When the warm-up begins, in seconds since 1970.
  std::optional<double> start_at;
  // A client sends at most this often. What falls due in between waits, and the wait counts.
  double batch_ms = 0.5;
  // Clients are pinned to these in turn.
  std::vector<int> cpus;
  // If given, the servers' cost is the CPU time of these processes on this machine.
  std::vector<int> server_pids;

  std::string history_path;
  // The run ends early once this exists.
  std::string stop_file;
  // The share of all keys whose every operation is recorded, besides the audit keys.
  double sample = 0;
};

inline Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace roamtree::bench
