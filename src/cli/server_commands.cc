// The commands that run servers and gateways, and make their credentials.
#include <toml++/toml.h>

#include <fstream>
#include <memory>
#include <sstream>

#include "base/features.h"
#include "base/keys.h"
#include "cli/certs.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/gateway.h"
#include "cli/local_cluster.h"
#include "cli/serve.h"
#include "cli/terminal.h"
#include "cli/text_reader.h"
#include "server/memory.h"
#include "tree/node.h"

namespace roamtree::cli {
namespace {

// Enough for a list of a thousand long addresses.
constexpr size_t kMaxSettingsLineBytes = 1 << 20;

Role parse_role_flag(std::string_view flag, std::string_view text) {
  return require_known(parse_role(text), flag, text, "server, operator, read-write or read-only");
}

gateway::Overlap parse_overlap_flag(std::string_view flag, std::string_view text) {
  return require_known(gateway::parse_overlap(text), flag, text, "none, reads or all");
}

toml::table read_settings(const std::string& path) {
  std::ifstream file;
  if (std::error_code ignored; std::filesystem::is_regular_file(path, ignored)) file.open(path);
  if (!file.is_open()) {
    throw bad_input("Cannot read {}; give --settings a readable file.", path);
  }
  try {
    return toml::parse(TextReader(file, path, kMaxSettingsLineBytes).rest());
  } catch (const toml::parse_error& error) {
    throw bad_input("Cannot read {}, at line {}: {}.", path, error.source().begin.line,
                    escape(error.description()));
  }
}

// As it would be written on the command line.
std::string as_argument(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* list = value.as_array()) {
    std::vector<std::string> items;
    for (const toml::node& item : *list) items.push_back(as_argument(item));
    return fmt::format("{}", fmt::join(items, ","));
  }
  std::ostringstream text;
  text << toml::node_view(value);
  return text.str();
}

void apply_settings(CLI::App& command, const std::string& path) {
  for (const auto& [key, value] : read_settings(path)) {
    const std::string where =
        fmt::format("'{}' in {}, at line {},", escape(key.str()), path, key.source().begin.line);
    CLI::Option* flag = command.get_option_no_throw(fmt::format("--{}", key.str()));
    if (flag == nullptr || value.is_table()) {
      throw bad_input("{} is not a setting; `roamtree {} --help` lists them.", where,
                      command.get_name());
    }
    if (!flag->get_configurable()) {
      throw bad_input("{} must not last from one start to the next; give it as a flag.", where);
    }
    if (value.is_boolean() != (flag->get_expected_min() == 0)) {
      throw bad_input("{} {} be true or false.", where, value.is_boolean() ? "cannot" : "must");
    }
    if (!flag->empty()) continue;
    const bool is_path = flag->get_type_name() == "DIR" || flag->get_type_name() == "FILE";
    flag->add_result(is_path ? path_in_settings(where, as_argument(value), path)
                             : as_argument(value));
  }
}

// Gives the command --settings FILE, a TOML file in which `--cache-mib 64` is `cache-mib = 64`. The
// file can set every flag that is `configurable` and is not on the command line. Any other key is
// bad input.
//
// Call this before adding the other flags. CLI11 runs the flags' callbacks in the order in which
// they were added, and only then looks for those that are required.
void add_settings_file(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--settings",
          [&command](const std::string& path) {
            apply_settings(command, parse_path("--settings", path));
          },
          "A TOML file of these flags, without their hyphens in front")
      ->type_name("FILE")
      ->configurable(false);
}

// Adds the flags that `up` passes on to `serve`, and returns them.
std::vector<CLI::Option*> add_tuning_flags(CLI::App& command, ServeRequest& request) {
  // --rtt-ms lets one machine stand in for a network, and gains nothing else. It is off because it
  // delays every packet. Turn it on only to measure or test (journal/event-loop.md).
  return {add_parsed(command, "--rtt-ms", "MS", request.rtt_ms, between(0.0, 10'000.0),
                     "Add this to every link's round trip, for experiments"),
          add_parsed(command, "--pace-ms", "MS", request.pace_ms, between(0.0, 20.0),
                     "The longest time between turns under load (default: 2; 0 never pauses)"),
          add_parsed(
              command, "--lend-above", "SHARE", request.lend_above, between(0.0, 1.0),
              "Consider giving hot keys away when busier than this (default: 0.5; 1 never does)"),
          add_parsed(command, "--node-bytes", "N", request.node_bytes,
                     between(128, static_cast<int>(tree::kMaxNodeBytes)),
                     "The size at which a new cluster's nodes split (default: 4080)"),
          add_parsed(command, "--memory-mib", "N", request.memory_mib,
                     between(static_cast<int>(server::kLeastMemoryBytes >> 20), 1 << 20),
                     "A server's memory, apart from the kernel's page cache (default: 1024)"),
          add_parsed(command, "--cache-mib", "N", request.cache_mib, between(1, 1 << 20),
                     "Override the part of that which holds cached nodes, for experiments"),
          add_parsed(command, "--feature-level", "N", request.feature_level,
                     between(0, static_cast<int>(kNewestFeatureLevel)),
                     "Offer no higher level (3 at least), so that an upgrade can be undone"),
          add_parsed(command, "--clock-jump-wait", "SECONDS", request.clock_jump_wait_s,
                     between(0.0, 1e6),
                     "How long clocks stay ahead before groups follow (default: 600)"),
          add_parsed(command, "--demote-after", "SECONDS", request.demote_after, parse_seconds,
                     "How long a server may be silent before it loses its votes (default: 2)"),
          add_parsed(command, "--scrub-pause", "SECONDS", request.scrub_pause, parse_seconds,
                     "The rest between two checks of one node store for damage (default: 30)"),
          add_parsed(command, "--repair-after", "SECONDS", request.repair_after, parse_seconds,
                     "How long a server may be away before it is replaced (default: 30)")};
}

void add_up(CLI::App& app, ClusterFlags& cluster) {
  const auto request = std::make_shared<UpRequest>();
  CLI::App& command = *app.add_subcommand(
      "up", "Start a cluster on this machine, or those of its servers that are down");
  add_parsed(command, "--dir", "DIR", request->directory, parse_path,
             "Holds the data, the logs and these flags")
      ->required();
  add_parsed(command, "--servers", "N", request->servers, between(3, 1000),
             "How many (default: one for each replica)");
  add_parsed(command, "--replicas", "3|5", request->replicas, parse_replicas,
             "Copies of each key (default: 3)");
  add_parsed(command, "--base-port", "P", request->base_port, between(1, 65'535),
             "The first server's port (default: 7400)");
  add_parsed(command, "--http-port", "P", request->http_port, between(1, 65'535),
             "The first server's port for the status page and metrics (default: any)");
  // Pinning makes measurements repeatable: unpinned, two runs of one build differed by more than
  // the changes that were being compared (journal/hot-path.md). A gain in speed was not measured.
  // It is off because only the user knows which cores are free. Turn it on to benchmark.
  add_parsed(command, "--cpus", "LIST", request->cpus, parse_cpus,
             "Pin each server to its share of these, such as 0-11");
  // TLS keeps strangers out. It is off because these servers listen only on loopback, and it costs
  // them 8 to 19% more CPU (journal/security.md). Turn it on if the machine has users who are not
  // trusted, or to try out roles.
  command.add_flag("--tls", request->tls, "Use TLS, with certificates in DIR/certs");
  cluster.add_timeout_to(command);
  // For a script that starts a cluster; off because people read text. There is no gain to measure,
  // and no journal entry.
  command.add_flag("--json", request->json, "Print the addresses, process IDs and directories");
  // They are parsed here only to find mistakes early. The servers get the text.
  const auto parsed = std::make_shared<ServeRequest>();
  command.callback([&app, &cluster, request, parsed, tuning = add_tuning_flags(command, *parsed)] {
    if (app.count("--credentials") > 0) {
      throw bad_input("`up` makes its own credentials; give --tls in place of --credentials.");
    }
    for (const CLI::Option* flag : tuning) {
      if (!flag->empty()) request->flags[flag->get_name()] = flag->results().front();
    }
    request->timeout = cluster.timeout().value_or(request->timeout);
    up(*request);
  });
}

void add_down(CLI::App& app) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("down", "Stop the servers that up started, and keep their data");
  add_parsed(command, "--dir", "DIR", *directory, parse_path, "As given to up")->required();
  command.callback([directory] { down(*directory); });
}

void add_serve(CLI::App& app) {
  const auto request = std::make_shared<ServeRequest>();
  CLI::App& command = *app.add_subcommand("serve", "Run one server");
  add_settings_file(command);
  add_parsed(command, "--dir", "DIR", request->directory, parse_path, "Its data; created if absent")
      ->required();
  add_parsed(command, "--listen", "HOST:PORT", request->listen, parse_address,
             "Where it listens (default: 127.0.0.1:7400)");
  add_credentials_flag(command, request->credentials);
  // This saves handing out certificates, and the CPU of TLS, which adds 8% with 20 clients and 19%
  // with 100 (journal/security.md). It is off because whoever connects may then read or erase
  // everything. Turn it on only in a network that no stranger can reach.
  command.add_flag("--insecure", request->insecure,
                   "Listen beyond this machine without TLS; whoever connects may do anything");
  add_parsed(command, "--join", "ADDR,...", request->join, parse_addresses,
             "Some of the cluster's servers; for a new cluster, all of them")
      ->required();
  add_parsed(command, "--advertise", "HOST:PORT", request->advertise, parse_address,
             "How others dial it (default: --listen, with the host's name for a wildcard)");
  add_parsed(command, "--machine", "NAME", request->machine, parse_name,
             "Shared by servers that fail together (default: the advertised host)");
  add_parsed(command, "--instance", "N", request->instance, between(1, kMostInstances),
             "One of a machine's servers: adds N to the ports, and uses DIR-instances/N")
      ->configurable(false);
  add_parsed(command, "--zone", "NAME", request->zone, parse_name,
             "Replicas are spread over zones");
  add_parsed(command, "--http", "HOST:PORT", request->http, parse_address_or_off,
             "Serves the status page and metrics, or off (default: a free port on loopback)");
  command
      .add_flag("--trust-disk", request->trust_disk,
                "Do without peers that stay silent; may lose writes if this disk is old")
      ->configurable(false);
  add_parsed(command, "--stop-wait", "SECONDS", request->stop_wait, parse_seconds,
             "How long SIGTERM waits until the others can do without this server (default: 5)");
  add_tuning_flags(command, *request);
  command.callback([request] {
    request->credentials = credentials_or_default(request->credentials);
    serve(request->instance ? as_instance(*request, *request->instance) : *request);
  });
}

size_t parse_buffer_mib(std::string_view flag, const std::string& text) {
  // Less would not hold the largest reply.
  return between<uint64_t>(64, 1 << 20)(flag, text) << 20;
}

void add_gateway(CLI::App& app, ClusterFlags& cluster) {
  const auto settings = std::make_shared<gateway::Settings>();
  CLI::App& command = *app.add_subcommand("gateway", "Serve clients of the Redis protocol");
  command.callback([&cluster, settings] { run_gateway(*settings, cluster.client_options()); });
  add_settings_file(command);
  cluster.add_to(command);
  add_parsed(command, "--listen", "HOST:PORT", settings->listen, parse_address,
             "Where it listens (default: 127.0.0.1:6379)");
  // gateway/settings.h says why the switches below are off by default, and when to turn them on.
  add_parsed(command, "--tls", "DIR", settings->tls, parse_path,
             "Speak TLS to clients, with these credentials from `roamtree certs`");
  command.add_flag("--client-certificates", settings->client_certificates,
                   "Clients must show one from the same authority, and keep to its role");
  add_parsed(command, "--password-file", "FILE", settings->password, read_password,
             "Clients must send its first line with AUTH");
  command.add_flag("--insecure", settings->insecure, "Listen beyond loopback without those");
  add_parsed(command, "--http", "HOST:PORT", settings->http, parse_address_or_off,
             "Serves metrics and health checks, with --tls if that is given (default: off)");
  add_parsed(command, "--overlap", "WHICH", settings->overlap, parse_overlap_flag,
             "Which pipelined commands run together: none, reads or all (default: none)");
  command.add_flag("--long-cursors", settings->cursors.are_long,
                   "SCAN's cursors are good at any gateway, but too wide for many clients");
  add_parsed(command, "--max-connections", "N", settings->max_connections,
             between<uint64_t>(1, 1'000'000), "In all (default: 10000)");
  add_parsed(command, "--max-per-host", "N", settings->max_connections_per_host,
             between<uint64_t>(1, 1'000'000), "Connections from one address (default: 2000)");
  add_parsed(command, "--max-buffer-mib", "N", settings->max_buffered_bytes, parse_buffer_mib,
             "For all clients' commands and unread replies (default: 512)");
  add_parsed(command, "--client-timeout", "SECONDS", settings->client_timeout, parse_seconds,
             "How long a client may take to authenticate, or to read (default: 30)");
  cluster.add_policy_to(command);
}

void add_certs(CLI::App& app) {
  const auto request = std::make_shared<CertsRequest>();
  CLI::App& command = *app.add_subcommand(
      "certs", "Make an authority and credentials for each role, or more credentials");
  add_parsed(command, "--dir", "DIR", request->directory, parse_path, "Created if absent")
      ->required();
  add_parsed(command, "--role", "ROLE", request->role, parse_role_flag,
             "Make or renew just one: server, operator, read-write or read-only");
  add_parsed(command, "--name", "NAME", request->name, verbatim,
             "Its holder and its folder (default: the role)");
  add_repeated(command, "--host", "HOST,...", request->hosts, verbatim,
               "How a gateway or a status page is addressed")
      ->delimiter(',');
  add_repeated(command, "--read", "PREFIX", request->read, verbatim,
               "Limit it to keys with prefixes; it may read this one");
  add_repeated(command, "--write", "PREFIX", request->write, verbatim,
               "The same; it may read and write this one");
  add_parsed(command, "--days", "N", request->days, between(1, 3650), "Its life (default: 365)");
  command.callback([request] { print(make_certificates(*request)); });
}

}  // namespace

void add_server_commands(CLI::App& app, ClusterFlags& cluster) {
  add_up(app, cluster);
  add_down(app);
  add_serve(app);
  add_gateway(app, cluster);
  add_certs(app);
}

}  // namespace roamtree::cli
