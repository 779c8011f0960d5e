#include "store/workers.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/clock.h"

namespace roamtree::store {
namespace {

// How often a thread sleeps in a hundred pieces of work, each of which outlasts any run.
int64_t sleeps_of(ThreadPriority priority) {
  rusage usage{};
  Workers("test", 1, priority).run([&usage] {
    for (int piece = 0; piece < 100; ++piece) {
      const auto end = std::chrono::steady_clock::now() + 2ms;
      while (std::chrono::steady_clock::now() <= end) {
      }
      give_way();
    }
    ::getrusage(RUSAGE_THREAD, &usage);
  });
  return usage.ru_nvcsw;
}

TEST(Workers, OnlyBackgroundWorkGivesUpItsCore) {
  EXPECT_GE(sleeps_of(ThreadPriority::kBackground), 50);
  EXPECT_LT(sleeps_of(ThreadPriority::kPrompt), 50);
}

}  // namespace
}  // namespace roamtree::store
