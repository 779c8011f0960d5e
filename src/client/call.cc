#include "client/call.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bound.h"
#include "base/keys.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "client/result_call.h"
#include "client/row_unpacker.h"
#include "client/scouts.h"
#include "client/traces.h"
#include "tree/rows.h"
#include "walk/continuation.h"

namespace roamtree::client {
namespace {

// How many chunks a scan keeps while it waits for an earlier chunk.
const Bound kMostEarlyChunks{"a scan's early chunks", 64, /*least=*/0};

// Like ResultCall, for the commonest calls, whose result is at most a value. It takes a third of
// the memory, since the Result is made only for the callback.
class ValueCall : public Call {
 public:
  explicit ValueCall(Client::Callback done) : done_(std::move(done)) {}

  Next take(pb::Reply& reply) override {
    if (reply.has_value()) value_ = reply.value();
    expiry_ms_ = reply.expiry_ms();
    return Next::kFinish;
  }

  void set_ttl(std::chrono::milliseconds ttl) override { ttl_ = ttl; }

  void finish(Outcome outcome, std::string message) override {
    done_({.outcome = outcome,
           .value = std::move(value_),
           .expires_at = expires_at(expiry_ms_),
           .ttl = ttl_,
           .message = std::move(message),
           .request_id = made_id_});
  }

 protected:
  std::optional<RequestId> made_id_;

 private:
  Client::Callback done_;
  std::optional<std::string> value_;
  uint64_t expiry_ms_ = tree::kNoExpiry;
  std::optional<std::chrono::milliseconds> ttl_;
};

class LookupCall : public ValueCall {
 public:
  LookupCall(std::string key, Client::Callback done)
      : ValueCall(std::move(done)), key_(std::move(key)) {}

  std::string input_error() const override { return key_error(key_); }
  void describe(pb::Continuation& continuation) const override { continuation.set_key(key_); }

 private:
  const std::string key_;
};

class WriteCall final : public ValueCall {
 public:
  WriteCall(pb::Write::Kind kind, Row row, WriteOptions options, Client::Callback done)
      : ValueCall(std::move(done)),
        kind_(kind),
        row_(std::move(row)),
        options_(std::move(options)) {}

  std::string input_error() const override {
    return write_error(kind_, row_.key, row_.value, options_);
  }

  void describe(pb::Continuation& continuation) const override {
    continuation.set_key(row_.key);
    pb::Write& write = *continuation.mutable_write();
    write.set_kind(kind_);
    write.set_value(row_.value);
    if (options_.if_value) write.set_if_value(*options_.if_value);
    if (options_.ttl) write.set_ttl_ms(options_.ttl->count());
    write.set_if_present(options_.if_present);
    write.set_return_previous(options_.return_previous);
    if (const auto& id = wants_request_id() ? made_id_ : options_.request_id) {
      write.set_caller_id(id->bytes.data(), sizeof *id);
    }
  }

  bool wants_request_id() const override {
    return options_.make_request_id && !options_.request_id;
  }
  void set_request_id(const RequestId& id) override { made_id_ = id; }
  bool should_give_up() const override {
    return options_.should_give_up && options_.should_give_up();
  }
  bool may_be_given_up() const override { return options_.should_give_up != nullptr; }
  void switch_to_request_id() override { options_.make_request_id = true; }

 private:
  const pb::Write::Kind kind_;
  const Row row_;
  WriteOptions options_;
};

// Chunks may come from several homes in any order. Each says what interval it covers, and only one
// that begins at the cursor is taken.
class ScanCall final : public Call {
 public:
  ScanCall(ScanOptions options, Client::Callback done)
      : done_(std::move(done)),
        reverse_(options.reverse),
        limit_(options.limit),
        cursor_(std::move(reverse_ ? options.to : options.from)),
        bound_(std::move(reverse_ ? options.from : options.to)) {}

  std::string input_error() const override {
    if (are_scan_bounds(cursor_, bound_)) return "";
    return fmt::format("A bound of the scan is too long; use at most {} bytes.", kMaxKeyBytes);
  }

  bool is_empty() const override {
    return reverse_ ? !is_below(bound_, cursor_) : !is_below(cursor_, bound_);
  }

  bool has_long_answers() const override { return true; }

  void describe(pb::Continuation& continuation) const override {
    continuation.set_key(cursor_);
    continuation.set_before(reverse_);
    continuation.mutable_scan()->set_bound(bound_);
    if (limit_ != 0) continuation.mutable_scan()->set_limit(limit_ - rows_.size());
  }

  Next take(pb::Reply& reply) override {
    if (start_of(reply.chunk()) != cursor_) {
      early_.push_back(std::move(*reply.mutable_chunk()));
      // The oldest are the likeliest to be from attempts that have been overtaken.
      if (kMostEarlyChunks.is_exceeded_by(early_.size())) early_.erase(early_.begin());
      return Next::kNothing;
    }
    Next next = append(reply.chunk());
    while (next != Next::kFinish) {
      const auto chunk = std::ranges::find_if(
          early_, [&](const pb::Chunk& early) { return start_of(early) == cursor_; });
      if (chunk == early_.end()) break;
      next = append(*chunk);
      early_.erase(chunk);
    }
    if (next != Next::kFinish) next = skip_empty_keys(next);
    if (next == Next::kRequest) early_.clear();
    return next;
  }

  Scouts* scouts() override { return &scouts_; }

  void finish(Outcome outcome, std::string message) override {
    done_({.outcome = outcome, .rows = std::move(rows_), .message = std::move(message)});
  }

 private:
  const std::string& start_of(const pb::Chunk& chunk) const {
    return reverse_ ? chunk.high() : chunk.low();
  }

  Next append(const pb::Chunk& chunk) {
    const size_t before = rows_.size();
    RowUnpacker::append(chunk.rows(), limit_ != 0 ? limit_ - before : tree::kAllRows, rows_);
    if (limit_ != 0 && rows_.size() == limit_) return Next::kFinish;
    cursor_ = reverse_ ? chunk.low() : chunk.high();
    if (cursor_ == bound_) return Next::kFinish;
    if (rows_.size() == before) {
      scouts_.note_empty(1, keys_left(), reverse_);
    } else {
      scouts_.note_rows();
    }
    return chunk.continues() ? Next::kWait : Next::kRequest;
  }

  KeyRange keys_left() const {
    return reverse_ ? KeyRange{bound_, cursor_} : KeyRange{cursor_, bound_};
  }

  Next skip_empty_keys(Next otherwise) {
    std::optional<std::string> end = scouts_.empty_until({cursor_, reverse_});
    if (!end) return otherwise;
    RT_REACHED("client: a scan skipped branches that its scouts had found empty");
    cursor_ = std::move(*end);
    if (cursor_ == bound_) return Next::kFinish;
    scouts_.note_empty(1, keys_left(), reverse_);
    return Next::kRequest;
  }

  Client::Callback done_;
  Rows rows_;
  const bool reverse_;
  const uint64_t limit_;
  std::string cursor_;
  const std::string bound_;
  std::vector<pb::Chunk> early_;
  Scouts scouts_;
};

// A call that makes a series of writes.
class BulkWriteCall : public ResultCall {
 public:
  using ResultCall::ResultCall;

  bool is_bulk() const override { return true; }
  bool wants_request_id() const override { return wants_request_id_; }
  void set_request_id(const RequestId& id) override { request_id_ = id; }
  void switch_to_request_id() override { wants_request_id_ = true; }

 protected:
  pb::Write& begin_write(pb::Write::Kind kind, const std::string& key,
                         pb::Continuation& continuation) const {
    continuation.set_key(key);
    pb::Write& write = *continuation.mutable_write();
    write.set_kind(kind);
    if (wants_request_id_) write.set_caller_id(request_id_.bytes.data(), sizeof request_id_);
    return write;
  }

 private:
  bool wants_request_id_ = false;
  // That of the present write.
  RequestId request_id_;
};

// Each chunk of rows is one write, routed by its first key. The home stores the rows that are in
// that key's branch, and replies with the key at which to go on.
class LoadCall final : public BulkWriteCall {
 public:
  LoadCall(std::vector<Row> rows, size_t chunk_bytes, bool if_absent,
           std::optional<std::string> next_key, Client::Callback done)
      : BulkWriteCall(std::move(done)),
        rows_(std::move(rows)),
        chunk_bytes_(chunk_bytes),
        if_absent_(if_absent),
        next_key_(std::move(next_key)) {
    sort_for_load(rows_);
  }

  std::string input_error() const override {
    for (const Row& row : rows_) {
      if (std::string wrong = row_error(row.key, row.value); !wrong.empty()) return wrong;
    }
    return "";
  }

  std::string_view find_key_outside(const KeyRanges& allowed) const override {
    for (const Row& row : rows_) {
      if (!contains_key(allowed, row.key)) return row.key;
    }
    return {};
  }

  bool is_empty() const override { return rows_.empty(); }

  void drop_ended_rows(WallTime now) override {
    const auto has_ended = [&](const Row& row) { return row.expires_at && *row.expires_at <= now; };
    size_t kept = 0;
    for (Row& row : rows_) {
      const bool is_repeat = kept > 0 && rows_[kept - 1].key == row.key;
      // If both rows of a key seem to have ended, its home judges the later. Its time may differ.
      if (has_ended(row) && is_repeat && !has_ended(rows_[kept - 1])) {
        result_.ended_rows++;
      } else {
        std::swap(rows_[is_repeat ? kept - 1 : kept++], row);
      }
    }
    rows_.resize(kept);
  }

  void describe(pb::Continuation& continuation) const override {
    pb::Write& write = begin_write(pb::Write::LOAD, rows_[stored_].key, continuation);
    write.set_if_absent(if_absent_);
    tree::RowWriter writer(*write.mutable_value());
    const size_t end = chunk_end();
    if (next_key_) write.set_next_key(end < rows_.size() ? rows_[end].key : *next_key_);
    for (size_t row = stored_; row < end; row++) {
      writer.add({rows_[row].key, rows_[row].value, expiry_ms(rows_[row].expires_at)});
    }
  }

  Next take(pb::Reply& reply) override {
    result_.ended_rows += reply.ended_rows();
    kept_keys_ += reply.kept_keys();
    const size_t end = chunk_end();
    while (stored_ < end && is_below(rows_[stored_].key, reply.value())) stored_++;
    return stored_ == rows_.size() ? Next::kFinish : Next::kRequest;
  }

  void finish(Outcome outcome, std::string message) override {
    if (outcome == Outcome::kRefused && stored_ > 0) {
      outcome = Outcome::kUnknown;
      message.insert(0, "Only some of the rows are stored, so load them again. ");
    }
    if (if_absent_) result_.value = std::to_string(kept_keys_);
    ResultCall::finish(outcome, std::move(message));
  }

 private:
  size_t chunk_end() const {
    size_t end = stored_;
    for (size_t bytes = 0; end < rows_.size() && bytes <= chunk_bytes_; end++) {
      bytes += rows_[end].key.size() + rows_[end].value.size();
    }
    return end;
  }

  std::vector<Row> rows_;
  const size_t chunk_bytes_;
  const bool if_absent_;
  const std::optional<std::string> next_key_;
  size_t stored_ = 0;
  uint64_t kept_keys_ = 0;
};

class BarDatesCall final : public BulkWriteCall {
 public:
  BarDatesCall(std::string dates, KeyRange range, Client::Callback done)
      : BulkWriteCall(std::move(done)),
        dates_(std::move(dates)),
        cursor_(std::max(successor_of(""), range.low.substr(0, kMaxKeyBytes))),
        high_(std::move(range.high)) {}

  std::string input_error() const override { return ""; }
  bool is_optional() const override { return true; }

  void describe(pb::Continuation& continuation) const override {
    begin_write(pb::Write::BAR_DATES, cursor_, continuation).set_value(dates_);
  }

  Next take(pb::Reply& reply) override {
    // A write must name a key that could be stored, and a branch may end at a longer one.
    const std::string& end = reply.value();
    cursor_ = end.size() <= kMaxKeyBytes ? end : end_of_prefix(end.substr(0, kMaxKeyBytes));
    return cursor_.empty() || !is_below(cursor_, high_) ? Next::kFinish : Next::kRequest;
  }

 private:
  const std::string dates_;
  std::string cursor_;
  const std::string high_;
};

class UsedDatesCall final : public ResultCall {
 public:
  UsedDatesCall(KeyRange range, Client::Callback done)
      : ResultCall(std::move(done)), cursor_(std::move(range.low)), high_(std::move(range.high)) {}

  std::string input_error() const override { return ""; }
  bool is_bulk() const override { return true; }

  void describe(pb::Continuation& continuation) const override {
    continuation.set_key(cursor_);
    continuation.mutable_dates_query();
  }

  Next take(pb::Reply& reply) override {
    add_used_dates(reply.used_dates(), dates_);
    cursor_ = reply.value();
    if (!cursor_.empty() && is_below(cursor_, high_)) return Next::kRequest;
    result_.value = serialize(dates_);
    return Next::kFinish;
  }

 private:
  std::string cursor_;
  const std::string high_;
  pb::DateSet dates_;
};

class ExplainCall final : public LookupCall {
 public:
  ExplainCall(std::string key, const net::Transport& transport,
              std::function<void(Explanation)> done)
      : LookupCall(std::move(key),
                   [this, done = std::move(done)](Result result) {
                     found_.result = std::move(result);
                     done(std::move(found_));
                   }),
        transport_(transport) {}

  void describe(pb::Continuation& continuation) const override {
    LookupCall::describe(continuation);
    continuation.mutable_trace();
  }

  Next take(pb::Reply& reply) override {
    follow(reply.trace());
    found_.waits = waits_of(transport_.tracer(), reply.call());
    if (reply.has_route()) {
      found_.branch_from = reply.route().low();
      found_.branch_to = reply.route().high();
    }
    return LookupCall::take(reply);
  }

 private:
  void follow(const pb::Trace& trace) {
    for (const pb::Step& step : trace.steps()) {
      const PeerId process{step.process()};
      found_.path.push_back(
          {.node = node_name(step),
           .group = step.group(),
           .where = process == transport_.self() ? "client" : transport_.address_of(process),
           .move = move_name(step.move()),
           .why = step.why()});
    }
  }

  static std::string node_name(const pb::Step& step) {
    const std::string branch = GroupId{step.group()} == kTopGroup ? "top branch" : "branch";
    if (step.level() == walk::kRootLevel) return branch + ", root";
    if (step.level() == 0) return branch + ", leaf";
    return fmt::format("{}, level {}", branch, step.level());
  }

  static std::string move_name(pb::Step::Move move) {
    switch (move) {
      case pb::Step::COPY:
        return "use copy";
      case pb::Step::FETCH:
        return "fetch";
      case pb::Step::CHECK:
        return "check version";
      case pb::Step::SHIP:
        return "ship";
      default:
        return "at home";
    }
  }

  const net::Transport& transport_;
  Explanation found_;
};

class InspectCall final : public ResultCall {
 public:
  InspectCall(std::string from, std::function<void(Result, pb::Inspection)> done)
      : ResultCall([this, done = std::move(done)](Result result) {
          done(std::move(result), std::move(inspection_));
        }),
        from_(std::move(from)) {}

  std::string input_error() const override { return ""; }

  void describe(pb::Continuation& continuation) const override {
    continuation.set_key(from_);
    continuation.mutable_inspect();
  }

  Next take(pb::Reply& reply) override {
    inspection_ = reply.inspection();
    return Next::kFinish;
  }

 private:
  const std::string from_;
  pb::Inspection inspection_;
};

}  // namespace

std::string write_error(pb::Write::Kind kind, std::string_view key, std::string_view value,
                        const WriteOptions& options) {
  if (kind == pb::Write::INSERT && (options.if_value || options.if_present)) {
    return "An insert needs an absent key; use put with if_value or if_present.";
  }
  if (options.ttl && kind == pb::Write::DELETE) return "An erase takes no time to live.";
  if (std::string wrong = ttl_error(options.ttl); !wrong.empty()) return wrong;
  const bool is_condition_longer = options.if_value && options.if_value->size() > value.size();
  return row_error(key, is_condition_longer ? *options.if_value : value);
}

std::unique_ptr<Call> lookup_call(std::string key, Client::Callback done) {
  return std::make_unique<LookupCall>(std::move(key), std::move(done));
}

std::unique_ptr<Call> write_call(pb::Write::Kind kind, std::string key, std::string value,
                                 WriteOptions options, Client::Callback done) {
  return std::make_unique<WriteCall>(kind, Row{std::move(key), std::move(value)},
                                     std::move(options), std::move(done));
}

std::unique_ptr<Call> scan_call(ScanOptions options, Client::Callback done) {
  return std::make_unique<ScanCall>(std::move(options), std::move(done));
}

void sort_for_load(std::vector<Row>& rows) {
  if (!std::ranges::is_sorted(rows, {}, &Row::key)) std::ranges::stable_sort(rows, {}, &Row::key);
}

std::unique_ptr<Call> load_call(std::vector<Row> rows, size_t chunk_bytes, bool if_absent,
                                Client::Callback done, std::optional<std::string> next_key) {
  return std::make_unique<LoadCall>(std::move(rows), chunk_bytes, if_absent, std::move(next_key),
                                    std::move(done));
}

std::unique_ptr<Call> explain_call(std::string key, const net::Transport& transport,
                                   std::function<void(Explanation)> done) {
  return std::make_unique<ExplainCall>(std::move(key), transport, std::move(done));
}

std::unique_ptr<Call> inspect_call(std::string from,
                                   std::function<void(Result, pb::Inspection)> done) {
  return std::make_unique<InspectCall>(std::move(from), std::move(done));
}

std::unique_ptr<Call> used_dates_call(KeyRange range, Client::Callback done) {
  return std::make_unique<UsedDatesCall>(std::move(range), std::move(done));
}

std::unique_ptr<Call> bar_dates_call(std::string dates, KeyRange range, Client::Callback done) {
  return std::make_unique<BarDatesCall>(std::move(dates), std::move(range), std::move(done));
}

void add_used_dates(const pb::DateSet& found, pb::DateSet& all) {
  const uint64_t released = all.restore_fences().released();
  all.MergeFrom(found);
  if (released > all.restore_fences().released()) {
    all.mutable_restore_fences()->set_released(released);
  }
}

KeyRange keys_to_bar(const std::string& dates) {
  pb::DateSet parsed;
  parsed.ParseFromString(dates);
  // The list of unfinished restores does not move with keys, so every branch is told of an end.
  if (parsed.restore().finished() && parsed.restore().job() == 0) return {};
  // Any branch may hold the retry record of a write to the discarded keys.
  if (parsed.bar_kind() == pb::DateSet::DISCARDED) return {};
  return {parsed.restore().low(), parsed.restore().high()};
}

}  // namespace roamtree::client
