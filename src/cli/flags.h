// How a flag is declared, and the flags that most commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "admin/admin.h"
#include "cli/flag_values.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// CLI11 takes the argument ++ for the end of a command, so it is given this in its place. No real
// argument holds a zero byte.
inline constexpr std::string_view kTwoPluses{"++\0", 3};

inline std::string as_typed(const std::string& text) { return text == kTwoPluses ? "++" : text; }

// CLI11's own conversions take an empty value for a missing one, and word their errors for
// programmers. So a flag's text goes through `parse`, which is also given the flag's name.
template <typename Target, typename Parse>
CLI::Option* add_parsed(CLI::App& command, const std::string& flag, const char* form,
                        Target& target, Parse parse, const std::string& help) {
  const auto store = [=, &target](const std::string& text) {
    target = parse(flag, as_typed(text));
  };
  return command.add_option_function<std::string>(flag, store, help)->type_name(form);
}

// The same for a flag that may be repeated, with one value each time, or for any number of
// operands. Never bind a vector to CLI11 itself, which would read the value [a,b] as the two values
// a and b.
template <typename Parse>
CLI::Option* add_repeated(CLI::App& command, const std::string& flag, const char* form,
                          std::vector<std::string>& target, Parse parse, const std::string& help) {
  const auto store = [=, &target](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) target.push_back(parse(flag, as_typed(text)));
  };
  CLI::Option* option = command.add_option_function<std::vector<std::string>>(flag, store, help);
  // An operand is given words until it has as many as it expects at least.
  const int any_number = option->get_expected_max();
  if (option->get_positional()) option->expected(any_number, any_number);
  return option->allow_extra_args(false)->take_all()->type_name(form);
}

inline void add_credentials_flag(CLI::App& command, std::string& folder) {
  // TLS encrypts every link, and gives each caller a role; without it a server listens only on
  // loopback. It is off because it needs certificates, and costs the servers 8 to 19% more CPU and
  // the clients 7 to 14% (journal/security.md). Turn it on for any cluster that spans machines.
  add_parsed(command, "--credentials", "DIR", folder, parse_path,
             "Use TLS, with a folder that certs made (default: $ROAMTREE_CREDENTIALS)");
}

// Which cluster to talk to, and how. They may come before the command's name or after it.
class ClusterFlags {
 public:
  // --cluster, --credentials and --timeout.
  void add_to(CLI::App& command);
  void add_timeout_to(CLI::App& command);
  void add_policy_to(CLI::App& command);
  // A new command, with the flags of `add_to`.
  CLI::App& add_command(CLI::App& parent, const char* name, const char* help,
                        std::function<void()> action);

  bool is_named() const;
  // These are for after parsing, and throw a Failure if no cluster is named.
  ClientOptions client_options() const;
  admin::AdminSettings admin_settings() const;

  std::optional<Duration> timeout() const { return timeout_; }

 private:
  std::vector<std::string> addresses() const;

  std::vector<std::string> addresses_;
  std::string credentials_;
  std::optional<Duration> timeout_;
  Policy policy_ = Policy::kAdaptive;
};

}  // namespace roamtree::cli
