#include "gateway/commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "gateway/handlers.h"
#include "gateway/missing_commands.h"

namespace roamtree::gateway {
namespace {

using enum Command::Access;
using enum Command::Keys;

// The commonest come first.
constexpr auto kCommands = std::to_array<Command>({
    {"get", 2, kRead, kFirst, get, "A key's value"},
    {"set", -3, kWrite, kFirst, set, "Store a value, with NX, XX or IFEQ, EX or PX, and GET"},
    {"del", -2, kWrite, kAll, del, "Remove keys, each by itself"},
    {"delifeq", 3, kWrite, kFirst, delifeq, "Remove a key only if it holds this value"},
    {"rt.range", -4, kRead, kNone, range, "Keys and values in order: from to limit [REV]"},
    {"rt.once", -4, kWrite, kThird, once, "A write that is safe to repeat: id command key ..."},
    {"mget", -2, kRead, kAll, mget, "Several keys' values, each read by itself"},
    {"exists", -2, kRead, kAll, exists, "How many of the keys exist, each read by itself"},
    {"scan", -2, kRead, kNone, scan, "Keys in order, a page at a time"},
    {"ttl", 2, kRead, kFirst, ttl, "The seconds until a key expires"},
    {"pttl", 2, kRead, kFirst, pttl, "The milliseconds until a key expires"},
    {"type", 2, kRead, kFirst, type, "string, or none"},
    {"strlen", 2, kRead, kFirst, length, "The length of a key's value"},
    {"setnx", 3, kWrite, kFirst, setnx, "Store a value only if the key is absent"},
    {"setex", 4, kWrite, kFirst, setex, "Store a value for so many seconds"},
    {"psetex", 4, kWrite, kFirst, psetex, "Store a value for so many milliseconds"},
    {"getset", 3, kWrite, kFirst, getset, "Store a value, and return the one before"},
    {"getdel", 2, kWrite, kFirst, getdel, "Remove a key, and return its value"},
    {"unlink", -2, kWrite, kAll, del, "The same as DEL"},
    {"rt.atomic", -3, kWrite, kNone, atomic, "Run steps on any keys at one instant, or none"},
    {"rt.claim", -7, kWrite, kNone, claim, "Insert adjacent keys: count value SPAN prefix 01 20"},
    {"rt.take", -3, kWrite, kNone, take, "Remove and return the first rows: from to [limit]"},
    {"rt.delrange", 3, kWrite, kNone, delete_range, "Remove the keys of a range: from to"},
    {"rt.count", 3, kRead, kNone, count_range, "The number of keys in a range: from to"},
    {"rt.watch", -3, kRead, kNone, watch_range, "The changes to a range: from to [RESUME token]"},
    {"rt.prepare", 4, kWrite, kNone, prepare, "Spread a range before its traffic: from to seconds"},
    {"rt.id", 1, kConnection, kNone, new_id, "A new request ID for RT.ONCE"},
    {"rt.overlap", -1, kConnection, kNone, overlap, "Which commands run together: none|reads|all"},
    {"ping", -1, kConnection, kNone, ping, "Whether the gateway reaches its cluster"},
    {"echo", 2, kConnection, kNone, echo, "The argument"},
    {"select", 2, kConnection, kNone, select, "Only database 0"},
    {"client", -2, kConnection, kNone, client, "ID, GETNAME, SETNAME or SETINFO"},
    {"hello", -1, kBeforeAuth, kNone, hello, "Choose the protocol, and authenticate"},
    {"auth", -2, kBeforeAuth, kNone, auth, "Give the password"},
    {"quit", -1, kBeforeAuth, kNone, quit, "Close the connection"},
    {"info", -1, kConnection, kNone, info, "About this gateway"},
    {"config", -2, kConnection, kNone, config, "Only GET"},
    {"command", -1, kConnection, kNone, describe_commands, "The commands that there are"},
});

// A web page can make a browser post to loopback, and the lines of its body would be commands.
void reject_browsers(std::string_view name, Context& context) {
  if (!is_word(name, "post") && !is_word(name, "host:")) return;
  context.closing = true;
  throw Rejection("ERR This port speaks the Redis protocol, and not HTTP.");
}

// A PHP program may give its connection any name, so only these show that it is not phpredis's.
bool is_another_library(std::string_view name) {
  constexpr auto kLibraries = std::to_array<std::string_view>(
      {"go-redis", "ioredis", "jedis", "Lettuce", "node-redis", "redis-py"});
  return std::ranges::any_of(kLibraries, [&](auto library) { return name.starts_with(library); });
}

// phpredis does not name itself, but it speaks only RESP2, and spells its commands in capitals.
bool might_be_phpredis(std::string_view name, const Context& context) {
  return context.protocol == Protocol::kResp2 && std::ranges::none_of(name, absl::ascii_islower) &&
         !is_another_library(context.library) && !context.has_asked_for_docs;
}

// At an error in reply to one of these, phpredis does not throw. Its mget() and keys() return
// `false`, which reads as absent keys, and its exec() `false` or an empty list. A scan ends as if
// it were complete, and the error's text is taken for the next command's reply.
bool might_mislead_phpredis(std::string_view name, const Context& context) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"MGET", "KEYS", "SCAN", "HSCAN", "SSCAN", "ZSCAN"});
  if (!might_be_phpredis(name, context)) return false;
  if (context.transaction) return name == "EXEC" && !context.transaction->has_had_error;
  return std::ranges::count(kNames, name) > 0 ||
         (find_command(name) == nullptr && is_among(name, kMissingWithSilentErrors));
}

// For one of those commands.
bool has_the_form_of_phpredis(const Words& words) {
  if (words.front() == "MGET") return words.size() > 1;
  if (words.front() == "KEYS") return words.size() == 2;
  if (!words.front().ends_with("SCAN")) return true;
  const size_t options = words.front() == "SCAN" ? 2 : 3;
  if (words.size() < options || (words.size() - options) % 2 != 0) return false;
  for (size_t option = options; option < words.size(); option += 2) {
    if (words[option] == "COUNT" && words[option + 1] == "0") return false;
  }
  int64_t signed_cursor = 0;
  uint64_t unsigned_cursor = 0;
  return absl::SimpleAtoi(words[options - 1], &signed_cursor) ||
         absl::SimpleAtoi(words[options - 1], &unsigned_cursor);
}

// A transaction fails at its EXEC, since that is where every client expects a failure. Some stop
// reading at an earlier error, and take the rest of the replies for those of later commands. No
// refusal has the code ERR, which phpredis turns into the same `false` as a seat that is taken.
//
// Returns nothing for a command that is no part of a transaction.
std::optional<Job> plan_transaction(std::string_view name, Context& context) {
  constexpr auto kRefusal =
      "EXECABORT roamtree has no transactions, and runs nothing after MULTI: use a pipeline "
      "without it";
  std::optional<Transaction>& transaction = context.transaction;
  if (is_word(name, "exec") || is_word(name, "discard")) {
    const bool was_open = std::exchange(transaction, std::nullopt).has_value();
    if (is_word(name, "exec")) throw Rejection(kRefusal);
    // phpredis's destructor may send one, and any other code would be a fatal error there.
    if (!was_open) throw Rejection("ERR DISCARD without MULTI");
    return Job{.reply = reply::ok()};
  }
  if (is_word(name, "multi")) {
    if (transaction) throw Rejection(kRefusal);
    transaction = {.is_pipelined = context.has_input_behind};
    return Job{.reply = reply::ok()};
  }
  if (!transaction || is_among(name, " quit reset ")) return std::nullopt;
  // An earlier error spares a client that might be phpredis the loss of its connection at EXEC.
  // Those that send a transaction all at once read all of its replies.
  if (transaction->is_pipelined && might_be_phpredis(name, context)) {
    transaction->has_had_error = true;
    throw Rejection(kRefusal);
  }
  transaction->commands++;
  return Job{.reply = reply::status("QUEUED")};
}

// The servers would refuse each key by itself, and so leave a command half done.
void check_prefixes(const Job& job, const Prefixes* prefixes) {
  if (prefixes == nullptr || !job.is_write()) return;
  for (const Call& call : job.calls) {
    if (call.operation || call.is_for_impossible_row()) continue;
    if (contains_key(prefixes->writable(), call.key)) continue;
    throw Rejection("NOPERM " + prefixes->explain_refusal("write '" + escape(call.key) + "'"));
  }
}

// phpredis releases a session's lock by a script. If that fails, later requests report their
// sessions as saved, and store nothing. It does throw at this refusal.
void check_session_lock(std::string_view name, const Job& job, const Context& context) {
  if (name != "SET" || !might_be_phpredis(name, context)) return;
  const Call& call = job.calls.front();
  if (call.kind != Call::Kind::kInsert || !call.key.ends_with("_LOCK")) return;
  // Its value is the host's name, a bar, and the process's ID.
  const size_t bar = call.value.rfind('|');
  uint32_t process = 0;
  if (bar == std::string::npos || !absl::SimpleAtoi(call.value.substr(bar + 1), &process)) return;
  throw unsupported(
      "PHP could never release this session's lock, since roamtree runs no scripts; turn "
      "redis.session.locking_enabled off.");
}

void check_access(const Command& command, const Context& context) {
  if (context.wants_other_database && (command.access == kRead || command.access == kWrite)) {
    throw unsupported(
        "roamtree has only database 0, and this connection has asked for another; "
        "use database 0, and keep keys apart by a prefix.");
  }
  if (command.access != kWrite) return;
  if (context.read_only) throw Rejection("NOPERM This connection's certificate is read-only.");
  if (context.shared_state.settings.has_read_only_credentials) {
    throw Rejection("NOPERM This gateway's credentials are read-only.");
  }
}

// A client that has asked for another database must keep its connection, since its next would be in
// database 0. So it gets the error in place of each element of a reply, where phpredis does throw.
Job refuse_unmistakably(std::string_view name, size_t elements, const std::string& error,
                        const Context& context) {
  if (!context.wants_other_database || !context.authenticated) {
    return {.reply = error, .fails_by_closing = true};
  }
  elements = std::clamp<size_t>(elements, 1, kMaxRows);
  std::string reply = name.ends_with("SCAN") ? reply::array(2) + reply::bulk("0") : "";
  reply += reply::array(elements);
  for (; elements > 0; elements--) reply += error;
  return {.reply = std::move(reply)};
}

// How many elements the client expects. Where any number will do, some need pairs.
size_t elements_of_reply(const Words& words, const Context& context) {
  if (context.transaction) return context.transaction->commands;
  if (words.front() == "HMGET" && words.size() > 2) return words.size() - 2;
  return words.front() == "MGET" ? words.size() - 1 : 2;
}

}  // namespace

std::span<const Command> all_commands() { return kCommands; }

const Command* find_command(std::string_view name) {
  const auto* found = std::ranges::find_if(
      kCommands, [&](const Command& command) { return is_word(name, command.name); });
  return found == kCommands.end() ? nullptr : found;
}

bool may_log_in(const Words& words) {
  return is_word(words.front(), "auth") || (is_word(words.front(), "hello") && words.size() > 2);
}

Job plan_next_command(Arguments& arguments, Context& context) {
  const int words = static_cast<int>(arguments.left());
  const std::string name = arguments.take();
  const Command* command = find_command(name);
  if (command == nullptr) reject_browsers(name, context);
  // Clients carry on after a SELECT that is refused, whatever the reason. Only one that runs can
  // bring them back to database 0.
  if (command != nullptr && command->name == "select") {
    context.wants_other_database |= arguments.peek() != "0";
  }
  if (!context.authenticated && (command == nullptr || command->access != kBeforeAuth)) {
    throw Rejection("NOAUTH Authentication required.");
  }
  if (std::optional<Job> job = plan_transaction(name, context)) return *std::move(job);
  if (command == nullptr) throw unknown_command(name);
  if (command->arity < 0 ? words < -command->arity : words != command->arity) {
    throw Rejection(fmt::format("ERR wrong number of arguments for '{}' command", command->name));
  }
  check_access(*command, context);
  Job job = command->plan(arguments, context);
  check_session_lock(name, job, context);
  check_prefixes(job, context.shared_state.settings.prefixes.get());
  return job;
}

Job plan_for_fault(const RequestReader& reader, const Context& context) {
  const bool is_beyond_limits = reader.is_beyond_limits();
  // A transaction fails only at its EXEC.
  if (is_beyond_limits && context.transaction) return {.reply = reply::status("QUEUED")};
  const std::string error = reply::error(fmt::format(
      "{} Protocol error: {}", is_beyond_limits ? "UNSUPPORTED" : "ERR", reader.fault()));
  if (!is_beyond_limits || !might_mislead_phpredis(reader.name(), context)) return {.reply = error};
  return refuse_unmistakably(reader.name(), 1, error, context);
}

Job plan(Words words, Context& context) {
  const bool fails_by_closing =
      might_mislead_phpredis(words.front(), context) && has_the_form_of_phpredis(words);
  const std::string name = fails_by_closing ? words.front() : "";
  const size_t elements = elements_of_reply(words, context);
  Arguments arguments(std::move(words));
  try {
    Job job = plan_next_command(arguments, context);
    job.fails_by_closing = fails_by_closing;
    if (job.calls.empty()) return job;
    job.runs_alone =
        context.overlap == Overlap::kNone || (context.overlap == Overlap::kReads && job.is_write());
    return job;
  } catch (const Rejection& rejection) {
    const std::string error = reply::error(rejection.what());
    return fails_by_closing ? refuse_unmistakably(name, elements, error, context)
                            : Job{.reply = error};
  }
}

}  // namespace roamtree::gateway
