#include "gateway/handlers.h"

#include "gateway/expiry.h"
#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

using Kind = Call::Kind;

std::string as_values(Results results, Protocol protocol) {
  std::string values = reply::array(results.size());
  for (const Result& result : results) values += reply::bulk_or_null(result.value, protocol);
  return values;
}

std::string as_type(Results results, Protocol /*protocol*/) {
  return reply::status(results.front().ok() ? "string" : "none");
}

std::string as_length(Results results, Protocol /*protocol*/) {
  return reply::integer(results.front().value.value_or("").size());
}

Job for_each_key(Kind kind, Arguments& arguments, Render render, const Context& context) {
  std::vector<Call> calls;
  while (arguments.left() > 0) calls.push_back({.kind = kind, .key = arguments.take()});
  return job_of(std::move(calls), render, context);
}

Job read(Arguments& arguments, Render render, const Context& context) {
  return for_each_key(Kind::kGet, arguments, render, context);
}

Call take_row(Kind kind, Arguments& arguments) {
  return {.kind = kind, .key = arguments.take(), .value = arguments.take()};
}

void check_put(const Call& call) {
  check_row(call.key, call.value);
  if (call.write.if_value) check_row(call.key, *call.write.if_value);
}

Job store(Call call, Render render, const Context& context) {
  check_put(call);
  return job_of(std::move(call), render, context);
}

// For a put that keeps its key's expiry time, or that names one.
Job store_on_view(const Call& call, std::optional<Expiry> expiry, Render render,
                  Protocol protocol) {
  check_put(call);
  return transact({call.key}, /*may_write=*/true, [=](View& view) {
    const Result result = make_on(view, call, /*needs_value=*/render == as_value);
    if (result.ok() && expiry) view.touch(call.key, expiry->left());
    return render({&result, 1}, protocol);
  });
}

Job set_for(std::string_view form, Arguments& arguments, const Context& context) {
  Call call{.kind = Kind::kPut, .key = arguments.take()};
  call.write.ttl = Expiry(form, arguments.take(), /*must_be_positive=*/true).left();
  call.value = arguments.take();
  return store(std::move(call), as_ok_or_null, context);
}

std::optional<Expiry> take_set_options(Arguments& arguments, Call& call) {
  Choice condition;
  Choice expiry;
  while (arguments.left() > 0) {
    if (arguments.take_if("get")) {
      call.write.return_previous = true;
    } else if (!condition.take_if(arguments, {"nx", "xx", "ifeq"}) &&
               !expiry.take_if(arguments, {"ex", "px", "exat", "pxat", "keepttl"})) {
      throw Rejection("ERR syntax error: SET takes [NX | XX | IFEQ value] [EX s | PX ms] [GET]");
    }
  }
  if (condition.name == "nx") call.kind = Kind::kInsert;
  call.write.if_present = condition.name == "xx";
  if (condition.name == "ifeq") call.write.if_value = std::move(condition.argument);
  call.keeps_ttl = expiry.name == "keepttl";
  if (expiry.name.empty() || call.keeps_ttl) return std::nullopt;
  return Expiry(expiry.name, expiry.argument, /*must_be_positive=*/true);
}

std::vector<AtomicStep> take_puts(Arguments& arguments, size_t most) {
  if (arguments.left() % 2 != 0)
    throw Rejection("ERR wrong number of arguments: a key lacks its value");
  if (arguments.left() / 2 > most) {
    throw unsupported("This command may set at most " + std::to_string(most) + " keys.");
  }
  std::vector<AtomicStep> puts;
  while (arguments.left() > 0) {
    Call row = take_row(Kind::kPut, arguments);
    check_put(row);
    puts.push_back(AtomicStep::put(std::move(row.key), std::move(row.value)));
  }
  return puts;
}

}  // namespace

Job get(Arguments& arguments, Context& context) { return read(arguments, as_value, context); }
Job mget(Arguments& arguments, Context& context) { return read(arguments, as_values, context); }
Job exists(Arguments& arguments, Context& context) { return read(arguments, as_count, context); }
Job type(Arguments& arguments, Context& context) { return read(arguments, as_type, context); }
Job length(Arguments& arguments, Context& context) { return read(arguments, as_length, context); }

Job set(Arguments& arguments, Context& context) {
  Call call = take_row(Kind::kPut, arguments);
  const std::optional<Expiry> expiry = take_set_options(arguments, call);
  const Render render = call.write.return_previous ? as_value : as_ok_or_null;
  if (call.keeps_ttl || (expiry && expiry->is_absolute())) {
    return store_on_view(call, expiry, render, context.protocol);
  }
  if (expiry) call.write.ttl = expiry->left();
  // An insert replaces nothing, and reports what stood in its way without being asked.
  if (call.kind == Kind::kInsert) call.write.return_previous = false;
  return store(std::move(call), render, context);
}

Job setnx(Arguments& arguments, Context& context) {
  return store(take_row(Kind::kInsert, arguments), as_count, context);
}

Job setex(Arguments& arguments, Context& context) { return set_for("ex", arguments, context); }
Job psetex(Arguments& arguments, Context& context) { return set_for("px", arguments, context); }

Job mset(Arguments& arguments, Context& context) {
  return job_of(Call::atomic(take_puts(arguments, kMaxSteps)), as_ok_or_null, context);
}

Job msetnx(Arguments& arguments, Context& context) {
  const std::vector<AtomicStep> puts = take_puts(arguments, kMaxSteps / 2);
  std::vector<AtomicStep> steps;
  steps.reserve(2 * puts.size());
  for (const AtomicStep& put : puts) steps.push_back(AtomicStep::expect_absent(put.key));
  steps.insert(steps.end(), puts.begin(), puts.end());
  return job_of(Call::atomic(std::move(steps)), as_count, context);
}

Job getset(Arguments& arguments, Context& context) {
  Call call = take_row(Kind::kPut, arguments);
  call.write.return_previous = true;
  return store(std::move(call), as_value, context);
}

Job append_to(Arguments& arguments, Context& /*context*/) {
  const std::string key = arguments.take();
  return transact({key}, /*may_write=*/true, [key, end = arguments.take()](View& view) {
    std::string value = view.value(key).value_or("") + end;
    const auto length = static_cast<int64_t>(value.size());
    view.put_keeping_ttl(key, std::move(value));
    return reply::integer(length);
  });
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
  if (command != nullptr && command->access == Command::Access::kWrite && command->plan != once &&
      command->plan != prepare && command->plan != prepare_spans) {
    Job job = plan_next_command(arguments, context);
    // A repeated transaction would read other values, and so would not be the same request.
    if (job.calls.size() == 1 && job.calls.front().kind != Kind::kTransaction) {
      job.calls.front().write.request_id = id;
      job.fits_view = false;
      job.is_own = true;
      return job;
    }
  }
  throw Rejection("ERR RT.ONCE takes a request ID, and then a write that is one operation.");
}

Job new_id(Arguments& /*arguments*/, Context& /*context*/) {
  return {.reply = reply::bulk(RequestId::generate().to_string())};
}

}  // namespace roamtree::gateway
