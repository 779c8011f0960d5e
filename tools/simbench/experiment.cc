#include "simbench/experiment.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <cstdio>
#include <memory>

#include "base/check.h"
#include "traffic/capacity.h"

namespace roamtree::sim {
namespace {

using Json = nlohmann::ordered_json;
using traffic::from_seconds;

constexpr double kPrecision = 1.05;
constexpr double kStride = 1.5;
// Below this a simulated second holds too few operations to have a p99.
constexpr double kLeastSimulatedRate = 300;

void plan_faults(const Faults& faults, Benchmark& benchmark) {
  if (faults.kill_busiest) {
    benchmark.at(from_seconds(*faults.kill_busiest),
                 [&] { benchmark.cut_power(benchmark.busiest_machine()); });
  }
  if (const auto& fault = faults.slow_busiest) {
    benchmark.at(from_seconds(fault->first), [&, factor = fault->second] {
      Machine& machine = benchmark.busiest_machine();
      machine.set_slowness(machine.slowness() * factor);
    });
  }
  if (const auto& fault = faults.slow_busiest_syncs) {
    benchmark.at(from_seconds(fault->first), [&, ms = fault->second] {
      benchmark.set_sync_time(from_seconds(ms / 1e3), &benchmark.busiest_machine());
    });
  }
  if (const auto& fault = faults.slow_syncs) {
    benchmark.at(from_seconds(fault->first),
                 [&, ms = fault->second] { benchmark.set_sync_time(from_seconds(ms / 1e3)); });
  }
}

Findings run_once(Benchmark& benchmark, const Experiment& experiment) {
  plan_faults(experiment.faults, benchmark);
  const Report report = benchmark.run(experiment.run);
  return {to_json(report), to_text(report)};
}

// Runs `work` in a copy of this process.
Findings in_copy(absl::FunctionRef<Findings()> work) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::tmpfile(), std::fclose);
  RT_CHECK(file != nullptr);
  const pid_t child = fork();
  RT_CHECK(child >= 0);
  if (child == 0) {
    const Findings findings = work();
    fmt::print(file.get(), "{}", Json::array({findings.json, findings.text}).dump());
    _exit(std::fflush(file.get()));
  }
  int status = 0;
  RT_CHECK(waitpid(child, &status, 0) == child && status == 0);
  RT_CHECK(std::fseek(file.get(), 0, SEEK_SET) == 0);
  const Json both = Json::parse(file.get());
  return {both.at(0), both.at(1)};
}

Findings search(Benchmark& benchmark, const Experiment& experiment) {
  Experiment trial = experiment;
  double& rate = trial.run.rate;
  double served = 0;
  double not_served = INFINITY;
  Findings kept;
  while (not_served > served * kPrecision &&
         rate >= kLeastSimulatedRate * experiment.benchmark.fleet.scale) {
    const Findings findings = in_copy([&] { return run_once(benchmark, trial); });
    const std::string why_not = findings.json.at("why_not");
    fmt::print(stderr, "{:>9.0f}/s: {}\n", rate, why_not.empty() ? "served" : why_not);
    if (findings.json.at("wrong_answers") != 0) return findings;
    if (why_not.empty() || served == 0) kept = findings;
    (why_not.empty() ? served : not_served) = rate;
    rate = std::round(served == 0              ? rate / kStride
                      : std::isinf(not_served) ? rate * kStride
                                               : std::sqrt(served * not_served));
  }
  kept.json["capacity_per_s"] = served;
  kept.text += fmt::format("capacity: {:.0f} operations a second\n", served);
  return kept;
}

}  // namespace

Findings measure(const Experiment& experiment) {
  Benchmark benchmark(experiment.benchmark);
  return run_once(benchmark, experiment);
}

Findings search_capacity(const Experiment& experiment) {
  Benchmark benchmark(experiment.benchmark);
  return search(benchmark, experiment);
}

Findings judge_shape(const Experiment& experiment) {
  Benchmark benchmark(experiment.benchmark);
  Experiment still{.benchmark = experiment.benchmark, .run = experiment.run};
  still.run.held_still = true;
  still.run.seconds = traffic::kFairRateSeconds;
  Findings findings = search(benchmark, still);
  const double capacity = findings.json.value("capacity_per_s", 0.0);
  if (capacity > 0) {
    Experiment moving = experiment;
    moving.run.rate = traffic::fair_rate(capacity);
    findings = run_once(benchmark, moving);
  }
  const bool passed = capacity > 0 && findings.json.at("within_limit");
  findings.json["capacity_per_s"] = capacity;
  findings.json["passed"] = passed;
  findings.text += fmt::format("capacity when held still {:.0f}: the shape {}\n", capacity,
                               passed ? "passed" : "failed");
  return findings;
}

}  // namespace roamtree::sim
