// The table of commands that the gateway knows, and the state that they act on. Planning a command
// turns its words into a job (job.h); handlers.h has the function that plans each. docs/gateway.md
// describes the commands for users.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "gateway/arguments.h"
#include "gateway/cursors.h"
#include "gateway/job.h"
#include "gateway/multi.h"
#include "gateway/resp.h"
#include "gateway/script_cache.h"
#include "gateway/settings.h"
#include "gateway/view.h"

namespace roamtree::gateway {

// The totals that INFO reports.
struct Counters {
  uint64_t connected = 0;
  uint64_t connections = 0;
  uint64_t connections_rejected = 0;
  uint64_t commands = 0;
  uint64_t calls_refused = 0;
  uint64_t calls_unknown = 0;
};

// The state that all connections share. It belongs to the gateway's thread.
struct SharedState {
  SharedState(Settings chosen, Random random)
      : settings(std::move(chosen)), cursors(settings.cursors, random) {}

  const Settings settings;
  Cursors cursors;
  ScriptCache scripts;
  RowBudget rows{.limit = settings.max_rows_in_flight};
  Counters counters;
};

// The state of one connection, which is what a command knows besides its arguments. A command
// changes it as soon as the command is read, so that the change applies to exactly the commands
// that were sent after it.
struct Context {
  SharedState& shared_state;
  uint64_t id = 0;
  Protocol protocol = Protocol::kResp2;
  Overlap overlap = shared_state.settings.overlap;
  std::string name;
  // The client's library, if it has named itself with CLIENT SETINFO.
  std::string library;
  // redis-cli does not name itself, but it begins with COMMAND DOCS.
  bool has_asked_for_docs = false;

  bool authenticated = shared_state.settings.password.empty();
  int wrong_passwords = 0;
  // Set if the role in the client's certificate does not allow writes.
  bool read_only = false;
  // The last SELECT did not ask for database 0, so no command on keys is meant for that one.
  bool wants_other_database = false;
  Multi multi;
  // Whether the client sent more without waiting for this command's reply.
  bool has_input_behind = false;
  // Nothing after this command is read.
  bool closing = false;
};

struct Command {
  enum class Access { kBeforeAuth, kConnection, kRead, kWrite };
  enum class Keys { kNone, kFirst, kAll, kPairs, kThird };

  std::string_view name;
  // The number of words, name included, as COMMAND reports it. An arity of -n means at least n.
  int arity = 0;
  Access access = Access::kConnection;
  Keys keys = Keys::kNone;
  // Throws a Rejection for a command that cannot be run.
  Job (*plan)(Arguments& arguments, Context& context) = nullptr;
  std::string_view summary;
};

std::span<const Command> all_commands();
// Ignores case. Returns null if there is no such command.
const Command* find_command(std::string_view name);

// Whether planning these words might compare a password.
bool may_log_in(const Words& words);

// Roughly the memory that the job of these words takes.
size_t bytes_of(const Words& words);

// Returns the job that the words ask for. If the words are at fault, the job is an error reply.
Job plan(Words words, Context& context);
// Returns the job that reports the reader's fault.
Job plan_for_fault(const RequestReader& reader, Context& context);
// Like `plan`, for a command that is nested in another. Throws a Rejection instead of returning an
// error reply.
Job plan_next_command(Arguments& arguments, Context& context);

// Runs a script's command on the view, and returns its reply in RESP2. Throws a Rejection if the
// command fails, is not one on named keys, or would write though `may_write` is false.
std::string run_on(View& view, Words words, bool may_write, SharedState& shared_state);
// Whether the connection's rights, and the gateway's own, let it write.
bool may_write(const Context& context);

}  // namespace roamtree::gateway
