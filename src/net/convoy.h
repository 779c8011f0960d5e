// When a relay sends its clients' calls on to the homes, and when it answers them.
//
// It does each for all of them at once. That round trip is a *convoy*:
//
//  1. The relay's packet of answers *invites* a client to send its next calls. The client sends no
//     new ones until then, and keeps the invitation while it has none (routing/relays.h).
//  2. The convoy *departs* when the *regular* clients have sent theirs. Those are the ones that had
//     calls waiting at their last invitation. Each home gets one packet, and answers at once.
//  3. It *returns* when the calls have been answered. Each client gets one packet.
//
// So a call waits once, in its client, and no queue forms on the way. The slower the relay, its
// clients or the homes, the longer a convoy takes, and the more calls share each packet, turn and
// sync. An answer that comes too late leaves at the next step, if need be of a convoy with no
// calls.
//
// Neither step waits for the last few. Once half have come, the rest get two fifths as long, so a
// slow client, home or disk holds up the others only by that much. Each step also has a fixed
// bound.
//
// A convoy decides only when packets leave. No promise rests on it. See journal/convoys.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace roamtree::net {

class Convoy {
 public:
  // What a relay keeps for each client.
  struct Rider {
    // Whether it has sent calls since its last invitation.
    bool is_aboard = false;
    bool is_regular = false;
    // The number of the last convoy that was to wait for it.
    uint64_t expected_by = 0;
  };

  // The fixed bounds are in proportion to the cluster's gap (flow/batching.h).
  void set_gap(Duration gap) { gap_ = gap; }

  // A client has sent calls. Returns whether those are its first since it was invited.
  bool board(Rider& rider, bool is_regular);
  void note_answers(size_t count) { arrived_ += is_away_ ? count : 0; }

  // When it should depart, or return if it is away. That may be in the past. Call it in each turn.
  // `waiting_calls` are those that have not departed.
  Instant next_step_at(size_t waiting_calls, Instant now);
  bool is_away() const { return is_away_; }
  void depart(size_t calls, Instant now);
  void come_back(Instant now);
  // After `come_back`, for each client that is aboard.
  void invite(Rider& rider);

 private:
  void begin_waiting(size_t expected, Instant now);

  Duration gap_{};
  bool is_away_ = false;
  uint64_t number_ = 1;
  Instant departed_at_{};

  // What the present step waits for: regular clients, or else answers. A late answer to an earlier
  // convoy counts, since it shows the homes' pace as well as any.
  size_t expected_ = 0;
  size_t arrived_ = 0;
  Instant waits_since_{};
  Instant half_arrived_at_ = kNever;
};

}  // namespace roamtree::net
