#include "net/fair_queue.h"

#include <gmock/gmock.h>

#include <vector>

namespace roamtree::net {
namespace {

using enum FairQueue::Stage;
using ::testing::ElementsAre;

TEST(FairQueue, AHostsItemsContinueOldestFirstAndThenBeginNewestFirst) {
  FairQueue queue;
  for (const uint64_t id : {1, 2, 3}) queue.push({"a", id}, kBegins);
  for (const uint64_t id : {4, 5, 6}) queue.push({"a", id}, kContinues);
  queue.erase({"a", 2});
  queue.erase({"a", 5});
  queue.erase({"b", 1});
  std::vector<uint64_t> order;
  while (!queue.empty()) order.push_back(queue.pop().id);
  EXPECT_THAT(order, ElementsAre(4, 6, 3, 1));
}

TEST(FairQueue, AGreedyHostDelaysAnotherOnlyALittleHoweverLongItHasWaited) {
  for (const FairQueue::Stage stage : {kBegins, kContinues}) {
    FairQueue queue;
    uint64_t id = 0;
    while (id < 500) queue.push({"greedy", id++}, stage);
    for (int round = 0; round < 100; round++) {
      queue.push({"modest", id++}, kBegins);
      Duration waited{};
      for (; queue.pop().host == "greedy"; waited += 3ms) {
        queue.charge("greedy", 3ms);
        queue.push({"greedy", id++}, stage);
      }
      queue.charge("modest", 1ms);
      ASSERT_LT(waited, 30ms);
    }
  }
}

// Each of a crowd needs 1 ms and then 3 ms of one core, gives up after 3 s, and dials again at
// once. Returns how long it takes until all are in, or a minute.
Duration time_to_admit(uint64_t crowd, uint64_t hosts) {
  FairQueue queue;
  const auto item = [&](uint64_t id) { return FairQueue::Item{std::to_string(id % hosts), id}; };
  enum class State { kDialled, kAnswered, kIn };
  std::vector<State> states(crowd);
  Duration now{};
  for (Duration gives_up_at{}; now < 1min;) {
    if (now >= gives_up_at) {
      gives_up_at = now + 3s;
      for (uint64_t id = 0; id < crowd; id++) {
        if (states[id] == State::kIn) continue;
        states[id] = State::kDialled;
        queue.erase(item(id));
        queue.push(item(id), kBegins);
      }
    }
    if (queue.empty()) break;
    const FairQueue::Item next = queue.pop();
    const bool begins = states[next.id] == State::kDialled;
    now += begins ? 1ms : 3ms;
    queue.charge(next.host, begins ? 1ms : 3ms);
    states[next.id] = begins ? State::kAnswered : State::kIn;
    if (begins) queue.push(next, kContinues);
  }
  return now;
}

TEST(FairQueue, ACrowdThatCannotAllEndInTimeWastesLittle) {
  for (const uint64_t hosts : {8, 400, 4000}) {
    EXPECT_LT(time_to_admit(4000, hosts), 4000 * 4ms * 1.1) << hosts;
  }
}

}  // namespace
}  // namespace roamtree::net
