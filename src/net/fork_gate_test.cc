#include "net/fork_gate.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/clock.h"

namespace roamtree::net {
namespace {

// Forks, and says whether the child found the flag clear and could become busy.
bool child_finds_clear(const std::atomic<bool>& flag) {
  const pid_t child = fork();
  if (child == 0) {
    const Busy busy;
    _exit(flag ? 1 : 0);
  }
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0;
}

TEST(ForkGate, AForkComesBetweenTheTurnsOfAThreadThatIsNearlyAlwaysBusy) {
  std::atomic<bool> is_locked = false;
  const std::jthread thread([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Busy busy;
      is_locked = true;
      std::this_thread::sleep_for(1ms);
      is_locked = false;
    }
  });
  for (int forks = 0; forks < 10; forks++) EXPECT_TRUE(child_finds_clear(is_locked));
}

TEST(ForkGate, OnlyTheFirstForkWaitsForALookupThatHangs) {
  const LookingUp hanging;
  const auto began = std::chrono::steady_clock::now();
  for (int forks = 0; forks < 10; forks++) EXPECT_TRUE(child_finds_clear(false));
  const auto took = std::chrono::steady_clock::now() - began;
  EXPECT_GT(took, 1s);
  // To wait at each would take 20 s.
  EXPECT_LT(took, 15s);
}

TEST(ForkGate, ABusyThreadMayItselfFork) {
  const Busy busy;
  EXPECT_TRUE(child_finds_clear(false));
  const Idle idle;
  EXPECT_TRUE(child_finds_clear(false));
}

}  // namespace
}  // namespace roamtree::net
