#include "home/gauge.h"

#include <algorithm>
#include <cmath>

namespace roamtree::home {
namespace {

constexpr float kSaturated = 0.85F;
// A relay saves nothing on packets that already hold this many operations.
constexpr float kFullPacket = 4;
// Once asked for, relays are kept until the reasons have weakened by this factor.
constexpr float kCrowdHysteresis = 2;
constexpr float kBusyPacketCost = 2;
// Lag is averaged over about this long, and so limited that a surge is not mistaken for a habit.
constexpr float kLagSeconds = 2;
constexpr float kMostLagMs = 5;

}  // namespace

void Gauge::note_turn(Duration length) {
  congested_ = length > settings_.long_turn;
  const auto seconds = static_cast<float>(length / 1.0s);
  waiting_ += seconds * seconds / 2;
}

void Gauge::end_round(Instant now) {
  measure(now);
  judge_crowd();
}

void Gauge::measure(Instant now) {
  round_seconds_ = static_cast<float>((now - std::exchange(round_began_, now)) / 1.0s);
  const Duration busy_time = settings_.busy_time();
  const auto busy = static_cast<float>((busy_time - std::exchange(busy_before_, busy_time)) / 1.0s);
  const uint64_t in_all = walker_.counters().relayed + walker_.counters().mirrored_reads;
  const auto relayed = static_cast<float>(in_all - std::exchange(relayed_before_, in_all));
  const float work = relayed + static_cast<float>(counters_.arrivals - counted_before_.arrivals);
  busy_in_round_ = std::min(busy / round_seconds_, 1.0F);
  load_.busy = (load_.busy + busy_in_round_) / 2;
  const float lag_ms = std::min(1000 * std::exchange(waiting_, 0) / round_seconds_, kMostLagMs);
  load_.lag_ms += (lag_ms - load_.lag_ms) * std::min(round_seconds_ / kLagSeconds, 1.0F);
  const uint64_t packets = transport_.traffic().packets_received;
  load_.work_per_packet =
      work / static_cast<float>(1 + packets - std::exchange(packets_before_, packets));
}

void Gauge::judge_crowd() {
  const Counters before = std::exchange(counted_before_, counters_);
  const auto arrivals = static_cast<float>(counters_.arrivals - before.arrivals);
  const auto packets = static_cast<float>(counters_.bundles - before.bundles);
  const float lenience = load_.crowded ? kCrowdHysteresis : 1;
  // A server that is busy already cannot afford as many.
  const float cost = load_.busy > settings_.comfortable_load ? kBusyPacketCost : 1;
  const auto callers = static_cast<float>(std::exchange(callers_, {}).count());
  load_.crowded = lenience * callers >= static_cast<float>(settings_.crowd_callers) &&
                  cost * lenience * packets > settings_.crowd_packets_per_s * round_seconds_ &&
                  (arrivals < lenience * kFullPacket * packets ||
                   (load_.crowded && (congested_ || busy_in_round_ > kSaturated)));
  if (load_.crowded) transport_.keep_pace(walker_.relays().pace());
}

}  // namespace roamtree::home
