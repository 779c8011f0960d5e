#include "net/link.h"

#include <gtest/gtest.h>

#include "net/frame.h"

namespace roamtree::net {
namespace {

std::string frame(std::string_view packet) {
  std::string stream;
  append_frame(stream, packet);
  return stream;
}

TEST(Outbox, HoldsEachFrameUntilItsTime) {
  Outbox outbox;
  outbox.add("early");
  outbox.release_at(Instant(1ms));
  outbox.add("late");
  outbox.release_at(Instant(2ms));
  outbox.add("unreleased");

  EXPECT_EQ(outbox.due(Instant(999us)), "");
  EXPECT_EQ(outbox.due(Instant(1ms)), frame("early"));
  EXPECT_EQ(outbox.next_release(), Instant(2ms));
  EXPECT_EQ(outbox.due(Instant(1s)), frame("early") + frame("late"));
  EXPECT_EQ(outbox.next_release(), kNever);
}

TEST(Outbox, ResumesAfterPartialWrites) {
  Outbox outbox;
  std::string expected;
  std::string written;
  for (size_t i = 0; i < 50 || outbox.size() > 0; i++) {
    if (i < 50) outbox.add(std::string(i, 'p'));
    if (i < 50) expected += frame(std::string(i, 'p'));
    outbox.release_at(Instant());
    const std::string_view part = outbox.due(Instant()).substr(0, 13);
    written += part;
    outbox.consume(part.size());
    ASSERT_EQ(outbox.size(), expected.size() - written.size());
  }
  EXPECT_EQ(written, expected);
}

}  // namespace
}  // namespace roamtree::net
