#include "gateway/step_words.h"

#include <fmt/format.h>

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

AtomicStep take_one_step(Arguments& arguments) {
  const std::string word = arguments.take();
  if (!is_among(word, " insert put delete add touch expect expect-present expect-absent get ")) {
    throw Rejection(
        fmt::format("ERR {} is no step; use INSERT, PUT, DELETE, ADD, TOUCH, EXPECT, "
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

std::vector<AtomicStep> take_steps(Arguments& arguments) {
  std::vector<AtomicStep> steps;
  while (arguments.left() > 0) steps.push_back(take_one_step(arguments));
  return steps;
}

std::vector<uint32_t> steps_with_values(std::span<const AtomicStep> steps) {
  std::vector<uint32_t> numbers;
  for (uint32_t number = 1; number <= steps.size(); number++) {
    const AtomicStep::Kind kind = steps[number - 1].kind;
    if (kind == AtomicStep::Kind::kAdd || kind == AtomicStep::Kind::kGet) numbers.push_back(number);
  }
  return numbers;
}

std::string render_step_values(const Result& result, std::span<const uint32_t> steps,
                               Protocol protocol) {
  std::string values = reply::array(steps.size());
  size_t row = 0;
  for (const uint32_t step : steps) {
    while (row < result.row_steps.size() && result.row_steps[row] < step) row++;
    const bool is_found = row < result.row_steps.size() && result.row_steps[row] == step;
    values += is_found ? reply::bulk(result.rows[row].value) : reply::null(protocol);
  }
  return values;
}

std::string render_failed_step(const Result& result, Protocol protocol) {
  return reply::array(3) + reply::bulk("failed") + reply::integer(result.failed_step) +
         reply::bulk_or_null(result.value, protocol);
}

}  // namespace roamtree::gateway
