#include "gateway/batch.h"

#include <algorithm>

namespace roamtree::gateway {
namespace {

// Returns false if the call cannot be a part.
bool append_steps_of(const Call& call, std::vector<AtomicStep>& steps) {
  using enum Call::Kind;
  const WriteOptions& write = call.write;
  if (write.request_id || call.is_for_impossible_row()) return false;
  if (call.kind == kAtomic) {
    // A batch counts one key for each step.
    if (std::ranges::any_of(call.operation->steps, is_insert_any)) return false;
    steps.insert(steps.end(), call.operation->steps.begin(), call.operation->steps.end());
    return true;
  }
  if (call.kind != kGet && call.kind != kInsert && call.kind != kPut && call.kind != kErase) {
    return false;
  }
  if (write.if_value) steps.push_back(AtomicStep::expect(call.key, *write.if_value));
  if (write.if_present) steps.push_back(AtomicStep::expect_present(call.key));
  if (call.kind == kGet || call.kind == kErase || write.return_previous) {
    steps.push_back(AtomicStep::get(call.key));
  }
  if (call.kind == kInsert) steps.push_back(AtomicStep::insert(call.key, call.value, write.ttl));
  if (call.kind == kPut) steps.push_back(AtomicStep::put(call.key, call.value, write.ttl));
  if (call.kind == kErase) steps.push_back(AtomicStep::erase(call.key));
  return true;
}

Call batch_of(Operation operation) {
  operation.add_keys_of(operation.steps);
  operation.rows = operation.steps.size();
  return Call::of(Call::Kind::kBatch, std::move(operation));
}

}  // namespace

bool BatchBuilder::add(const Call& call) {
  if (first_ != nullptr && !first_->is_write() && call.is_write()) return false;
  const auto is_written = [&](const std::string& key) { return written_.contains(key); };
  std::vector<AtomicStep>& steps = operation_.steps;
  const size_t before = steps.size();
  if (std::ranges::any_of(call.written_keys(), is_written) || !append_steps_of(call, steps)) {
    return false;
  }
  size_t bytes = bytes_;
  for (const AtomicStep& step : std::span(steps).subspan(before)) {
    bytes += step.key.size() + step.value.size();
  }
  if (steps.size() > kMaxSteps || bytes > kMaxStepBytes) {
    steps.resize(before);
    return false;
  }
  bytes_ = bytes;
  written_.insert(call.written_keys().begin(), call.written_keys().end());
  operation_.part_ends.push_back(steps.size());
  if (first_ == nullptr) first_ = &call;
  return true;
}

Call BatchBuilder::build() && {
  operation_.first_part = std::make_shared<Call>(*first_);
  return batch_of(std::move(operation_));
}

size_t part_of_step(const Operation& batch, size_t index) {
  return std::ranges::upper_bound(batch.part_ends, index) - batch.part_ends.begin();
}

Call first_parts(const Call& batch, size_t parts) {
  const Operation& whole = *batch.operation;
  if (parts == whole.part_ends.size()) return batch;
  Call call;
  if (parts < 2) {
    call = *whole.first_part;
  } else {
    const auto ends = std::span(whole.part_ends).first(parts);
    const auto steps = std::span(whole.steps).first(ends.back());
    call = batch_of({.steps = {steps.begin(), steps.end()},
                     .part_ends = {ends.begin(), ends.end()},
                     .first_part = whole.first_part});
  }
  call.write.should_give_up = batch.write.should_give_up;
  return call;
}

Result BatchResults::next(const Call& call) {
  const size_t steps_before = part_ == 0 ? 0 : batch_.part_ends[part_ - 1];
  const size_t last_step = batch_.part_ends[part_++];
  if (!result_.ok()) {
    return call.is_write() ? Result{.outcome = result_.outcome, .message = result_.message}
                           : refusal_to_read();
  }
  Result part;
  for (; row_ < result_.row_steps.size() && result_.row_steps[row_] <= last_step; row_++) {
    if (call.kind == Call::Kind::kAtomic) {
      part.rows.push_back(result_.rows[row_]);
      part.row_steps.push_back(result_.row_steps[row_] - steps_before);
    } else {
      part.value = result_.rows[row_].value;
    }
  }
  const bool needs_row = call.kind == Call::Kind::kGet || call.kind == Call::Kind::kErase;
  if (needs_row && !part.value) part.outcome = Outcome::kNo;
  return part;
}

}  // namespace roamtree::gateway
