// Declares backup and restore.
#include "cli/backup_folder.h"
#include "cli/client_commands.h"
#include "cli/commands.h"
#include "cli/restore.h"

namespace roamtree::cli {
namespace {

// An empty bound is most likely a variable that was not set, and would stand for no bound at all.
std::string parse_bound(std::string_view flag, const std::string& text) {
  if (!text.empty()) return text;
  throw bad_input("{} is empty; give a key, or leave the flag out for no bound.", flag);
}

// The requests' headers say why each flag is off by default.
void add_backup(CLI::App& app, ClusterFlags& cluster) {
  const auto request = std::make_shared<NewBackupRequest>();
  CLI::App& command =
      cluster.add_command(app, "backup", "Copy the rows to a file, as they are at one instant",
                          [&cluster, request] { back_up(cluster.client_options(), *request); });
  add_parsed(command, "PATH", "", request->path, parse_path, "A file, or - for standard output")
      ->required();
  add_range_flags(command, *request, parse_bound);
  CLI::Option* follow =
      command.add_flag("--follow", request->follow,
                       "PATH is a folder. Add an instant to it every few seconds, until stopped");
  const auto parse_hours = [](std::string_view flag, std::string_view text) {
    return std::chrono::duration_cast<Duration>(parse_number(flag, text, 0.0, 1e6) * 1h);
  };
  add_parsed(command, "--keep-hours", "N", request->keep, parse_hours,
             "Remove the files that only older instants need (default: keep all)")
      ->needs(follow);
  command
      .add_flag("--plain-scan", request->plain_scan,
                "Copy each row as it is when read, which needs only the groups of the range")
      ->excludes(follow);
}

void add_restore(CLI::App& app, ClusterFlags& cluster) {
  const auto request = std::make_shared<RestoreRequest>();
  const auto run = [&cluster, request] {
    if (request->dry_run && !cluster.is_named()) return check_backup(*request);
    Client client(cluster.client_options());
    restore(client, *request);
  };
  CLI::App& command = cluster.add_command(
      app, "restore", "Check a backup, then store its rows in a range that holds no key", run);
  add_parsed(command, "PATH", "", request->path, parse_path,
             "A file, a folder, or - for standard input")
      ->required();
  add_range_flags(command, *request, parse_bound);
  CLI::Option* at = add_parsed(
      command, "--at", "TIME", request->at_ms, parse_time,
      "Take the latest instant up to this, as in 2027-01-08T19:45:00Z or seconds since 1970");
  CLI::Option* replace =
      command.add_flag("--replace", request->replace,
                       "Overwrite and erase the range's keys, to make it exactly the backup's");
  CLI::Option* only_absent =
      command
          .add_flag("--only-absent", request->only_absent,
                    "Keep the range's keys, and add the others, also those erased since the backup")
          ->excludes(replace);
  CLI::Option* dry_run =
      command.add_flag("--dry-run", request->dry_run,
                       "Check the files, and print what would change if a cluster is named");
  CLI::Option* new_standby =
      command
          .add_flag("--new-standby", request->new_standby,
                    "Make the cluster a standby again, even if it has taken over, and exit")
          ->needs(replace)
          ->excludes(at, dry_run);
  command
      .add_flag("--follow", request->follow,
                "Keep a standby up to date from a folder. Run again without this to take over")
      ->excludes(at, only_absent, dry_run, new_standby);
}

}  // namespace

void add_backup_commands(CLI::App& app, ClusterFlags& cluster) {
  add_backup(app, cluster);
  add_restore(app, cluster);
}

}  // namespace roamtree::cli
