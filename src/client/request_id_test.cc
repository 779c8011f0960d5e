#include <gtest/gtest.h>
#include <sys/random.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "roamtree/client.h"

namespace {
thread_local bool kernel_repeats_itself = false;
}  // namespace

// Stands in for the C library's.
extern "C" int getentropy(void* buffer, size_t length) {
  std::memset(buffer, 0, length);
  return kernel_repeats_itself || getrandom(buffer, length, 0) >= 0 ? 0 : -1;
}

namespace roamtree {
namespace {

TEST(RequestId, ReadsTheExampleInTheStandard) {
  const std::optional<RequestId> id = RequestId::parse("017F22E2-79B0-7CC3-98C4-DC0C0C07398F");
  ASSERT_TRUE(id);
  EXPECT_EQ(id->bytes[0], 0x01);
  EXPECT_EQ(id->bytes[15], 0x8f);
  EXPECT_EQ(id->to_string(), "017f22e2-79b0-7cc3-98c4-dc0c0c07398f");
}

TEST(RequestId, GeneratesDistinctIdsThatParse) {
  const RequestId id = RequestId::generate();
  EXPECT_NE(id.bytes, RequestId::generate().bytes);
  EXPECT_EQ(RequestId::parse(id.to_string()).value().bytes, id.bytes);
}

TEST(RequestId, DiffersBetweenClonedMachinesWhoseKernelsDrawAlike) {
  kernel_repeats_itself = true;
  const RequestId first = RequestId::generate();
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  const RequestId second = RequestId::generate();
  kernel_repeats_itself = false;
  // The first six bytes are the date, in which two machines may agree.
  EXPECT_FALSE(std::equal(first.bytes.begin() + 6, first.bytes.end(), second.bytes.begin() + 6));
}

TEST(RequestId, RefusesAnythingElse) {
  for (const char* text :
       {"", "017f22e279b07cc398c4dc0c0c07398f",
        "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",  // version 4
        "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f",  // another variant
        "017f22e2-79b0-7cc3-98c4-dc0c0c07398g", "017f22e2+79b0-7cc3-98c4-dc0c0c07398f"}) {
    EXPECT_FALSE(RequestId::parse(text)) << text;
  }
}

}  // namespace
}  // namespace roamtree
