// What a process knows of one peer's load, and of the network between the two.
//
// Once in each round of its meter, a process puts its signal into its next packet for the peer,
// with a stamp of its clock and an echo of the peer's last stamp, as TCP's timestamps do. The echo
// gives the round trip. What of that is neither the path's usual length nor waiting that the two
// processes have stated was spent in a queue that neither can see.
//
// A path may also get longer, as when a route changes or a server restarts elsewhere. A queue takes
// traffic to fill, and its length varies. So a longer round trip that holds steady, while this
// process sends and receives little, is the path's new length.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "flow/meter.h"
#include "flow/signal.h"

namespace roamtree::flow {

class Path {
 public:
  // Whether the peer has not been told of the meter's latest round.
  bool has_news(const Meter& meter) const { return told_round_ != meter.round(); }
  void tell(const Meter& meter, Instant now, pb::Signal& stated);
  // Returns the part of the round trip that is unexplained, if the message gives a round trip.
  // `carried_bytes` is all that this process has ever sent and received, on any path.
  std::optional<Duration> hear(const pb::Signal& stated, const Signal& own, uint64_t carried_bytes,
                               Instant now);

  // That of an idle process, unless the peer has said otherwise in the last half minute.
  const Signal& signal(Instant now) const;
  // The shortest of late. Zero until there has been one.
  Duration round_trip() const { return round_trip_; }

 private:
  // An unbroken run of round trips that are far longer than the path.
  struct LongTrips {
    Instant began;
    uint64_t carried_before = 0;
    Duration shortest = Duration::max();
    Duration sum{};
    int count = 0;
  };

  void note_long_trip(Duration took, uint64_t carried_bytes, Instant now);

  Signal signal_;
  uint64_t told_round_ = 0;
  std::optional<Instant> heard_at_;
  uint32_t stamp_us_ = 0;
  Duration round_trip_{};
  std::optional<Instant> timed_at_;
  std::optional<LongTrips> long_trips_;
};

}  // namespace roamtree::flow
