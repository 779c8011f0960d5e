#include "flow/batching.h"

#include <algorithm>

namespace roamtree::flow {
namespace {

constexpr Duration kShortestTurn = 500us;
// A relayed call waits for up to six turns and three gaps, so the turns add less than the gaps.
constexpr int kTurnsPerGap = 3;

// Any machine is this late now and then.
constexpr Duration kUsualDelay = 250us;
constexpr int kGapPerDelay = 2;
// Well short of a retry.
constexpr Duration kLongestNeededGap = 10ms;

}  // namespace

Duration turn_for(Duration gap) {
  return std::clamp(gap / kTurnsPerGap, kShortestTurn, kLongestTurn);
}

Duration gap_needed_by_client(const Signal& signal) {
  const Duration delay = signal.late + signal.network - kUsualDelay;
  return std::clamp(kGapPerDelay * delay, Duration{}, kLongestNeededGap);
}

}  // namespace roamtree::flow
