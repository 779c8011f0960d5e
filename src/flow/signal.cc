#include "flow/signal.h"

#include <algorithm>
#include <cmath>

namespace roamtree::flow {
namespace {

// A loop that is busier than this is saturated, and only its delay tells by how much.
constexpr float kSaturated = 0.9F;
// The delay that doubles a price: about what a hop through a lightly loaded process takes.
constexpr Duration kDoublingDelay = 1ms;

constexpr float kThousandths = 1000;
constexpr Duration kLongestStated = 1s;

uint32_t to_wire(Duration time, Duration unit) {
  return static_cast<uint32_t>(std::min(time, kLongestStated) / unit);
}

Duration from_wire(uint32_t count, Duration unit) { return std::min(count * unit, kLongestStated); }

}  // namespace

// In a queue with random arrivals, the waiting that one more moment of work causes to all the rest
// grows with the inverse square of the spare time.
float Signal::price() const {
  const float spare = 1 - std::min(busy, kSaturated);
  return static_cast<float>(1 + 1.0 * delay() / kDoublingDelay) / (spare * spare);
}

Signal Signal::from(const pb::Signal& stated) {
  Signal signal{.busy = std::min(static_cast<float>(stated.busy()) / kThousandths, 1.0F),
                .queue = from_wire(stated.queue_us(), 1us),
                .late = from_wire(stated.late_us(), 1us),
                .network = from_wire(stated.network_us(), 1us),
                .disk = from_wire(stated.disk_us(), 1us),
                .congested = stated.congested()};
  signal.overhead = std::min(static_cast<float>(stated.overhead()) / kThousandths, signal.busy);
  for (int kind = 0; kind < int{kKindsOfWork}; kind++) {
    if (kind < stated.cost_ns_size()) signal.costs.at(kind) = from_wire(stated.cost_ns(kind), 1ns);
    if (kind < stated.per_s_size()) signal.rates.at(kind) = static_cast<float>(stated.per_s(kind));
  }
  return signal;
}

void Signal::state(pb::Signal& stated) const {
  stated.set_busy(std::lround(busy * kThousandths));
  stated.set_overhead(std::lround(overhead * kThousandths));
  stated.set_queue_us(to_wire(queue, 1us));
  stated.set_late_us(to_wire(late, 1us));
  stated.set_network_us(to_wire(network, 1us));
  stated.set_disk_us(to_wire(disk, 1us));
  stated.set_congested(congested);
  for (const Duration cost : costs) stated.add_cost_ns(to_wire(cost, 1ns));
}

void Signal::state_with_rates(pb::Signal& stated) const {
  state(stated);
  for (const float rate : rates) stated.add_per_s(std::lround(rate));
}

}  // namespace roamtree::flow
