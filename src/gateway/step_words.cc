#include "gateway/step_words.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "client/atomic_call.h"
#include "gateway/call.h"
#include "gateway/expiry.h"

namespace roamtree::gateway {
namespace {

AtomicStep take_add(std::string key, Arguments& arguments) {
  AtomicStep step = AtomicStep::add(std::move(key), arguments.take_integer());
  while (true) {
    if (arguments.take_if("min")) {
      step.bounds.min = arguments.take_integer();
    } else if (arguments.take_if("max")) {
      step.bounds.max = arguments.take_integer();
    } else if (const Ttl ttl = take_ttl_option(arguments)) {
      step.ttl = ttl;
    } else {
      return step;
    }
  }
}

AtomicStep take_touch(std::string key, Arguments& arguments) {
  const Ttl ttl = take_ttl_option(arguments);
  if (ttl || arguments.take_if("persist")) return AtomicStep::touch(std::move(key), ttl);
  throw Rejection("ERR TOUCH takes a key, and then EX seconds, PX milliseconds or PERSIST.");
}

AtomicStep take_insert_any(Arguments& arguments) {
  Span span = take_span(arguments);
  const uint32_t count = arguments.take_count("count", kMaxAnyKeys);
  std::string value = arguments.take();
  return AtomicStep::insert_any(std::move(span), count, std::move(value),
                                take_ttl_option(arguments));
}

AtomicStep take_one_step(Arguments& arguments) {
  if (arguments.take_if("insert-any")) return take_insert_any(arguments);
  const std::string word = arguments.take();
  if (!is_among(word, " insert put delete add touch expect expect-present expect-absent get ")) {
    throw Rejection(
        fmt::format("ERR {} is no step; use INSERT, INSERT-ANY, PUT, DELETE, ADD, TOUCH, EXPECT, "
                    "EXPECT-PRESENT, EXPECT-ABSENT or GET.",
                    gateway::quoted(word)));
  }
  std::string key = arguments.take();
  if (is_word(word, "get")) return AtomicStep::get(std::move(key));
  if (is_word(word, "delete")) return AtomicStep::erase(std::move(key));
  if (is_word(word, "expect-present")) return AtomicStep::expect_present(std::move(key));
  if (is_word(word, "expect-absent")) return AtomicStep::expect_absent(std::move(key));
  if (is_word(word, "add")) return take_add(std::move(key), arguments);
  if (is_word(word, "touch")) return take_touch(std::move(key), arguments);
  std::string value = arguments.take();
  if (is_word(word, "expect")) return AtomicStep::expect(std::move(key), std::move(value));
  const auto make = is_word(word, "put") ? AtomicStep::put : AtomicStep::insert;
  return make(std::move(key), std::move(value), take_ttl_option(arguments));
}

}  // namespace

Ttl take_ttl_option(Arguments& arguments) {
  Choice unit;
  if (!unit.take_if(arguments, {"ex", "px"})) return std::nullopt;
  return Expiry(unit.name, unit.argument, /*must_be_positive=*/true).left();
}

Span take_span(Arguments& arguments) {
  Span span{.prefix = arguments.take()};
  const std::string first = arguments.take();
  const std::string last = arguments.take();
  if (first.size() != last.size() || first > last ||
      !std::ranges::all_of(first + last, absl::ascii_isdigit) ||
      !absl::SimpleAtoi(first, &span.first) || !absl::SimpleAtoi(last, &span.last)) {
    throw Rejection("ERR A span is a prefix and two numbers of one width, such as row-a/ 01 20.");
  }
  span.width = first.size();
  return span;
}

std::vector<AtomicStep> take_steps(Arguments& arguments) {
  std::vector<AtomicStep> steps;
  while (arguments.left() > 0) steps.push_back(take_one_step(arguments));
  // The library would check them too, but only after the keys of their spans had been listed.
  if (const std::string error = client::steps_error(steps); !error.empty()) {
    throw Rejection("ERR " + error);
  }
  return steps;
}

std::vector<ValuedStep> steps_with_values(std::span<const AtomicStep> steps) {
  std::vector<ValuedStep> valued;
  for (uint32_t number = 1; number <= steps.size(); number++) {
    const AtomicStep& step = steps[number - 1];
    if (is_insert_any(step) || step.kind == AtomicStep::Kind::kAdd ||
        step.kind == AtomicStep::Kind::kGet) {
      valued.push_back({number, is_insert_any(step)});
    }
  }
  return valued;
}

std::string render_step_values(const Result& result, std::span<const ValuedStep> steps,
                               Protocol protocol) {
  std::string values = reply::array(steps.size());
  for (const auto& [number, gives_keys] : steps) {
    const auto numbers = std::ranges::equal_range(result.row_steps, number);
    const size_t first = numbers.begin() - result.row_steps.begin();
    if (gives_keys) {
      values += reply::array(numbers.size());
      for (size_t row = first; row < first + numbers.size(); row++) {
        reply::append_bulk(values, result.rows[row].key);
      }
    } else {
      values += numbers.empty() ? reply::null(protocol) : reply::bulk(result.rows[first].value);
    }
  }
  return values;
}

std::string render_failed_step(const Result& result, Protocol protocol) {
  return reply::array(3) + reply::bulk("failed") + reply::integer(result.failed_step) +
         reply::bulk_or_null(result.value, protocol);
}

}  // namespace roamtree::gateway
