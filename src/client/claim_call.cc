// The call for a claim.
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <map>

#include "base/bound.h"
#include "client/atomic_call.h"
#include "client/border_run.h"
#include "client/travel_call.h"
#include "client/travel_calls.h"
#include "walk/spans.h"
#include "walk/travel.h"

namespace roamtree::client {
namespace {

// A page ends with the span that takes it to this size. Where pages end is part of what a visit's
// retry record knows it by, so a retry from another release depends on this staying as it is.
const Bound kPageBytes{"bytes in a page of spans", 8 << 10, /*least=*/1};

class ClaimCall final : public TravelCall {
 public:
  ClaimCall(std::vector<Span> spans, uint32_t count, std::string value, ClaimOptions options,
            Client::Callback done)
      : TravelCall(pb::Write::CLAIM, options, std::move(done)), with_(std::move(options.with)) {
    travel_.set_count(count);
    travel_.set_value(std::move(value));
    travel_.set_leave_no_single(options.leave_no_single);
    travel_.set_apart(options.apart);
    for (Span& span : spans) *travel_.add_spans() = to_message(std::move(span));
    input_error_ = find_input_error(options.ttl);
    if (!input_error_.empty()) return;
    steps_ = pack_steps(with_);
    input_error_ = find_clash_with_steps();
    if (!input_error_.empty()) return;
    travel_.set_ttl_ms(options.ttl.value_or(0ms).count());
    const std::string whole = walk::travel_value(travel_, steps_);
    travel_.set_digest(XXH3_64bits(whole.data(), whole.size()));
    spans_.Swap(travel_.mutable_spans());
    restart();
  }

  std::string input_error() const override { return input_error_; }

  void describe(pb::Continuation& continuation) const override {
    if (!border_) return TravelCall::describe(continuation);
    describe_steps(border_->packed_steps() + (border_->is_check() ? "" : steps_), continuation);
    identify(*continuation.mutable_write());
  }

  Next take(pb::Reply& reply) override {
    if (!border_) return TravelCall::take(reply);
    pb::StepResults results;
    if (!results.ParseFromString(reply.value())) return Next::kNothing;
    const pb::StepResults::Failure& failure = results.failure();
    if (results.has_failure() && failure.step() < border_->step_count() &&
        failure.cause() == pb::StepResults::Failure::CONDITION) {
      return pass_border(border_->take(failure.step()), reply);
    }
    if (border_->is_check()) return pass_border(border_->take(std::nullopt), reply);
    conclude_at_border(results, reply);
    return Next::kFinish;
  }

  void finish(Outcome outcome, std::string message) override {
    if (step_error_.empty()) return TravelCall::finish(outcome, std::move(message));
    // This is the operation's recorded result, which a repeat gets too.
    report(Outcome::kBadInput, step_error_);
  }

 private:
  std::string find_input_error(Ttl ttl) const {
    if (travel_.count() == 0 || travel_.count() > kMaxClaimKeys) {
      return fmt::format("The count is {}; claim 1 to {} keys at a time.", travel_.count(),
                         kMaxClaimKeys);
    }
    if (std::string wrong = spans_error(travel_.spans()); !wrong.empty()) return wrong;
    for (std::string wrong : {row_error(walk::key_of(travel_.spans(0), 0), travel_.value()),
                              ttl_error(ttl), steps_error(with_)}) {
      if (!wrong.empty()) return wrong;
    }
    if (!travel_.apart() || !travel_.leave_no_single()) return "";
    return "Keys that are claimed apart may leave singles; ask for only one of the two.";
  }

  std::string find_clash_with_steps() const {
    size_t step_bytes = 0;
    // In the order of their keys, so that each span is compared with only those in its range.
    std::map<std::string_view, size_t> step_numbers;
    Unpacked at;
    for (walk::StepReader steps(steps_); const auto step = steps.next();) {
      step_bytes += step->key.size() + step->value.size();
      at = find_packed(with_, steps.index(), at);
      step_numbers.emplace(step->key, at.index + 1);
    }
    for (int index = 0; index < travel_.spans_size(); index++) {
      const pb::Span& span = travel_.spans(index);
      if (step_bytes + walk::run_bytes(travel_, span) > kMaxStepBytes) {
        return "The claimed rows and the steps take over 1 MiB; use fewer keys or a shorter value.";
      }
      if (with_.empty()) continue;
      const KeyRange range = walk::range_of(span);
      for (auto step = step_numbers.lower_bound(range.low);
           step != step_numbers.end() && range.contains(step->first); ++step) {
        if (!walk::has_key(span, step->first)) continue;
        return fmt::format("Step {} names a key of span {}; use only other keys in the steps.",
                           step->second, index + 1);
      }
    }
    return "";
  }

  const pb::Span& span_at(uint32_t index) const { return spans_[static_cast<int>(index)]; }
  uint32_t span_count() const { return spans_.size(); }

  void close_pages() {
    travel_.clear_spans();
    travel_.set_first_span(0);
  }

  void restart() override {
    close_pages();
    go_to({});
  }

  bool go_to(const pb::Place& next) override {
    border_.reset();
    if (next.span() >= span_count()) return false;
    if (next.span() < travel_.first_span()) close_pages();
    while (walk::span_at(travel_, next.span()) == nullptr) turn_page();
    if (!TravelCall::go_to(next)) return false;
    if (!next.at_border()) return true;
    if (travel_.apart()) return try_found_keys();
    border_.emplace(travel_);
    return true;
  }

  std::string claimed_key(const pb::Place& claimed, uint32_t index) const {
    const auto [span, offset] = walk::claimed_key(claimed, index);
    return walk::key_of(span_at(std::min(span, span_count() - 1)), offset);
  }

  // If spans overlap, two visits may have found one key. The search then goes on for another.
  bool try_found_keys() {
    std::vector<std::string> keys;
    pb::Place next = place();
    next.clear_found_spans();
    next.clear_found_offsets();
    for (int index = 0; index < place().found_spans_size(); index++) {
      std::string key = claimed_key(place(), index);
      if (std::ranges::find(keys, key) != keys.end()) continue;
      keys.push_back(std::move(key));
      next.add_found_spans(place().found_spans(index));
      next.add_found_offsets(place().found_offsets(index));
    }
    if (keys.size() < travel_.count()) return go_to(moved_to(next, next.offset() + 1));
    border_.emplace(travel_, keys);
    return true;
  }

  // The place at this offset of the same span, or at the next span if no run fits there.
  pb::Place moved_to(pb::Place place, uint32_t offset) const {
    const uint32_t length = travel_.apart() ? 1 : travel_.count();
    const bool ends_span = offset + length > walk::size_of(span_at(place.span()));
    place.set_span(place.span() + (ends_span ? 1 : 0));
    place.set_offset(ends_span ? 0 : offset);
    place.clear_at_border();
    return place;
  }

  // Goes on from this offset, or else tries the same run again.
  Next pass_border(std::optional<uint32_t> offset, pb::Reply& reply) {
    travel_.mutable_place()->set_visits(place().visits() + 1);
    if (!offset) return Next::kRequest;
    pb::Place next = place();
    if (travel_.apart()) {
      next.set_span(next.found_spans(0));
      next.clear_found_spans();
      next.clear_found_offsets();
    }
    if (go_to(moved_to(std::move(next), *offset))) return Next::kRequest;
    reply.set_status(pb::Reply::NO);
    reply.clear_expiry_ms();
    return Next::kFinish;
  }

  void turn_page() {
    uint32_t index = travel_.first_span() + travel_.spans_size();
    travel_.set_first_span(index);
    travel_.clear_spans();
    for (size_t bytes = 0; index < span_count() && !kPageBytes.is_reached_by(bytes); index++) {
      *travel_.add_spans() = span_at(index);
      bytes += span_at(index).ByteSizeLong();
    }
  }

  void conclude(const pb::Visit& visit, const pb::Reply& reply) override {
    if (!visit.steps().has_failure()) {
      result_.expires_at = expires_at(reply.expiry_ms());
      for (uint32_t index = 0; index < travel_.count(); index++) {
        const std::string key = claimed_key(visit.claimed(), index);
        result_.rows.push_back({key, travel_.value(), result_.expires_at});
        result_.row_steps.push_back(0);
      }
    }
    step_error_ = read_results(visit.steps(), with_, result_);
  }

  // Words the results as those of a visit, in which the claim's own steps come first.
  void conclude_at_border(pb::StepResults& results, pb::Reply& reply) {
    const auto renumber = [&](auto& about_step) {
      about_step.set_step(about_step.step() - std::min(about_step.step(), border_->step_count()));
    };
    pb::Visit visit;
    *visit.mutable_claimed() = place();
    for (pb::StepResults::Output& output : *results.mutable_outputs()) {
      if (output.step() < border_->step_count()) {
        reply.set_expiry_ms(output.expiry_ms());
        continue;
      }
      renumber(output);
      *visit.mutable_steps()->add_outputs() = std::move(output);
    }
    if (results.has_failure()) {
      renumber(*results.mutable_failure());
      *visit.mutable_steps()->mutable_failure() = results.failure();
    }
    conclude(visit, reply);
  }

  const std::vector<AtomicStep> with_;
  // Set while the place is at a border.
  std::optional<BorderRun> border_;
  // What is wrong with a step that has been run, if that is bad input.
  std::string step_error_;
  std::string input_error_;
  google::protobuf::RepeatedPtrField<pb::Span> spans_;
};

}  // namespace

std::string spans_error(const google::protobuf::RepeatedPtrField<pb::Span>& spans) {
  if (spans.empty() || spans.size() > int{kMaxSpans}) {
    return fmt::format("There are {} spans; give 1 to {}.", spans.size(), kMaxSpans);
  }
  uint64_t keys = 0;
  for (int index = 0; index < spans.size(); index++) {
    const std::string wrong = walk::span_error(spans[index]);
    if (!wrong.empty()) return fmt::format("Span {} {}.", index + 1, wrong);
    keys += walk::size_of(spans[index]);
  }
  if (keys <= kMaxSpanKeys) return "";
  return fmt::format("The spans have {} keys; use at most {} in all.", keys, kMaxSpanKeys);
}

std::unique_ptr<Call> claim_call(std::vector<Span> spans, uint32_t count, std::string value,
                                 ClaimOptions options, Client::Callback done) {
  return std::make_unique<ClaimCall>(std::move(spans), count, std::move(value), std::move(options),
                                     std::move(done));
}

}  // namespace roamtree::client
