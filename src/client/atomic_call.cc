#include "client/atomic_call.h"

#include <fmt/format.h>

#include <algorithm>

#include "walk/spans.h"
#include "walk/steps.h"

namespace roamtree::client {
namespace {

using Failure = pb::StepResults::Failure;

bool is_insert_any(const AtomicStep& step) { return step.kind == AtomicStep::Kind::kInsertAny; }

// How many packed steps it is.
size_t packed_count(const AtomicStep& step) {
  return is_insert_any(step) ? step.span.last - step.span.first + 1 : 1;
}

std::string insert_any_error(const AtomicStep& step) {
  const Span& span = step.span;
  if (span.first <= span.last && span.last - span.first >= kMaxAnyKeys) {
    return fmt::format("has a span of too many keys; use at most {}", kMaxAnyKeys);
  }
  if (const std::string wrong = walk::span_error(to_message(span)); !wrong.empty()) {
    return "has a span that " + wrong;
  }
  if (step.count >= 1 && step.count <= kMaxAnyKeys) return "";
  return fmt::format("has a count of {}; insert 1 to {} keys", step.count, kMaxAnyKeys);
}

// The rest of a sentence whose subject is the step, or "".
std::string step_error(const AtomicStep& step) {
  const auto view = walk::StepView::of(step);
  if (is_insert_any(step)) {
    if (std::string error = insert_any_error(step); !error.empty()) return error;
  } else if (step.kind > walk::kLastStepKind) {
    return "is of no known kind";
  } else if (!is_key(step.key)) {
    return fmt::format("has a key of {} bytes; use a key of 1 to {} bytes", step.key.size(),
                       kMaxKeyBytes);
  }
  if (view.value.size() > kMaxValueBytes) {
    return fmt::format("has a value of {} bytes; use a value of at most {} bytes",
                       view.value.size(), kMaxValueBytes);
  }
  if (view.has_ttl() && step.ttl && (*step.ttl < 1ms || *step.ttl > kMaxTtl)) {
    return "has a time to live that is out of range; use one from a millisecond to a hundred years";
  }
  if (view.bounds.min > view.bounds.max) return "has a minimum above its maximum; swap them";
  return "";
}

// The same, for a step that the servers have run.
std::string_view failure_error(Failure::Cause cause) {
  if (cause == Failure::NOT_A_NUMBER) {
    return "found a value that is not a signed 64-bit decimal number; add only to such values";
  }
  if (cause == Failure::OVERFLOW) return "would overflow a signed 64-bit number; add less";
  if (cause == Failure::RESULT_TOO_LARGE) return "takes the result past 1 MiB; get fewer keys";
  return "";
}

std::string sentence(std::string_view subject, std::string_view error) {
  return error.empty() ? "" : fmt::format("{} {}.", subject, error);
}

class AtomicCall final : public Call {
 public:
  // A call that has a `subject`, such as "The add", stands for one operation and not for its steps.
  AtomicCall(std::vector<AtomicStep> steps, AtomicOptions options, Client::Callback done,
             std::string_view subject, std::vector<uint32_t> order = {})
      : steps_(std::move(steps)),
        options_(std::move(options)),
        done_(std::move(done)),
        subject_(subject),
        order_(std::move(order)) {}

  std::string input_error() const override {
    if (subject_.empty()) return steps_error(steps_);
    for (const AtomicStep& step : steps_) {
      if (const std::string error = step_error(step); !error.empty()) {
        return sentence(subject_, error);
      }
    }
    return "";
  }
  bool is_empty() const override { return steps_.empty(); }

  void describe(pb::Continuation& continuation) const override {
    describe_steps(order_.empty() ? pack_steps(steps_) : pack_in_order(), continuation);
    if (const auto& id = wants_request_id() ? result_.request_id : options_.request_id) {
      continuation.mutable_write()->set_caller_id(id->bytes.data(), sizeof *id);
    }
  }
  bool wants_request_id() const override {
    return options_.make_request_id && !options_.request_id;
  }
  void set_request_id(const RequestId& id) override { result_.request_id = id; }
  void switch_to_request_id() override {
    options_.make_request_id = true;
    order_.clear();
  }
  bool should_give_up() const override { return may_be_given_up() && options_.should_give_up(); }
  bool may_be_given_up() const override { return options_.should_give_up != nullptr; }

  Next take(pb::Reply& reply) override {
    pb::StepResults results;
    if (!results.ParseFromString(reply.value())) return Next::kNothing;
    if (!order_.empty()) restore_order(results);
    if (subject_.empty()) {
      bad_input_ = read_results(results, steps_, result_);
    } else if (results.has_failure()) {
      read_results(results, steps_, result_);
      result_.failed_step = 0;
      bad_input_ = sentence(subject_, failure_error(results.failure().cause()));
    } else if (!results.outputs().empty()) {
      result_.value = results.outputs(0).value();
      result_.expires_at = expires_at(results.outputs(0).expiry_ms());
    }
    return Next::kFinish;
  }
  void set_ttl(std::chrono::milliseconds ttl) override {
    if (result_.expires_at) result_.ttl = ttl;
  }

  void finish(Outcome outcome, std::string message) override {
    result_.outcome = bad_input_.empty() ? outcome : Outcome::kBadInput;
    result_.message = std::move(bad_input_.empty() ? message : bad_input_);
    done_(std::move(result_));
  }

 private:
  std::string pack_in_order() const {
    std::string packed;
    for (const uint32_t place : order_)
      walk::append_step(walk::StepView::of(steps_[place]), packed);
    return packed;
  }

  void restore_order(pb::StepResults& results) const {
    const auto renumber = [&](auto& about) {
      if (about.step() < order_.size()) about.set_step(order_[about.step()]);
    };
    if (results.has_failure()) renumber(*results.mutable_failure());
    auto& outputs = *results.mutable_outputs();
    std::ranges::for_each(outputs, renumber);
    std::sort(outputs.pointer_begin(), outputs.pointer_end(),
              [](const auto* a, const auto* b) { return a->step() < b->step(); });
  }

  const std::vector<AtomicStep> steps_;
  AtomicOptions options_;
  const Client::Callback done_;
  const std::string_view subject_;
  std::vector<uint32_t> order_;
  Result result_;
  std::string bad_input_;
};

}  // namespace

std::unique_ptr<Call> atomic_call(std::vector<AtomicStep> steps, AtomicOptions options,
                                  Client::Callback done, std::vector<uint32_t> order) {
  return std::make_unique<AtomicCall>(std::move(steps), std::move(options), std::move(done), "",
                                      std::move(order));
}

std::unique_ptr<Call> add_call(std::string key, int64_t delta, const AddOptions& options,
                               Client::Callback done) {
  std::vector<AtomicStep> steps;
  steps.push_back(AtomicStep::add(std::move(key), delta, options.bounds, options.ttl));
  return std::make_unique<AtomicCall>(
      std::move(steps), AtomicOptions{options.request_id, options.make_request_id, options.timeout},
      std::move(done), "The add");
}

std::unique_ptr<Call> touch_call(std::string key, Ttl ttl, TouchOptions options,
                                 Client::Callback done) {
  std::vector<AtomicStep> steps;
  if (options.if_value) steps.push_back(AtomicStep::expect(key, std::move(*options.if_value)));
  steps.push_back(AtomicStep::touch(std::move(key), ttl));
  return std::make_unique<AtomicCall>(
      std::move(steps), AtomicOptions{options.request_id, options.make_request_id, options.timeout},
      std::move(done), "The touch");
}

pb::Span to_message(Span span) {
  pb::Span message;
  message.set_prefix(std::move(span.prefix));
  message.set_first(span.first);
  message.set_last(span.last);
  message.set_width(span.width);
  message.set_big_endian(span.big_endian);
  return message;
}

std::string steps_error(std::span<const AtomicStep> steps) {
  constexpr std::string_view kHowAnyCounts =
      ", and count an insert-any once for each key of its span";
  size_t count = 0;
  size_t bytes = 0;
  std::string_view hint;
  for (size_t index = 0; index < steps.size(); index++) {
    const AtomicStep& step = steps[index];
    std::string error = step_error(step);
    if (is_insert_any(step)) hint = kHowAnyCounts;
    const size_t key_bytes =
        is_insert_any(step) ? step.span.prefix.size() + step.span.width : step.key.size();
    count += error.empty() ? packed_count(step) : 1;
    bytes += packed_count(step) * (key_bytes + walk::StepView::of(step).value.size());
    if (count > kMaxSteps) {
      error = fmt::format("is one too many; use at most {} steps{}", kMaxSteps, hint);
    } else if (error.empty() && bytes > kMaxStepBytes) {
      error =
          fmt::format("takes the keys and values past 1 MiB; use fewer or shorter ones{}", hint);
    }
    if (!error.empty()) return sentence(fmt::format("Step {}", index + 1), error);
  }
  return "";
}

std::string pack_steps(std::span<const AtomicStep> steps) {
  std::string packed;
  for (const AtomicStep& step : steps) {
    auto view = walk::StepView::of(step);
    if (!is_insert_any(step)) {
      walk::append_step(view, packed);
      continue;
    }
    const pb::Span span = to_message(step.span);
    view.wanted = step.count;
    for (uint32_t offset = 0; offset < walk::size_of(span); offset++, view.wanted.reset()) {
      const std::string key = walk::key_of(span, offset);
      view.key = key;
      view.ends_series = offset + 1 == walk::size_of(span);
      walk::append_step(view, packed);
    }
  }
  return packed;
}

Unpacked find_packed(std::span<const AtomicStep> steps, size_t packed_index, Unpacked from) {
  from.offset = packed_index - from.packed_before;
  for (; from.index < steps.size() && from.offset >= packed_count(steps[from.index]);
       from.index++) {
    from.offset -= packed_count(steps[from.index]);
    from.packed_before += packed_count(steps[from.index]);
  }
  return from;
}

void describe_steps(const std::string& packed, pb::Continuation& continuation) {
  continuation.mutable_key()->assign(walk::first_key_of(packed));
  pb::Write& write = *continuation.mutable_write();
  write.set_kind(pb::Write::ATOMIC);
  write.set_ttl_ms(walk::least_ttl_ms(packed));
  write.set_value(packed);
}

std::string read_results(const pb::StepResults& results, std::span<const AtomicStep> steps,
                         Result& result) {
  Unpacked at;
  for (const pb::StepResults::Output& output : results.outputs()) {
    at = find_packed(steps, output.step(), at);
    if (at.index >= steps.size()) break;
    const AtomicStep& step = steps[at.index];
    const std::string& key =
        is_insert_any(step) ? walk::key_of(to_message(step.span), at.offset) : step.key;
    result.rows.push_back({key, output.value(), expires_at(output.expiry_ms())});
    result.row_steps.push_back(at.index + 1);
  }
  if (!results.has_failure()) return "";
  const Failure& failure = results.failure();
  result.failed_step = find_packed(steps, failure.step()).index + 1;
  if (failure.has_value()) result.value = failure.value();
  result.expires_at = expires_at(failure.expiry_ms());
  return sentence(fmt::format("Step {}", result.failed_step), failure_error(failure.cause()));
}

}  // namespace roamtree::client
