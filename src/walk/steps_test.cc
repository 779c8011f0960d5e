#include "walk/steps.h"

#include <gtest/gtest.h>

#include "walk/continuation.h"
#include "walk/operation.h"

namespace roamtree::walk {
namespace {

using namespace std::literals;

const std::vector<AtomicStep> kSteps = {AtomicStep::insert("seat", "ann", 300ms),
                                        AtomicStep::add("n", 2, {.min = -1, .max = 3}),
                                        AtomicStep::get("k")};
// As docs/formats/replica.md has it.
constexpr std::string_view kPacked =
    "\0\4seat\3ann\xac\2"
    "\3\1n\0\2\0\0\0\0\0\0\0\xff\xff\xff\xff\xff\xff\xff\xff\3\0\0\0\0\0\0\0"
    "\x08\1k"sv;

TEST(PackedSteps, HaveTheDocumentedBytes) {
  std::string packed;
  StepReader reader(kPacked);
  for (const AtomicStep& step : kSteps) {
    append_step(StepView::of(step), packed);
    EXPECT_EQ(reader.next(), StepView::of(step));
  }
  EXPECT_EQ(packed, kPacked);
  EXPECT_FALSE(reader.next() || reader.malformed());
}

TEST(PackedSteps, OnExpiryTimesNeedTheirFeatureLevel) {
  for (const AtomicStep& step :
       {AtomicStep::put_keeping_ttl("k", "v"), AtomicStep::expect_expiry("k", WallTime(7ms))}) {
    pb::Continuation write;
    write.mutable_write()->set_kind(pb::Write::ATOMIC);
    append_step(StepView::of(step), *write.mutable_write()->mutable_value());
    EXPECT_EQ(StepReader(write.write().value()).next(), StepView::of(step));
    EXPECT_EQ(level_of(write), kExpirySteps);
  }
}

TEST(PackedSteps, AreMalformedIfCutShortOrTooMany) {
  size_t whole = 0;
  for (size_t size = 1; size <= kPacked.size(); size++) {
    whole += are_well_formed_steps(kPacked.substr(0, size)) ? 1 : 0;
  }
  EXPECT_EQ(whole, kSteps.size());
  std::string packed;
  constexpr size_t kMostWithAClaim = kMaxSteps + kMaxClaimKeys + kStepsBesideRun;
  for (size_t count = 0; count < kMostWithAClaim; count++) append_step({.key = "k"}, packed);
  EXPECT_TRUE(are_well_formed_steps(packed));
  append_step({.key = "k"}, packed);
  EXPECT_FALSE(are_well_formed_steps(packed));
}

TEST(PackedSteps, GoToTheirFirstKeyWithTheirLeastTimeToLiveAndNoDecision) {
  pb::Continuation sound;
  sound.set_key("seat");
  sound.mutable_write()->mutable_session_id();
  sound.mutable_write()->set_kind(pb::Write::ATOMIC);
  sound.mutable_write()->set_value(std::string(kPacked));
  sound.mutable_write()->set_ttl_ms(300);
  EXPECT_TRUE(is_well_formed(sound));
  pb::Continuation wrong = sound;
  wrong.set_key("k");
  EXPECT_FALSE(is_well_formed(wrong));
  wrong = sound;
  wrong.mutable_write()->clear_ttl_ms();
  EXPECT_FALSE(is_well_formed(wrong));
  wrong = sound;
  wrong.mutable_write()->set_coordination("\x10\1");
  EXPECT_FALSE(is_well_formed(wrong));
}

}  // namespace
}  // namespace roamtree::walk
