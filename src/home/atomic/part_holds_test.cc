#include "home/atomic/part_holds.h"

#include <gmock/gmock.h>

#include <vector>

namespace roamtree::home {
namespace {

using testing::ElementsAre;

constexpr Instant kAsked{};

// The times of a second run that begins 10 ms, rounded up, after the parts were asked.
std::vector<uint64_t> times_for(const std::vector<PartTime>& parts) {
  std::vector<uint64_t> times;
  times.reserve(parts.size());
  for (const PartTime& part : parts) times.push_back(common_time_ms(part, parts, kAsked + 9ms));
  return times;
}

TEST(CommonTime, IsTheSameBesideAStrayVote) {
  EXPECT_THAT(times_for({{kAsked, 5000}, {kAsked, 5300, 5001}}), ElementsAre(5310, 5310));
}

TEST(CommonTime, IsTheSameBesideAVoteThatLags) {
  EXPECT_THAT(times_for({{kAsked, 5000}, {kAsked, 5001, 4700}}), ElementsAre(5011, 5011));
}

TEST(CommonTime, IsPutOffAlikeInGroupsWhoseTimesDiffer) {
  EXPECT_THAT(times_for({{kAsked, 4200}, {kAsked, 5300, 5000}, {kAsked, 9000}, {kAsked, 0}}),
              ElementsAre(4510, 5310, 9310, 0));
}

}  // namespace
}  // namespace roamtree::home
