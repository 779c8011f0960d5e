#include "group/run_search.h"

#include <gtest/gtest.h>

#include <string>

namespace roamtree::group {
namespace {

using Verdict = RunFound::Verdict;

// A character for each key: '.' absent, 'x' present, '>' elsewhere, '!' pinned, '?' not in memory.
class Picture : public SpanKeys {
 public:
  explicit Picture(std::string keys) : keys_(std::move(keys)) {}

  RunFound find(uint32_t count, bool leave_no_single = false, uint32_t from = 0) {
    return find_run(*this, {static_cast<uint32_t>(keys_.size()), count, leave_no_single}, from);
  }
  size_t probes() const { return probes_; }

 private:
  bool begin_run(uint32_t offset) override { return keys_.at(offset) != '>'; }
  State probe(uint32_t offset) override {
    probes_++;
    return static_cast<State>(std::string_view(".x>!?").find(keys_.at(offset)));
  }

  const std::string keys_;
  size_t probes_ = 0;
};

RunFound by_definition(const std::string& keys, uint32_t count, bool leave_no_single) {
  const std::string padded = "xx" + keys + "xx";
  for (uint32_t start = 0; start + count <= keys.size(); start++) {
    const bool leaves_single =
        padded.substr(start, 2) == "x." || padded.substr(start + 2 + count, 2) == ".x";
    if (keys.substr(start, count) == std::string(count, '.') && !(leave_no_single && leaves_single))
      return {Verdict::kFree, start};
  }
  return {};
}

TEST(RunSearch, AgreesWithTheDefinitionOnEverySmallSpan) {
  constexpr uint32_t kSize = 10;
  for (uint32_t bits = 0; bits < 1U << kSize; bits++) {
    std::string keys;
    for (uint32_t bit = 0; bit < kSize; bit++) keys += (bits >> bit & 1) != 0 ? 'x' : '.';
    for (uint32_t count = 1; count <= kSize + 1; count++) {
      for (const bool no_single : {false, true}) {
        ASSERT_EQ(Picture(keys).find(count, no_single), by_definition(keys, count, no_single))
            << keys << ", " << count << ", " << no_single;
      }
    }
  }
}

TEST(RunSearch, ProbesAFullSpanOnceForEachRunsLength) {
  Picture full(std::string(400, 'x'));
  EXPECT_EQ(full.find(4).verdict, Verdict::kNone);
  EXPECT_EQ(full.probes(), 100U);
}

TEST(RunSearch, PassesAPinnedKeyOnlyIfAnotherRulesTheRunOut) {
  EXPECT_EQ(Picture("x.!....").find(3), (RunFound{Verdict::kPinned, 1}));
  EXPECT_EQ(Picture("!.x...").find(3), (RunFound{Verdict::kFree, 3}));
  EXPECT_EQ(Picture("..!..").find(2, /*leave_no_single=*/true), (RunFound{Verdict::kPinned, 0}));
}

TEST(RunSearch, StopsWhereItDependsOnKeysElsewhere) {
  EXPECT_EQ(Picture("xx..>>").find(3), (RunFound{Verdict::kAtBorder, 2}));
  EXPECT_EQ(Picture("x..x>>>").find(3), (RunFound{Verdict::kLeftToNextVisit, 4}));
  EXPECT_EQ(Picture("xx..>>").find(2), (RunFound{Verdict::kFree, 2}));
  EXPECT_EQ(Picture("xx..>>").find(2, true), (RunFound{Verdict::kAtBorder, 2}));
  EXPECT_EQ(Picture(">>....").find(2, true, 2), (RunFound{Verdict::kAtBorder, 2}));
}

TEST(RunSearch, DecidesNothingPastAMissingLeaf) {
  EXPECT_EQ(Picture("x.?...").find(3).verdict, Verdict::kMissing);
}

}  // namespace
}  // namespace roamtree::group
