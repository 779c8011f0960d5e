// What the gateway knows of whether one connection's client still waits for its replies, and so
// whether a write of that client may begin. It does no I/O.
//
// A client gives up by closing its connection, and may then use the same keys through another. The
// close can reach the gateway long afterwards: packets are lost, the gateway is paused, or the
// close is stuck behind commands that have not been read. So **a close is dated by the earliest
// that it can have happened,** and never by when it is noticed.
//
// The only evidence is a reply. A closed socket answers one with a reset, so a connection was open
// at its last reply that has drawn none, or else when it was made. A client that has *hung up*, but
// draws no reset, has only finished sending, and still wants its replies.
//
//  1. A client that has hung up begins no write once it has gone half a second with no reply, just
//     before that or at any time after, since it may have used any other gateway meanwhile. Nor
//     does it begin one whose key another connection has used since it was last known to be open.
//  2. A connection is *stalled* once its commands have had no reply for a second, and until they
//     have all been answered or replies have flowed for another. Its client has likely timed out.
//     It begins no write whose key another connection has used since the stall began. A
//     connection whose replies are being lost is stalled too, since a reset would be lost as well.
//  3. A connection is *backlogged* while so much input is unread that a close could not get
//     through. If it has become so during a pause of the gateway, it begins no write.
//  4. Where a close or a reset may be just behind a write, the write is *held* for a few round
//     trips, and then judged again.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>

#include "base/clock.h"

namespace roamtree::gateway {

// A write of a client that has hung up is old after this long. That is enough for a script which
// sends a command and closes its side, and is shorter than a client's usual read timeout.
inline constexpr Duration kTimeForDeparted = 500ms;

enum class Departure { kHungUp, kGone };

class Presence {
 public:
  enum class Verdict { kBegin, kHold, kRefuse };

  Presence(Instant opened_at, Duration round_trip);

  // Call it after each chance to read, even if that gave no bytes.
  void note_input(Instant now, size_t bytes, bool has_unread);
  void note_reply(Instant now);
  // Whether to ask the kernel now if replies are being lost. If they are, call `note_cut`.
  bool is_due_for_a_look(Instant now);
  void note_cut(Instant now, Instant last_heard_at);
  // Every command that has arrived has been answered.
  void note_idle();
  // The gateway has just woken from a pause.
  void note_pause(Instant now);
  // Returns whether it is the first.
  bool note_departure(Instant now, Departure departure);

  // `is_used_since` tells whether another connection has used the write's key since a time.
  Verdict judge_write(Instant now, absl::FunctionRef<bool(Instant)> is_used_since) const;
  // Whether input that comes now may have been lost and sent again, with a close behind it.
  bool was_silent(Instant now) const;
  // How long a close or a reset may take to arrive, if no packet is lost.
  Duration hold_time() const { return hold_time_; }
  bool has_departed() const { return departure_.has_value(); }
  // Whether the client has left, or could leave without the gateway hearing of it soon.
  bool may_have_left(Instant now) const {
    return departure_ || is_backlogged_ || stalled_since(now) != kNever;
  }

 private:
  Instant known_open_at(Instant now) const;
  // Returns kNever if the connection is not stalled.
  Instant stalled_since(Instant now) const;

  const Duration hold_time_;
  // The times of three replies: the last, one that waits out `hold_time_`, and one that has.
  Instant replied_at_;
  Instant unconfirmed_;
  Instant confirmed_;
  // A hang-up that is noticed before this may have come in a long gap between replies.
  Instant gap_counts_until_ = Instant::min();

  // These are about the input since the connection was last idle.
  Instant busy_since_ = kNever;
  size_t input_bytes_ = 0;
  bool is_backlogged_ = false;
  Instant stall_began_ = kNever;
  Instant stall_counts_until_ = Instant::min();
  Instant pause_counts_until_ = Instant::min();
  Instant look_at_ = Instant::min();

  std::optional<Departure> departure_;
  Instant departed_after_ = kNever;
};

}  // namespace roamtree::gateway
