#include "bench/waits.h"

#include <gtest/gtest.h>

namespace roamtree::bench::waits_test {
namespace {

TEST(Waits, AreAveragedByKindAndListedInTheOrderOfTheWay) {
  WaitSums sums;
  add_trace({.waits = {{"client_link", 2ms}, {"node", 4ms}}}, 50ms, sums);
  add_trace({.waits = {{"client_link", 4ms}}}, 50ms, sums);
  add_trace({.is_write = true, .waits = {{"majority", 20ms}, {"log", 40ms}}}, 50ms, sums);
  EXPECT_EQ(wait_rows(mean_waits(sums)),
            "reads (2 traced), mean wait in ms: client_link 3.00, node 2.00\n"
            "slow (1 traced), mean wait in ms: majority 20.00, log 40.00\n"
            "writes (1 traced), mean wait in ms: majority 20.00, log 40.00\n");
}

}  // namespace
}  // namespace roamtree::bench::waits_test
