#include "group/write_outcomes.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace roamtree::group {
namespace {

class WriteOutcomesTest : public testing::Test {
 protected:
  void add(int count, uint64_t now_ms) {
    for (; count > 0; count--) {
      WriteOutcome outcome{static_cast<WriteOutcome::Kind>(random_.below(3))};
      if (outcome.kind == WriteOutcome::kPassed && random_.chance(0.5)) {
        outcome.choice = std::string(random_.below(200), 'c');
      }
      outcomes_.add(added_.emplace_back(outcome), now_ms);
    }
  }

  // Also starts again from what it has saved.
  pb::WriteOutcomes save_and_check() {
    pb::SavedGroup saved;
    outcomes_.save(saved);
    outcomes_ = {};
    outcomes_.restore(saved);
    OutcomeReader reader(saved.write_outcomes());
    for (uint64_t number = 0; number <= added_.size() && !HasFailure(); number++) {
      const bool is_kept = number >= saved.write_outcomes().forgotten() && number < added_.size();
      EXPECT_EQ(reader.find(number), is_kept ? std::optional(added_[number]) : std::nullopt);
    }
    return saved.write_outcomes();
  }

 private:
  Random random_{1};
  WriteOutcomes outcomes_;
  std::vector<WriteOutcome> added_;
};

TEST_F(WriteOutcomesTest, AreReadBackUntilTheyAreForgottenForRoomOrAge) {
  add(30'000, /*now_ms=*/1000);
  EXPECT_EQ(save_and_check().forgotten(), 0);

  add(100'000, /*now_ms=*/2000);
  EXPECT_NEAR(save_and_check().ByteSizeLong(), 1 << 20, 32 << 10);

  add(100, /*now_ms=*/1'000'000);
  EXPECT_NEAR(save_and_check().ByteSizeLong(), 72 << 10, 10 << 10);
}

}  // namespace
}  // namespace roamtree::group
