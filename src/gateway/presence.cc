#include "gateway/presence.h"

#include <algorithm>
#include <utility>

namespace roamtree::gateway {
namespace {

// Far longer than a command takes without a fault.
constexpr Duration kStall = 1s;
// TCP sends nothing again sooner, so a command that comes after a shorter silence was never lost.
constexpr Duration kLeastRetransmission = 200ms;
// A write is held for this many round trips, and some time for a proxy to pass a close on.
constexpr int kRoundTripsToHold = 4;
constexpr Duration kLeastHold = 5ms;
constexpr Duration kMostHold = 400ms;
// A burst is over only after so many chances to read have brought no more of it.
constexpr int kLooksPerHold = 4;
// Less input than this fits in one segment, so it keeps no close waiting.
constexpr size_t kSegmentBytes = 1024;
// A socket that holds less than this has room for a close.
constexpr size_t kBacklogBytes = 32 << 10;

}  // namespace

Presence::Presence(Instant opened_at, Duration round_trip, std::function<Delivery()> delivery,
                   std::function<void()> send_byte_ahead)
    : hold_time_(std::min(kLeastHold + kRoundTripsToHold * round_trip, kMostHold)),
      delivery_(std::move(delivery)),
      send_byte_ahead_(std::move(send_byte_ahead)),
      heard_at_(opened_at),
      replied_at_(opened_at),
      unconfirmed_(opened_at),
      confirmed_(opened_at) {}

void Presence::note_input(Instant now, size_t bytes, bool has_unread, Instant came_after) {
  // Time in which the gateway did not look shows nothing of what was sent.
  if (looked_at_ < burst_ends_at_) {
    burst_ends_at_ += std::max(now - looked_at_ - hold_time_ / kLooksPerHold, Duration{});
  }
  looked_at_ = now;
  if (bytes > 0 && busy_since_ == kNever) {
    busy_since_ = now;
    // So short a burst has been read to its end. But an old one shows nothing of the present.
    if (bytes < kSegmentBytes && !departure_ && came_after > now - kLateAfter && !was_silent(now))
      heard_at_ = now;
  }
  if (bytes > 0 && reads_ahead(now) && stalled_since(now) == kNever) read_ahead_at_ = now;
  if (bytes > 0) {
    input_came_after_ = came_after;
    last_input_at_ = now;
    has_undated_input_ = true;
  }
  input_bytes_ += bytes;
  // A socket that was full may be empty for a round trip, though its sender has more.
  if (bytes > 0) is_backlogged_ = bytes >= kBacklogBytes;
  is_backlogged_ |= has_unread && input_bytes_ >= kSegmentBytes;

  has_unread_ = has_unread;
  run_bytes_ += bytes;
  if (has_unread || run_bytes_ == 0) return;
  // What a closed socket still holds comes in whole segments, up to its last. So a client that
  // keeps sending does not prolong its burst once it has sent less.
  const bool is_short = std::exchange(run_bytes_, 0) < kSegmentBytes;
  if (has_sender_caught_up_ || (is_short && now >= burst_ends_at_)) return;
  burst_ends_at_ = now + hold_time_;
  has_sender_caught_up_ = is_short;
}

void Presence::note_reply(Instant now) {
  if (now - waits_since() >= kStall) {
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

void Presence::note_idle() {
  busy_since_ = kNever;
  input_bytes_ = 0;
  is_backlogged_ = false;
  burst_ends_at_ = Instant::min();
  has_sender_caught_up_ = false;
  seeks_close_ = false;
  stall_counts_until_ = Instant::min();
}

void Presence::note_pause(Instant now) { pause_counts_until_ = now + kStall; }

bool Presence::note_departure(Instant now, Departure departure) {
  const bool is_first = !departure_;
  if (is_first) {
    departed_after_ = known_open_at(now);
    departed_by_ = now;
    departure_ = now < gap_counts_until_ ? Departure::kGone : departure;
  } else if (departure == Departure::kGone) {
    departure_ = departure;
  }
  return is_first;
}

Presence::Verdict Presence::judge_write(Instant now, Duration held_for, Instant safe_from,
                                        IsUsedSince is_used_since) {
  if (departure_) return judge_departed(now, is_used_since);
  const Instant stall = stalled_since(now);
  if (stall < safe_from && is_used_since(stall)) return Verdict::kRefuse;
  if (is_backlogged_ && now < pause_counts_until_) return Verdict::kRefuse;

  if (may_burst_hide_close(now) && is_used_since(known_open_at(now))) {
    seeks_close_ = true;
    return Verdict::kHoldAndReadAhead;
  }
  if (held_for < hold_time_ &&
      (was_silent(now) || (is_backlogged_ && is_used_since(known_open_at(now - held_for))))) {
    return Verdict::kHold;
  }
  if (!is_used_since(heard_at_)) return Verdict::kBegin;
  if (was_silent(now) && replied_at_ <= busy_since_) send_byte_ahead_();
  return begin_once_acknowledged(now, is_used_since);
}

bool Presence::has_given_up(Instant now) const {
  return departure_ &&
         (departure_ == Departure::kGone || now - replied_at_ >= kTimeForDeparted ||
          (departure_ == Departure::kHungUpAfterWaiting && replied_at_ <= busy_since_));
}

Presence::Verdict Presence::judge_departed(Instant now, IsUsedSince is_used_since) {
  if (has_given_up(now) || is_used_since(departed_after_)) return Verdict::kRefuse;
  return heard_at_ <= departed_by_ ? begin_once_acknowledged(now, is_used_since) : Verdict::kBegin;
}

Presence::Verdict Presence::begin_once_acknowledged(Instant now, IsUsedSince is_used_since) {
  const Delivery delivery = delivery_();
  if (delivery.has_unacknowledged) return Verdict::kAwaitAcknowledgement;
  if (delivery.silent_while_full) {
    heard_at_ = std::max(heard_at_, now - *delivery.silent_while_full);
    return is_used_since(heard_at_) ? Verdict::kHold : Verdict::kBegin;
  }
  heard_at_ = std::max(heard_at_, replied_at_);
  return Verdict::kBegin;
}

bool Presence::may_burst_hide_close(Instant now) const {
  return (has_unread_ || looked_at_ < burst_ends_at_) && replied_at_ <= busy_since_ &&
         input_bytes_ < kBeyondSocketsBytes && (input_bytes_ >= kBacklogBytes || was_silent(now));
}

CallDate Presence::date_call(Instant now) {
  if (now - replied_at_ >= kLateAfter && std::exchange(has_undated_input_, false)) {
    last_input_at_ = std::min(last_input_at_, now - delivery_().since_input);
  }
  const Instant latest = std::max(replied_at_, std::min(now, last_input_at_));
  return {std::clamp(input_came_after_, replied_at_, latest), latest};
}

bool Presence::was_silent(Instant now) const {
  return now - known_open_at(now) >= kLeastRetransmission;
}

Instant Presence::known_open_at(Instant now) const {
  if (now - replied_at_ >= hold_time_) return replied_at_;
  return now - unconfirmed_ >= hold_time_ ? unconfirmed_ : confirmed_;
}

Instant Presence::waits_since() const {
  return std::max({busy_since_, replied_at_, read_ahead_at_});
}

Instant Presence::stalled_since(Instant now) const {
  const bool is_waiting = now - waits_since() >= kStall;
  // A stall that begins while another still counts goes on from that one.
  if ((is_waiting ? waits_since() : now) < stall_counts_until_) return stall_began_;
  return is_waiting ? waits_since() : kNever;
}

}  // namespace roamtree::gateway
