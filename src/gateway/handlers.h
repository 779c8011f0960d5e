// The handler of each command, which turns the command's arguments into a job (job.h) or throws a
// Rejection. commands.cc lists the handlers, and checks a command's arity before it calls one.
#pragma once

#include "gateway/commands.h"

namespace roamtree::gateway {

// The commands that read and write keys by name (record_commands.cc).
Job get(Arguments& arguments, Context& context);
Job mget(Arguments& arguments, Context& context);
Job exists(Arguments& arguments, Context& context);
Job type(Arguments& arguments, Context& context);
Job length(Arguments& arguments, Context& context);
Job set(Arguments& arguments, Context& context);
Job setnx(Arguments& arguments, Context& context);
Job setex(Arguments& arguments, Context& context);
Job psetex(Arguments& arguments, Context& context);
Job getset(Arguments& arguments, Context& context);
Job mset(Arguments& arguments, Context& context);
Job msetnx(Arguments& arguments, Context& context);
Job append_to(Arguments& arguments, Context& context);
Job del(Arguments& arguments, Context& context);
Job delifeq(Arguments& arguments, Context& context);
Job getdel(Arguments& arguments, Context& context);
Job once(Arguments& arguments, Context& context);
Job new_id(Arguments& arguments, Context& context);

// Those on numbers (counter_commands.cc).
Job incr(Arguments& arguments, Context& context);
Job decr(Arguments& arguments, Context& context);
Job incrby(Arguments& arguments, Context& context);
Job decrby(Arguments& arguments, Context& context);
Job incrbyfloat(Arguments& arguments, Context& context);

// Those on when a key expires (expiry_commands.cc).
Job ttl(Arguments& arguments, Context& context);
Job pttl(Arguments& arguments, Context& context);
Job expiretime(Arguments& arguments, Context& context);
Job pexpiretime(Arguments& arguments, Context& context);
Job expire(Arguments& arguments, Context& context);
Job pexpire(Arguments& arguments, Context& context);
Job expireat(Arguments& arguments, Context& context);
Job pexpireat(Arguments& arguments, Context& context);
Job persist(Arguments& arguments, Context& context);
Job getex(Arguments& arguments, Context& context);

// Those of transactions (multi.cc).
Job multi(Arguments& arguments, Context& context);
Job exec(Arguments& arguments, Context& context);
Job discard(Arguments& arguments, Context& context);
Job watch(Arguments& arguments, Context& context);
Job unwatch(Arguments& arguments, Context& context);

// Those of scripts (script_commands.cc).
Job eval(Arguments& arguments, Context& context);
Job evalsha(Arguments& arguments, Context& context);
Job eval_read_only(Arguments& arguments, Context& context);
Job evalsha_read_only(Arguments& arguments, Context& context);
Job script(Arguments& arguments, Context& context);

// The commands that read keys in order (scan_commands.cc).
Job scan(Arguments& arguments, Context& context);
Job range(Arguments& arguments, Context& context);
// A pair of a key and a value for each row of the first result.
std::string render_rows(Results results);

// Those that do something else with a range (range_commands.cc).
Job take(Arguments& arguments, Context& context);
Job delete_range(Arguments& arguments, Context& context);
Job count_range(Arguments& arguments, Context& context);
Job prepare(Arguments& arguments, Context& context);
Job prepare_spans(Arguments& arguments, Context& context);
Job watch_range(Arguments& arguments, Context& context);

// Those that have steps (purchase_commands.cc).
Job atomic(Arguments& arguments, Context& context);
Job claim(Arguments& arguments, Context& context);

// The commands that set a connection up, or end it (connection_commands.cc).
Job hello(Arguments& arguments, Context& context);
Job auth(Arguments& arguments, Context& context);
Job client(Arguments& arguments, Context& context);
Job select(Arguments& arguments, Context& context);
Job overlap(Arguments& arguments, Context& context);
Job ping(Arguments& arguments, Context& context);
Job echo(Arguments& arguments, Context& context);
Job quit(Arguments& arguments, Context& context);

// Clients look at this version to learn which commands and handshakes they may send.
inline constexpr std::string_view kRedisVersion = "7.2.0";

// The commands that describe the gateway (describing_commands.cc).
Job info(Arguments& arguments, Context& context);
Job config(Arguments& arguments, Context& context);
Job describe_commands(Arguments& arguments, Context& context);

}  // namespace roamtree::gateway
