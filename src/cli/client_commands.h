// What the declarations of the commands that use the client library share.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "cli/flags.h"
#include "cli/interruptible_client.h"

namespace roamtree::cli {

// A command that connects to the cluster, and hands `action` the request that its flags filled in.
template <typename Request>
CLI::App& add_client_command(CLI::App& parent, ClusterFlags& cluster, const char* name,
                             const char* help, std::shared_ptr<Request> request,
                             void (*action)(Client&, const Request&)) {
  return cluster.add_command(parent, name, help, [&cluster, request, action] {
    InterruptibleClient client(cluster.client_options());
    action(client, *request);
  });
}

// Declares an operation twice with the same operands and flags, which `declare` adds: as a command
// that runs it, and as one under `explain` that says where it would go.
template <typename Request>
void add_operation(CLI::App& app, ClusterFlags& cluster, const char* name, const char* help,
                   void (*declare)(CLI::App&, Request&), void (*run)(Client&, const Request&),
                   void (*explain)(Client&, const Request&)) {
  const auto request = std::make_shared<Request>();
  declare(add_client_command(app, cluster, name, help, request, run), *request);
  const auto explain_at_homes = [&cluster, request, explain] {
    ClientOptions options = cluster.client_options();
    options.policy = Policy::kShip;
    Client client(std::move(options));
    explain(client, *request);
  };
  declare(cluster.add_command(*app.get_subcommand("explain"), name,
                              "Show the groups that it would go to, and change nothing",
                              explain_at_homes),
          *request);
}

inline void add_request_id_flag(CLI::App& command, std::optional<std::string>& request_id) {
  add_parsed(command, "--request-id", "ID", request_id, verbatim,
             "A UUIDv7. For ten minutes, a repeat with it gets the first attempt's result");
}

// `request` has `key` and `escaped`.
void add_key_operand(CLI::App& command, auto& request) {
  add_parsed(command, "KEY", "", request.key, verbatim, "1 to 1,024 bytes")->required();
  // This lets a shell pass any byte. It is off so that a backslash means itself. Turn it on for
  // binary keys or values. There is no gain to measure, and no journal entry.
  command.add_flag("--escaped", request.escaped, "Keys and values, given and printed, use \\xNN");
}

// `request` has `from`, `to` and `escaped`.
void add_range_flags(CLI::App& command, auto& request, decltype(&verbatim) parse = verbatim) {
  add_parsed(command, "--from", "KEY", request.from, parse, "The least key, included");
  add_parsed(command, "--to", "KEY", request.to, parse, "The key to stop before");
  // Off by default, for the same reason as in add_key_operand.
  command.add_flag("--escaped", request.escaped, "--from and --to use \\xNN");
}

}  // namespace roamtree::cli
