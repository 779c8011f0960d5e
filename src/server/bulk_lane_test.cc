#include "server/bulk_lane.h"

#include <gtest/gtest.h>

namespace roamtree::server {
namespace {

// How many chunks of owner 1 are run in a second, one at a time, beside the lookups of `reader`.
int chunks_beside(uint32_t reader, uint32_t timeout_ms) {
  pb::Continuation lookup;
  lookup.set_owner(reader);
  pb::Continuation chunk;
  chunk.set_owner(1);
  chunk.set_timeout_ms(timeout_ms);
  chunk.mutable_write()->set_kind(pb::Write::LOAD);
  chunk.mutable_write()->mutable_value()->resize(128 << 10);
  BulkLane lane;
  int run = 0;
  bool waits = false;
  for (Instant now{}; now < Instant{1s}; now += 1ms) {
    EXPECT_FALSE(lane.take(lookup));
    if (!waits) waits = lane.take(chunk);
    lane.turn(now, [&](pb::Continuation& /*chunk*/) { waits = false; });
    if (!waits) run++;
  }
  return run;
}

TEST(BulkLane, ALoadYieldsToOthersAndStillGetsOn) {
  EXPECT_LT(chunks_beside(2, 1000), 200);
  EXPECT_GT(chunks_beside(2, 1000), 100);
}

TEST(BulkLane, ItWaitsNeitherForItsOwnCallsNorBeyondItsTimeout) {
  EXPECT_EQ(chunks_beside(1, 1000), 1000);
  EXPECT_EQ(chunks_beside(2, 20), 1000);
}

}  // namespace
}  // namespace roamtree::server
