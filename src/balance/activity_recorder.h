// Records what one server did in each of the last 180 seconds, and in total, for the metrics and
// the status page.
//
// Recording is always on, so that somebody who looks only after an incident can still see it. It is
// therefore kept cheap: the recorder sends nothing unasked, needs no timer, and holds about 3 MB at
// the very most. It runs on the server's one thread.
#pragma once

#include <array>
#include <deque>

#include "balance/key_sample.h"
#include "balance/latencies.h"
#include "base/clock.h"
#include "proto/activity.pb.h"
#include "proto/walk.pb.h"

namespace roamtree::balance {

inline constexpr uint32_t kSecondsKept = 180;

class Recorder {
 public:
  // Call this when a continuation has reached the home of its branch.
  void note_arrival(const pb::Continuation& continuation);
  // The same for calls that are no continuations.
  void note_operations(Way way, std::string_view key, uint32_t count) {
    operations_[static_cast<size_t>(way)] += count;
    sample_.note(way, key, count);
  }
  void note_commits(Duration took, uint64_t count) {
    note(*current_.mutable_tally()->mutable_commits(), took, count);
  }
  void note_calls(const pb::Calls& calls) {
    add(*current_.mutable_tally()->mutable_calls(), calls);
  }
  void note_handover(pb::Handover handover);
  // `now` is the clock's latest reading, and `worked` the length of the turn before.
  void note_turn(const Clock& clock, Instant now, Duration worked);

  // Up to the last second that has ended.
  const pb::Tally& totals() const { return totals_; }
  // The answer holds no seconds if too many have been asked for lately.
  pb::Activity answer(const pb::ActivityQuery& query, WallTime now);

 private:
  void end_second();

  pb::Second current_;
  std::array<uint64_t, kWays> operations_{};
  KeySample sample_;
  Instant current_ends_{};

  std::deque<pb::Second> past_;
  pb::Tally totals_;
  size_t seconds_handed_out_ = 0;
};

}  // namespace roamtree::balance
