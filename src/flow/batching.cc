#include "flow/batching.h"

#include <algorithm>

namespace roamtree::flow {
namespace {

// How long every operation may wait, to save a whole core at a price of two.
constexpr Duration kWaitForACore = 2ms;
// Packets cost a machine more than they cost its process, and the rest shows only as delay.
constexpr int kGapPerDelay = 2;
// Well short of a retry, even at every hop of a relayed write.
constexpr Duration kLongestGap = 5ms;
// A write crosses servers' turns four times, and a gap once each way.
constexpr int kPacesPerGap = 3;

}  // namespace

Duration packet_toll(const Signal& signal) {
  return std::chrono::round<Duration>(kWaitForACore *
                                      (1.0 * signal.overhead * (signal.price() - 1)));
}

Duration wanted_gap(const Signal& signal) {
  return std::min(packet_toll(signal) + kGapPerDelay * (signal.late + signal.network), kLongestGap);
}

Duration wanted_pace(const Signal& signal) { return wanted_gap(signal) / kPacesPerGap; }

Duration gap_between(Duration wanted_here, Duration wanted_there, Duration overdue) {
  return std::max({wanted_here, wanted_there, std::min(overdue, kLongestGap)});
}

}  // namespace roamtree::flow
