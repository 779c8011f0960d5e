#include "walk/operation.h"

#include <gtest/gtest.h>

#include "walk/continuation.h"

namespace roamtree::walk {
namespace {

const auto kUnknownKind = static_cast<pb::Write::Kind>(99);

TEST(Operation, EveryKindOfWriteChangesStateAndTouchesItsOwnKey) {
  for (int number = pb::Write::Kind_MIN; number <= pb::Write::Kind_MAX; number++) {
    if (!pb::Write::Kind_IsValid(number)) continue;
    const auto kind = static_cast<pb::Write::Kind>(number);
    EXPECT_TRUE(traits_of(kind).changes_state) << number;
    EXPECT_LE(traits_of(kind).level, kNewestFeatureLevel) << number;
    EXPECT_TRUE(contains_key(keys_touched(kind, "k", ""), "k")) << number;
  }
}

TEST(Operation, AnUnknownKindOfWriteIsNeverSentLoggedOrBatched) {
  pb::Continuation continuation;
  continuation.set_key("k");
  continuation.mutable_write()->mutable_session_id();
  ASSERT_TRUE(is_well_formed(continuation));
  continuation.mutable_write()->set_kind(kUnknownKind);
  EXPECT_FALSE(is_well_formed(continuation));
  EXPECT_TRUE(changes_state(continuation));
  EXPECT_GT(traits_of(continuation).level, kNewestFeatureLevel);
  EXPECT_FALSE(traits_of(continuation).fits_in_batch);
}

}  // namespace
}  // namespace roamtree::walk
