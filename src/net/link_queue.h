// Judges whether a link between two servers has a queue, to which callers should add nothing
// (Transport::would_clog). Heartbeats and every other caller's answers would wait behind it.
//
// Neither sign of a queue is proof by itself. Many bytes wait for a wide link after any stall or
// surge, and are gone in milliseconds. And a server that has stalled reads late echoes, though the
// last of them, a moment later, is prompt. So a queue *stands* only once round trips have stayed
// long for a while. A link that has lately had such a queue is taken to be narrow, and far fewer
// bytes may wait for it. See journal/bugs/a-busy-link-looks-clogged.md.
#pragma once

#include <cstddef>

#include "base/clock.h"

namespace roamtree::net {

class LinkQueue {
 public:
  void note_sent(size_t bytes, Instant now);
  // `usual` is the round trip without any queueing.
  void note_round_trip(Duration round_trip, Duration usual, Instant now);

  // `unread_bytes` have been sent but not written, and `owed_bytes` are in the next packet. Each of
  // a caller's `shares` allows as long a queue again.
  bool is_too_long(size_t unread_bytes, size_t owed_bytes, size_t shares, Instant now) const;

 private:
  // About what the link was sent in the 50 ms until then.
  size_t lately_sent_bytes_ = 0;
  Instant sent_at_{};

  // Since when all round trips have been long; or kNever.
  Instant late_since_ = kNever;
  // The time in the standing queue, and until when that is believed.
  Duration delay_{};
  Instant stands_until_{};
  Instant is_narrow_until_{};
};

}  // namespace roamtree::net
