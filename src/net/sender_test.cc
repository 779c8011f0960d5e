#include "net/sender.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include "net/system_clock.h"

namespace roamtree::net {
namespace {

struct SenderTest : testing::Test {
  SenderTest() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    near = Descriptor(ends[0]);
    far = Descriptor(ends[1]);
  }
  void SetUp() override {
    cpu_set_t cores;
    ASSERT_EQ(sched_getaffinity(0, sizeof cores, &cores), 0);
    if (CPU_COUNT(&cores) == 1) GTEST_SKIP() << "The thread is not used on one core.";
  }

  // The loop has been busy for this share of a while. Returns whether to use the thread.
  bool work(double share, Duration length = 100ms) {
    now += length;
    busy += std::chrono::round<Duration>(length * share);
    return sender.begin(now, busy);
  }
  std::shared_ptr<Outlet> outlet_with(std::string bytes) const {
    auto outlet = std::make_shared<Outlet>(near, nullptr);
    outlet->leave(std::move(bytes));
    return outlet;
  }
  std::string received() const {
    std::string bytes(1 << 20, '\0');
    bytes.resize(std::max<ssize_t>(recv(far.get(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  Descriptor near;
  Descriptor far;
  SystemClock clock;
  Sender sender{clock, 0.5};
  Instant now = clock.now();
  Duration busy{};
};

TEST_F(SenderTest, IsUsedOnlyWhileTheLoopIsBusy) {
  EXPECT_FALSE(work(0.3));
  EXPECT_TRUE(work(0.7));
  EXPECT_FALSE(work(0.3));
}

TEST_F(SenderTest, IsNotUsedOnOneCore) {
  std::jthread([&] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    EXPECT_FALSE(work(1));
  }).join();
}

TEST_F(SenderTest, WritesWithoutTheLoop) {
  const auto outlet = outlet_with("packet");
  sender.add(outlet);
  sender.start(now);
  while (outlet->backlog() > 0) std::this_thread::yield();
  EXPECT_EQ(received(), "packet");
}

TEST_F(SenderTest, TheLoopWritesWhatAStuckThreadLeavesAndThenDoesWithoutIt) {
  ASSERT_TRUE(work(1));
  // The thread holds the last reference to this outlet, and is stuck in dropping it.
  std::atomic<bool> is_stuck = false;
  std::atomic<bool> may_go_on = false;
  sender.add({new Outlet(near, nullptr), [&](const Outlet* outlet) {
                delete outlet;
                is_stuck = true;
                while (!may_go_on) std::this_thread::yield();
                is_stuck = false;
              }});
  sender.start(now);
  while (!is_stuck) std::this_thread::yield();

  int turns = 0;
  for (bool is_used = true; is_used && turns < 100; turns++) {
    sender.add(outlet_with("packet"));
    sender.start(now);
    is_used = work(1, 2ms);
    EXPECT_EQ(received(), "packet");
  }
  EXPECT_LT(turns, 100);
  may_go_on = true;
  while (is_stuck) std::this_thread::yield();
  EXPECT_FALSE(work(1));
  EXPECT_TRUE(work(1, 2s));
}

TEST_F(SenderTest, WhatWasLeftGoesFirstEvenIfTheSocketFills) {
  const std::string first(1 << 20, 'a');
  const auto outlet = outlet_with(first);
  outlet->finish();
  ASSERT_GT(outlet->backlog(), 0);
  std::string all;
  while (outlet->write("b") == 0) all += received();
  EXPECT_TRUE(all + received() == first + "b");
}

TEST_F(SenderTest, AClosedOutletHasWrittenWhatWasLeftAndWritesNoMore) {
  const auto outlet = outlet_with("last");
  outlet->close();
  EXPECT_EQ(outlet->write("more"), 0);
  EXPECT_EQ(received(), "last");
}

}  // namespace
}  // namespace roamtree::net
