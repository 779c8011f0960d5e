#include "group/intents.h"

#include <gtest/gtest.h>

namespace roamtree::group {
namespace {

TEST(Intents, AReadThatWaitsForAPinWaitsForItsReplacementToo) {
  pb::Pin pin;
  pin.set_key("seat");
  pin.set_intent(1);
  pin.set_is_exclusive(true);
  Intents intents;
  intents.add(pin);
  const uint64_t seen = intents.arrivals();
  pin.set_intent(2);
  intents.replace_pin(1, pin);
  EXPECT_TRUE(intents.blocks("s", "t", Access::kRead, seen));
  EXPECT_TRUE(intents.blocks_despite(1, "seat", Access::kRead));
  EXPECT_FALSE(intents.blocks_despite(2, "seat", Access::kWrite));
}

}  // namespace
}  // namespace roamtree::group
