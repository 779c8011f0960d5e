#include "gateway/handlers.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamtree::gateway {
namespace {

using Kind = Call::Kind;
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

Job for_each_key(Kind kind, Arguments& arguments, Render render, const Context& context) {
  std::vector<Call> calls;
  while (arguments.left() > 0) calls.push_back({.kind = kind, .key = arguments.take()});
  Job job = job_of(std::move(calls), render, context);
  job.needs_values = render != as_count;
  return job;
}

Job read(Arguments& arguments, Render render, const Context& context) {
  return for_each_key(Kind::kGet, arguments, render, context);
}

Call take_row(Kind kind, Arguments& arguments) {
  return {.kind = kind, .key = arguments.take(), .value = arguments.take()};
}

Job store(Call call, Render render, const Context& context) {
  if (!is_key(call.key)) {
    throw unsupported(fmt::format("The key is {} bytes long; use a key of 1 to {} bytes.",
                                  call.key.size(), kMaxKeyBytes));
  }
  const size_t bytes = std::max(call.value.size(), call.write.if_value.value_or("").size());
  if (bytes > kMaxValueBytes) {
    throw unsupported(fmt::format("The value is {} bytes long; use a value of at most {} bytes.",
                                  bytes, kMaxValueBytes));
  }
  return job_of(std::move(call), render, context);
}

std::chrono::milliseconds to_ttl(std::string_view text, std::chrono::milliseconds unit) {
  const int64_t count = to_integer(text);
  if (count <= 0 || count > std::chrono::milliseconds::max() / unit) {
    throw Rejection("ERR invalid expire time");
  }
  if (count > kMaxTtl / unit) throw unsupported("A time to live may be at most a hundred years.");
  return count * unit;
}

Job set_for(std::chrono::milliseconds unit, Arguments& arguments, const Context& context) {
  Call call{.kind = Kind::kPut, .key = arguments.take()};
  call.write.ttl = to_ttl(arguments.take(), unit);
  call.value = arguments.take();
  return store(std::move(call), as_ok_or_null, context);
}

Rejection bad_set() {
  return Rejection("ERR syntax error: SET takes [NX | XX | IFEQ value] [EX s | PX ms] [GET]");
}

void take_set_options(Arguments& arguments, Call& call) {
  Choice condition;
  Choice expiry;
  while (arguments.left() > 0) {
    if (arguments.take_if("get")) {
      call.write.return_previous = true;
    } else if (!condition.take_if(arguments, {"nx", "xx", "ifeq"}) &&
               !expiry.take_if(arguments, {"ex", "px", "exat", "pxat", "keepttl"})) {
      throw bad_set();
    }
  }
  if (condition.name == "nx") call.kind = Kind::kInsert;
  call.write.if_present = condition.name == "xx";
  if (condition.name == "ifeq") call.write.if_value = std::move(condition.argument);
  if (expiry.name.empty()) return;
  if (expiry.name != "ex" && expiry.name != "px") {
    throw unsupported("SET has no EXAT, PXAT or KEEPTTL in roamtree; use EX or PX.");
  }
  call.write.ttl = to_ttl(expiry.argument, expiry.name == "ex" ? 1000ms : 1ms);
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
  take_set_options(arguments, call);
  const Render render = call.write.return_previous ? as_value : as_ok_or_null;
  // An insert replaces nothing, and reports what stood in its way without being asked.
  if (call.kind == Kind::kInsert) call.write.return_previous = false;
  return store(std::move(call), render, context);
}

Job setnx(Arguments& arguments, Context& context) {
  return store(take_row(Kind::kInsert, arguments), as_count, context);
}

Job setex(Arguments& arguments, Context& context) { return set_for(1s, arguments, context); }
Job psetex(Arguments& arguments, Context& context) { return set_for(1ms, arguments, context); }

Job getset(Arguments& arguments, Context& context) {
  Call call = take_row(Kind::kPut, arguments);
  call.write.return_previous = true;
  return store(std::move(call), as_value, context);
}

Job del(Arguments& arguments, Context& context) {
  return for_each_key(Kind::kErase, arguments, as_count, context);
}

Job delifeq(Arguments& arguments, Context& context) {
  Call call{.kind = Kind::kErase, .key = arguments.take()};
  call.write.if_value = arguments.take();
  return job_of(std::move(call), as_count, context);
}

Job getdel(Arguments& arguments, Context& context) {
  Call call{.kind = Kind::kErase, .key = arguments.take()};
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
    job.is_own = true;
    if (job.calls.size() == 1 && command->plan != prepare) return job;
  }
  throw Rejection("ERR RT.ONCE takes a request ID, and then a write that is one operation.");
}

Job new_id(Arguments& /*arguments*/, Context& /*context*/) {
  return {.reply = reply::bulk(RequestId::generate().to_string())};
}

}  // namespace roamtree::gateway
