#include "balance/activity_recorder.h"

#include <algorithm>
#include <utility>

#include "walk/operation.h"

namespace roamtree::balance {
namespace {

// A bulk load makes a hundred handovers a second. Those beyond this number are only counted.
constexpr int kHandoversKeptPerSecond = 16;
// A query of a few bytes asks for up to megabytes, so only a few such are answered in a second.
constexpr size_t kMostHandedOutPerSecond = 4 * kSecondsKept;

Way way_of(const pb::Continuation& continuation) {
  if (continuation.has_fetch()) return Way::kFetched;
  return shipped_way(walk::changes_state(continuation), continuation.relayed());
}

void shorten(std::string& key) {
  key.resize(std::min(key.size(), KeySample::kMostKeyBytes));
  key.shrink_to_fit();
}

}  // namespace

void Recorder::note_arrival(const pb::Continuation& continuation) {
  if (!continuation.has_check()) {
    return note_operations(way_of(continuation), continuation.key(), 1);
  }
  for (const pb::Check::Item& item : continuation.check().items()) {
    note_operations(Way::kFetched, item.key(), item.reads());
  }
}

void Recorder::note_handover(pb::Handover handover) {
  count_at(*current_.mutable_tally()->mutable_handovers(), handover.reason())++;
  if (current_.handovers_size() >= kHandoversKeptPerSecond) return;
  shorten(*handover.mutable_low());
  shorten(*handover.mutable_high());
  *current_.add_handovers() = std::move(handover);
}

void Recorder::note_turn(const Clock& clock, Instant now, Duration worked) {
  note(*current_.mutable_tally()->mutable_turns(), worked);
  if (now < current_ends_) return;
  if (current_ends_ != Instant{}) end_second();
  // All servers' seconds end together, as far as their clocks agree.
  const Duration wall = clock.wall().time_since_epoch();
  current_.set_unix_time(wall / 1s);
  current_ends_ = now + 1s - wall % 1s;
}

void Recorder::end_second() {
  current_.mutable_tally()->mutable_operations()->Assign(operations_.begin(), operations_.end());
  operations_ = {};
  current_.set_keys(sample_.take());
  add(totals_, current_.tally());
  if (past_.size() == kSecondsKept) past_.pop_front();
  past_.push_back(std::exchange(current_, {}));
  seconds_handed_out_ = 0;
}

pb::Activity Recorder::answer(const pb::ActivityQuery& query, WallTime now) {
  pb::Activity activity;
  activity.set_wall_ms(to_unix_ms(now));
  const size_t wanted = std::min<size_t>(query.seconds(), past_.size());
  if (seconds_handed_out_ + wanted > kMostHandedOutPerSecond) return activity;
  seconds_handed_out_ += wanted;
  for (size_t index = past_.size() - wanted; index < past_.size(); index++) {
    pb::Second& second = *activity.add_seconds() = past_[index];
    second.set_keys(thin_out(second.keys(), query.keys_per_second()));
  }
  return activity;
}

}  // namespace roamtree::balance
