#include "control/stolen_time.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

namespace roamtree::control {
namespace {

TEST(StolenTime, IsARecentShareOfWhatTheMachineWanted) {
  StolenTime stolen;
  const auto update = [&](int user, int steal) {
    std::istringstream stat(fmt::format("cpu  {} 0 0 {} 0 0 0 {} 0 0\n", user, 9 * user, steal));
    return stolen.update(stat);
  };
  EXPECT_EQ(update(1000, 9000), 0) << "that was before the server started";
  EXPECT_NEAR(update(4000, 10'000), 0.25, 0.01);
  for (int second = 5; second < 40; second++) update(second * 1000, 10'000);
  EXPECT_LT(update(40'000, 10'000), 0.01);
}

}  // namespace
}  // namespace roamtree::control
