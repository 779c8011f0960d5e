#include "walk/prices.h"

#include <gtest/gtest.h>

namespace roamtree::walk {
namespace {

constexpr Upkeep kSeldomWritten{.checks = 0.02F, .changes = 0.02F};
// As for each of twenty relays, when one call in ten changes a row.
constexpr Upkeep kOftenWritten{.checks = 0.02F, .changes = 2.5F};
constexpr flow::Signal kBusyWithPackets{.busy = 0.7F, .overhead = 0.4F};

bool pays(const flow::Signal& home, const flow::Signal& holder, Upkeep upkeep, Duration wait = {},
          float spared_reads_per_s = 0) {
  pb::Prices quoted;
  quote_as_home(home, /*change_ns=*/50, spared_reads_per_s, quoted);
  quoted.set_read(credible_read_price(quoted.read(), upkeep));
  const Prices prices = total_prices(holder, quoted, wait, /*mirror_factor=*/1);
  return prices.read > price_of_upkeep(prices, upkeep);
}

TEST(Prices, WaitingOutweighsWhatAMirrorSavesAnIdleHome) {
  EXPECT_TRUE(pays({}, {}, kSeldomWritten));
  EXPECT_FALSE(pays({}, {}, kSeldomWritten, 1ms));
  EXPECT_TRUE(pays({.busy = 0.5F}, {}, kSeldomWritten, 1ms));
}

TEST(Prices, ARelayMirrorsAnOftenWrittenRangeOnlyForAHomeThatIsDrowning) {
  EXPECT_FALSE(pays({.busy = 0.95F, .overhead = 0.3F}, kBusyWithPackets, kOftenWritten));
  EXPECT_TRUE(pays({.busy = 1, .congested = true}, kBusyWithPackets, kOftenWritten));
}

TEST(Prices, NorDoesAClientWithTimeToSpareForAHomeThatIsOnlyBusy) {
  EXPECT_FALSE(pays({.busy = 0.95F, .overhead = 0.1F}, {.busy = 0.3F}, kOftenWritten));
}

TEST(Prices, OneOfHundredsOfClientsNeverMirrorsSuchARange) {
  EXPECT_FALSE(pays({.busy = 1, .congested = true}, {}, {.checks = 0.02F, .changes = 25}));
}

TEST(Prices, AStallOfTheHomeMakesNoMirrorPay) {
  EXPECT_FALSE(pays({.busy = 0.5F, .queue = 50ms, .late = 50ms, .congested = true},
                    kBusyWithPackets, kOftenWritten));
}

TEST(Prices, MirrorsAreKeptThoughTheyHaveMadeTheirHomeIdle) {
  flow::Signal home;
  home.costs[flow::Work::kRead] = 1us;
  EXPECT_FALSE(pays(home, {.busy = 0.8F}, kSeldomWritten));
  EXPECT_TRUE(pays(home, {.busy = 0.8F}, kSeldomWritten, 1ms, /*spared_reads_per_s=*/1e6));
}

}  // namespace
}  // namespace roamtree::walk
