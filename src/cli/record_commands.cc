// The commands that work on records, through the client library.
#include <memory>

#include "cli/backup.h"
#include "cli/client_commands.h"
#include "cli/commands.h"
#include "cli/load.h"
#include "cli/records.h"
#include "cli/restore.h"

namespace roamtree::cli {
namespace {

void add_write_flags(CLI::App* inserting, CLI::App* putting, CLI::App* deleting,
                     RecordRequest& request) {
  for (CLI::App* command : {inserting, putting}) {
    add_parsed(*command, "VALUE", "", request.value, verbatim, "0 to 16,384 bytes")->required();
    add_parsed(*command, "--ttl", "SECONDS", request.ttl, parse_ttl,
               "Erase the key after so long (default: keep it, also if it had a time to live)");
  }
  for (CLI::App* command : {putting, deleting}) {
    add_parsed(*command, "--if-value", "V", request.if_value, verbatim,
               "Only if the key holds exactly this");
  }
  for (CLI::App* command : {inserting, putting, deleting}) {
    add_request_id_flag(*command, request.request_id);
  }
}

void add_key_commands(CLI::App& app, ClusterFlags& cluster) {
  const auto request = std::make_shared<RecordRequest>();
  const auto add = [&](CLI::App& parent, const char* name, const char* help, auto action) {
    CLI::App& command = add_client_command(parent, cluster, name, help, request, action);
    add_key_operand(command, *request);
    cluster.add_policy_to(command);
    return &command;
  };

  add(app, "get", "Print a key's value", get);
  add(app, "ttl", "Print the seconds until a key expires, or never", show_ttl);
  CLI::App* inserting =
      add(app, "insert", "Store a value if the key is absent; else print its holder's", insert);
  CLI::App* putting = add(app, "put", "Store a value", put);
  CLI::App* deleting = add(app, "delete", "Remove a key", erase);
  add_write_flags(inserting, putting, deleting, *request);

  CLI::App& explain = *app.add_subcommand("explain", "Show an operation's path through the tree");
  cluster.add_to(*explain.require_subcommand(1));
  add(explain, "get", "Look a key up, and show each node on the way", explain_get);
}

void add_scan_commands(CLI::App& app, ClusterFlags& cluster) {
  const auto request = std::make_shared<ScanRequest>();
  const auto add = [&](const char* name, const char* help, auto action) -> CLI::App& {
    CLI::App& command = add_client_command(app, cluster, name, help, request, action);
    add_range_flags(command, *request);
    cluster.add_policy_to(command);
    return command;
  };

  CLI::App& scanning = add("scan", "Print rows in order, as KEY<tab>VALUE", scan);
  add_parsed(scanning, "--limit", "N", request->limit, between<uint64_t>(0, UINT64_MAX),
             "Stop after so many rows");
  // Off by default; see ScanOptions::reverse.
  scanning.add_flag("--reverse", request->reverse, "The same range, greatest key first");
  add("dump", "Print every row and its expiry time, in the form that load reads", dump);
}

void add_load(CLI::App& app, ClusterFlags& cluster) {
  const auto file = std::make_shared<std::string>();
  CLI::App& command =
      add_client_command(app, cluster, "load", "Store a file of KEY<tab>VALUE lines", file, load);
  add_parsed(command, "FILE", "", *file, parse_path,
             "With \\xNN for other bytes, and perhaps <tab>expires=MILLISECONDS since 1970; - is "
             "standard input")
      ->required();
}

void add_backup_flags(CLI::App& command, BackupRequest& request, const char* file_help) {
  add_parsed(command, "FILE", "", request.path, parse_path, file_help)->required();
  add_range_flags(command, request);
}

void add_backup_commands(CLI::App& app, ClusterFlags& cluster) {
  const auto backing_up = std::make_shared<BackupRequest>();
  add_backup_flags(
      add_client_command(app, cluster, "backup",
                         "Copy rows and their expiry times to a file; not a point in time",
                         backing_up, backup),
      *backing_up, "- is standard output");

  const auto request = std::make_shared<RestoreRequest>();
  CLI::App& command = add_client_command(
      app, cluster, "restore", "Check a backup, then store its rows in a range that holds no key",
      request, restore);
  add_backup_flags(command, *request, "- is standard input");
  // restore.h says why these are off by default.
  CLI::Option* replace =
      command.add_flag("--replace", request->replace,
                       "Overwrite and erase the range's keys, to make it exactly the backup's");
  command
      .add_flag("--only-absent", request->only_absent,
                "Keep the range's keys, and add the others, also those erased since the backup")
      ->excludes(replace);
  command.add_flag("--dry-run", request->dry_run, "Check the file, and print what would change");
}

}  // namespace

void add_record_commands(CLI::App& app, ClusterFlags& cluster) {
  add_key_commands(app, cluster);
  add_scan_commands(app, cluster);
  add_load(app, cluster);
  add_backup_commands(app, cluster);
}

}  // namespace roamtree::cli
