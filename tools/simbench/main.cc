// roamtree-simbench: the benchmark on a simulated fleet. See docs/simulation.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "simbench/background.h"
#include "simbench/experiment.h"

namespace roamtree::sim {
namespace {

using traffic::from_seconds;

template <typename Set>
CLI::Option* add_number(CLI::App& app, const std::string& name, const std::string& help, Set set) {
  return app.add_option_function<double>(name, set, help)->check(CLI::NonNegativeNumber);
}

// The options' callbacks run in this order, so the others change the fleet that was named.
void add_fleet_options(CLI::App& app, Fleet& fleet) {
  app.add_option_function<std::string>(
         "--fleet", [&](const std::string& name) { fleet = named_fleets().at(name); },
         "The machines [fleet]")
      ->check(CLI::IsMember(named_fleets()));
  app.add_option("--servers", fleet.servers)->check(CLI::Range(6, 10'000));
  app.add_option("--clients", fleet.clients)->check(CLI::PositiveNumber);
  app.add_option("--client-machines", fleet.client_machines)->check(CLI::PositiveNumber);
  app.add_option("--cores", fleet.machine.cores, "Of each machine")->check(CLI::PositiveNumber);
  app.add_option("--slowness", fleet.slowness, "Multiplies every price")
      ->check(CLI::PositiveNumber);
  app.add_option("--spread", fleet.spread, "The slowest machine against the quickest")
      ->check(CLI::PositiveNumber);
  app.add_option("--stalls", fleet.machine.stalls_per_s, "Of each machine, a second");
  add_number(app, "--stall-ms", "Their mean length",
             [&](double ms) { fleet.machine.mean_stall = from_seconds(ms / 1e3); });
  add_number(app, "--rtt-ms", "The round trip",
             [&](double ms) { fleet.round_trip = from_seconds(ms / 1e3); });
  add_number(app, "--sync-ms", "The mean sync",
             [&](double ms) { fleet.sync = from_seconds(ms / 1e3); });
  add_number(app, "--p99-ms", "The limit",
             [&](double ms) { fleet.p99_limit = from_seconds(ms / 1e3); });
  app.add_option("--scale", fleet.scale, "Real operations for each simulated one")
      ->check(CLI::Range(1.0, 1000.0));
  app.add_option_function<std::vector<std::pair<std::string, double>>>(
      "--price",
      [&](const auto& prices) {
        for (const auto& [name, us] : prices) {
          const std::optional<Work> work = work_named(name);
          if (!work) throw CLI::ValidationError("--price", "No work is called " + name);
          fleet.prices[*work] = us;
        }
      },
      "NAME MICROSECONDS, for a name in tools/simbench/prices.cc");
}

void add_workload_options(CLI::App& app, Experiment& experiment) {
  BenchmarkSettings& settings = experiment.benchmark;
  traffic::WorkloadSettings& workload = settings.workload;
  app.add_option("--workload", workload.name)->check(CLI::IsMember(traffic::workload_names()));
  app.add_option("--seed", workload.seed, "Of the workload, the machines and the network [1]");
  app.add_option("--keys", settings.keys, "[an event for each server]")
      ->check(CLI::Range(traffic::kMinKeys, uint64_t{1} << 30));
  app.add_option_function<uint64_t>(
         "--shape",
         [&](uint64_t number) {
           workload.name = "random";
           workload.shape = number;
         },
         "The number of a shape of `random`")
      ->excludes("--workload");
  // Gives the capacity from which a shape's fair rate is taken, and no speed. It is off because a
  // shape is meant to move. Turn it on to find that rate by hand (journal/drop-and-random.md).
  app.add_flag("--held-still", experiment.run.held_still, "Stop all that moves in a shape");
  // Chooses another workload, and gains nothing. It is off because the reference workload has small
  // records. Turn it on to see what longer keys and values cost. It has no journal entry.
  app.add_flag("--wide", workload.wide, "Use wide records");
  app.add_option_function<std::string>(
      "--policy",
      [&](const std::string& name) {
        const std::optional<Policy> policy = parse_policy(name);
        if (!policy) throw CLI::ValidationError("--policy", "No policy is called " + name);
        settings.policy = *policy;
      },
      "[adaptive]");
  add_number(app, "--timeout", "Seconds until an operation fails [4]",
             [&](double s) { settings.timeout = from_seconds(s); });
  add_number(app, "--opening-seconds", "From one opening to the next [30]",
             [&](double s) { workload.opening_period = from_seconds(s); });
}

void add_run_options(CLI::App& app, Experiment& experiment) {
  RunSettings& run = experiment.run;
  app.add_option("--rate", run.rate, "Real operations a second; a search's first")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", run.seconds, "To measure [8]")->check(CLI::PositiveNumber);
  add_number(app, "--warmup", "Seconds [3]", [&](double s) { run.warmup = from_seconds(s); });
  // Tests a cold start, and gains nothing else. It is off because a run is short, and the start
  // would decide it. Turn it on to study a surge. It has no journal entry.
  app.add_flag("!--no-ramp", run.ramp, "Offer the whole rate from the start of the warm-up");
  add_number(app, "--skip-seconds",
             "Begin this far into the schedule [2 s before an opening for drop, else 0]",
             [&](double s) { run.skip = from_seconds(s); });
  app.add_option_function<std::array<double, 3>>(
      "--surge",
      [&](const auto& given) {
        run.surge = {given[0], given[1], given[2]};
      },
      "RATE FROM SECONDS: offer another rate for part of the run");
  Faults& faults = experiment.faults;
  app.add_option("--kill-busiest", faults.kill_busiest,
                 "AT: the busiest machine loses its power at this second");
  app.add_option("--slow-busiest", faults.slow_busiest,
                 "AT FACTOR: its work takes so many times as long");
  app.add_option("--slow-busiest-syncs", faults.slow_busiest_syncs,
                 "AT MS: its syncs take this long");
  app.add_option("--slow-syncs", faults.slow_syncs, "AT MS: all syncs take this long");
}

int main(int argc, char** argv) {
  CLI::App app("Runs the benchmark's workloads on a simulated fleet whose work has costs.");
  app.require_subcommand(1);
  Experiment experiment;
  bool json = false;
  CLI::App* run = app.add_subcommand("run", "Measure at one rate");
  CLI::App* capacity = app.add_subcommand("capacity", "Search for the highest rate that is served");
  CLI::App* shape = app.add_subcommand("shape", "Find a shape's fair rate, and run it at that");
  for (CLI::App* command : {run, capacity, shape}) {
    add_fleet_options(*command, experiment.benchmark.fleet);
    add_workload_options(*command, experiment);
    add_run_options(*command, experiment);
    // For scripts; off because people read text. There is no gain to measure, and no journal entry.
    command->add_flag("--json", json, "Print one JSON object");
  }
  shape->get_option("--shape")->required();
  size_t servers = 1000;
  CLI::App* background = app.add_subcommand(
      "background", "Count the messages of the mean and the busiest server, in a large cluster");
  background->add_option("--servers", servers, "Each brings four clients [1000]")
      ->check(CLI::Range(6, 10'000));
  background->add_option("--seed", experiment.benchmark.workload.seed);
  CLI11_PARSE(app, argc, argv);

  const traffic::WorkloadSettings& workload = experiment.benchmark.workload;
  if (background->parsed()) {
    measure_background(servers, workload.seed, print);
    return 0;
  }
  if (workload.name == "drop" && app.get_subcommands().front()->count("--skip-seconds") == 0) {
    experiment.run.skip = workload.opening_period - 2s;
  }
  const Findings findings = run->parsed()        ? measure(experiment)
                            : capacity->parsed() ? search_capacity(experiment)
                                                 : judge_shape(experiment);
  fmt::print("{}", json ? findings.json.dump() + '\n' : findings.text);
  return findings.json.value("wrong_answers", 0) == 0 ? 0 : 1;
}

}  // namespace
}  // namespace roamtree::sim

int main(int argc, char** argv) { return roamtree::sim::main(argc, argv); }
