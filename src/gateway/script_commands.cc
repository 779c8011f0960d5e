// EVAL, EVALSHA and SCRIPT. A script is the body of a transaction on the keys that it declares.

#include "gateway/handlers.h"
#include "gateway/record_job.h"
#include "gateway/script.h"

namespace roamtree::gateway {
namespace {

std::shared_ptr<const Script> take_source(Arguments& arguments, Context& context) {
  return context.shared_state.scripts.add(arguments.take());
}

std::shared_ptr<const Script> take_sha1(Arguments& arguments, Context& context) {
  auto found = context.shared_state.scripts.find(arguments.take());
  // Some clients look for these very words.
  if (!found) throw Rejection("NOSCRIPT No matching script. Please use EVAL.");
  return found;
}

std::vector<std::string> take_words(Arguments& arguments, size_t count) {
  std::vector<std::string> words(count);
  for (std::string& word : words) word = arguments.take();
  return words;
}

Job plan_script(std::shared_ptr<const Script> chosen, bool can_write, Arguments& arguments,
                Context& context) {
  const int64_t key_count = arguments.take_integer();
  if (key_count < 0 || std::cmp_greater(key_count, arguments.left())) {
    throw Rejection("ERR The number of keys must be from zero to the number of arguments");
  }
  std::vector<std::string> keys = take_words(arguments, key_count);
  Body body = [chosen = std::move(chosen), keys, rest = take_words(arguments, arguments.left()),
               can_write, protocol = context.protocol, &shared = context.shared_state](View& view) {
    const auto run = [&](Words words) { return run_on(view, std::move(words), can_write, shared); };
    return run_script({chosen->source, keys, rest, protocol, run});
  };
  return transact(keys, can_write, std::move(body));
}

}  // namespace

Job eval(Arguments& arguments, Context& context) {
  return plan_script(take_source(arguments, context), may_write(context), arguments, context);
}

Job evalsha(Arguments& arguments, Context& context) {
  return plan_script(take_sha1(arguments, context), may_write(context), arguments, context);
}

Job eval_read_only(Arguments& arguments, Context& context) {
  return plan_script(take_source(arguments, context), false, arguments, context);
}

Job evalsha_read_only(Arguments& arguments, Context& context) {
  return plan_script(take_sha1(arguments, context), false, arguments, context);
}

Job script(Arguments& arguments, Context& context) {
  ScriptCache& scripts = context.shared_state.scripts;
  if (arguments.take_if("load")) {
    if (arguments.left() != 1) throw syntax_error();
    return {.reply = reply::bulk(scripts.add(arguments.take())->sha1)};
  }
  if (arguments.take_if("exists")) {
    if (arguments.left() == 0) throw syntax_error();
    std::string answer = reply::array(arguments.left());
    while (arguments.left() > 0) answer += reply::integer(scripts.find(arguments.take()) ? 1 : 0);
    return {.reply = std::move(answer)};
  }
  if (!arguments.take_if("flush")) throw unsupported("SCRIPT has only LOAD, EXISTS and FLUSH");
  if (!arguments.take_if("sync")) arguments.take_if("async");
  arguments.expect_end();
  if (context.read_only) throw Rejection("NOPERM A read-only connection cannot flush scripts.");
  scripts = {};
  return {.reply = reply::ok()};
}

}  // namespace roamtree::gateway
