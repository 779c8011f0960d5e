// roamtree-sim: runs simulated clusters under faults. See docs/simulation.md.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <numeric>
#include <thread>

#include "base/probes.h"
#include "sim/batch.h"
#include "sim/simulation.h"

namespace roamtree::sim {
namespace {

constexpr int kExitFailed = 1;
constexpr int kExitBadInput = 2;

// Fewer than one run in 200 reaches these, so even a large batch may miss one by chance. For each,
// a story or a unit test requires that it is reached, and --require-probes does not.
const std::set<std::string_view> kProbesOfDirectedTests = {
    "atomic: a joint attempt gave up on a key",
    "bound: a slice's growth before its seal",
    "client: a hot key was put first",
    "retirement: a retired target had adopted a slice",
    "retirement: a retired target had not adopted a slice",
    "retirement: a replica that had missed it was set aside",
};

struct Options {
  uint64_t seed = 1;
  size_t runs = 1;
  std::string seed_file;
  BatchSettings batch{.jobs = std::max(1U, std::thread::hardware_concurrency())};
  RunOptions run;
  std::string kind = "passing-faults";
  bool in_process = false;
  bool stop_at_failure = false;
  bool show_probes = false;
  bool require_probes = false;
};

void add_flags(CLI::App& app, Options& options) {
  app.add_option("--seed", options.seed, "The first seed")->capture_default_str();
  app.add_option("--runs", options.runs, "How many seeds to run")->check(CLI::PositiveNumber);
  app.add_option("--kind", options.kind, "The kind of run")
      ->capture_default_str()
      ->check(CLI::IsMember(run_kinds()));
  app.add_option("--seeds-from", options.seed_file, "Run the seeds that begin this file's lines")
      ->check(CLI::ExistingFile);
  app.add_option("--jobs", options.batch.jobs, "How many to run at once; by default, one a core")
      ->check(CLI::PositiveNumber);
  // The gains of these switches were not measured; journal/simulator.md tells of the runs. This one
  // saves time when one failing seed is enough. It is off so that a batch reports them all.
  app.add_flag("--stop-at-failure", options.stop_at_failure, "Start no more after one has failed");
  // Shows which rare paths the runs reach. It is off for its length; use it after adding a fault.
  app.add_flag("--probes", options.show_probes, "Print how often each rare path was reached");
  // Notices a path that is no longer tested. It is off because a small batch misses some by chance;
  // use it from 2,000 runs up, as scripts/test does.
  app.add_flag("--require-probes", options.require_probes, "Fail if one of them never was");
  // Off because the output is long and slows the run. Use it to trace one seed.
  app.add_flag("-v,--verbose", options.run.verbosity, "Print the log; twice, every call as well");
  app.add_option("--history", options.run.history_file, "Save the run's history in this file");
  // Off because a crash then ends the program, and is not reported as a failed seed.
  app.add_flag("--in-process", options.in_process, "Run one seed without forking, for a debugger");
#ifdef ROAMTREE_PLANTED_BUGS
  const std::map<std::string, Bug> bugs = {
      {"acknowledge-before-replication", Bug::kAcknowledgeBeforeReplication},
      {"skip-sync", Bug::kSkipSync},
      {"skip-version-check", Bug::kSkipVersionCheck},
      {"join-sent-fetch", Bug::kJoinSentFetch},
      {"join-sent-check", Bug::kJoinSentCheck},
      {"join-sent-relay-check", Bug::kJoinSentRelayCheck},
      {"vouch-for-sealed-leaf", Bug::kVouchForSealedLeaf},
      {"vouch-without-lease", Bug::kVouchWithoutLease},
      {"apply-to-wrong-base", Bug::kApplyToWrongBase},
      {"keep-feed-across-move", Bug::kKeepFeedAcrossMove},
      {"reuse-feed-ids", Bug::kReuseFeedIds},
      {"mirror-overdue-rows", Bug::kMirrorOverdueRows},
      {"omit-expiries-from-feed", Bug::kOmitExpiriesFromFeed},
      {"drop-retry-records-in-move", Bug::kDropRetryRecordsInMove},
      {"skip-new-sibling-in-scan", Bug::kSkipNewSiblingInScan},
      {"ignore-lease-end", Bug::kIgnoreLeaseEnd},
      {"trust-lease", Bug::kTrustLease},
      {"take-two-for-a-majority", Bug::kTakeTwoForAMajority},
      {"believe-one-witness", Bug::kBelieveOneWitness},
      {"believe-any-witness", Bug::kBelieveAnyWitness},
      {"believe-earlier-witness", Bug::kBelieveEarlierWitness},
      {"ignore-witness-clock", Bug::kIgnoreWitnessClock},
      {"vote-with-old-disk", Bug::kVoteWithOldDisk},
      {"heed-superseded-process", Bug::kHeedSupersededProcess},
      {"serve-unchecked-keys", Bug::kServeUncheckedKeys},
      {"expire-by-own-clock", Bug::kExpireByOwnClock},
      {"claim-past-intents", Bug::kClaimPastIntents},
      {"forget-passes", Bug::kForgetPasses},
      {"repeat-delete-range", Bug::kRepeatDeleteRange},
      {"trust-unsynchronised-clocks", Bug::kTrustUnsynchronisedClocks},
      {"move-holds-unshifted", Bug::kMoveHoldsUnshifted},
      {"bar-no-dates", Bug::kBarNoDates},
      {"commit-one-intent", Bug::kCommitOneIntent},
      {"drop-intents-in-move", Bug::kDropIntentsInMove},
      {"unseal-for-retired-target", Bug::kUnsealForRetiredTarget},
      {"close-with-keys", Bug::kCloseWithKeys},
      {"trust-saved-fingerprints", Bug::kTrustSavedFingerprints},
      {"read-past-intents", Bug::kReadPastIntents},
      {"drop-resolved-changes", Bug::kDropResolvedChanges},
      {"drop-subscriptions-in-move", Bug::kDropSubscriptionsInMove},
      {"skip-lost-changes", Bug::kSkipLostChanges},
      {"complete-marks-past-pins", Bug::kCompleteMarksPastPins},
      {"log-mark-late", Bug::kLogMarkLate},
      {"decide-without-asking", Bug::kDecideWithoutAsking},
      {"split-batch-at-mark", Bug::kSplitBatchAtMark},
      {"mark-before-scan-ends", Bug::kMarkBeforeScanEnds},
      {"count-ttl-from-group-time", Bug::kCountTtlFromGroupTime}};
  app.add_option_function<std::string>(
         "--plant", [bugs](const std::string& name) { planted_bug = bugs.at(name); },
         "Switch on a bug that the runs should catch")
      ->check(CLI::IsMember(bugs));
#endif
}

std::vector<uint64_t> seeds_to_run(const Options& options) {
  std::vector<uint64_t> seeds;
  if (options.seed_file.empty()) {
    seeds.resize(options.runs);
    std::iota(seeds.begin(), seeds.end(), options.seed);
    return seeds;
  }
  std::ifstream file(options.seed_file);
  for (std::string line; std::getline(file, line);) {
    if (uint64_t seed = 0; std::istringstream(line) >> seed) seeds.push_back(seed);
  }
  return seeds;
}

class Tally {
 public:
  void add(uint64_t seed, const Report& report) {
    runs_++;
    // A sum, so that the order in which runs end does not matter.
    total_.trace_hash += report.trace_hash;
    total_.simulated_s += report.simulated_s;
    for (const auto counts : {&Report::calls, &Report::faults, &Report::probes}) {
      for (const auto& [name, count] : report.*counts) (total_.*counts)[name] += count;
    }
    if (report.failure.empty()) return;
    failed_.insert(seed);
    fmt::print("Seed {} FAILED: {}\n\n", seed, report.failure);
    std::fflush(stdout);
  }

  // Returns whether the batch has passed.
  bool print(const Options& options) const {
    print_counts("calls", total_.calls);
    print_counts("faults", total_.faults);
    if (options.show_probes) print_counts("probe hits", total_.probes);
    size_t unreached = 0;
    bool lacks_a_probe = false;
    for (const auto& [name, hits] : total_.probes) {
      if (hits == 0) unreached++;
      if (hits > 0 || !options.require_probes || kProbesOfDirectedTests.contains(name)) continue;
      fmt::print("Never reached: {}\n", name);
      lacks_a_probe = true;
    }
    fmt::print("Reached {} of {} rare paths in {:.0f} simulated seconds. Trace hash {:016x}.\n",
               total_.probes.size() - unreached, total_.probes.size(), total_.simulated_s,
               total_.trace_hash);
    fmt::print("{} of {} runs passed.\n", runs_ - failed_.size(), runs_);
    if (!failed_.empty()) {
      fmt::print("Failed: {}. To watch one: roamtree-sim --kind {} --seed {} --verbose\n",
                 fmt::join(failed_, " "), options.kind, *failed_.begin());
    }
    return failed_.empty() && !lacks_a_probe;
  }

 private:
  static void print_counts(std::string_view what, const Counts& counts) {
    uint64_t sum = 0;
    for (const auto& [name, count] : counts) sum += count;
    fmt::print("{} {}\n", sum, what);
    for (const auto& [name, count] : counts) fmt::print("{:>12}  {}\n", count, name);
  }

  size_t runs_ = 0;
  Report total_;
  std::set<uint64_t> failed_;
};

int run_main(int argc, char** argv) {
  CLI::App app("Runs simulated roamtree clusters under faults. The same seed gives the same run.");
  Options options;
  add_flags(app, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  }
  options.batch.show_output = options.run.verbosity > 0;

  Tally tally;
  const RunKind kind = run_kinds().at(options.kind);
  const auto run = [&](uint64_t seed) { return simulate(seed, options.run, kind); };
  if (options.in_process) {
    tally.add(options.seed, run(options.seed));
  } else {
    run_batch(seeds_to_run(options), options.batch, run, [&](uint64_t seed, const Report& report) {
      tally.add(seed, report);
      return report.failure.empty() || !options.stop_at_failure;
    });
  }
  return tally.print(options) ? 0 : kExitFailed;
}

}  // namespace
}  // namespace roamtree::sim

int main(int argc, char** argv) { return roamtree::sim::run_main(argc, argv); }
