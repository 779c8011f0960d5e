#include "gateway/handlers.h"

#include "gateway/expiry.h"
#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

using std::chrono::milliseconds;

// What TTL says instead of a time.
constexpr int kPermanent = -1;
constexpr int kAbsent = -2;

Ttl time_since_1970(View& view, std::string_view key) {
  const std::optional<WallTime> time = view.expires_at(key);
  return time ? Ttl(time->time_since_epoch()) : std::nullopt;
}

template <typename Measure>
Job tell_time(Measure measure, milliseconds unit, Arguments& arguments) {
  const std::string key = arguments.take();
  return transact({key}, /*may_write=*/false, [=](View& view) {
    if (!view.has(key)) return reply::integer(kAbsent);
    const Ttl time = std::invoke(measure, view, key);
    return reply::integer(time ? (*time + unit / 2) / unit : kPermanent);
  });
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
    return job_of(expiry.left() > 0ms ? Call::atomic({AtomicStep::touch(key, expiry.left())})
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

Job ttl(Arguments& arguments, Context& /*context*/) { return tell_time(&View::ttl, 1s, arguments); }
Job pttl(Arguments& arguments, Context& /*context*/) {
  return tell_time(&View::ttl, 1ms, arguments);
}
Job expiretime(Arguments& arguments, Context& /*context*/) {
  return tell_time(time_since_1970, 1s, arguments);
}
Job pexpiretime(Arguments& arguments, Context& /*context*/) {
  return tell_time(time_since_1970, 1ms, arguments);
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
  return job_of(Call::atomic({AtomicStep::get(key), AtomicStep::touch(key, ttl)}), as_first_row,
                context);
}

}  // namespace roamtree::gateway
