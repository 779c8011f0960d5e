#include "group/end_spans.h"

#include <gtest/gtest.h>

#include <random>

namespace roamtree::group {
namespace {

TEST(EndSpans, JoinsOnlyTheClosest) {
  EndSpans spans(3);
  spans.add({{10, 10, 1, 1}, {20, 20, 2, 2}, {30, 30, 3, 3}, {90, 90, 4, 4}});
  ASSERT_NE(spans.find(15), nullptr);
  EXPECT_EQ(spans.find(15)->least_ms, 1);
  EXPECT_EQ(spans.find(15)->most_ms, 2);
  for (const uint64_t end_ms : {9, 25, 60, 91}) EXPECT_EQ(spans.find(end_ms), nullptr) << end_ms;
}

TEST(EndSpans, NeverForgetsAnEndOrNarrowsItsBounds) {
  std::mt19937 random(1);
  EndSpans spans(8);
  std::vector<EndSpans::Span> added;
  for (int count = 0; count < 200; count++) {
    const uint64_t end_ms = 1 + random() % 1000;
    const int64_t moved_ms = static_cast<int64_t>(random() % 100) - 50;
    added.push_back({end_ms, end_ms, moved_ms, moved_ms});
    spans.add(std::vector{added.back()});
    ASSERT_LE(spans.all().size(), 8);
  }
  EndSpans::Saved saved;
  spans.save(saved);
  EndSpans restored(8);
  restored.add(saved);
  for (const EndSpans::Span& end : added) {
    const EndSpans::Span* span = restored.find(end.first_ms);
    ASSERT_NE(span, nullptr);
    EXPECT_LE(span->least_ms, end.least_ms);
    EXPECT_GE(span->most_ms, end.most_ms);
  }
}

}  // namespace
}  // namespace roamtree::group
