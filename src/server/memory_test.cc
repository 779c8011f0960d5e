#include "server/memory.h"

#include <gtest/gtest.h>

namespace roamtree::server {
namespace {

// docs/watching.md promises this.
TEST(Memory, StreamsShrinkInProportion) {
  ServerSettings settings;
  fit_in_memory(256 << 20, settings);
  EXPECT_EQ(settings.home.max_stream_bytes, 16 << 20);
}

}  // namespace
}  // namespace roamtree::server
