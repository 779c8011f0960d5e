#include "net/quotas.h"

#include <gtest/gtest.h>

namespace roamtree::net {
namespace {

TEST(Quotas, BytesAreBoundedForEachHostAndForAllTogether) {
  Quotas quotas({.max_held_bytes = 100, .max_held_bytes_in_all = 150});
  Quotas::Share first = quotas.admit("10.0.0.1");
  Quotas::Share second = quotas.admit("10.0.0.2");
  EXPECT_FALSE(first.hold(101));
  EXPECT_TRUE(first.is_host_over_limit());
  EXPECT_TRUE(first.hold(90));

  EXPECT_FALSE(second.hold(90));
  EXPECT_FALSE(second.is_host_over_limit());
  first = {};
  EXPECT_TRUE(second.hold(100));
}

}  // namespace
}  // namespace roamtree::net
