#include "net/certificate_time.h"

#include <gtest/gtest.h>

#include "net/clock_watch.h"

namespace roamtree::net {
namespace {

constexpr std::chrono::days kYear{365};

struct CertificateTimeTest : testing::Test, Clock {
  CertificateTimeTest() { time.believe(*this); }

  Instant now() const override { return Instant{} + passed; }
  WallTime wall() const override { return true_wall() + error; }
  WallTime true_wall() const { return WallTime{} + 50 * kYear + passed; }

  std::chrono::seconds passed{};
  std::chrono::seconds error{};
  CertificateTime time;
};

TEST_F(CertificateTimeTest, TheFormerCourseCountsForTenMinutesAndNoLonger) {
  EXPECT_EQ(time.before_jump(*this), std::nullopt);
  error = 2 * kYear;
  passed += 1h;
  EXPECT_EQ(time.before_jump(*this), true_wall());
  passed += 9min;
  EXPECT_EQ(time.before_jump(*this), true_wall());
  passed += 1min;
  EXPECT_EQ(time.before_jump(*this), std::nullopt);
}

TEST_F(CertificateTimeTest, AJumpWhoseEndNobodySawDoesNotShortenTheNext) {
  error = 2 * kYear;
  EXPECT_EQ(time.before_jump(*this), true_wall());
  passed += 24h;
  error = -kYear;
  EXPECT_EQ(time.before_jump(*this), true_wall());
}

TEST_F(CertificateTimeTest, NorIfTheProcessWasStoppedJustAfterItsLoopHadReadTheClock) {
  error = 2 * kYear;
  passed += 1h;
  EXPECT_EQ(time.before_jump(*this), true_wall());
  const Instant read_by_the_loop = now();
  passed += 24h;
  ClockWatch().look(read_by_the_loop, *this, time);
  EXPECT_EQ(time.before_jump(*this), true_wall());
}

}  // namespace
}  // namespace roamtree::net
