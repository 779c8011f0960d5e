#include "traffic/tally.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace roamtree::traffic {
namespace {

TEST(TallyTest, QuantilesOfMergedPartsAreNeverLowAndBarelyHigh) {
  Random random(1);
  std::vector<uint64_t> all;
  Tally whole;
  for (int index = 0; index < 4; ++index) {
    Tally part(2);
    for (int i = 0; i < 2'500; ++i) {
      all.push_back(random.below(uint64_t{1} << random.below(20 + index)));
      part.windows[i % 2][kScans].add(all.back());
    }
    part.ticks[3] = {.errors = 2, .max_us = 10u + index};
    whole.merge(nlohmann::json::parse(nlohmann::json(part).dump()).get<Tally>());
  }
  std::ranges::sort(all);
  const Histogram scans = whole.judged_by(kFirstSecondRule).overall[kScans];
  for (const size_t rank : {1, 2'000, 5'000, 9'900, 9'990, 10'000}) {
    EXPECT_GE(scans.quantile_ms(rank / 1e4), all[rank - 1] / 1e3);
    EXPECT_LE(scans.quantile_ms(rank / 1e4), all[rank - 1] / 1e3 * 1.016);
  }
  EXPECT_EQ(scans.max_ms(), all.back() / 1e3);
  EXPECT_EQ(whole.total(&Tick::errors), 8);
  EXPECT_EQ(whole.ticks[3].max_us, 13);
}

}  // namespace
}  // namespace roamtree::traffic
