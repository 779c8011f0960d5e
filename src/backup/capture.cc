#include "backup/capture.h"

#include <functional>
#include <utility>

#include "base/bound.h"
#include "base/probes.h"

namespace roamtree::backup {
namespace {

// Longer runs of patches hold a hot key less often, and a restore has fewer to merge.
const Bound kRunBytes{"bytes in a run of a backup's changes", 32 << 20, /*least=*/1};
constexpr size_t kMostHeldBytes = size_t{512} << 20;
constexpr Duration kReadingInterval = 100ms;

}  // namespace

Capture::Capture(client::Engine& engine, client::StreamPlace from, std::optional<Duration> period)
    : engine_(engine),
      period_(period),
      reader_(engine, std::move(from),
              {.with_rows = true,
               .with_retimes = true,
               .interval = kReadingInterval,
               .timeout = client::timeout_for_marks(engine)},
              *this) {}

void Capture::began(const KeyRanges& keys, uint64_t /*last_mark*/, std::string_view packed_rows) {
  pb::Patch patch;
  for (const KeyRange& range : keys) *patch.add_cleared() = routing::make_route(range, {});
  patch.mutable_rows()->assign(packed_rows);
  store(std::move(patch));
  tree::PackedRowReader rows(packed_rows);
  for (tree::PackedRowReader::Packed row; rows.next(row);) progress_.scanned_rows++;
}

void Capture::changed(std::span<const walk::Change> changes) {
  for (const walk::Change& change : changes) changes_.add(change);
  progress_.changes += changes.size();
  if (changes_.bytes() > kMostHeldBytes) attempt_.reset();
  if (!kRunBytes.is_reached_by(changes_.bytes() - held_bytes_)) return;
  if (attempt_ == nullptr) {
    store_changes(kEveryLabel);
  } else if (attempt_->instant.mark().number != 0) {
    store_changes(attempt_->instant.mark().number);
  }
}

// The keys' old changes must be applied before their new rows.
void Capture::fell_behind(const KeyRanges& /*keys*/) {
  progress_.setbacks++;
  attempt_.reset();
  store_changes(kEveryLabel);
}

void Capture::progressed() {
  if (attempt_ == nullptr) {
    const bool has_rows = !is_scanning() || planted(Bug::kMarkBeforeScanEnds);
    if (has_rows && engine_.timers().now() >= next_attempt_at_) take_mark();
    return;
  }
  const std::optional<Result> result = attempt_->instant.advance();
  if (!result || attempt_->awaited_dates != 0) return;
  if (result->ok()) return find_used_dates();
  attempt_.reset();
  failed({.outcome = result->outcome, .message = "No instant could be taken: " + result->message});
}

void Capture::take_mark() {
  attempt_ = std::make_shared<Attempt>(engine_, reader_, [this] { progressed(); });
  progress_.attempts++;
  next_attempt_at_ = engine_.timers().now() + period_.value_or(0s);
}

// One key stands for each leg. Its owner has all the dates that the leg's group had after the mark,
// since a slice takes those along.
void Capture::find_used_dates() {
  const auto done = [this, attempt = std::weak_ptr(attempt_)](const Result& result) {
    if (attempt.expired()) return;
    pb::DateSet dates;
    if (!result.ok() || !dates.ParseFromString(result.value.value_or(""))) {
      attempt_.reset();
      return failed(result);
    }
    attempt_->used_dates.add(group::DateSet(dates, kMaxDateIntervals), kMaxDateIntervals);
    if (--attempt_->awaited_dates == 0) reach_instant();
  };
  for (const auto& [group, legs] : reader_.place().legs()) {
    for (const client::Leg& leg : legs) {
      if (leg.keys.empty()) continue;
      attempt_->awaited_dates++;
      const std::string& key = leg.keys.front().low;
      engine_.start(client::used_dates_call({key, successor_of(key)}, done),
                    client::timeout_for_marks(engine_));
    }
  }
}

void Capture::reach_instant() {
  RT_REACHED("backup: an instant was reached");
  const std::shared_ptr<Attempt> attempt = std::move(attempt_);
  progress_.attempt_of_instant = progress_.attempts;
  const client::TakenMark& mark = attempt->instant.mark();
  store_changes(mark.number);
  reader_.set_last_instant({mark.number, mark.run});
  pb::BackupInstant instant;
  instant.set_time_ms(mark.time_ms);
  instant.set_mark(mark.number);
  instant.set_after_rollback(mark.is_after_rollback);
  instant.set_era(raw(engine_.era()));
  attempt->used_dates.save(*instant.mutable_used_dates());
  std::vector<pb::Patch> later;
  if (period_) {
    instant.set_token(reader_.token());
    changes_.take(kEveryLabel, [&](pb::Patch patch) { later.push_back(std::move(patch)); });
    held_bytes_ = 0;
  } else {
    next_attempt_at_ = kNever;
  }
  for (const pb::Patch& patch : later) *blocks_.emplace_back().mutable_later_patch() = patch;
  *blocks_.emplace_back().mutable_instant() = std::move(instant);
  for (pb::Patch& patch : later) store(std::move(patch));
}

void Capture::store_changes(uint64_t mark) {
  changes_.take(mark, std::bind_front(&Capture::store, this));
  held_bytes_ = changes_.bytes();
}

}  // namespace roamtree::backup
