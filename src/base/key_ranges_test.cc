#include "base/key_ranges.h"

#include <gtest/gtest.h>

namespace roamtree {
namespace {

// Bit i stands for the keys from the i-th fence to the next.
KeyRanges set_of(unsigned bits) {
  const char* const fences[] = {"", "b", "c", "d", "e", ""};
  KeyRanges set;
  for (int i = 0; i < 5; i++) {
    if ((bits >> i & 1) != 0) append(set, {fences[i], fences[i + 1]});
  }
  return set;
}

TEST(KeyRanges, BehaveLikeSetsOfBits) {
  for (unsigned a = 0; a < 32; a++) {
    EXPECT_EQ(contains_key(set_of(a), "c"), (a & 4) != 0);
    for (unsigned b = 0; b < 32; b++) {
      EXPECT_EQ(intersection_of(set_of(a), set_of(b)), set_of(a & b));
      EXPECT_EQ(difference_of(set_of(a), set_of(b)), set_of(a & ~b));
    }
  }
}

}  // namespace
}  // namespace roamtree
