#include "store/workers.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>

#include <latch>
#include <system_error>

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

// No thread can be started while each would need more than all the address space.
class NoMoreThreads {
 public:
  NoMoreThreads() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t vast;
    pthread_attr_init(&vast);
    pthread_attr_setstacksize(&vast, size_t{1} << 60);
    pthread_setattr_default_np(&vast);
    pthread_attr_destroy(&vast);
  }
  ~NoMoreThreads() {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_{};
};

TEST(Workers, DoAllTheirWorkThoughNoMoreThreadsCanBeStarted) {
  int done = 0;
  std::latch all_given(1);
  {
    Workers workers("test", 4, ThreadPriority::kPrompt);
    const NoMoreThreads limit;
    ASSERT_THROW(std::thread([] {}).join(), std::system_error);
    workers.run([&] { all_given.wait(); });
    for (int task = 0; task < 10; task++) workers.run([&done] { done++; });
    all_given.count_down();
  }
  EXPECT_EQ(done, 10);
}

}  // namespace
}  // namespace roamtree::store
