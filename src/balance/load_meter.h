// Measures what the plan needs to know of this server: how much of its time its homes' operations
// ask for, and a sample of their keys. The costs come from the server's signal (flow/signal.h).
//
// A server's load has two parts. What its homes are asked for is taken from the last round alone,
// so that a surge shows at once. It includes the demand that waits in callers' windows, and leaves
// out a backlog that is being cleared (Continuation.demand). All the rest is averaged over a
// second, so that one stall moves nothing and a machine that stays slow is relieved.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "balance/plan.h"
#include "base/random.h"
#include "flow/signal.h"
#include "proto/cluster.pb.h"
#include "proto/move.pb.h"

namespace roamtree::balance {

struct MeterSettings {
  // A round ends when its operations have asked for this much of the server's time, so that a busy
  // server plans more often, but for no greater share of its work. These are the bounds on that.
  Duration work_per_round = 50ms;
  Duration shortest_round = 20ms;
  Duration longest_round = 400ms;
  // An operation counts for at least this.
  Duration least_cost = 500ns;
};

struct Sample {
  struct Scan {
    // As in pb::Scan.
    std::string bound;
    uint64_t limit = 0;
    // It began in another branch.
    bool has_come_far = false;
  };
  GroupId group = kTopGroup;
  std::string key;
  bool before = false;
  bool is_write = false;
  std::optional<Scan> scan;
  // What it stands for, once its round has ended.
  float work = 0;
};

struct Round {
  Duration length{};
  std::vector<Sample> samples;
  float work = 0;
  PacketCost packets;
  // The share of the work that each follower must do too.
  float followed = 0;
};

class LoadMeter {
 public:
  // The signal and the advice are read afresh at each call.
  LoadMeter(const MeterSettings& settings, const flow::Signal& signal,
            const pb::PlannerAdvice& planner_advice, const Clock& clock, Random& random)
      : settings_(settings),
        signal_(signal),
        planner_advice_(planner_advice),
        clock_(clock),
        random_(random),
        began_(clock.now()) {}

  // Call this when an operation reaches its home.
  void note(const pb::Continuation& continuation);
  // Returns whether a round has ended.
  bool end_turn(Instant now);
  const Round& last_round() const { return last_; }
  // The server's load if its homes had this much of the last round's work.
  float load_with(float work) const;

  // The share of the latest operations that were in the range, as of this moment.
  float share_within(const KeyRange& range) const;
  // What others should take this server's load to be.
  pb::Load describe() const;
  // Whether this server can take on a slice's load. If so, it counts that as its own for a while.
  bool agrees_to(const pb::Burden& burden);

 private:
  struct Counts {
    float reads = 0;
    float writes = 0;
    // The operations that callers wanted to send, and the packets in which the rest came.
    float demand = 0;
    float packets = 0;
  };
  // In seconds, with a share of the work that is not timed.
  struct Costs {
    float read = 0;
    float write = 0;
    float apply = 0;
    float packets = 0;
  };

  void sample(const pb::Continuation& continuation);
  Costs costs() const;
  void end_round(Instant now, Duration arrivals_took);
  float with_delay(float busy) const;
  float promised(Instant now) const;

  const MeterSettings& settings_;
  const flow::Signal& signal_;
  const pb::PlannerAdvice& planner_advice_;
  const Clock& clock_;
  Random& random_;

  Instant began_;
  // When the first operation of this turn was noted, and that of the last round's last turn.
  Instant turn_began_ = kNever;
  Instant counted_until_ = began_;
  Instant ends_by_{};
  Counts counts_;
  uint64_t last_sender_ = 0;
  // About one operation in `stride_` is sampled.
  std::vector<Sample> samples_;
  uint64_t stride_ = 1;
  uint64_t to_skip_ = 0;

  Round last_;
  // The share of its time that the server spends on anything else, and how much longer than on
  // other servers work waits outside the process.
  float background_ = 0;
  float extra_delay_ms_ = 0;
  // The load of the slices that it has agreed to lately.
  float promised_ = 0;
  Instant promised_at_{};
};

}  // namespace roamtree::balance
