#include "gateway/handlers.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamtree::gateway {
namespace {

using Kind = Call::Kind;
using Results = std::span<const Result>;
using Render = std::string (*)(Results results, Protocol protocol);

// What TTL says instead of a time.
constexpr int kPermanent = -1;
constexpr int kAbsent = -2;

std::string as_value(Results results, Protocol protocol) {
  return reply::bulk_or_null(results.front().value, protocol);
}

std::string as_values(Results results, Protocol protocol) {
  std::string values = reply::array(results.size());
  for (const Result& result : results) values += reply::bulk_or_null(result.value, protocol);
  return values;
}

std::string as_count(Results results, Protocol /*protocol*/) {
  return reply::integer(std::ranges::count_if(results, &Result::ok));
}

std::string as_ok_or_null(Results results, Protocol protocol) {
  return results.front().ok() ? reply::ok() : reply::null(protocol);
}

template <typename Unit>
std::string as_ttl(Results results, Protocol /*protocol*/) {
  const Result& result = results.front();
  if (!result.ok()) return reply::integer(kAbsent);
  return reply::integer(result.ttl ? std::chrono::round<Unit>(*result.ttl).count() : kPermanent);
}

std::string as_type(Results results, Protocol /*protocol*/) {
  return reply::status(results.front().ok() ? "string" : "none");
}

std::string as_length(Results results, Protocol /*protocol*/) {
  return reply::integer(results.front().value.value_or("").size());
}

Job job_of(std::vector<Call> calls, Render render, const Context& context) {
  return {.calls = std::move(calls),
          .render = [render, protocol = context.protocol](Results results) {
            return render(results, protocol);
          }};
}

Job job_of(Call call, Render render, const Context& context) {
  std::vector<Call> calls;
  calls.push_back(std::move(call));
  return job_of(std::move(calls), render, context);
}

std::vector<Call> for_each_key(Kind kind, Arguments& arguments) {
  if (arguments.left() > kMaxRows) {
    throw Rejection(fmt::format("ERR A command may name at most {} keys.", kMaxRows));
  }
  std::vector<Call> calls;
  while (arguments.left() > 0) calls.push_back({.kind = kind, .key = arguments.take_key()});
  return calls;
}

Job read(Arguments& arguments, Render render, const Context& context) {
  return job_of(for_each_key(Kind::kGet, arguments), render, context);
}

Call take_row(Kind kind, Arguments& arguments) {
  return {.kind = kind, .key = arguments.take_key(), .value = arguments.take()};
}

std::chrono::milliseconds take_ttl(Arguments& arguments, std::chrono::milliseconds unit) {
  const int64_t count = arguments.take_integer();
  if (count <= 0 || count > kMaxTtl / unit) throw Rejection("ERR invalid expire time");
  return count * unit;
}

Job set_for(std::chrono::milliseconds unit, Arguments& arguments, const Context& context) {
  Call call{.kind = Kind::kPut, .key = arguments.take_key()};
  call.write.ttl = take_ttl(arguments, unit);
  call.value = arguments.take();
  return job_of(std::move(call), as_ok_or_null, context);
}

// A SET has at most one condition and one time to live.
void take_set_option(Arguments& arguments, Call& call) {
  WriteOptions& write = call.write;
  const bool has_condition = call.kind == Kind::kInsert || write.if_present || write.if_value;
  if (!has_condition && arguments.take_if("nx")) {
    call.kind = Kind::kInsert;
  } else if (!has_condition && arguments.take_if("xx")) {
    write.if_present = true;
  } else if (!has_condition && arguments.take_if("ifeq")) {
    write.if_value = arguments.take();
  } else if (!write.ttl && arguments.take_if("ex")) {
    write.ttl = take_ttl(arguments, 1s);
  } else if (!write.ttl && arguments.take_if("px")) {
    write.ttl = take_ttl(arguments, 1ms);
  } else if (arguments.take_if("get")) {
    write.return_previous = true;
  } else {
    throw Rejection("ERR syntax error: SET takes [NX | XX | IFEQ value] [EX s | PX ms] [GET]");
  }
}

}  // namespace

Job get(Arguments& arguments, Context& context) { return read(arguments, as_value, context); }
Job mget(Arguments& arguments, Context& context) { return read(arguments, as_values, context); }
Job exists(Arguments& arguments, Context& context) { return read(arguments, as_count, context); }
Job type(Arguments& arguments, Context& context) { return read(arguments, as_type, context); }
Job length(Arguments& arguments, Context& context) { return read(arguments, as_length, context); }

Job ttl(Arguments& arguments, Context& context) {
  return read(arguments, as_ttl<std::chrono::seconds>, context);
}

Job pttl(Arguments& arguments, Context& context) {
  return read(arguments, as_ttl<std::chrono::milliseconds>, context);
}

Job set(Arguments& arguments, Context& context) {
  Call call = take_row(Kind::kPut, arguments);
  while (arguments.left() > 0) take_set_option(arguments, call);
  const Render render = call.write.return_previous ? as_value : as_ok_or_null;
  // An insert replaces nothing, and reports what stood in its way without being asked.
  if (call.kind == Kind::kInsert) call.write.return_previous = false;
  return job_of(std::move(call), render, context);
}

Job setnx(Arguments& arguments, Context& context) {
  return job_of(take_row(Kind::kInsert, arguments), as_count, context);
}

Job setex(Arguments& arguments, Context& context) { return set_for(1s, arguments, context); }
Job psetex(Arguments& arguments, Context& context) { return set_for(1ms, arguments, context); }

Job getset(Arguments& arguments, Context& context) {
  Call call = take_row(Kind::kPut, arguments);
  call.write.return_previous = true;
  return job_of(std::move(call), as_value, context);
}

Job del(Arguments& arguments, Context& context) {
  return job_of(for_each_key(Kind::kErase, arguments), as_count, context);
}

Job delifeq(Arguments& arguments, Context& context) {
  Call call{.kind = Kind::kErase, .key = arguments.take_key()};
  call.write.if_value = arguments.take();
  return job_of(std::move(call), as_count, context);
}

Job getdel(Arguments& arguments, Context& context) {
  Call call{.kind = Kind::kErase, .key = arguments.take_key()};
  call.write.return_previous = true;
  return job_of(std::move(call), as_value, context);
}

Job once(Arguments& arguments, Context& context) {
  const std::optional<RequestId> id = RequestId::parse(arguments.take());
  if (!id) throw Rejection("ERR A request ID is a UUID of version 7; RT.ID makes one.");
  // The nested command is looked up before it is planned, since planning some commands changes the
  // connection.
  const Command* command = find_command(arguments.peek());
  if (command != nullptr && command->access == Command::Access::kWrite && command->plan != once) {
    Job job = plan_next_command(arguments, context);
    job.calls.front().write.request_id = id;
    if (job.calls.size() == 1) return job;
  }
  throw Rejection("ERR RT.ONCE takes a request ID, and then a command that writes one key.");
}

Job new_id(Arguments& /*arguments*/, Context& /*context*/) {
  return {.reply = reply::bulk(RequestId::generate().to_string())};
}

}  // namespace roamtree::gateway
