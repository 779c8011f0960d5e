// When a relay sends its clients' calls on to the homes, and when it answers them.
//
// It does each for all of them at once. That round trip is a *convoy*:
//
//  1. The relay's packet of answers *invites* a client to send its next calls. A client sends none
//     until it is invited, and one that has none keeps the invitation (routing/relays.h).
//  2. The convoy *departs* when most of the regular clients have sent theirs. Each home gets one
//     packet, and answers as soon as it can.
//  3. It *returns* when most of the calls have been answered. Each client gets one packet.
//
// So a call waits once, in its client, and no queue forms on the way. The slower the relay, its
// clients or the homes, the longer a convoy takes, and the more calls share each packet, turn and
// sync. Both waits are bounded, so a dead client or home only lengthens them. An answer that comes
// too late leaves with the next convoy, which may be one with no calls.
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
    // The convoys whose return brought its last invitation, and its last but one.
    uint64_t invited_by = 0;
    bool is_expected = false;
    bool is_aboard = false;
  };

  // The bounds on the waits are in proportion to the cluster's gap (flow/batching.h).
  void set_gap(Duration gap) { gap_ = gap; }

  // A client has sent calls. Returns whether those are its first since it was invited.
  bool board(Rider& rider);
  void note_answers(size_t count) { answers_ += count; }

  bool is_away() const { return is_away_; }
  // When the next step is due, whether that is to depart or to return. It may be in the past.
  Instant due_at() const;
  void depart(size_t calls, Instant now);
  void come_back(Instant now);
  // After `come_back`, for each client that has boarded.
  void invite(Rider& rider);

 private:
  Duration gap_{};
  bool is_away_ = false;
  // Counts the returns. Zero is for a client that has never been invited.
  uint64_t number_ = 1;
  Instant departed_at_{};
  Instant returned_at_{};
  // The clients that the last two returns have both invited, and those of them that have boarded.
  size_t expected_ = 0;
  size_t boarded_ = 0;
  // Since the departure. A late answer to an earlier convoy counts, since it shows the homes' pace
  // as well as any.
  size_t calls_ = 0;
  size_t answers_ = 0;
};

}  // namespace roamtree::net
