#include "replica/snapshot_rate.h"

#include <gtest/gtest.h>

namespace roamtree::replica {
namespace {

double mib_per_s(const flow::Signal& sender, const flow::Signal& receiver,
                 const SnapshotSettings& settings = {}) {
  SnapshotRate rate(settings);
  rate.heed(sender, receiver);
  return 1.0s / rate.reserve(1 << 20, Instant{}).length;
}

TEST(SnapshotRate, FallsAsWorkWaitsAtEitherServer) {
  const double idle = mib_per_s({}, {});
  EXPECT_NEAR(idle, static_cast<double>(SnapshotSettings().bytes_per_s >> 20), 1);
  for (const flow::Signal& loaded : {flow::Signal{.busy = 0.5},
                                     {.queue = 3ms},
                                     {.late = 3ms},
                                     {.network = 3ms},
                                     {.disk = 3ms}}) {
    EXPECT_NEAR(mib_per_s(loaded, {}), idle / 4, 1);
    EXPECT_NEAR(mib_per_s({}, loaded), idle / 4, 1);
  }
}

TEST(SnapshotRate, StaysWithinItsBounds) {
  const flow::Signal saturated{.busy = 1, .queue = 1s, .disk = 1s};
  EXPECT_NEAR(mib_per_s(saturated, saturated), 48, 1);
  EXPECT_NEAR(mib_per_s(saturated, {}, {.bytes_per_s = 2 << 20}), 2, 0.1);
  EXPECT_NEAR(mib_per_s({}, {}, {.bytes_per_s = 2 << 20}), 2, 0.1);
}

}  // namespace
}  // namespace roamtree::replica
