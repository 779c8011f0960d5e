// The commands that work on records, through the client library.
#include <memory>

#include "cli/backup.h"
#include "cli/client_commands.h"
#include "cli/commands.h"
#include "cli/load.h"
#include "cli/records.h"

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
  CLI::App& dumping =
      add("dump", "Print every row and its expiry time, in the form that load reads", dump);
  // It is off because it first copies the rows to TMPDIR. Turn it on for an export whose books must
  // balance (journal/backups-of-one-instant.md).
  const CLI::Option* at_one_instant =
      dumping.add_flag("--at-one-instant")
          ->description("As a backup would hold them. It needs room in $TMPDIR");
  dumping.callback([&cluster, request, at_one_instant] {
    if (at_one_instant->as<bool>()) {
      const BackupRequest keys{
          .from = request->from, .to = request->to, .escaped = request->escaped};
      return dump_one_instant(cluster.client_options(), keys.range());
    }
    Client client(cluster.client_options());
    dump(client, *request);
  });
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

}  // namespace

void add_record_commands(CLI::App& app, ClusterFlags& cluster) {
  add_key_commands(app, cluster);
  add_scan_commands(app, cluster);
  add_load(app, cluster);
  add_backup_commands(app, cluster);
}

}  // namespace roamtree::cli
