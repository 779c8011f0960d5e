// The system that is measured, as one client sees it. Workloads, timing and the checks of answers
// are the same for all; see peers/ for those other than roamtree.
//
// A Target belongs to one thread. `done` is called exactly once, from inside run_until, unless the
// Target is destroyed first. Results mean what they do in roamtree/client.h.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/settings.h"
#include "traffic/caller.h"

namespace roamtree::bench {

class Target {
 public:
  using Callback = Client::Callback;

  virtual ~Target() = default;

  virtual void start(Request&& request, Callback done) = 0;
  // The keys are in order, and each is either absent or holds this very value.
  virtual void start_load(std::vector<Row> rows, Duration timeout, Callback done) = 0;
  virtual void run_until(Instant deadline) = 0;
  virtual void run_until_ready_to_send(Instant deadline) { run_until(deadline); }
  // Totals so far.
  virtual ClientCounters counters() const { return {}; }
  virtual Costs costs() const { return {}; }
  virtual std::vector<CallTrace> take_traces() { return {}; }

  // These wait for the result.
  Result call(Request request);
  Result load(std::vector<Row> rows, Duration timeout);
};

// Those in this build, roamtree first.
std::vector<std::string> system_names();
std::unique_ptr<Target> connect(const Settings& settings);

}  // namespace roamtree::bench
