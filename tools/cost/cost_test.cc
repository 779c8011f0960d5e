// Counts the allocations that an operation makes at a relay and at a home.
#include <gtest/gtest.h>

#include <cstdlib>
#include <new>

#include "cost/rig.h"

namespace {

uint64_t allocations = 0;

}  // namespace

[[gnu::noinline]] void* operator new(size_t size) {
  allocations++;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}

[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*size*/) noexcept {
  std::free(memory);
}

namespace roamtree::cost {
namespace {

// Packets and turns allocate a little, which the operations of a batch share.
constexpr int kOperationsInBatch = 500;
constexpr double kShareOfBatch = 0.3;

Rig::Cost allocations_of(Rig::Mix mix) {
  Rig rig([] { return allocations; });
  return rig.median_cost(mix, /*batches=*/21, kOperationsInBatch);
}

TEST(Allocations, ALookupMakesNone) {
  const Rig::Cost cost = allocations_of(Rig::Mix::kLookups);
  EXPECT_GT(cost.at_relay, 0) << "Nothing was counted.";
  EXPECT_LT(cost.at_relay, kShareOfBatch);
  EXPECT_LT(cost.at_home, kShareOfBatch);
}

TEST(Allocations, AScanMakesNone) {
  const Rig::Cost cost = allocations_of(Rig::Mix::kScans);
  EXPECT_LT(cost.at_relay, kShareOfBatch);
  EXPECT_LT(cost.at_home, kShareOfBatch);
}

TEST(Allocations, AWriteMakesNoneAtARelay) {
  EXPECT_LT(allocations_of(Rig::Mix::kWrites).at_relay, kShareOfBatch);
  EXPECT_LT(allocations_of(Rig::Mix::kOnSale).at_relay, kShareOfBatch);
}

}  // namespace
}  // namespace roamtree::cost
