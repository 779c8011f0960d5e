#include "cli/command_line.h"

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <iostream>

#include "base/keys.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/terminal.h"
#include "version/version.h"

namespace roamtree::cli {
namespace {

constexpr const char* kFooter = R"(Exit codes:
  0  Done
  1  A definite no: not found, already exists, condition not met
  2  Bad input; nothing changed
  3  Refused: unavailable or overloaded; nothing changed, or will
  4  Unknown: it may have taken effect; retry with the same --request-id
  5  From serve: the disk failed or is full; a restart may help, unlike after 2

Put -- before a key or a value that begins with a hyphen.)";

Failure usage(const CLI::App& app, std::string_view problem) {
  const std::vector<CLI::App*> chosen = app.get_subcommands();
  return bad_input("{}; run `roamtree {}--help` to see what can be given.", problem,
                   chosen.empty() ? "" : chosen.front()->get_name() + " ");
}

// Null unless the command, or one that it belongs to, has such a flag.
const CLI::Option* find_flag(const CLI::App& command, const std::string& name) {
  if (!name.starts_with('-')) return nullptr;
  const CLI::Option* flag = command.get_option_no_throw(name);
  return flag != nullptr || command.get_parent() == nullptr
             ? flag
             : find_flag(*command.get_parent(), name);
}

bool takes_a_value(const CLI::App& command, const std::string& name) {
  const CLI::Option* flag = find_flag(command, name);
  return flag != nullptr && flag->get_items_expected_max() > 0;
}

// A shell passes no word for an empty variable that has no quotes, and the next flag must not take
// its place.
void require_no_flag(const CLI::App& command, const std::string& flag, const std::string& value) {
  if (value != "--" && find_flag(command, value.substr(0, value.find('='))) == nullptr) return;
  throw bad_input("{0} has no value before {1}; give one, or write {0}={1} if that is its value.",
                  flag, escape(value));
}

const CLI::App& command_after(const CLI::App& command, const std::string& word) {
  const std::vector<const CLI::App*> named =
      command.get_subcommands([&](const CLI::App* inner) { return inner->check_name(word); });
  return named.empty() ? command : *named.front();
}

// The arguments, last first, as CLI11 wants them. It would take whatever follows `--flag=` for that
// flag's value, so the empty value is made an argument of its own.
std::vector<std::string> arguments_for(const CLI::App& app, int argc, const char* const* argv) {
  std::vector<std::string> arguments;
  bool flags_have_ended = false;
  const CLI::App* command = &app;
  for (int i = 1; i < argc; i++) {
    std::string& word = arguments.emplace_back(argv[i]);
    flags_have_ended |= word == "--";
    if (flags_have_ended) continue;
    if (word == "++") {
      word = kTwoPluses;
    } else if (word.ends_with('=') && takes_a_value(*command, word.substr(0, word.size() - 1))) {
      word.pop_back();
      arguments.emplace_back();
    } else if (takes_a_value(*command, word) && i + 1 < argc) {
      require_no_flag(*command, word, argv[++i]);
      arguments.emplace_back(argv[i]);
    } else {
      command = &command_after(*command, word);
    }
  }
  std::ranges::reverse(arguments);
  return arguments;
}

// A key, a value or a path may look like a request for help, which exits with the code for done. So
// a command that takes any of those gives help only if `words`, last first, hold nothing else for
// it.
bool asks_only_for_help(const CLI::App& app, const std::vector<std::string>& words) {
  if (!app.get_subcommands().empty()) return asks_only_for_help(*app.get_subcommands()[0], words);
  const auto operands = app.get_options(std::mem_fn(&CLI::Option::get_positional));
  if (operands.empty()) return true;
  if (operands.front()->count() > 0) return false;
  const bool ends_in_help = words[0] == "-h" || words[0] == "--help";
  return words.at(ends_in_help ? 1 : 0) == app.get_name();
}

// A flag that comes before the command's name counts as the command's own, unless that is given
// too.
void pass_flags_on(CLI::App& app) {
  for (CLI::Option* flag : app.get_options()) {
    if (flag->get_items_expected_max() == 0) continue;
    flag->each([&app, name = flag->get_name()](const std::string& value) {
      for (CLI::App* command : app.get_subcommands()) {
        CLI::Option* own = command->get_option_no_throw(name);
        if (own != nullptr && own->empty()) own->add_result(value);
      }
    });
  }
}

// CLI11 runs the chosen command as the last step of parsing.
void parse_and_run(int argc, const char* const* argv) {
  ClusterFlags cluster;
  CLI::App app("roamtree: one ordered index, replicated over many servers.", "roamtree");
  app.set_version_flag("--version", std::string("roamtree ") + version::full());
  app.require_subcommand(0, 1);
  cluster.add_to(app);
  pass_flags_on(app);
  add_record_commands(app, cluster);
  add_step_commands(app, cluster);
  add_claim_command(app, cluster);
  add_range_commands(app, cluster);
  add_watch_command(app, cluster);
  add_operator_commands(app, cluster);
  add_orphans_command(app);
  add_server_commands(app, cluster);
  app.footer(kFooter);

  try {
    app.parse(arguments_for(app, argc, argv));
  } catch (const CLI::Success& help_or_version) {
    if (!asks_only_for_help(app, arguments_for(app, argc, argv))) {
      throw usage(app,
                  "Nothing was done. Put -- before a key or a value that begins with a hyphen");
    }
    app.exit(help_or_version);
    return;
  } catch (const CLI::ExtrasError&) {
    throw usage(app, fmt::format("'{}' is not understood here", escape(app.remaining(true).at(0))));
  } catch (const CLI::ParseError& error) {
    throw usage(app, error.what());
  }
  if (app.get_subcommands().empty()) throw usage(app, "A command is needed");
}

// A lack of threads, descriptors or memory may pass, so a supervisor should try again.
Failure failure_for(const std::system_error& error) {
  using enum std::errc;
  const std::error_code code = error.code();
  if (code == resource_unavailable_try_again || code == not_enough_memory ||
      code == too_many_files_open || code == too_many_files_open_in_system) {
    return {Outcome::kRefused,
            fmt::format("Stopped by {}; raise this process's limits on tasks, files and memory.",
                        error.what())};
  }
  return bad_input("Stopped by {}; mend that and try again.", error.what());
}

int report(const Failure& failure) {
  std::fflush(stdout);
  print_aside(fmt::format("{}\n", failure.what()));
  return failure.exit_code;
}

}  // namespace

int run(int argc, const char* const* argv) {
  reserve_standard_streams();
  // A write beyond `ulimit -f` then fails like one to a full disk, and does not kill in silence.
  std::signal(SIGXFSZ, SIG_IGN);
  std::ios::sync_with_stdio(false);
  spdlog::set_default_logger(spdlog::stderr_color_mt("roamtree"));
  try {
    parse_and_run(argc, argv);
    flush_output();
    return static_cast<int>(Outcome::kDone);
  } catch (const Failure& failure) {
    return report(failure);
  } catch (const std::system_error& error) {
    return report(failure_for(error));
  }
}

}  // namespace roamtree::cli
