#include "gateway/commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "gateway/handlers.h"
#include "gateway/missing_commands.h"
#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

using enum Command::Access;
using enum Command::Keys;

// The commonest come first.
constexpr auto kCommands = std::to_array<Command>({
    {"get", 2, kRead, kFirst, get, "A key's value"},
    {"set", -3, kWrite, kFirst, set, "Store a value, perhaps on a condition or for a time"},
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
    {"incr", 2, kWrite, kFirst, incr, "Add one to a number"},
    {"incrby", 3, kWrite, kFirst, incrby, "Add to a number"},
    {"decr", 2, kWrite, kFirst, decr, "Subtract one from a number"},
    {"decrby", 3, kWrite, kFirst, decrby, "Subtract from a number"},
    {"incrbyfloat", 3, kWrite, kFirst, incrbyfloat, "Add to a number that may have a fraction"},
    {"expire", -3, kWrite, kFirst, expire, "Have a key expire after so many seconds"},
    {"pexpire", -3, kWrite, kFirst, pexpire, "Have a key expire after so many milliseconds"},
    {"expireat", -3, kWrite, kFirst, expireat, "Have a key expire at a time in seconds"},
    {"pexpireat", -3, kWrite, kFirst, pexpireat, "Have a key expire at a time in milliseconds"},
    {"expiretime", 2, kRead, kFirst, expiretime, "When a key expires, in seconds"},
    {"pexpiretime", 2, kRead, kFirst, pexpiretime, "When a key expires, in milliseconds"},
    {"persist", 2, kWrite, kFirst, persist, "Make a key permanent"},
    {"getex", -2, kWrite, kFirst, getex, "Return a key's value, and change when it expires"},
    {"mset", -3, kWrite, kPairs, mset, "Store several values at one instant"},
    {"msetnx", -3, kWrite, kPairs, msetnx, "The same, only if all the keys are absent"},
    {"multi", 1, kConnection, kNone, multi, "Begin to queue a transaction"},
    {"exec", 1, kConnection, kNone, exec, "Run the queued commands at one instant"},
    {"discard", 1, kConnection, kNone, discard, "Forget the queued commands"},
    {"watch", -2, kRead, kAll, watch, "Let EXEC run only if these keys have not changed"},
    {"unwatch", 1, kConnection, kNone, unwatch, "Forget the watched keys"},
    {"append", 3, kWrite, kFirst, append_to, "Add to the end of a value"},
    {"eval", -3, kRead, kNone, eval, "Run a Lua script on the keys that it declares"},
    {"evalsha", -3, kRead, kNone, evalsha, "Run a script that this gateway has been sent"},
    {"eval_ro", -3, kRead, kNone, eval_read_only, "EVAL of a script that may only read"},
    {"evalsha_ro", -3, kRead, kNone, evalsha_read_only, "EVALSHA of a script that may only read"},
    {"script", -2, kConnection, kNone, script, "LOAD, EXISTS or FLUSH"},
    {"rt.atomic", -3, kWrite, kNone, atomic, "Run steps on any keys at one instant, or none"},
    {"rt.claim", -7, kWrite, kNone, claim, "Insert adjacent keys: count value SPAN prefix 01 20"},
    {"rt.take", -3, kWrite, kNone, take, "Remove and return the first rows: from to [limit]"},
    {"rt.delrange", 3, kWrite, kNone, delete_range, "Remove the keys of a range: from to"},
    {"rt.count", 3, kRead, kNone, count_range, "The number of keys in a range: from to"},
    {"rt.watch", -3, kRead, kNone, watch_range, "The changes to a range: from to [RESUME token]"},
    {"rt.prepare", 4, kWrite, kNone, prepare, "Spread a range before its traffic: from to seconds"},
    {"rt.preparespans", -6, kWrite, kNone, prepare_spans, "The same: seconds SPAN prefix 01 20"},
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
  if (context.multi.is_open()) return name == "EXEC" && !context.multi.has_reported_error();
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

// The servers would refuse each key by itself, and so leave a command half done.
void check_prefixes(const Job& job, const Prefixes* prefixes) {
  if (!job.is_write()) return;
  for (const Call& call : job.calls) {
    if (!call.operation && !call.is_for_impossible_row()) check_writable(call.key, prefixes);
  }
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
  if (context.multi.is_open()) return context.multi.commands();
  if (words.front() == "HMGET" && words.size() > 2) return words.size() - 2;
  return words.front() == "MGET" ? words.size() - 1 : 2;
}

// Takes the command's name. Throws a Rejection unless the connection may send such a command.
const Command& take_command(Arguments& arguments, Context& context) {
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
  if (command == nullptr) throw unknown_command(name);
  if (command->arity < 0 ? words < -command->arity : words != command->arity) {
    throw Rejection(fmt::format("ERR wrong number of arguments for '{}' command", command->name));
  }
  check_access(*command, context);
  return *command;
}

// Whether Redis would also give an error. Otherwise it is roamtree that will not run the command.
bool is_as_in_redis(std::string_view error) {
  return !error.starts_with("UNSUPPORTED") && !error.starts_with("NOPERM");
}

// As in Redis, a command with bad arguments is queued, and fails alone when the others run.
Job plan_for_queue(Arguments& arguments, Context& context) {
  const Command& command = take_command(arguments, context);
  if (is_among(command.name, " hello auth select client rt.overlap ")) {
    throw unsupported("A command that changes the connection cannot be part of a transaction.");
  }
  try {
    return command.plan(arguments, context);
  } catch (const Rejection& rejection) {
    if (!is_as_in_redis(rejection.what())) throw;
    return {.reply = reply::error(rejection.what())};
  }
}

// What only roamtree refuses fails at EXEC, since that is where every client expects a failure.
// Some stop reading at an earlier error, and take the rest of the replies for those of later
// commands. But one that sends a transaction all at once reads all of its replies. If it might be
// phpredis, an earlier error spares it the loss of its connection at EXEC.
Job plan_in_transaction(Words words, Context& context) {
  const size_t bytes = bytes_of(words);
  const bool takes_errors = context.multi.is_pipelined() && might_be_phpredis(words[0], context);
  Arguments arguments(std::move(words));
  try {
    context.multi.queue(plan_for_queue(arguments, context), bytes);
  } catch (const Rejection& rejection) {
    const bool is_reported = takes_errors || is_as_in_redis(rejection.what());
    context.multi.spoil(rejection.what(), is_reported);
    if (is_reported) return {.reply = reply::error(rejection.what())};
  }
  return {.reply = reply::status("QUEUED")};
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

size_t bytes_of(const Words& words) {
  size_t bytes = 0;
  for (const std::string& word : words) bytes += word.size() + sizeof(Call);
  return bytes;
}

bool may_write(const Context& context) {
  return !context.read_only && !context.shared_state.settings.has_read_only_credentials;
}

Job plan_next_command(Arguments& arguments, Context& context) {
  Job job = take_command(arguments, context).plan(arguments, context);
  check_prefixes(job, context.shared_state.settings.prefixes.get());
  return job;
}

std::string run_on(View& view, Words words, bool may_write, SharedState& shared_state) {
  Context context{.shared_state = shared_state, .authenticated = true};
  Arguments arguments(std::move(words));
  const Command& command = take_command(arguments, context);
  if (command.access == kWrite && !may_write) throw Rejection("NOPERM This script may only read.");
  const bool names_keys = command.keys != kNone && command.plan != watch && command.plan != once;
  if (!names_keys && !is_among(command.name, " ping echo select ")) {
    throw unsupported(fmt::format("A script cannot call '{}' in roamtree.", command.name));
  }
  std::string reply = run_on(view, command.plan(arguments, context));
  // An error is a minus sign, its text, and the two bytes that end a line.
  if (reply.starts_with('-')) throw Rejection(reply.substr(1, reply.size() - 3));
  return reply;
}

Job plan_for_fault(const RequestReader& reader, Context& context) {
  const bool is_beyond_limits = reader.is_beyond_limits();
  if (is_beyond_limits && context.multi.is_open()) {
    context.multi.spoil(reader.fault(), /*is_reported=*/false);
    return {.reply = reply::status("QUEUED")};
  }
  const std::string error = reply::error(fmt::format(
      "{} Protocol error: {}", is_beyond_limits ? "UNSUPPORTED" : "ERR", reader.fault()));
  if (!is_beyond_limits || !might_mislead_phpredis(reader.name(), context)) return {.reply = error};
  return refuse_unmistakably(reader.name(), 1, error, context);
}

Job plan(Words words, Context& context) {
  if (context.multi.is_open() &&
      !is_among(words.front(), " multi exec discard watch quit reset ")) {
    return plan_in_transaction(std::move(words), context);
  }
  const bool fails_by_closing =
      might_mislead_phpredis(words.front(), context) && has_the_form_of_phpredis(words);
  const std::string name = fails_by_closing ? words.front() : "";
  const size_t elements = elements_of_reply(words, context);
  Arguments arguments(std::move(words));
  try {
    Job job = plan_next_command(arguments, context);
    job.fails_by_closing = fails_by_closing;
    if (job.calls.empty()) return job;
    job.runs_alone |=
        context.overlap == Overlap::kNone || (context.overlap == Overlap::kReads && job.is_write());
    job.may_join =
        job.runs_alone && job.calls.size() == 1 && !job.needs_expiry && !fails_by_closing;
    return job;
  } catch (const Rejection& rejection) {
    const std::string error = reply::error(rejection.what());
    return fails_by_closing ? refuse_unmistakably(name, elements, error, context)
                            : Job{.reply = error};
  }
}

}  // namespace roamtree::gateway
