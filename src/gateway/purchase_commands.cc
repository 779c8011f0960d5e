// RT.ATOMIC and RT.CLAIM. A definite no is an ordinary reply, since clients throw at an error.

#include "gateway/handlers.h"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/step_words.h"

namespace roamtree::gateway {
namespace {

void widen_to_hold(const Span& span, std::optional<KeyRange>& range) {
  const auto key = [&](uint64_t number) {
    return fmt::format("{}{:0{}}", span.prefix, number, span.width);
  };
  const KeyRange own{key(span.first), successor_of(key(span.last))};
  range = range ? KeyRange{std::min(range->low, own.low), std::max(range->high, own.high)} : own;
}

std::string render_claim(const Result& result, uint32_t count, std::span<const ValuedStep> steps,
                         Protocol protocol) {
  if (result.failed_step != 0) return render_failed_step(result, protocol);
  if (!result.ok()) return reply::array(1) + reply::bulk("sold-out");
  const size_t keys = std::min<size_t>(count, result.rows.size());
  std::string text = reply::array(3) + reply::bulk("done") + reply::array(keys);
  for (size_t row = 0; row < keys; row++) reply::append_bulk(text, result.rows[row].key);
  return text + render_step_values(result, steps, protocol);
}

}  // namespace

Job atomic(Arguments& arguments, Context& context) {
  std::vector<AtomicStep> steps = take_steps(arguments);
  auto render = [numbers = steps_with_values(steps), protocol = context.protocol](Results results) {
    const Result& result = results.front();
    if (!result.ok()) return render_failed_step(result, protocol);
    return reply::array(2) + reply::bulk("done") + render_step_values(result, numbers, protocol);
  };
  return {.calls = {Call::atomic(std::move(steps))}, .render = std::move(render), .is_own = true};
}

Job claim(Arguments& arguments, Context& context) {
  const uint32_t count = arguments.take_count("count", kMaxClaimKeys);
  std::string value = arguments.take();
  Operation operation{.writes_range = true, .peers_in_range = "claim"};
  std::vector<Span> spans;
  ClaimOptions chosen;
  while (arguments.left() > 0) {
    if (arguments.take_if("span")) {
      widen_to_hold(spans.emplace_back(take_span(arguments)), operation.range);
    } else if (arguments.take_if("apart")) {
      chosen.apart = true;
    } else if (arguments.take_if("nosingle")) {
      chosen.leave_no_single = true;
    } else if (arguments.take_if("with")) {
      chosen.with = take_steps(arguments);
    } else if (chosen.ttl = take_ttl_option(arguments); !chosen.ttl) {
      throw syntax_error();
    }
  }
  if (spans.empty()) throw Rejection("ERR RT.CLAIM needs a SPAN.");
  operation.steps = chosen.with;
  operation.add_keys_of(operation.steps);
  operation.rows = count + operation.read_keys.size() + operation.written_keys.size();
  auto render = [count, numbers = steps_with_values(chosen.with),
                 protocol = context.protocol](Results results) {
    return render_claim(results.front(), count, numbers, protocol);
  };
  operation.make = [spans = std::move(spans), count, value = std::move(value),
                    chosen = std::move(chosen)](Client& client, const WriteOptions& write,
                                                Client::Callback done) {
    client.claim(spans, count, value, options_like(write, chosen), std::move(done));
  };
  return job_of(std::move(operation), std::move(render));
}

}  // namespace roamtree::gateway
