// Measures a process's own signal (signal.h), with few readings of the clock.
//
// The loop says how long it has been busy, and how late it was woken (base/network.h). The process
// marks the stretches in which it handles messages (`Working`), and all the rest of the busy time
// is the overhead of packets and wake-ups. Within those stretches, a sample of each kind of work is
// timed (`Timing`).
//
// The signal is renewed in rounds of 10 ms, and follows a step in load within a few of them.
#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"
#include "base/network.h"
#include "flow/signal.h"

namespace roamtree::flow {

class Meter {
 public:
  explicit Meter(const Clock& clock) : clock_(clock) {}

  const Signal& signal() const { return signal_; }
  // Counts the rounds. The signal changes only when this does, but for `congested`.
  uint64_t round() const { return round_; }

  // The loop's time in all turns, and in the last one.
  Duration busy_time() const { return busy_at_turn_; }
  Duration last_turn() const { return last_turn_; }

  // Call this once in each turn, when its work is done. Returns whether that ended a round.
  bool end_turn(Instant now, LoopTimes loop);
  // Where links keep a gap (batching.h), calls take longer anyway, and a longer queue is borne.
  void set_gap(Duration gap) { gap_ = gap; }
  void note_packet() { kinds_[Work::kPacket].count++; }
  // A round trip to some peer took this much longer than both processes can explain (path.h).
  void note_unexplained_delay(Duration delay) { delays_[delay_count_++ % delays_.size()] = delay; }
  // What only a server can know: how long its disk takes, and how much further it is from the other
  // servers than they are from each other.
  void note_surroundings(Duration disk, Duration remoteness) {
    disk_ = disk;
    remoteness_ = remoteness;
  }

 private:
  friend class Working;
  friend class Timing;
  friend class FurtherWork;

  struct Kind {
    // In this round.
    uint64_t count = 0;
    uint32_t timings_to_skip = 0;
    // The mean of about the last `weight` pieces that were timed.
    double cost_ns = 0;
    double weight = 0;
    // The time of its FurtherWork in this round, and the share of all time that such work takes.
    Duration further{};
    float further_share = 0;

    // Whether this piece should be timed. If so, so should each after it until `add` is called.
    bool is_due() { return timings_to_skip == 0 || --timings_to_skip == 0; }
    void add(Duration took, uint64_t pieces);
  };

  void end_round(Instant now, const LoopTimes& loop);
  Duration standing_network_delay() const;

  const Clock& clock_;
  Signal signal_;
  uint64_t round_ = 1;

  Instant round_began_ = kNever;
  LoopTimes loop_at_round_;
  Duration busy_at_turn_{};
  Duration last_turn_{};
  Duration gap_{};
  // In this round: the time spent on messages, and the sum of the squares of the turns' lengths.
  Duration worked_{};
  double squared_turns_s_ = 0;

  // In this turn: when the first Working began, and when the last ended if that gap is being timed.
  Instant working_since_ = kNever;
  Instant gap_began_ = kNever;
  Kind gaps_;

  ByWork<Kind> kinds_{};
  // How many Timings are reading the clock at the moment, and all the time that they have claimed.
  int open_timings_ = 0;
  Duration timed_{};

  std::array<Duration, 16> delays_{};
  size_t delay_count_ = 0;
  Duration disk_{};
  Duration remoteness_{};
};

// While one exists, the process is handling a packet or its timers. From the first of a turn until
// `end_turn`, only the gaps between them are overhead, and a sample of those is timed.
class Working {
 public:
  explicit Working(Meter& meter);
  ~Working();
  Working(const Working&) = delete;
  Working& operator=(const Working&) = delete;

  Instant began() const { return began_; }

 private:
  Meter& meter_;
  const Instant began_;
};

// While one exists, the process is doing `count` pieces of one kind of work. They may nest, and
// then the time of the inner one is no part of the outer one's cost.
class Timing {
 public:
  Timing(Meter& meter, Work work, uint64_t count = 1)
      : meter_(meter), kind_(meter.kinds_[work]), count_(count) {
    if (meter.open_timings_ > 0 || kind_.is_due()) begin();
  }
  ~Timing() {
    kind_.count += count_;
    if (began_ != kNever) end();
  }
  Timing(const Timing&) = delete;
  Timing& operator=(const Timing&) = delete;

  // For work whose amount is known only as it goes. If there was none, the time is ignored.
  void add_count(uint64_t count) { count_ += count; }

 private:
  void begin();
  void end();

  Meter& meter_;
  Meter::Kind& kind_;
  uint64_t count_;
  Instant began_ = kNever;
  Duration timed_before_{};
};

// While one exists, the process is doing more for pieces of work that have been counted already.
// That is added to their cost. It always reads the clock, so one should stand for many pieces.
class FurtherWork {
 public:
  FurtherWork(Meter& meter, Work work)
      : meter_(meter), work_(work), began_(meter.clock_.now()), timed_before_(meter.timed_) {}
  ~FurtherWork();
  FurtherWork(const FurtherWork&) = delete;
  FurtherWork& operator=(const FurtherWork&) = delete;

 private:
  Meter& meter_;
  const Work work_;
  const Instant began_;
  const Duration timed_before_;
};

}  // namespace roamtree::flow
