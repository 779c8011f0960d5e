#include "admin/headway.h"

#include <gtest/gtest.h>

namespace roamtree::admin {
namespace {

TEST(Headway, AFigureThatSwingsSoonShowsNoProgress) {
  Headway headway;
  EXPECT_TRUE(headway.note_left(5));
  EXPECT_FALSE(headway.note_left(5));
  int progress = 0;
  for (int swing = 0; swing < 100; swing++) {
    for (const int left : {9, 5}) progress += headway.note_left(left) ? 1 : 0;
  }
  EXPECT_EQ(progress, 2);
  EXPECT_TRUE(headway.note_left(4));
}

TEST(Headway, EveryStepAfterOneLongFallIsProgress) {
  Headway headway;
  EXPECT_TRUE(headway.note_done(100));
  for (int done = 99; done >= 0; done--) EXPECT_FALSE(headway.note_done(done));
  for (int done = 1; done <= 100; done++) EXPECT_TRUE(headway.note_done(done));
}

}  // namespace
}  // namespace roamtree::admin
