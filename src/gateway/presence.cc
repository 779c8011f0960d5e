#include "gateway/presence.h"

#include <algorithm>

namespace roamtree::gateway {
namespace {

// Far longer than a command takes without a fault.
constexpr Duration kStall = 1s;
// TCP sends nothing again sooner, so a command that comes after a shorter silence was never lost.
constexpr Duration kLeastRetransmission = 200ms;
constexpr Duration kTimeBetweenLooks = 20ms;
// A write is held for this many round trips, and some time for a proxy to pass a close on.
constexpr int kRoundTripsToHold = 4;
constexpr Duration kLeastHold = 5ms;
constexpr Duration kMostHold = 400ms;
// Less input than this fits in one segment, so it keeps no close waiting.
constexpr size_t kSegmentBytes = 1024;
// A socket that holds less than this has room for a close.
constexpr size_t kBacklogBytes = 32 << 10;

}  // namespace

Presence::Presence(Instant opened_at, Duration round_trip)
    : hold_time_(std::min(kLeastHold + kRoundTripsToHold * round_trip, kMostHold)),
      replied_at_(opened_at),
      unconfirmed_(opened_at),
      confirmed_(opened_at) {}

void Presence::note_input(Instant now, size_t bytes, bool has_unread) {
  if (bytes > 0) busy_since_ = std::min(busy_since_, now);
  input_bytes_ += bytes;
  // A socket that was full may be empty for a round trip, though its sender has more.
  if (bytes > 0) is_backlogged_ = bytes >= kBacklogBytes;
  is_backlogged_ |= has_unread && input_bytes_ >= kSegmentBytes;
}

void Presence::note_reply(Instant now) {
  if (now - std::max(busy_since_, replied_at_) >= kStall) {
    stall_began_ = stalled_since(now);
    stall_counts_until_ = now + kStall;
  }
  if (now - replied_at_ >= kTimeForDeparted) {
    gap_counts_until_ = now + kTimeForDeparted;
    // Through a proxy, one reply draws no reset.
    if (departure_) departure_ = Departure::kGone;
  }
  confirmed_ = known_open_at(now);
  if (confirmed_ >= unconfirmed_) unconfirmed_ = now;
  replied_at_ = now;
  pause_counts_until_ = Instant::min();
}

bool Presence::is_due_for_a_look(Instant now) {
  if (now < look_at_ || now - kLeastRetransmission < busy_since_) return false;
  look_at_ = now + kTimeBetweenLooks;
  return true;
}

void Presence::note_cut(Instant now, Instant last_heard_at) {
  stall_began_ = std::min(stalled_since(now), last_heard_at);
  stall_counts_until_ = now + kStall;
}

void Presence::note_idle() {
  busy_since_ = kNever;
  input_bytes_ = 0;
  is_backlogged_ = false;
  stall_counts_until_ = Instant::min();
}

void Presence::note_pause(Instant now) { pause_counts_until_ = now + kStall; }

bool Presence::note_departure(Instant now, Departure departure) {
  const bool is_first = !departure_;
  if (is_first) {
    departed_after_ = known_open_at(now);
    departure_ = now < gap_counts_until_ ? Departure::kGone : departure;
  } else if (departure == Departure::kGone) {
    departure_ = departure;
  }
  return is_first;
}

Presence::Verdict Presence::judge_write(Instant now,
                                        absl::FunctionRef<bool(Instant)> is_used_since) const {
  if (departure_) {
    const bool is_old = departure_ == Departure::kGone || now - replied_at_ >= kTimeForDeparted;
    return is_old || is_used_since(departed_after_) ? Verdict::kRefuse : Verdict::kBegin;
  }
  const Instant stall = stalled_since(now);
  if (stall != kNever && is_used_since(stall)) return Verdict::kRefuse;
  if (is_backlogged_ && now < pause_counts_until_) return Verdict::kRefuse;

  if (was_silent(now)) return Verdict::kHold;
  return is_backlogged_ && is_used_since(known_open_at(now)) ? Verdict::kHold : Verdict::kBegin;
}

bool Presence::was_silent(Instant now) const {
  return now - known_open_at(now) >= kLeastRetransmission;
}

Instant Presence::known_open_at(Instant now) const {
  if (now - replied_at_ >= hold_time_) return replied_at_;
  return now - unconfirmed_ >= hold_time_ ? unconfirmed_ : confirmed_;
}

Instant Presence::stalled_since(Instant now) const {
  const Instant waits_since = std::max(busy_since_, replied_at_);
  const bool is_waiting = now - waits_since >= kStall;
  // A stall that begins while another still counts goes on from that one.
  if ((is_waiting ? waits_since : now) < stall_counts_until_) return stall_began_;
  return is_waiting ? waits_since : kNever;
}

}  // namespace roamtree::gateway
