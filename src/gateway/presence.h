// What the gateway knows of whether one connection's client still waits for its replies, and so
// whether a write of that client may begin. It does no I/O.
//
// A client gives up by closing its connection, and may then use the same keys through another. The
// close can reach the gateway long afterwards: packets are lost, the gateway is paused, or the
// close is stuck behind commands that have not been read. So **a close is dated by the earliest
// that it can have happened,** and never by when it is noticed.
//
// A closed socket answers a reply with a reset, and an open one acknowledges it. A client that has
// *hung up*, but acknowledges, has only finished sending, and still wants its replies.
//
// The invariant: **a write whose key another connection has used begins only on evidence that its
// own was open after that.** Until then it is *held*. There are two kinds of evidence.
//
//  1. The client has acknowledged every reply. Other packets show nothing, since a closed socket
//     still sends what it holds. But one that is full of unread replies is gone once it is
//     closed, so there any packet is evidence.
//  2. Before the first reply to a burst of commands, nothing could draw a reset. So the burst is
//     read to its end, where the close would be, or beyond what a closed socket can hold. A burst
//     that follows a silence may have been sent again, and its close lost. So its replies must be
//     acknowledged too, and with TLS the first byte of the first is sent ahead for that.
//
// After a silence, or while the connection is *backlogged* with so much input that a close could
// not get through, a write also waits a few round trips for a close or a reset that is on its way.
//
// A proxy acknowledges for a client that has left, and no gateway sees another's keys being used.
// So these writes are refused without asking for evidence:
//
//  3. Those of a client that has hung up, if another connection has used the key since its last
//     reply, or it has gone half a second with no reply, just before that or at any time after. If
//     it waited before it hung up, as for a timeout, also those that no reply has preceded.
//  4. Those of a *stalled* connection, if another has used the key since the stall began. It is
//     stalled once its commands have had no reply for a second, and until they have all been
//     answered or replies have flowed for another.
//  5. Those of a connection that has become backlogged during a pause of the gateway.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <functional>
#include <optional>

#include "base/clock.h"

namespace roamtree::gateway {

// A write of a client that has hung up is old after this long. That is enough for a script which
// sends a command and closes its side, and is shorter than a client's usual read timeout.
inline constexpr Duration kTimeForDeparted = 500ms;

// A write may have been given up by the time of a call that comes this much later. It is shorter
// than a client's read timeout.
inline constexpr Duration kLateAfter = 100ms;

// More than the sockets at both ends of a connection can hold.
inline constexpr size_t kBeyondSocketsBytes = 16 << 20;

// The bounds of when a call reached the kernel, which dates only a connection's last input.
struct CallDate {
  Instant earliest = kNever;
  // Its client had not given it up before this, or else the close is just behind that input.
  Instant latest = kNever;
};

enum class Departure { kHungUp, kHungUpAfterWaiting, kGone };

// What the kernel knows of the replies that it has been given.
struct Delivery {
  bool has_unacknowledged = false;
  // If the client has no room for the rest: at least the time since its last packet.
  std::optional<Duration> silent_while_full;
  // The time since the last input reached the kernel, which a pause of the gateway does not hide.
  Duration since_input{};
};

class Presence {
 public:
  enum class Verdict { kBegin, kHold, kAwaitAcknowledgement, kHoldAndReadAhead, kRefuse };
  // Tells whether another connection has used a write's key since a time.
  using IsUsedSince = absl::FunctionRef<bool(Instant)>;

  // `send_byte_ahead` gives the client something to acknowledge before a reply, if that is
  // possible.
  Presence(
      Instant opened_at, Duration round_trip, std::function<Delivery()> delivery,
      std::function<void()> send_byte_ahead = [] {});

  // Call it after each chance to read, even if that gave no bytes. None of them reached the
  // kernel before `came_after`.
  void note_input(Instant now, size_t bytes, bool has_unread, Instant came_after = kNever);
  void note_reply(Instant now);
  // Every command that has arrived has been answered.
  void note_idle();
  // The gateway has just woken from a pause.
  void note_pause(Instant now);
  // Returns whether it is the first.
  bool note_departure(Instant now, Departure departure);

  // Others' calls wait for the write, so no stall counts against it from `safe_from` on.
  Verdict judge_write(Instant now, Duration held_for, Instant safe_from, IsUsedSince is_used_since);
  // Whether to read input for which the conversation has no use yet.
  bool reads_ahead(Instant now) const { return seeks_close_ && may_burst_hide_close(now); }
  // Whether input that comes now may have been lost and sent again, with a close behind it.
  bool was_silent(Instant now) const;
  // Dates a call that is judged now. Neither bound is earlier than the last reply, which brings
  // evidence for all that went before.
  CallDate date_call(Instant now);
  // When the oldest of the commands since the connection was last idle was read, or kNever.
  Instant busy_since() const { return busy_since_; }
  bool has_departed() const { return departure_.has_value(); }
  // Whether it has left, and has not merely finished sending.
  bool has_given_up(Instant now) const;
  // Whether the client has left, or could leave without the gateway hearing of it soon.
  bool may_have_left(Instant now) const {
    return departure_ || is_backlogged_ || stalled_since(now) != kNever;
  }

 private:
  Verdict judge_departed(Instant now, IsUsedSince is_used_since);
  Verdict begin_once_acknowledged(Instant now, IsUsedSince is_used_since);
  Instant waits_since() const;
  bool may_burst_hide_close(Instant now) const;
  // The last reply that has had time to draw a reset, if no packet was lost.
  Instant known_open_at(Instant now) const;
  // Returns kNever if the connection is not stalled.
  Instant stalled_since(Instant now) const;

  // How long a close or a reset may take to arrive, if no packet is lost.
  const Duration hold_time_;
  std::function<Delivery()> delivery_;
  std::function<void()> send_byte_ahead_;
  // Uses before this need no more evidence.
  Instant heard_at_;
  // The times of three replies: the last, one that waits out `hold_time_`, and one that has.
  Instant replied_at_;
  Instant unconfirmed_;
  Instant confirmed_;
  // A hang-up that is noticed before this may have come in a long gap between replies.
  Instant gap_counts_until_ = Instant::min();

  Instant input_came_after_ = kNever;
  Instant last_input_at_ = kNever;
  // The kernel has yet to be asked when that came.
  bool has_undated_input_ = true;

  // These are about the input since the connection was last idle.
  Instant busy_since_ = kNever;
  size_t input_bytes_ = 0;
  bool is_backlogged_ = false;
  bool has_unread_ = false;
  // What has been read since the socket was last empty.
  size_t run_bytes_ = 0;
  // When the burst counts as over, unless another whole segment comes first.
  Instant burst_ends_at_ = Instant::min();
  Instant looked_at_{};
  bool has_sender_caught_up_ = false;
  bool seeks_close_ = false;
  // When more of the burst last came meanwhile. Its sender was not yet waiting for a reply.
  Instant read_ahead_at_ = Instant::min();
  Instant stall_began_ = kNever;
  Instant stall_counts_until_ = Instant::min();
  Instant pause_counts_until_ = Instant::min();

  std::optional<Departure> departure_;
  Instant departed_after_ = kNever;
  Instant departed_by_ = kNever;
};

}  // namespace roamtree::gateway
