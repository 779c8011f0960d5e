#include "gateway/handlers.h"

#include "gateway/expiry.h"
#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

using std::chrono::milliseconds;

// What TTL says instead of a time.
constexpr int kPermanent = -1;
constexpr int kAbsent = -2;

template <typename Unit, bool kSince1970>
std::string as_time(Results results, Protocol /*protocol*/) {
  const Result& result = results.front();
  if (!result.ok()) return reply::integer(kAbsent);
  if (!result.expires_at) return reply::integer(kPermanent);
  const milliseconds unit = Unit(1);
  const milliseconds time =
      kSince1970 ? result.expires_at->time_since_epoch() : result.ttl.value_or(0ms);
  return reply::integer((time + unit / 2) / unit);
}

Job tell_time(Render render, Arguments& arguments, const Context& context) {
  Job job = job_of(Call{.key = arguments.take()}, render, context);
  job.needs_values = false;
  job.needs_expiry = true;
  return job;
}

// The options of EXPIRE.
struct Conditions {
  explicit Conditions(Arguments& arguments) {
    while (arguments.left() > 0) {
      const std::string word = arguments.take();
      if (!is_among(word, " nx xx gt lt "))
        throw Rejection("ERR Unsupported option " + gateway::quoted(word));
      if_permanent |= is_word(word, "nx");
      if_expiring |= is_word(word, "xx");
      if_longer |= is_word(word, "gt");
      if_shorter |= is_word(word, "lt");
    }
    if ((if_permanent && (if_expiring || if_longer || if_shorter)) || (if_longer && if_shorter)) {
      throw Rejection("ERR NX goes with no other option, and GT does not go with LT");
    }
  }

  bool allow(View& view, std::string_view key, milliseconds wanted) const {
    if (!if_permanent && !if_expiring && !if_longer && !if_shorter) return true;
    const Ttl ttl = view.ttl(key);
    if (!ttl) return !if_expiring && !if_longer;
    return !if_permanent && (!if_longer || wanted > *ttl) && (!if_shorter || wanted < *ttl);
  }

  bool if_permanent = false;
  bool if_expiring = false;
  bool if_longer = false;
  bool if_shorter = false;
};

Job set_expiry(std::string_view form, Arguments& arguments, const Context& context) {
  const std::string key = arguments.take();
  const std::string number = arguments.take();
  const bool is_plain = arguments.left() == 0;
  const Conditions conditions(arguments);
  const Expiry expiry(form, number, /*must_be_positive=*/false);
  if (is_plain && !expiry.is_absolute()) {
    const bool touches = expiry.left() > 0ms && is_key(key);
    return job_of(touches ? Call::atomic({AtomicStep::touch(key, expiry.left())})
                          : Call{.kind = Call::Kind::kErase, .key = key},
                  as_count, context);
  }
  return transact({key}, /*may_write=*/true, [=](View& view) {
    const milliseconds left = expiry.left();
    return reply::integer(conditions.allow(view, key, left) && view.touch(key, left) ? 1 : 0);
  });
}

std::string as_first_row(Results results, Protocol protocol) {
  const Rows& rows = results.front().rows;
  return rows.empty() ? reply::null(protocol) : reply::bulk(rows.front().value);
}

}  // namespace

Job ttl(Arguments& arguments, Context& context) {
  return tell_time(as_time<std::chrono::seconds, false>, arguments, context);
}
Job pttl(Arguments& arguments, Context& context) {
  return tell_time(as_time<milliseconds, false>, arguments, context);
}
Job expiretime(Arguments& arguments, Context& context) {
  return tell_time(as_time<std::chrono::seconds, true>, arguments, context);
}
Job pexpiretime(Arguments& arguments, Context& context) {
  return tell_time(as_time<milliseconds, true>, arguments, context);
}

Job expire(Arguments& arguments, Context& context) { return set_expiry("ex", arguments, context); }
Job pexpire(Arguments& arguments, Context& context) { return set_expiry("px", arguments, context); }
Job expireat(Arguments& arguments, Context& context) {
  return set_expiry("exat", arguments, context);
}
Job pexpireat(Arguments& arguments, Context& context) {
  return set_expiry("pxat", arguments, context);
}

Job persist(Arguments& arguments, Context& /*context*/) {
  const std::string key = arguments.take();
  return transact({key}, /*may_write=*/true, [key](View& view) {
    return reply::integer(view.expires_at(key) && view.touch(key, std::nullopt) ? 1 : 0);
  });
}

Job getex(Arguments& arguments, Context& context) {
  if (arguments.left() == 1) return get(arguments, context);
  const std::string key = arguments.take();
  Choice choice;
  while (arguments.left() > 0) {
    if (!choice.take_if(arguments, {"ex", "px", "exat", "pxat", "persist"})) throw syntax_error();
  }
  Ttl ttl;
  if (choice.name != "persist") {
    const Expiry expiry(choice.name, choice.argument, /*must_be_positive=*/true);
    if (expiry.is_absolute()) {
      return transact({key}, /*may_write=*/true, [=, protocol = context.protocol](View& view) {
        std::string value = reply::bulk_or_null(view.value(key), protocol);
        view.touch(key, expiry.left());
        return value;
      });
    }
    ttl = expiry.left();
  }
  if (!is_key(key)) return job_of(Call{.key = key}, as_value, context);
  return job_of(Call::atomic({AtomicStep::get(key), AtomicStep::touch(key, ttl)}), as_first_row,
                context);
}

}  // namespace roamtree::gateway
