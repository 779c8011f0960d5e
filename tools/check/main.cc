// roamtree-check: holds recorded histories against the promises.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "check/checker.h"
#include "check/history_file.h"

namespace roamtree::check {
namespace {

enum ExitCode { kAllHold = 0, kViolated = 1, kBadInput = 2 };

ExitCode check_files(const std::vector<std::string>& paths, const CheckSettings& settings,
                     bool show_all) {
  History history;
  for (const std::string& path : paths) {
    std::ifstream in(path);
    if (const auto problem = in ? read_history(in, history) : "it cannot be opened") {
      std::cerr << fmt::format("{}: {}. See docs/formats/history.md.\n", path, *problem);
      return kBadInput;
    }
  }
  if (history.calls.empty()) {
    std::cerr << "The history holds no calls, so it shows nothing. Record it again.\n";
    return kBadInput;
  }
  const Verdict verdict = check_history(history, settings);
  for (const Violation& violation : verdict.violations) {
    fmt::print("{}\n", describe(violation, history));
    if (!show_all) break;
  }
  fmt::print("{} calls on {} keys, {} writes of unknown outcome: {}\n", history.calls.size(),
             verdict.keys, verdict.unknown_writes,
             verdict.ok() ? "every promise holds"
                          : fmt::format("FAILED, {} found", verdict.violations.size()));
  return verdict.ok() ? kAllHold : kViolated;
}

}  // namespace
}  // namespace roamtree::check

int main(int argc, char** argv) {
  std::vector<std::string> paths;
  roamtree::check::CheckSettings settings;
  bool show_all = false;
  CLI::App app("Checks what clients sent and got back against roamtree's promises.");
  app.add_option("FILE", paths, "Parts of one history, timed by one clock")->required();
  app.add_option("--steps", settings.steps_per_key, "Give up on a key after this many steps")
      ->capture_default_str();
  // Shows how widespread a fault is; there is no gain to measure. It is off because one bug can
  // give thousands of lines, and the smallest is the easiest to trace. journal/checker.md tells of
  // the checker.
  app.add_flag("--all", show_all, "Print every violation found, not just the smallest");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : roamtree::check::kBadInput;
  }
  return roamtree::check::check_files(paths, settings, show_all);
}
