// The operator's commands. Each runs one task of admin/admin.h, and prints what came of it.
#include <memory>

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
  cluster.add_command(app, "init", "Create a cluster from new servers",
                      [&cluster] { report(admin::init_cluster(cluster.admin_settings())); });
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
  const auto address = std::make_shared<std::string>();
  const auto run = [&cluster, address] {
    const admin::AdminSettings settings = cluster.admin_settings();
    const admin::AdminResult result = admin::drain_server(settings, *address, progress_line());
    report(result);
  };
  CLI::App& command = cluster.add_command(app, "drain", "Move everything off a server", run);
  add_parsed(command, "ADDR", "", *address, parse_address, "As status shows it")->required();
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

}  // namespace

void add_operator_commands(CLI::App& app, ClusterFlags& cluster) {
  add_init(app, cluster);
  add_status(app, cluster);
  add_verify(app, cluster);
  add_drain(app, cluster);
  add_reset_time(app, cluster);
  add_rescue(app, cluster);
}

}  // namespace roamtree::cli
