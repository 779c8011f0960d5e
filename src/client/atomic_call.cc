#include "client/atomic_call.h"

#include <fmt/format.h>

#include "walk/steps.h"

namespace roamtree::client {
namespace {

using Failure = pb::StepResults::Failure;

// The rest of a sentence whose subject is the step, or "".
std::string step_error(const AtomicStep& step) {
  const auto view = walk::StepView::of(step);
  if (step.kind > walk::kLastStepKind) return "is of no known kind";
  if (!is_key(step.key)) {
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
             std::string_view subject = "")
      : steps_(std::move(steps)),
        options_(std::move(options)),
        done_(std::move(done)),
        subject_(subject) {}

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
    describe_steps(pack_steps(steps_), continuation);
    if (const auto& id = wants_request_id() ? result_.request_id : options_.request_id) {
      continuation.mutable_write()->set_caller_id(id->bytes.data(), sizeof *id);
    }
  }
  bool wants_request_id() const override {
    return options_.make_request_id && !options_.request_id;
  }
  void set_request_id(const RequestId& id) override { result_.request_id = id; }
  void switch_to_request_id() override { options_.make_request_id = true; }
  bool should_give_up() const override { return may_be_given_up() && options_.should_give_up(); }
  bool may_be_given_up() const override { return options_.should_give_up != nullptr; }

  Next take(pb::Reply& reply) override {
    pb::StepResults results;
    if (!results.ParseFromString(reply.value())) return Next::kNothing;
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
  const std::vector<AtomicStep> steps_;
  AtomicOptions options_;
  const Client::Callback done_;
  const std::string_view subject_;
  Result result_;
  std::string bad_input_;
};

}  // namespace

std::unique_ptr<Call> atomic_call(std::vector<AtomicStep> steps, AtomicOptions options,
                                  Client::Callback done) {
  return std::make_unique<AtomicCall>(std::move(steps), std::move(options), std::move(done));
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

std::string steps_error(std::span<const AtomicStep> steps) {
  size_t bytes = 0;
  for (size_t index = 0; index < steps.size(); index++) {
    std::string error = step_error(steps[index]);
    bytes += steps[index].key.size() + walk::StepView::of(steps[index]).value.size();
    if (index == kMaxSteps) {
      error = fmt::format("is one too many; use at most {} steps", kMaxSteps);
    } else if (error.empty() && bytes > kMaxStepBytes) {
      error = "takes the keys and values past 1 MiB; use fewer or shorter ones";
    }
    if (!error.empty()) return sentence(fmt::format("Step {}", index + 1), error);
  }
  return "";
}

std::string pack_steps(std::span<const AtomicStep> steps) {
  std::string packed;
  for (const AtomicStep& step : steps) walk::append_step(walk::StepView::of(step), packed);
  return packed;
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
  for (const pb::StepResults::Output& output : results.outputs()) {
    if (output.step() >= steps.size()) continue;
    result.rows.push_back(
        {steps[output.step()].key, output.value(), expires_at(output.expiry_ms())});
    result.row_steps.push_back(output.step() + 1);
  }
  if (!results.has_failure()) return "";
  const Failure& failure = results.failure();
  result.failed_step = failure.step() + 1;
  if (failure.has_value()) result.value = failure.value();
  result.expires_at = expires_at(failure.expiry_ms());
  return sentence(fmt::format("Step {}", result.failed_step), failure_error(failure.cause()));
}

}  // namespace roamtree::client
