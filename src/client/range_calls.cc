// The calls on a range of keys: take, delete-range, count and prepare.
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/serialize.h"
#include "client/atomic_call.h"
#include "client/scouts.h"
#include "client/travel_call.h"
#include "client/travel_calls.h"
#include "tree/rows.h"
#include "walk/continuation.h"
#include "walk/spans.h"
#include "walk/travel.h"

namespace roamtree::client {
namespace {

// An empty bound is most likely a variable that was not set, so it never widens a removal.
std::string removal_error(std::string_view from, std::string_view to) {
  if (!from.empty() && !to.empty()) return range_error(from, to);
  return fmt::format("The range's {} is empty; give a key, since this call removes rows.",
                     from.empty() ? "start" : "end");
}

// An upper bound may be open, or longer than any key.
std::string key_at_or_before(const std::string& bound) {
  return (bound.empty() ? end_of_keys() : bound).substr(0, kMaxKeyBytes);
}

// A call that removes rows of a range.
class RangeCall : public TravelCall {
 public:
  std::string input_error() const override { return input_error_; }
  bool is_empty() const override { return walk::key_at(travel_, place()).empty(); }

 protected:
  RangeCall(pb::Write::Kind kind, std::string from, std::string to, uint32_t limit,
            const auto& options, Client::Callback done)
      : TravelCall(kind, options, std::move(done)),
        from_(std::move(from)),
        input_error_(removal_error(from_, to)) {
    if (to != end_of_keys()) travel_.set_bound(std::move(to));
    travel_.set_count(limit);
    travel_.mutable_place()->set_key(walk::first_key_from(from_));
    const std::string whole = serialize(travel_);
    travel_.set_digest(XXH3_64bits(whole.data(), whole.size()));
  }

  void restart() override {
    travel_.clear_place();
    travel_.mutable_place()->set_key(walk::first_key_from(from_));
  }

 private:
  const std::string from_;
  const std::string input_error_;
};

class TakeCall final : public RangeCall {
 public:
  TakeCall(std::string from, std::string to, const TakeOptions& options, Client::Callback done)
      : RangeCall(pb::Write::TAKE, std::move(from), std::move(to), options.limit, options,
                  std::move(done)) {}

  std::string input_error() const override {
    if (travel_.count() >= 1 && travel_.count() <= kMaxTakeRows) return RangeCall::input_error();
    return fmt::format("The limit is {}; take 1 to {} rows at a time.", travel_.count(),
                       kMaxTakeRows);
  }

  bool has_long_answers() const override { return true; }
  Scouts* scouts() override { return &scouts_; }

  // The take cannot skip by itself: an earlier attempt may still be on its way along the branches,
  // and both would take rows. So the skip is a visit's result, which every attempt then follows.
  void describe(pb::Continuation& continuation) const override {
    RangeCall::describe(continuation);
    if (const std::optional<std::string> end = scouts_.empty_until({place().key()})) {
      continuation.mutable_write()->set_next_key(key_at_or_before(*end));
    } else if (scouts_.are_out()) {
      continuation.clear_onward();
    }
  }

  // An empty range is done without being asked about.
  void finish(Outcome outcome, std::string message) override {
    const bool found_none = outcome == Outcome::kDone && result_.rows.empty();
    RangeCall::finish(found_none ? Outcome::kNo : outcome, std::move(message));
  }

 private:
  void conclude(const pb::Visit& visit, const pb::Reply& /*reply*/) override {
    for (tree::RowReader rows(visit.taken()); const auto row = rows.next();) {
      result_.rows.push_back({row->key, row->value, expires_at(row->expiry)});
    }
  }

  bool go_to(const pb::Place& next) override {
    const uint32_t visits = next.visits() - place().visits();
    if (!RangeCall::go_to(next)) return false;
    scouts_.note_empty(visits, {place().key(), travel_.bound()}, /*reverse=*/false);
    return true;
  }

  Scouts scouts_;
};

class EraseRangeCall final : public RangeCall {
 public:
  EraseRangeCall(std::string from, std::string to, const EraseRangeOptions& options,
                 Client::Callback done)
      : RangeCall(pb::Write::DELETE_RANGE, std::move(from), std::move(to), /*limit=*/0, options,
                  std::move(done)) {}

  bool is_bulk() const override { return true; }
  bool renews_deadline() const override { return true; }
};

// Each request is answered once, with the rows from the cursor to the key at which to go on.
class CountCall : public ResultCall {
 public:
  CountCall(std::string from, std::string to, Client::Callback done)
      : ResultCall(std::move(done)), cursor_(std::move(from)), bound_(std::move(to)) {}

  std::string input_error() const override { return range_error(cursor_, bound_); }
  bool is_empty() const override { return !is_below(cursor_, bound_); }

  void describe(pb::Continuation& continuation) const override {
    continuation.set_key(cursor_);
    continuation.mutable_count()->set_bound(bound_);
    continuation.set_onward(walk::kMostOnwardVisits);
  }

  Next take(pb::Reply& reply) override {
    result_.count += reply.counted();
    cursor_ = reply.value();
    return cursor_ == bound_ ? Next::kFinish : Next::kRequest;
  }

 protected:
  std::string cursor_;
  const std::string bound_;
};

// Counts the range, and then goes through it again with a forecast (home/move/preparer.h).
class PrepareCall : public CountCall {
 public:
  PrepareCall(std::string from, std::string to, std::chrono::milliseconds length,
              Client::Callback done)
      : CountCall(from, std::move(to), std::move(done)), from_(std::move(from)), length_(length) {}

  std::string input_error() const override {
    if (length_ >= 1ms && length_ <= kMaxPreparedTime) return CountCall::input_error();
    return "That time is out of range; prepare a range for a millisecond to a day.";
  }

  void describe(pb::Continuation& continuation) const override {
    if (!rows_) return CountCall::describe(continuation);
    continuation.set_key(cursor_);
    pb::Forecast& forecast = *continuation.mutable_forecast();
    forecast.set_bound(bound_);
    forecast.set_for_ms(length_.count());
    forecast.set_rows(*rows_);
    forecast.set_rows_before(result_.count);
  }

  Next take(pb::Reply& reply) override {
    has_stayed_ |= reply.has_stayed();
    const Next next = CountCall::take(reply);
    if (result_.count > kMaxPreparedRows) return Next::kFinish;
    if (next != Next::kFinish) return next;
    if (rows_ && (!has_stayed_ || ++passes_ == kMostPasses)) return next;
    has_stayed_ = false;
    rows_ = rows_.value_or(result_.count);
    result_.count = 0;
    cursor_ = from_;
    return Next::kRequest;
  }

  void finish(Outcome outcome, std::string message) override {
    if (result_.count > kMaxPreparedRows) {
      outcome = Outcome::kBadInput;
      message =
          fmt::format("The range holds over {} keys; prepare a narrower one.", kMaxPreparedRows);
    } else if (outcome == Outcome::kDone && has_stayed_) {
      outcome = Outcome::kNo;
      message = "Some of the keys could not be moved; see `roamtree status`, and try again.";
    }
    CountCall::finish(outcome, std::move(message));
  }

 protected:
  // Once they have been counted.
  std::optional<uint64_t> rows_;

 private:
  // A move may come to nothing by chance, so the range is gone through again.
  static constexpr int kMostPasses = 5;

  const std::string from_;
  const std::chrono::milliseconds length_;
  bool has_stayed_ = false;
  int passes_ = 0;
};

// Evenly spaced keys of some spans, in order, each of which stands for `keys_each`.
struct SpanSamples {
  explicit SpanSamples(std::vector<Span> spans) {
    google::protobuf::RepeatedPtrField<pb::Span> messages;
    for (Span& span : spans) *messages.Add() = to_message(std::move(span));
    error = spans_error(messages);
    if (!error.empty()) return;
    for (const pb::Span& span : messages) count += walk::size_of(span);
    keys_each = (count + walk::kMostSamples - 1) / walk::kMostSamples;
    std::sort(messages.begin(), messages.end(), [](const pb::Span& a, const pb::Span& b) {
      return walk::key_of(a, 0) < walk::key_of(b, 0);
    });
    uint32_t offset = 0;
    for (const pb::Span& span : messages) {
      for (; offset < walk::size_of(span); offset += keys_each) {
        keys.push_back(walk::key_of(span, offset));
      }
      offset -= walk::size_of(span);
      high = std::max(high, walk::range_of(span).high);
    }
    std::ranges::sort(keys);
  }

  std::string error;
  std::vector<std::string> keys;
  std::string high;
  uint32_t count = 0;
  uint32_t keys_each = 1;
};

// Goes through the range of the spans with a forecast that says where their keys will be.
class PrepareSpansCall final : public PrepareCall {
 public:
  PrepareSpansCall(SpanSamples samples, std::chrono::milliseconds length, Client::Callback done)
      : PrepareCall(samples.keys.empty() ? "" : samples.keys.front(), samples.high, length,
                    std::move(done)),
        samples_(std::move(samples)) {
    rows_ = samples_.keys.size() * samples_.keys_each;
  }

  std::string input_error() const override {
    return samples_.error.empty() ? PrepareCall::input_error() : samples_.error;
  }

  void describe(pb::Continuation& continuation) const override {
    PrepareCall::describe(continuation);
    pb::Forecast& forecast = *continuation.mutable_forecast();
    forecast.set_rows_per_sample(samples_.keys_each);
    for (const std::string& key : samples_.keys) {
      if (key >= cursor_) forecast.add_samples(key);
    }
  }

  void finish(Outcome outcome, std::string message) override {
    result_.count = samples_.count;
    PrepareCall::finish(outcome, std::move(message));
  }

 private:
  const SpanSamples samples_;
};

}  // namespace

std::unique_ptr<Call> take_call(std::string from, std::string to, const TakeOptions& options,
                                Client::Callback done) {
  return std::make_unique<TakeCall>(std::move(from), std::move(to), options, std::move(done));
}

std::unique_ptr<Call> erase_range_call(std::string from, std::string to,
                                       const EraseRangeOptions& options, Client::Callback done) {
  return std::make_unique<EraseRangeCall>(std::move(from), std::move(to), options, std::move(done));
}

std::unique_ptr<Call> count_call(std::string from, std::string to, Client::Callback done) {
  return std::make_unique<CountCall>(std::move(from), std::move(to), std::move(done));
}

std::unique_ptr<Call> prepare_call(std::string from, std::string to,
                                   std::chrono::milliseconds length, Client::Callback done) {
  return std::make_unique<PrepareCall>(std::move(from), std::move(to), length, std::move(done));
}

std::unique_ptr<Call> prepare_spans_call(std::vector<Span> spans, std::chrono::milliseconds length,
                                         Client::Callback done) {
  return std::make_unique<PrepareSpansCall>(SpanSamples(std::move(spans)), length, std::move(done));
}

}  // namespace roamtree::client
