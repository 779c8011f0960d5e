#include "group/slice.h"

#include <gtest/gtest.h>

#include "base/network.h"

namespace roamtree::group {
namespace {

TEST(Slice, OneThatOnlyJustFitsInAPacketIsNotLoggedSinceItsEntryWouldNot) {
  pb::Slice slice;
  slice.set_low("a");
  slice.set_high("b");
  std::string& value = *slice.add_sessions()->add_records()->mutable_result()->mutable_value();
  value.resize(kMaxPacketBytes / 2);
  EXPECT_TRUE(is_well_formed(slice));
  value.resize(kMaxPacketBytes - 64);
  EXPECT_FALSE(is_well_formed(slice));
}

}  // namespace
}  // namespace roamtree::group
