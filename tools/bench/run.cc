// run: one measurement at a given rate, or a search for the capacity.
#include <fmt/format.h>

#include <filesystem>
#include <future>
#include <iostream>
#include <thread>

#include "bench/books.h"
#include "bench/client_processes.h"
#include "bench/commands.h"
#include "bench/server_costs.h"
#include "bench/summary.h"
#include "bench/target.h"
#include "cli/terminal.h"
#include "traffic/capacity.h"
#include "traffic/early_stop.h"

namespace roamtree::bench {
namespace {

// For the clients to get their orders, and the servers to finish what nobody waits for any more.
constexpr Duration kLeadTime = 200ms;
constexpr Duration kRestAfterOverload = 2s;
// After a step that passed, caches are warm and hot ranges spread, so only the queues have to fill.
constexpr double kStepWarmupSeconds = 1;

double unix_seconds(Instant instant) {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch() + (instant - now()));
}

Instant first_warmup_start(const Settings& settings) {
  if (!settings.start_at) return now() + kLeadTime;
  const double wait = *settings.start_at - unix_seconds(now());
  if (wait < 0) {
    throw Failure(Outcome::kBadInput,
                  fmt::format("--start-at passed {:.1f} s ago. Give a later time.", -wait));
  }
  return now() + from_seconds(wait);
}

// Says at once what would otherwise show as a run full of errors or wrong answers.
void require_loaded(const Settings& settings) {
  const Seating seating(settings.workload.keys);
  const uint64_t seat = Seating::next_always_held((seating.whole_rows() - 1) * kSeatsPerRow);
  const Result result = connect(settings)->call(
      {.key = settings.workload.is_of_purchases()
                  ? aisle_row(settings.workload.keys - 1).key
                  : records_of(settings.workload).encode(Seating::key_of(seat)),
       .timeout = settings.client.timeout});
  if (result.outcome == Outcome::kNo) {
    throw Failure(Outcome::kBadInput,
                  "The index does not hold these keys. Run `roamtree-bench load` first, with the "
                  "same --workload and --keys, and --records or --shape.");
  }
  if (!result.ok()) throw Failure(result.outcome, result.message);
}

// Returns for how many seconds the stage was measured.
uint32_t watch(ClientProcesses& client_processes, const Stage& stage, const Settings& settings,
               bool may_stop_early) {
  cli::ProgressLine line(/*log_period=*/0s);
  const auto total = [&](auto field) { return client_processes.live_total(field); };
  const uint64_t earlier_errors = total(&LiveCounts::errors);
  EarlyStop early_stop(stage.seconds, client_processes.live(),
                       make_workload(settings.workload, 0)->rate_share(stage.elapsed));
  uint64_t served = total(&LiveCounts::served);
  uint64_t slow = total(&LiveCounts::slow);
  for (Instant at = stage.warmup_start + 1s; at <= stage.end(); at += 1s) {
    std::this_thread::sleep_until(at);
    if (std::filesystem::exists(settings.stop_file) ||
        (may_stop_early && early_stop.has_failed())) {
      client_processes.dismiss();
      return std::max<int64_t>((at - stage.start) / 1s, 1);
    }
    const uint64_t served_before = std::exchange(served, total(&LiveCounts::served));
    const uint64_t slow_before = std::exchange(slow, total(&LiveCounts::slow));
    line.show(fmt::format(
        "{:>9}  {:>8}/s served, {:.1f}% slow, {} in flight, {} errors, {} wrong",
        at <= stage.start ? "warm-up"
                          : fmt::format("{}/{} s", (at - stage.start) / 1s, stage.seconds),
        served - served_before,
        100.0 * (slow - slow_before) / std::max<uint64_t>(served - served_before, 1),
        total(&LiveCounts::in_flight), total(&LiveCounts::errors) - earlier_errors,
        total(&LiveCounts::wrong_answers)));
  }
  return stage.seconds;
}

Run describe_run(const Settings& settings) {
  const bool is_random = settings.workload.name == "random";
  return {.setup = {.system = settings.system,
                    .workload = settings.workload.name,
                    .records = is_random                ? "drawn"
                               : settings.workload.wide ? "wide"
                                                        : "small",
                    .policy = std::string(name_of(settings.client.policy)),
                    .shape = is_random ? settings.workload.shape : 0,
                    .held_still = settings.workload.held_still,
                    .holds = settings.workload.holds,
                    .request_ids = settings.workload.request_ids,
                    .counter = settings.workload.counter,
                    .keys = settings.workload.keys,
                    .seed = settings.workload.seed,
                    .clients = settings.workload.clients,
                    .parts = settings.part.of,
                    .p99_limit_ms = settings.p99_limit_ms,
                    .batch_ms = settings.batch_ms,
                    .opening_seconds = static_cast<uint32_t>(settings.workload.opening_period / 1s),
                    .start_at = settings.start_at.value_or(0)},
          .parts_present = {settings.part.index},
          .client_cores = std::thread::hardware_concurrency()};
}

class Conductor {
 public:
  explicit Conductor(const Settings& settings)
      : settings_(settings),
        history_(settings.history_path),
        client_processes_(settings, history_),
        run_(describe_run(settings)) {}

  Run conduct() && {
    require_loaded(settings_);
    // Other parts may still be writing when this one ends.
    const bool audits_books = settings_.workload.is_of_purchases() && settings_.part.of == 1;
    const std::optional<Books> before =
        audits_books ? std::optional(read_accounts(settings_)) : std::nullopt;
    next_start_ = first_warmup_start(settings_);
    const Duration skip = std::chrono::seconds(settings_.skip_seconds);
    if (settings_.find_capacity) {
      search(skip);
    } else {
      const Trial only{.rate = settings_.rate, .seconds = settings_.seconds, .elapsed = skip};
      report(0, measure(only).tally);
    }
    run_.audited_calls = finish_audit(settings_, history_, run_.tally);
    if (before) check_books_against(*before);
    if (run_.tally.wrong_answers > 0) run_.capacity = 0;
    return std::move(run_);
  }

 private:
  // What a Run says of a trial besides its tally.
  struct Past {
    Stage stage;
    uint32_t servers_left_out = 0;
  };

  void check_books_against(const Books& before) {
    const auto [imbalance, keys] = audit_books(settings_, &before, takings_);
    run_.audited_keys = keys;
    if (imbalance.empty()) return;
    ++run_.tally.wrong_answers;
    run_.tally.examples.insert(run_.tally.examples.begin(),
                               "the books do not balance: " + imbalance);
  }

  void search(Duration skip) {
    const auto show = [&](const SearchStep& step) {
      std::cerr << fmt::format("{}\n", describe(step));
      next_start_ = now() + (step.why_not.empty() ? kLeadTime : kRestAfterOverload);
    };
    Search found = find_capacity({.workload = settings_.workload,
                                  .p99_limit_ms = settings_.p99_limit_ms,
                                  .first_rate = settings_.rate,
                                  .step_seconds = settings_.step_seconds,
                                  .confirm_seconds = settings_.seconds,
                                  .skip = skip},
                                 std::bind_front(&Conductor::measure, this), show);
    run_.capacity = found.capacity;
    run_.steps = std::move(found.steps);
    report(found.reported, std::move(found.tally));
  }

  Measured measure(const Trial& trial) {
    const bool is_warm = trial.follows_success && !trial.confirming;
    const Duration warmup =
        from_seconds(is_warm ? std::min(settings_.warmup_seconds, kStepWarmupSeconds)
                             : settings_.warmup_seconds);
    const Duration ramp = settings_.ramp ? warmup * 2 / 3 : 0ns;
    const Stage stage{trial.rate,    next_start_, next_start_ + warmup, trial.seconds,
                      trial.elapsed, ramp,        settings_.surge};
    client_processes_.begin(stage);
    std::promise<void> cut_short;
    std::future<ServerCosts> measuring = std::async(std::launch::async, [&] {
      if (settings_.part.index != 0 || !settings_.stop_file.empty()) return ServerCosts();
      return measure_servers(settings_, stage.start, stage.end(), cut_short.get_future());
    });
    const uint32_t lasted = watch(client_processes_, stage, settings_, trial.confirming);
    if (lasted < trial.seconds) cut_short.set_value();
    Tally tally = client_processes_.collect();
    takings_.merge(tally.takings);
    const ServerCosts costs = measuring.get();
    tally.server_costs = costs.spent;
    past_.push_back({stage, costs.servers_left_out});
    return {std::move(tally), lasted};
  }

  void report(size_t trial, Tally tally) {
    const auto& [stage, servers_left_out] = past_.at(trial);
    run_.tally = std::move(tally);
    run_.servers_left_out = servers_left_out;
    run_.setup.rate = stage.rate;
    run_.setup.seconds = stage.seconds;
    run_.measured_from = unix_seconds(stage.start);
  }

  const Settings& settings_;
  const HistoryFile history_;
  ClientProcesses client_processes_;
  Run run_;
  Instant next_start_;
  std::vector<Past> past_;
  // Over all trials.
  Takings takings_;
};

// The clients begin afresh for the shape itself. If it has no capacity, the search is the result.
Run run_at_fair_rate(Settings settings) {
  Settings still = settings;
  still.workload.held_still = still.find_capacity = true;
  still.seconds = still.step_seconds = kFairRateSeconds;
  Run search = Conductor(still).conduct();
  search.at_fair_rate = true;
  if (search.capacity == 0) return search;

  settings.rate = fair_rate(search.capacity);
  settings.start_at.reset();
  Run result = Conductor(settings).conduct();
  result.at_fair_rate = true;
  result.steps = std::move(search.steps);
  result.capacity = search.capacity;
  return result;
}

}  // namespace

int run(const Settings& settings) {
  const Run result =
      settings.at_fair_rate ? run_at_fair_rate(settings) : Conductor(settings).conduct();
  fmt::print("{}", settings.json ? summarise(result).dump() + '\n' : to_table(result));
  return result.tally.wrong_answers == 0 ? 0 : kExitWrongAnswer;
}

}  // namespace roamtree::bench
