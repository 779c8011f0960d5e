// The operator's commands. Each runs one task of admin/admin.h, and prints what came of it.
#include <cmath>
#include <memory>

#include "balance/settings.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/terminal.h"

namespace roamtree::cli {
namespace {

void require_done(const admin::AdminResult& result) {
  if (result.outcome != Outcome::kDone) throw Failure(result.outcome, result.message);
}

void print_lines(const std::string& text) { print(text.ends_with('\n') ? text : text + '\n'); }

void report(const admin::AdminResult& result) {
  require_done(result);
  print_lines(result.message);
}

// The progress line is erased when the returned function is destroyed. So run a task in one
// statement, and report in the next.
admin::Admin::Progress progress_line() {
  return [line = std::make_shared<ProgressLine>()](const std::string& news) { line->show(news); };
}

void add_init(CLI::App& app, ClusterFlags& cluster) {
  const auto replicas = std::make_shared<std::optional<int>>();
  CLI::App& command = cluster.add_command(
      app, "init", "Create a cluster from new servers",
      [&cluster, replicas] { report(admin::init_cluster(cluster.admin_settings(), *replicas)); });
  // Five survive any two failures at once. They are off because they take two thirds more disk and
  // memory, and some capacity. Turn them on if an outage costs more (journal/five-replicas.md).
  add_parsed(command, "--replicas", "3|5", *replicas, parse_replicas,
             "Copies of each key; 5 survive two failures at once (default: 3)");
}

void run_replicas(std::optional<int> replicas, const admin::AdminSettings& settings) {
  const admin::AdminResult result =
      replicas ? admin::set_cluster_replicas(settings, *replicas, progress_line())
               : admin::cluster_status(settings);
  require_done(result);
  print_lines(replicas ? result.message : std::to_string(result.status.replicas));
}

void add_replicas(CLI::App& app, ClusterFlags& cluster) {
  const auto replicas = std::make_shared<std::optional<int>>();
  CLI::App& command = cluster.add_command(
      app, "replicas", "Show how many copies each key has, or change that while serving",
      [&cluster, replicas] { run_replicas(*replicas, cluster.admin_settings()); });
  add_parsed(command, "N", "3|5", *replicas, parse_replicas, "5 survive two failures at once");
}

void add_status(CLI::App& app, ClusterFlags& cluster) {
  const auto json = std::make_shared<bool>(false);
  const auto run = [&cluster, json] {
    const admin::AdminResult result = admin::cluster_status(cluster.admin_settings());
    // What was seen of a cluster that does not serve is what the operator most needs.
    if (!result.status.servers.empty()) {
      print_lines(*json ? result.status.to_json() : result.status.to_text());
    }
    require_done(result);
  };
  // --json is for scripts, and off because people read text. There is no gain to measure, and no
  // journal entry.
  cluster.add_command(app, "status", "Show the servers, the groups and what is amiss", run)
      .add_flag("--json", *json, "Print one JSON object");
}

void add_verify(CLI::App& app, ClusterFlags& cluster) {
  const auto run = [&cluster] {
    const admin::AdminSettings settings = cluster.admin_settings();
    const admin::AdminResult result = admin::verify_cluster(settings, progress_line());
    report(result);
  };
  cluster.add_command(app, "verify", "Check the tree's invariants, and that replicas agree", run);
}

void add_drain(CLI::App& app, ClusterFlags& cluster) {
  const auto request = std::make_shared<admin::DrainRequest>();
  const auto run = [&cluster, request] {
    if (request->addresses.empty() == request->machine.empty()) {
      throw bad_input("Say what to drain: give either ADDR, or --machine NAME.");
    }
    const admin::AdminSettings settings = cluster.admin_settings();
    const admin::AdminResult result = admin::drain_servers(settings, *request, progress_line());
    report(result);
  };
  CLI::App& command =
      cluster.add_command(app, "drain", "Move everything off some servers, or a machine", run);
  add_parsed(command, "ADDR", "", request->addresses, parse_addresses,
             "As status shows it; or several, with commas between");
  add_parsed(command, "--machine", "NAME", request->machine, parse_name,
             "All the servers of this machine, as status shows it");
}

void add_rescue(CLI::App& app, ClusterFlags& cluster) {
  const auto request = std::make_shared<admin::RescueRequest>();
  request->announce = [](const std::string& line) { print_aside("Going ahead. " + line + '\n'); };
  CLI::App& command = cluster.add_command(
      app, "rescue",
      "LAST RESORT: revive groups whose majority is gone or damaged; can lose writes",
      [&cluster, request] { report(admin::rescue_cluster(cluster.admin_settings(), *request)); });
  add_parsed(command, "--lost", "ADDR,...", request->lost, parse_addresses,
             "The servers that are stopped, and whose disks are gone for good");
  // This brings back keys that would otherwise stay unserved; there is no figure for that. It is
  // off because a rescue can lose confirmed writes, and cannot be undone. Turn it on after reading
  // what the trial run says, if the lost disks are gone for good (journal/lost-majority.md).
  command.add_flag("--accept-data-loss", request->accept_data_loss,
                   "Go ahead. Without this, it only says what it would do");
}

void add_reset_time(CLI::App& app, ClusterFlags& cluster) {
  cluster.add_command(app, "reset-time", "After wrong clocks are corrected, go by them again",
                      [&cluster] { report(admin::reset_cluster_time(cluster.admin_settings())); });
}

struct TopologyFlags {
  std::optional<int> relays;
  std::optional<double> gap_ms;
  std::optional<bool> gather_leaders;
  bool automatic = false;
};

bool parse_leaders(std::string_view flag, const std::string& text) {
  const bool is_known = text == "gathered" || text == "spread";
  return require_known(is_known ? std::optional(text == "gathered") : std::nullopt, flag, text,
                       "gathered or spread");
}

void run_topology(const TopologyFlags& flags, const admin::AdminSettings& settings) {
  pb::TopologySetting setting;
  if (flags.relays) setting.set_relays(*flags.relays);
  if (flags.gap_ms) setting.set_gap_us(std::lround(*flags.gap_ms * 1000));
  if (flags.gather_leaders) setting.set_gather_leaders(*flags.gather_leaders);
  const bool fixes_any = setting.ByteSizeLong() != 0;
  if (flags.automatic && fixes_any) {
    throw bad_input(
        "--auto fixes nothing; leave it out, and whatever you do not name is automatic.");
  }
  if (flags.automatic || fixes_any) return report(admin::set_cluster_topology(settings, setting));
  const admin::AdminResult result = admin::cluster_status(settings);
  require_done(result);
  print_lines(result.status.describe_topology());
}

// These flags are for measuring, and for a network that the planner misjudges. They are off because
// the best topology changes with the load (journal/topology.md).
void add_topology(CLI::App& app, ClusterFlags& cluster) {
  const auto flags = std::make_shared<TopologyFlags>();
  CLI::App& command = cluster.add_command(
      app, "topology", "Show how calls reach the homes, or fix parts of that and free the rest",
      [&cluster, flags] { run_topology(*flags, cluster.admin_settings()); });
  add_parsed(command, "--relays", "N", flags->relays, between(0, int{balance::kMaxServers}),
             "Send all calls through this many servers; 0 for none");
  add_parsed(command, "--gap-ms", "MS", flags->gap_ms,
             between(0.0, static_cast<double>(balance::kLongestFixedGap / 1.0ms)),
             "How long a link's packets may wait to fill");
  add_parsed(command, "--leaders", "gathered|spread", flags->gather_leaders, parse_leaders,
             "Whether groups with the same members have one leader");
  command.add_flag("--auto", flags->automatic, "Let the cluster choose everything, as at first");
}

}  // namespace

void add_operator_commands(CLI::App& app, ClusterFlags& cluster) {
  add_init(app, cluster);
  add_status(app, cluster);
  add_verify(app, cluster);
  add_drain(app, cluster);
  add_replicas(app, cluster);
  add_reset_time(app, cluster);
  add_topology(app, cluster);
  add_rescue(app, cluster);
}

}  // namespace roamtree::cli
