#include "gateway/pipeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/prefixes.h"
#include "gateway/batch.h"
#include "gateway/resp.h"

namespace roamtree::gateway {
namespace {

// Enough to have kMaxRows in flight. Further commands wait in the socket, which slows their sender.
constexpr size_t kMaxJobs = kMaxRows;
constexpr size_t kMaxBytes = 1 << 20;
// A pipeline whose conditions mostly fail then takes at most a quarter more writes for its batches.
constexpr size_t kJobsAfterFailedBatch = 8;

const Result* find(std::span<const Result> results, Outcome outcome) {
  const auto found = std::ranges::find(results, outcome, &Result::outcome);
  return found == results.end() ? nullptr : &*found;
}

// The other codes promise that nothing changed, so a DEL that got halfway says PARTIAL.
std::string reply_to(const Job& job, std::span<const Result> results) {
  if (const Result* unknown = find(results, Outcome::kUnknown)) {
    return reply::error("UNKNOWN " + unknown->message);
  }
  const Result* bad = find(results, Outcome::kBadInput);
  const Result* failed = bad != nullptr ? bad : find(results, Outcome::kRefused);
  if (failed == nullptr || (job.renders_bad_steps && failed->failed_step != 0)) {
    return job.render(results);
  }
  if (job.is_write() && find(results, Outcome::kDone) != nullptr) {
    return reply::error("PARTIAL Only some of the keys were removed. " + failed->message);
  }
  if (bad == nullptr) return reply::error("REFUSED " + failed->message);
  if (Prefixes::is_refusal(bad->message)) return reply::error("NOPERM " + bad->message);
  return reply::error((job.is_own ? "ERR " : "UNSUPPORTED ") + bad->message);
}

bool may_fail(const AtomicStep& step) {
  using enum AtomicStep::Kind;
  return step.kind != kPut && step.kind != kErase && step.kind != kGet;
}

// They overlap only where they are equal.
void append_ranges(const Call& call, std::vector<KeyRange>& ranges) {
  const std::optional<KeyRange> range = call.range();
  for (const auto keys : {call.written_keys(), call.read_keys()}) {
    for (const std::string& key : keys) {
      if (!range || !range->contains(key)) ranges.push_back({key, successor_of(key)});
    }
  }
  if (range) ranges.push_back(*range);
}

}  // namespace

void Pipeline::add(Job job, size_t bytes) {
  RT_CHECK(!in_doubt_ && !broken_off_);
  Entry entry{.bytes = bytes + job.reply.size(), .is_finished = job.calls.empty()};
  size_t key_bytes = 0;
  for (const Call& call : job.calls) {
    entry.rows += call.rows();
    // A few words of an insert-any stand for many keys.
    for (const std::string& key : call.written_keys()) key_bytes += key.size();
    if (!job.runs_alone) append_ranges(call, entry.ranges);
  }
  entry.bytes = std::max(entry.bytes, key_bytes);
  entry.rows = std::min(entry.rows, kMaxRows);
  entry.job = std::move(job);
  bytes_ += entry.bytes;
  entries_.push_back(std::move(entry));
}

bool Pipeline::is_full() const { return entries_.size() >= kMaxJobs || bytes_ >= kMaxBytes; }

std::vector<std::string> Pipeline::keys_to_write() const {
  std::vector<std::string> keys;
  for (const Entry& entry : entries_ | std::views::drop(started_)) {
    for (const Call& call : entry.job.calls) {
      keys.insert(keys.end(), call.written_keys().begin(), call.written_keys().end());
    }
  }
  return keys;
}

void Pipeline::start_ready(const StartCall& start) {
  for (; started_ < entries_.size() && may_start(entries_[started_]); started_++) {
    Entry& entry = entries_[started_];
    may_close_ += entry.job.fails_by_closing;
    if (entry.job.calls.empty()) continue;
    running_++;
    one_runs_alone_ = entry.job.runs_alone;
    rows_ += entry.rows;
    entry.budget_rows = entry.is_awaited && budget_.is_spent() ? 0 : entry.rows;
    budget_.take(entry.budget_rows);
    for (const KeyRange& range : entry.ranges) busy_.emplace(range.low, range.high);
    entry.results.reserve(entry.job.calls.size());
    const uint64_t job = first_job_ + started_;
    if (entry.job.is_write() && entry.job.calls.size() > kMaxRows) take_places(job);
    if (!start_batch(job, start)) start_wave(job, start);
  }
  first_fresh_job_ = first_job_ + entries_.size();
  has_just_replied_ = false;
}

// A write behind other jobs needs none, since their replies bring evidence of its client.
void Pipeline::take_places_if_waiting() {
  if (started_ == 0 && waits_for_budget() && entries_.front().job.is_write())
    take_places(first_job_);
}

void Pipeline::note_place_awaited() {
  if (!entries_.empty()) entries_.front().is_awaited = true;
}

void Pipeline::take_places(uint64_t job) {
  Entry& entry = entries_.at(job - first_job_);
  if (std::exchange(entry.has_places, true)) return;
  for (size_t index = 0; index < entry.job.calls.size(); index++) {
    const Call& call = entry.job.calls[index];
    if (!call.is_for_impossible_row()) places_.take({job, index}, call);
  }
}

void Pipeline::give_up_places(uint64_t job) {
  const Entry& entry = entries_.at(job - first_job_);
  if (!entry.has_places) return;
  // The last first, or a call that waits for several would be woken by each.
  for (size_t index = entry.job.calls.size(); index > entry.results.size(); index--) {
    places_.give_up({job, index - 1});
  }
}

bool Pipeline::start_batch(uint64_t job, const StartCall& start) {
  if (jobs_before_next_batch_ > 0) {
    jobs_before_next_batch_--;
    return false;
  }
  Entry& first = entries_.at(job - first_job_);
  if (started_ + 1 == entries_.size() || first.has_places || budget_.is_spent()) return false;
  BatchBuilder builder;
  for (const Entry& entry : entries_ | std::views::drop(started_) | std::views::take(most_parts_)) {
    if (may_close_ > 0 && entry.job.is_write()) break;
    if (!entry.job.may_join || !builder.add(entry.job.calls.front())) break;
  }
  if (builder.parts() < 2) return false;
  Call call = std::move(builder).build();
  batch_ = call.operation;
  budget_.give_back(std::exchange(first.budget_rows, batch_->rows));
  budget_.take(batch_->rows);
  start({job, 0}, std::move(call));
  return true;
}

bool Pipeline::complete_batch(uint64_t job, Result result) {
  const std::shared_ptr<const Operation> batch = std::exchange(batch_, nullptr);
  const size_t covered = std::max<size_t>(result.count, 1);
  if (covered == batch->part_ends.size()) {
    most_parts_ = std::clamp(2 * covered, most_parts_, kMaxSteps);
  } else {
    most_parts_ = 2 * covered;
    if (covered < kJobsAfterFailedBatch && std::ranges::any_of(batch->steps, may_fail)) {
      jobs_before_next_batch_ = kJobsAfterFailedBatch;
    }
  }
  const auto parts = entries_ | std::views::drop(job - first_job_) | std::views::take(covered);
  for (const Entry& joined : parts | std::views::drop(1)) {
    started_++;
    running_++;
    rows_ += joined.rows;
  }
  if (result.count == 0) {
    parts.front().results.push_back(std::move(result));
  } else {
    BatchResults results(*batch, result);
    for (Entry& part : parts) part.results.push_back(results.next(part.job.calls.front()));
  }
  for (size_t part = 0; part < covered; part++) finish(job + part);
  if (const auto reason = std::exchange(refusal_behind_batch_, {})) refuse_waiting(*reason);
  return std::ranges::any_of(parts, &Entry::is_refused);
}

void Pipeline::start_wave(uint64_t job, const StartCall& start) {
  Entry& entry = entries_.at(job - first_job_);
  while (entry.results.size() < entry.job.calls.size() && entry.results_missing < kMaxRows) {
    const Ticket ticket{job, entry.results.size()};
    Call& call = entry.job.calls[ticket.call];
    entry.results.push_back({.outcome = Outcome::kNo});
    if (call.is_for_impossible_row()) continue;
    entry.results_missing++;
    start(ticket, std::move(call));
  }
  if (entry.results_missing == 0) finish(job);
}

bool Pipeline::end_wave(Entry& entry) {
  bytes_ -= std::exchange(entry.value_bytes, 0);
  bool has_failed = false;
  for (Result& result : entry.results) {
    has_failed |= !result.ok() && result.outcome != Outcome::kNo;
    if (!entry.job.needs_values) result.value.reset();
    if (result.value) entry.value_bytes += result.value->size();
  }
  bytes_ += entry.value_bytes;
  if (entry.value_bytes <= kMaxReplyBytes) return !has_failed && !discards_replies_;
  entry.results = {{.outcome = Outcome::kBadInput,
                    .message = fmt::format("The values come to over {} MiB; ask for fewer keys.",
                                           kMaxReplyBytes >> 20)}};
  return false;
}

bool Pipeline::may_start(const Entry& entry) const {
  if (rows_ + entry.rows > kMaxRows) return false;
  if (budget_.is_spent() && !entry.is_awaited && entry.rows > (running_ == 0 ? 1 : 0)) return false;
  if (may_close_ > 0 && entry.job.is_write()) return false;
  if (running_ == 0) return true;
  if (entry.job.is_write() && first_job_ + started_ < first_fresh_job_ && !has_just_replied_) {
    return false;
  }
  if (one_runs_alone_ || entry.job.runs_alone) return false;
  return std::ranges::none_of(entry.ranges, [&](const KeyRange& range) { return is_busy(range); });
}

bool Pipeline::is_busy(const KeyRange& range) const {
  const auto after = busy_.upper_bound(range.low);
  if (after != busy_.end() && is_below(after->first, range.high)) return true;
  return after != busy_.begin() && is_below(range.low, std::prev(after)->second);
}

bool Pipeline::complete(Ticket ticket, Result result, const StartCall& start) {
  if (batch_) return complete_batch(ticket.job, std::move(result));
  Entry& entry = entries_.at(ticket.job - first_job_);
  entry.results.at(ticket.call) = std::move(result);
  if (--entry.results_missing > 0) return false;
  if (end_wave(entry)) {
    start_wave(ticket.job, start);
  } else {
    finish(ticket.job);
  }
  return entry.is_refused;
}

void Pipeline::finish(uint64_t job) {
  Entry& entry = entries_.at(job - first_job_);
  give_up_places(job);
  entry.is_finished = true;
  bytes_ -= std::exchange(entry.value_bytes, 0);
  running_--;
  budget_.give_back(entry.budget_rows);
  for (const KeyRange& range : entry.ranges) busy_.erase(range.low);
  const std::vector<Result> results = std::move(entry.results);
  if (!discards_replies_) entry.job.reply = reply_to(entry.job, results);
  entry.bytes += entry.job.reply.size();
  bytes_ += entry.job.reply.size();
  if (find(results, Outcome::kUnknown) != nullptr) {
    in_doubt_ = true;
    refuse_waiting("an earlier write on this connection may yet take effect");
  } else {
    entry.is_refused = find(results, Outcome::kRefused) != nullptr;
  }
}

void Pipeline::refuse_waiting(std::string_view reason) {
  // The parts of a batch may yet run, and no job behind them starts before it has ended.
  if (batch_) {
    refusal_behind_batch_ = reason;
    return;
  }
  if (started_ < entries_.size()) give_up_places(first_job_ + started_);
  for (Entry& entry : entries_ | std::views::drop(started_)) {
    if (entry.job.calls.empty()) continue;
    entry = {.job = {.reply = reply::error(fmt::format("REFUSED Not run, because {}.", reason)),
                     .runs_alone = entry.job.runs_alone,
                     .fails_by_closing = entry.job.fails_by_closing},
             .bytes = entry.bytes,
             .is_finished = true};
  }
}

void Pipeline::discard_replies() {
  discards_replies_ = true;
  for (Entry& entry : entries_) std::string().swap(entry.job.reply);
}

bool Pipeline::take_replies(std::string& output) {
  const uint64_t first_before = first_job_;
  for (; started_ > 0 && entries_.front().is_finished; started_--) {
    const Entry& entry = entries_.front();
    if (entry.job.fails_by_closing && entry.job.reply.starts_with('-')) {
      // Not a byte of it is sent. Some clients carry half a reply over to their next connection.
      broken_off_ = true;
      refuse_waiting("an earlier command has failed");
      discard_replies();
    }
    if (!discards_replies_) output += entry.job.reply;
    last_reply_bytes_ = entry.job.reply.size();
    bytes_ -= entry.bytes;
    rows_ -= entry.rows;
    may_close_ -= entry.job.fails_by_closing;
    entries_.pop_front();
    first_job_++;
    has_just_replied_ = true;
  }
  return first_job_ > first_before;
}

}  // namespace roamtree::gateway
