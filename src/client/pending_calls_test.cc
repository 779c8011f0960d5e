#include "client/pending_calls.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace roamtree::client {
namespace {

TEST(PendingCalls, ACallThatLingersIsFoundAndTheEndedOnesAreNot) {
  PendingCalls pending_calls(100ms);
  PendingCall& lingering = pending_calls.add(nullptr);
  std::vector<uint64_t> ended;
  for (int i = 0; i < 1000; i++) {
    PendingCall& pending = pending_calls.add(nullptr);
    ended.push_back(pending.serial);
    pending_calls.remove(pending);
  }
  std::vector<uint64_t> open = {lingering.serial};
  for (int i = 0; i < 1000; i++) open.push_back(pending_calls.add(nullptr).serial);

  EXPECT_EQ(pending_calls.find(lingering.serial), &lingering);
  EXPECT_EQ(pending_calls.serials(), open);
  for (const uint64_t serial : open) EXPECT_NE(pending_calls.find(serial), nullptr);
  for (const uint64_t serial : ended) EXPECT_EQ(pending_calls.find(serial), nullptr);
}

// A copy of this process may have drawn a salt of zero for its call of the same serial number.
TEST(PendingCalls, NoReplyIsForACallThatHasYetToBeNamed) {
  PendingCalls pending_calls(100ms);
  PendingCall& pending = pending_calls.add(nullptr);
  PendingCall copy;
  copy.serial = pending.serial;
  copy.name_by(7);
  EXPECT_EQ(pending_calls.find_on_wire(copy.on_wire()), nullptr);
  EXPECT_TRUE(pending_calls.is_foreign(copy.on_wire()));
  pending.name_by(7);
  EXPECT_EQ(pending_calls.find_on_wire(copy.on_wire()), &pending);
}

TEST(PendingCalls, ATimerBeyondTheHorizonIsNotMissed) {
  PendingCalls pending_calls(100ms);
  PendingCall& pending = pending_calls.add(nullptr);
  Instant now(1h);
  const Instant at = now + 250ms;
  pending_calls.set_timer(pending, at);
  while (pending_calls.due(now) == nullptr) now = pending_calls.next_due();
  EXPECT_EQ(now, at);
}

}  // namespace
}  // namespace roamtree::client
