// The command that prints the changes to a range as they happen.
#include <absl/strings/str_cat.h>

#include "base/keys.h"
#include "cli/client_commands.h"
#include "cli/commands.h"
#include "cli/records.h"
#include "cli/terminal.h"

namespace roamtree::cli {
namespace {

struct WatchRequest {
  std::string from;
  std::string to;
  std::optional<std::string> resume;
  bool with_rows = false;
  bool escaped = false;
};

void append_line(std::string& text, const KeyChange& change) {
  const std::string key = escape(change.key);
  switch (change.kind) {
    case KeyChange::Kind::kPut:
      return absl::StrAppend(&text, "put\t", key, "\t", escape(change.value), "\n");
    case KeyChange::Kind::kErase:
      return absl::StrAppend(&text, "delete\t", key, "\n");
    case KeyChange::Kind::kExpire:
      return absl::StrAppend(&text, "expire\t", key, "\n");
    case KeyChange::Kind::kEraseRange:
      return absl::StrAppend(&text, "delete-range\t", key, "\t", escape(change.to), "\n");
  }
}

Failure failure_of(const Result& result, bool is_resuming) {
  if (result.outcome != Outcome::kNo) return {result.outcome, result.message};
  if (is_resuming) return {Outcome::kNo, "The token is too old; begin again with --with-rows."};
  return {Outcome::kRefused,
          "The watch has fallen behind, and would miss changes; begin again with --with-rows."};
}

void watch(Client& client, const WatchRequest& request) {
  // To the library that means a new watch, but here it is most likely a variable that was not set.
  if (request.resume == "")
    throw bad_input("--resume is empty; give a token that a watch printed.");
  WatchOptions options{.from = bytes_of(request.from, request.escaped),
                       .to = bytes_of(request.to, request.escaped),
                       .resume = request.resume.value_or(""),
                       .with_rows = request.with_rows};
  for (bool is_resuming = request.resume.has_value();;) {
    Watched watched = client.watch(options);
    if (!watched.result.ok()) throw failure_of(watched.result, is_resuming);
    is_resuming &= watched.token == options.resume;
    std::string text;
    for (const KeyChange& change : watched.changes) append_line(text, change);
    if (watched.in_force) absl::StrAppend(&text, "resume\t", watched.token, "\n");
    print(text);
    flush_output();
    options.resume = std::move(watched.token);
  }
}

}  // namespace

void add_watch_command(CLI::App& app, ClusterFlags& cluster) {
  const auto request = std::make_shared<WatchRequest>();
  CLI::App& command = add_client_command(
      app, cluster, "watch", "Print every change to a range, until it is stopped", request, watch);
  add_range_flags(command, *request);
  CLI::Option* resume = add_parsed(command, "--resume", "TOKEN", request->resume, verbatim,
                                   "Go on after a token that a watch printed in the last minute");
  // Off by default; see WatchOptions::with_rows.
  command.add_flag("--with-rows", request->with_rows, "Begin with the present rows, as puts")
      ->excludes(resume);
}

}  // namespace roamtree::cli
