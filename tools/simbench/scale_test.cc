#include "simbench/scale.h"

#include <gtest/gtest.h>

#include <cmath>

namespace roamtree::sim {
namespace {

// The packets that a link is charged for in ten seconds, by a sender that takes a turn in each
// millisecond and leaves at least `gap` between packets.
double packets(double real_per_s, Duration gap, double scale) {
  Random random(1);
  const auto draw_interval = [&] {
    return std::chrono::round<Duration>(-std::log(1 - random.fraction()) * scale / real_per_s * 1s);
  };
  Batches batches;
  double total = 0;
  size_t waiting = 0;
  Instant arrival{draw_interval()};
  Instant sent_at{};
  for (Instant turn{}; turn < Instant{10s}; turn += 1ms) {
    for (; arrival <= turn; arrival += draw_interval()) waiting++;
    if (waiting == 0 || turn < sent_at + gap) continue;
    total += batches.weigh(turn, std::exchange(waiting, 0), gap, scale);
    sent_at = turn;
  }
  return total;
}

TEST(Batches, AScaledLinkIsChargedForAboutAsManyPacketsAsTheRealOneSends) {
  for (const Duration gap : {0ms, 5ms}) {
    for (const double per_s : {200, 1000, 4000, 20'000, 100'000}) {
      const double ratio = packets(per_s, gap, 8) / packets(per_s, gap, 1);
      EXPECT_NEAR(ratio, 1, 0.3) << per_s << " a second, with a gap of " << gap / 1ms << " ms";
    }
  }
}

}  // namespace
}  // namespace roamtree::sim
