// roamtree-bench: loads an index, and measures a cluster. See docs/benchmarking.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <iostream>

#include "bench/commands.h"
#include "bench/target.h"
#include "cli/flag_values.h"

namespace roamtree::bench {
namespace {

// Where a search begins: low enough for a small cluster, and only a few doublings from a large one.
constexpr double kFirstSearchRate = 20'000;

void require(bool condition, const std::string& otherwise) {
  if (!condition) throw Failure(Outcome::kBadInput, otherwise);
}

Part parse_part(const std::string& text) {
  Part part;
  char more;
  require(std::sscanf(text.c_str(), "%5u/%5u%c", &part.index, &part.of, &more) == 2 &&
              part.index < part.of && text.find('-') == text.npos,
          "--part takes I/OF with I counted from zero, such as 0/4.");
  return part;
}

Policy policy_named(const std::string& name) {
  const std::optional<Policy> policy = parse_policy(name);
  require(policy.has_value(), fmt::format("There is no policy \"{}\". Try adaptive.", name));
  return *policy;
}

void add_common_options(CLI::App& app, Settings& settings) {
  // Commands that were not given read the environment too, and must not undo this one's flag.
  const auto set_if_given = [&app]<typename Value>(Value& setting) {
    return [&app, &setting](const Value& value) {
      if (app.parsed()) setting = value;
    };
  };
  app.add_option_function<std::vector<std::string>>(
         "--cluster", set_if_given(settings.client.cluster), "HOST:PORT of any servers")
      ->delimiter(',')
      ->envname("ROAMTREE_CLUSTER")
      ->required();
  app.add_option_function<std::string>("--credentials", set_if_given(settings.client.credentials),
                                       "For TLS. Only an operator's can count the servers' costs")
      ->envname("ROAMTREE_CREDENTIALS");
  app.add_option_function<double>(
         "--timeout", [&](double seconds) { settings.client.timeout = from_seconds(seconds); },
         "Seconds until an operation fails [10]")
      ->check(CLI::Range(0.001, 3600.0));
  // For scripts and for `report`; off because people read text. There is no gain to measure, and no
  // journal entry.
  app.add_flag("--json", settings.json, "Print one JSON object");
}

void add_index_options(CLI::App& app, Settings& settings) {
  add_common_options(app, settings);
  app.add_option("--system", settings.system, "What runs there")
      ->check(CLI::IsMember(system_names()));
  std::vector<std::string> workloads = workload_names();
  workloads.insert(workloads.end(), {"checkout", "payments"});
  app.add_option("--workload", settings.workload.name)->check(CLI::IsMember(workloads));
  app.add_option("--shape", settings.workload.shape, "The number of a shape of `random`");
  app.add_option("--keys", settings.workload.keys,
                 "As loaded; fewer for the paper workloads and for large shapes")
      ->check(CLI::Range(kMinKeys, uint64_t{1} << 40));
  app.add_option_function<std::string>(
         "--records", [&](const std::string& name) { settings.workload.wide = name == "wide"; },
         "The sizes of keys and values [small]")
      ->excludes("--shape")
      ->check(CLI::IsMember({"small", "wide"}));
  app.add_option_function<std::string>(
      "--part", [&](const std::string& text) { settings.part = parse_part(text); },
      "I/OF: this machine's share, counted from zero");
}

void add_run_options(CLI::App& app, Settings& settings) {
  const CLI::Range seconds(1, 86'400);
  app.add_option("--clients", settings.workload.clients, "Processes, over all parts")
      ->check(CLI::Range(1, 100'000));
  app.add_option("--seconds", settings.seconds, "To measure, or to confirm for")->check(seconds);
  app.add_option("--rate", settings.rate, "Operations a second over all parts; a search's first")
      ->check(CLI::Range(1.0, 1e9));
  // Finds the highest rate to within 5% (journal/measurements/outside-check.md). It is off because
  // it takes many steps, and overloads the cluster. Turn it on to size a cluster that has no real
  // users.
  app.add_flag("--find-capacity", settings.find_capacity, "Search for the highest rate served");
  // These two give a shape a rate that is fair to any system: half of what that system carries
  // while nothing in the shape moves. They gain no speed. They are off because they apply only to
  // `random`; turn them on to judge one of its shapes (journal/drop-and-random.md).
  app.add_flag("--held-still", settings.workload.held_still, "Stop all that moves in a shape");
  app.add_flag("--at-fair-rate", settings.at_fair_rate,
               "Find a shape's fair rate, and run it at that")
      ->excludes("--find-capacity", "--held-still");
  // These two make the writes those of the tutorial. They cost speed, and are off so that figures
  // can be compared with those of earlier releases and of other systems.
  app.add_flag("--holds", settings.workload.holds, "Each insert is a hold of ten minutes");
  app.add_flag("--request-ids", settings.workload.request_ids, "Each write has a request ID");
  // Off because it makes one key the limit. Turn it on to measure just that.
  app.add_flag("--counter", settings.workload.counter, "Each of `payments` first adds to one key");
  app.add_flag("--counter-last", settings.workload.counter_is_last, "That add is its last step")
      ->needs("--counter");
  app.add_option("--p99-ms", settings.p99_limit_ms, "The limit")->check(CLI::Range(0.01, 1e6));
  app.add_option("--step-seconds", settings.step_seconds,
                 "For each step of a search; 0 only confirms")
      ->check(CLI::Range(0, 86'400));
  app.add_option("--warmup", settings.warmup_seconds, "Seconds")->check(CLI::Range(0.0, 5.0));
  // Lets a cluster spread its load before the whole rate arrives; the gain was not measured by
  // itself. It is off because the result then says nothing of a cold start. Turn it on to measure a
  // steady capacity, as in journal/measurements/fleet-earlier.md.
  app.add_flag("--ramp", settings.ramp, "Raise the rate gradually during the warm-up");
  app.add_option_function<std::array<double, 3>>(
         "--surge",
         [&](const auto& given) {
           settings.surge = {given[0], given[1], given[2]};
         },
         "RATE FROM SECONDS: offer another rate for part of the run")
      ->check(CLI::Range(0.0, 1e9))
      ->excludes("--find-capacity", "--at-fair-rate");
  app.add_option("--skip-seconds", settings.skip_seconds, "Begin this far into the schedule");
  app.add_option_function<uint32_t>(
         "--opening-seconds",
         [&](uint32_t period) { settings.workload.opening_period = std::chrono::seconds(period); },
         "From one opening to the next; drop's peak is a third of it [30]")
      ->check(CLI::Range(2, 86'400));
  app.add_option_function<std::string>(
      "--policy", [&](const std::string& name) { settings.client.policy = policy_named(name); },
      "How operations reach nodes [adaptive]");
  app.add_option("--seed", settings.workload.seed, "Chooses the operations; one for all parts")
      ->default_str("new");
  app.add_option_function<double>(
      "--start-at", [&](double time) { settings.start_at = time; },
      "When all parts begin their warm-up, in seconds since 1970");
  app.add_option("--batch-ms", settings.batch_ms, "A client sends at most this often")
      ->check(CLI::Range(0.0, 10.0));
  app.add_option_function<std::string>(
      "--cpus", [&](const std::string& list) { settings.cpus = cli::parse_cpus("--cpus", list); },
      "Pin the clients to these, such as 12-31");
  app.add_option("--server-pids", settings.server_pids,
                 "Count these processes' CPU as the servers'")
      ->delimiter(',');
  app.add_option("--history", settings.history_path, "Keep the recorded calls in this file");
  app.add_option("--stop-file", settings.stop_file, "End early once this file exists")
      ->excludes("--find-capacity", "--at-fair-rate");
  // Checks the answers on more keys than the audit's. It is off because the record takes the
  // clients' time and memory, which was not measured. Turn it on when faults are made during a run.
  // It has no journal entry; see docs/benchmarking.md.
  app.add_option("--sample", settings.sample, "Also record every call on this share of all keys")
      ->check(CLI::Range(0.0, 1.0));
}

void add_buy_options(CLI::App& app, Settings& settings, Buying& buying) {
  add_common_options(app, settings);
  app.add_option("--seats", buying.seats, "The first four that are free, or four at random")
      ->check(CLI::IsMember({"best", "chosen"}));
  app.add_option("--events", buying.events, "How many are on sale")->check(CLI::Range(1, 100'000));
  // These two are off because they make one or two keys the limit. Turn them on to measure just
  // that (journal/contended-purchases.md).
  app.add_flag("--counter", buying.counter, "Each purchase also adds to one counter");
  app.add_flag("--transfers", buying.transfers, "Only move money between two accounts, both ways")
      ->excludes("--counter");
  app.add_option("--buyers", buying.buyers)->check(CLI::Range(1, 100'000));
  app.add_option("--seconds", settings.seconds)->check(CLI::Range(1, 3600));
  app.add_option("--warmup", settings.warmup_seconds)->check(CLI::Range(0.0, 60.0));
}

void add_hold_options(CLI::App& app, Holds& holds) {
  app.add_option("--holds", holds.count, "How many");
  app.add_option("--spread", holds.spread, "Over this share of the index; 0 puts them side by side")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--until", holds.until_s, "That second, counted from 1970")->required();
}

void add_watch_options(CLI::App& app, Settings& settings, uint32_t& watchers) {
  add_index_options(app, settings);
  app.add_option("--watchers", watchers, "Clients, each of 1,024 seats")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--seconds", settings.seconds)->check(CLI::Range(1, 3600));
  app.add_option("--seed", settings.workload.seed, "That of the run whose first event to watch");
}

// Replaying a seed on the same index repeats its writes, so that fewer of them change anything.
uint64_t new_seed(const Settings& settings) {
  if (settings.part.of > 1) return settings.start_at.value_or(1);
  return Random::from_entropy().below(1'000'000'000);
}

int check_and_run(Settings& settings) {
  const bool alone = settings.part.of == 1;
  const bool searches = settings.find_capacity || settings.at_fair_rate;
  require(settings.rate > 0 || searches, "Give --rate, --find-capacity or --at-fair-rate.");
  require(settings.workload.name == "random" ||
              !(settings.at_fair_rate || settings.workload.held_still),
          "--at-fair-rate and --held-still are for --workload random.");
  require(
      settings.system == "roamtree" || !(settings.workload.holds || settings.workload.request_ids),
      "Only roamtree's driver takes --holds and --request-ids.");
  require(settings.workload.name != "random" || !settings.workload.holds,
          "A shape's keys must stay until they are deleted, so leave out --holds.");
  require(settings.workload.name == "payments" || !settings.workload.counter,
          "--counter is for --workload payments.");
  require(
      !settings.workload.is_of_purchases() || !(settings.workload.holds || settings.sample > 0),
      "Purchases make their own holds and audit their own books; leave out --holds and --sample.");
  require(settings.workload.clients >= settings.part.of,
          "--clients is the total over all parts, so give at least one for each.");
  require(alone || !searches,
          "Parts cannot search together. Run them at each --rate, and let `report` judge it.");
  require(alone || settings.sample == 0, "--sample must see every client, so leave out --part.");
  if (settings.rate == 0) settings.rate = kFirstSearchRate;
  return run(settings);
}

int describe_shapes(const std::vector<uint64_t>& numbers) {
  for (const uint64_t number : numbers) {
    const uint64_t keys = default_keys({.name = "random", .shape = number});
    fmt::print("{}: {} {}\n", number, keys, describe(draw_shape(number), keys));
  }
  return 0;
}

int dispatch(int argc, char** argv) {
  Settings settings;
  CLI::App app("Loads a roamtree index and measures it, checking every answer.");
  app.require_subcommand(1)->option_defaults()->always_capture_default();
  CLI::App* loading = app.add_subcommand("load", "Store the keys that the workloads expect");
  CLI::App* counting = app.add_subcommand("count", "Count the keys by scanning, and check them");
  CLI::App* running = app.add_subcommand("run", "Measure at a rate, or find the capacity");
  CLI::App* reporting = app.add_subcommand("report", "Merge a run's parts into a table and plots");
  CLI::App* holding = app.add_subcommand("hold", "Store holds that all end in the same second");
  for (CLI::App* command : {loading, counting, running, holding})
    add_index_options(*command, settings);
  for (CLI::App* command : {loading, counting}) {
    command->add_option("--streams", settings.streams, "Key ranges to work on at once")
        ->check(CLI::Range(1, 1024));
  }
  add_run_options(*running, settings);
  Holds holds;
  add_hold_options(*holding, holds);
  uint32_t watchers = 400;
  CLI::App* watching =
      app.add_subcommand("watch", "Time how soon watchers of a hot event see a change");
  add_watch_options(*watching, settings, watchers);
  Buying buying;
  CLI::App* selling = app.add_subcommand("buy", "Buy four seats with an order, in a closed loop");
  add_buy_options(*selling, settings, buying);
  std::vector<uint64_t> shapes;
  CLI::App* describing = app.add_subcommand("shapes", "Describe shapes of the random workload");
  describing->add_option("NUMBER", shapes)->required();
  std::vector<std::string> paths;
  std::string plot_directory;
  reporting->add_option("FILE", paths, "What `run --json` printed, for each part")->required();
  reporting->add_option("--plots", plot_directory, "Where to put them [beside the first file]");
  // Off by default, like the --json of a run.
  reporting->add_flag("--json", settings.json, "Print one JSON object");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(Outcome::kBadInput);
  }

  if (*selling) return buy(settings, buying);
  if (*describing) return describe_shapes(shapes);
  if (*reporting) return report(paths, plot_directory, settings.json);
  const CLI::App& command = *app.get_subcommands().front();
  const bool is_random = settings.workload.name == "random";
  require(is_random == (command.count("--shape") > 0),
          "--workload random and --shape go together.");
  require(!is_random || settings.system == "roamtree", "Only roamtree's driver can run `random`.");
  if (settings.workload.is_of_purchases()) {
    require(settings.system == "roamtree" && !settings.workload.wide,
            "Purchases need roamtree's driver and small records.");
    require(!*holding, "`hold` is for the index of the other workloads.");
    require(!*counting || settings.part.of == 1, "The books are read whole; leave out --part.");
  }
  if (command.count("--keys") == 0) {
    settings.workload.keys = default_keys(settings.workload);
  }
  require(!*watching || settings.workload.name == "onsale", "`watch` is for --workload onsale.");
  if (*watching) return watch(settings, watchers);
  if (*holding) return hold(settings, holds);
  if (running->count("--seed") == 0) settings.workload.seed = new_seed(settings);
  return *loading ? load(settings) : *counting ? count(settings) : check_and_run(settings);
}

}  // namespace
}  // namespace roamtree::bench

int main(int argc, char** argv) {
  try {
    return roamtree::bench::dispatch(argc, argv);
  } catch (const roamtree::bench::Failure& failure) {
    std::cerr << fmt::format("{}\n", failure.what());
    return failure.exit_code;
  }
}
