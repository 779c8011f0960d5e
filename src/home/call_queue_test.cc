#include "home/call_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace roamtree::home {
namespace {

TEST(CallQueue, GivesBackEachCallWithItsAddressInOrder) {
  Random random(1);
  CallQueue queue;
  std::deque<std::pair<PeerId, std::string>> expected;
  size_t bytes = 0;
  for (uint64_t step = 1; step < 20'000; step++) {
    // It grows and drains in turn.
    if (random.chance(step / 2000 % 2 == 0 ? 0.7 : 0.25)) {
      const std::string call(random.below(1000), static_cast<char>(step));
      queue.push({.section = {.calls = "others", .sender = PeerId{step}}}, call);
      expected.emplace_back(PeerId{step}, call);
      bytes += CallQueue::kOverheadBytes + call.size();
    } else if (!expected.empty()) {
      ASSERT_EQ(queue.front().section.sender, expected.front().first);
      ASSERT_EQ(queue.front().section.calls, expected.front().second);
      bytes -= CallQueue::kOverheadBytes + expected.front().second.size();
      queue.pop();
      expected.pop_front();
    }
    queue.trim();
    ASSERT_EQ(queue.size(), expected.size());
    ASSERT_EQ(queue.bytes(), bytes);
  }
}

TEST(CallQueue, CallsThatAreRemovedLastUntilTheNextIsAdded) {
  CallQueue queue;
  for (const char* call : {"first", "second"}) queue.push({}, call);
  std::vector<std::string_view> removed;
  for (; !queue.empty(); queue.pop()) removed.push_back(queue.front().section.calls);
  EXPECT_EQ(removed, (std::vector<std::string_view>{"first", "second"}));
}

}  // namespace
}  // namespace roamtree::home
