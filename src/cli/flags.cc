#include "cli/flags.h"

#include <cstdlib>

#include "cli/certs.h"
#include "cli/failure.h"

namespace roamtree::cli {
namespace {

constexpr const char* kClusterVariable = "ROAMTREE_CLUSTER";

Policy parse_policy_flag(std::string_view flag, std::string_view text) {
  return require_known(parse_policy(text), flag, text, "one such as adaptive, fetch or ship");
}

}  // namespace

void ClusterFlags::add_to(CLI::App& command) {
  add_parsed(command, "--cluster", "ADDR,...", addresses_, parse_addresses,
             "Any of the cluster's servers (default: $ROAMTREE_CLUSTER)");
  add_credentials_flag(command, credentials_);
  add_timeout_to(command);
}

void ClusterFlags::add_timeout_to(CLI::App& command) {
  add_parsed(command, "--timeout", "SECONDS", timeout_, parse_seconds,
             "Give up after so long without progress");
}

void ClusterFlags::add_policy_to(CLI::App& command) {
  add_parsed(command, "--policy", "POLICY", policy_, parse_policy_flag,
             "How to reach a node that is elsewhere (default: adaptive)");
}

CLI::App& ClusterFlags::add_command(CLI::App& parent, const char* name, const char* help,
                                    std::function<void()> action) {
  CLI::App& command = *parent.add_subcommand(name, help)->callback(std::move(action));
  add_to(command);
  return command;
}

ClientOptions ClusterFlags::client_options() const {
  ClientOptions options{.cluster = addresses(), .policy = policy_};
  options.timeout = timeout_.value_or(options.timeout);
  options.credentials = credentials_or_default(credentials_);
  return options;
}

admin::AdminSettings ClusterFlags::admin_settings() const {
  admin::AdminSettings settings{.cluster = addresses()};
  settings.timeout = timeout_.value_or(settings.timeout);
  settings.tls = load_tls(credentials_or_default(credentials_), Role::kOperator);
  return settings;
}

bool ClusterFlags::is_named() const {
  const char* variable = std::getenv(kClusterVariable);
  return !addresses_.empty() || (variable != nullptr && *variable != '\0');
}

std::vector<std::string> ClusterFlags::addresses() const {
  if (!addresses_.empty()) return addresses_;
  if (is_named()) return parse_addresses(kClusterVariable, std::getenv(kClusterVariable));
  throw bad_input("No cluster is named; give --cluster HOST:PORT,... or set {}.", kClusterVariable);
}

}  // namespace roamtree::cli
