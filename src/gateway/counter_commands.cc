#include "gateway/handlers.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cmath>
#include <cstdlib>

#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

constexpr std::string_view kNotAFloat = "ERR value is not a valid float";

std::string as_sum(Results results, Protocol /*protocol*/) {
  const Result& result = results.front();
  if (!result.rows.empty()) return reply::integer(to_integer(result.rows.front().value));
  return reply::error(parse_integer(result.value.value_or(""))
                          ? "ERR increment or decrement would overflow"
                          : kNotAnInteger);
}

Job add_to(std::string key, int64_t delta, const Context& context) {
  check_row(key, "");
  Job job = job_of(Call::atomic({AtomicStep::add(std::move(key), delta)}), as_sum, context);
  job.renders_bad_steps = true;
  return job;
}

// Redis computes with long doubles too, so the digits are the same.
std::optional<long double> parse_float(const std::string& text) {
  if (text.empty() || absl::ascii_isspace(text.front())) return std::nullopt;
  char* end = nullptr;
  const long double number = std::strtold(text.c_str(), &end);
  if (end != text.c_str() + text.size() || std::isnan(number)) return std::nullopt;
  return number;
}

std::string format_float(long double number) {
  std::string text = fmt::format("{:.17f}", number);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text == "-0" ? "0" : text;
}

}  // namespace

Job incr(Arguments& arguments, Context& context) { return add_to(arguments.take(), 1, context); }
Job decr(Arguments& arguments, Context& context) { return add_to(arguments.take(), -1, context); }

Job incrby(Arguments& arguments, Context& context) {
  std::string key = arguments.take();
  return add_to(std::move(key), arguments.take_integer(), context);
}

Job decrby(Arguments& arguments, Context& context) {
  std::string key = arguments.take();
  const int64_t amount = arguments.take_integer();
  if (amount == INT64_MIN) throw Rejection("ERR decrement would overflow");
  return add_to(std::move(key), -amount, context);
}

Job incrbyfloat(Arguments& arguments, Context& /*context*/) {
  const std::string key = arguments.take();
  const std::optional<long double> amount = parse_float(arguments.take());
  if (!amount) throw Rejection(std::string(kNotAFloat));
  return transact({key}, /*may_write=*/true, [key, delta = *amount](View& view) {
    const std::optional<long double> before = parse_float(view.value(key).value_or("0"));
    if (!before) return reply::error(kNotAFloat);
    if (!std::isfinite(*before + delta))
      return reply::error("ERR increment would produce NaN or Infinity");
    const std::string sum = format_float(*before + delta);
    view.put_keeping_ttl(key, sum);
    return reply::bulk(sum);
  });
}

}  // namespace roamtree::gateway
