#include "traffic/answers.h"

#include <gtest/gtest.h>

namespace roamtree::traffic {
namespace {

using enum Outcome;

class AnswersTest : public testing::TestWithParam<Format> {
 protected:
  static constexpr uint64_t kKeys = 1'000;
  static constexpr uint32_t kMe = 5;
  static constexpr uint64_t kMyNonce = 77;

  std::string value(Key key, uint32_t writer = kLoader) const {
    return records_.make_value(key, writer, 1);
  }
  Row row(Key key) const { return {records_.encode(key), value(key)}; }
  // As they are after loading.
  std::vector<Row> rows(uint64_t first, uint64_t count) const {
    std::vector<Row> found;
    for (uint64_t n = first; n < first + count; ++n) {
      found.push_back(row(Seating::key_of(Seating::held_seat(n))));
    }
    return found;
  }
  bool wrong(const Operation& operation, const Result& result) const {
    return checker_.check(operation, kMe, kMyNonce, result) != nullptr;
  }
  bool wrong_scan(uint64_t from, uint32_t limit, std::vector<Row> found,
                  Outcome outcome = kDone) const {
    return wrong({Verb::kScan, Seating::key_of(from), limit}, {.outcome = outcome, .rows = found});
  }

  const Records records_{GetParam()};
  const AnswerChecker checker_{records_, Seating(kKeys)};
  const Key open_ = Seating::key_of(10);
  const Key held_ = Seating::key_of(Seating::held_seat(8));
  const Key free_ = Seating::key_of(Seating::held_seat(8) ^ 1);
  const Key appended_ = {uint64_t{1} << 50, 3};
};

TEST_P(AnswersTest, OnlyAHoldHasAnExpiryTimeAndItAlwaysHas) {
  for (const bool is_hold : {false, true}) {
    for (const bool expires : {false, true}) {
      const std::string stored = value(open_, is_hold ? kHoldWriter | 1 : 1);
      const auto expiry = expires ? std::optional(from_unix_ms(1)) : std::nullopt;
      const bool is_wrong = is_hold != expires;
      EXPECT_EQ(wrong({Verb::kLookup, open_}, {.value = stored, .expires_at = expiry}), is_wrong);
      EXPECT_EQ(wrong({Verb::kInsert, open_}, {kNo, stored, expiry}), is_wrong);
      EXPECT_EQ(wrong_scan(10, 1, {{records_.encode(open_), stored, expiry}}), is_wrong);
    }
  }
}

TEST_P(AnswersTest, KeysHaveTheirSizeAndSortAsNumbers) {
  const std::vector<Key> keys = {{0, 9}, {0, 10}, {0, 256}, {1, 0}, {255, 0}, appended_};
  for (size_t i = 1; i < keys.size(); ++i) {
    EXPECT_LT(records_.encode(keys[i - 1]), records_.encode(keys[i]));
    EXPECT_EQ(records_.decode(records_.encode(keys[i])), keys[i]);
  }
  EXPECT_EQ(row(open_).key.size(), GetParam() == Format::kSmall ? 16 : 48);
  EXPECT_EQ(row(open_).value.size(), GetParam() == Format::kSmall ? 20 : 100);
}

TEST_P(AnswersTest, AnyDamagedByteIsCaught) {
  ASSERT_FALSE(wrong({Verb::kLookup, open_}, {kDone, value(open_, 9)}));
  for (size_t i = 0; i < records_.value_bytes(); ++i) {
    std::string damaged = value(open_, 9);
    damaged[i] ^= 1;
    EXPECT_TRUE(wrong({Verb::kLookup, open_}, {kDone, damaged})) << i;
  }
  EXPECT_TRUE(wrong({Verb::kLookup, open_}, {kDone, value(held_)}));
  EXPECT_TRUE(wrong({Verb::kLookup, open_}, {kDone, ""}));
}

TEST_P(AnswersTest, LookupsMustSeeWhatNobodyChanges) {
  EXPECT_FALSE(wrong({Verb::kLookup, open_}, {kNo}));
  EXPECT_FALSE(wrong({Verb::kLookup, held_}, {kDone, value(held_)}));
  EXPECT_FALSE(wrong({Verb::kLookup, held_}, {kRefused}));
  EXPECT_TRUE(wrong({Verb::kLookup, held_}, {kNo}));
  EXPECT_TRUE(wrong({Verb::kLookup, held_}, {kDone, value(held_, 9)}));
  EXPECT_TRUE(wrong({Verb::kLookup, free_}, {kDone, value(free_)}));
  EXPECT_TRUE(wrong({Verb::kLookup, Seating::key_of(Seating::put_only_seat(0))}, {kNo}));
  EXPECT_TRUE(wrong({.verb = Verb::kLookup, .key = appended_, .own_key = true}, {kNo}));
}

TEST_P(AnswersTest, ALosingInsertNamesSomebodyElse) {
  EXPECT_FALSE(wrong({Verb::kInsert, open_}, {kNo, value(open_, kMe)}));
  EXPECT_TRUE(wrong({Verb::kInsert, open_}, {kNo}));
  EXPECT_TRUE(wrong({Verb::kInsert, open_}, {kNo, "rubbish"}));
  EXPECT_TRUE(wrong({Verb::kInsert, open_}, {kNo, records_.make_value(open_, kMe, kMyNonce)}));
  EXPECT_TRUE(
      wrong({.verb = Verb::kInsert, .key = appended_, .own_key = true}, {kNo, value(appended_)}));
  EXPECT_TRUE(wrong({Verb::kPut, open_}, {kNo}));
}

TEST_P(AnswersTest, ScansAreOrderedAndBounded) {
  const std::vector<Row> good = rows(2, 3);
  EXPECT_FALSE(wrong_scan(4, 3, good));
  EXPECT_TRUE(wrong_scan(4, 2, good));
  EXPECT_TRUE(wrong_scan(6, 3, good));
  EXPECT_TRUE(wrong_scan(4, 3, {good[0], good[2], good[1]}));
  EXPECT_TRUE(wrong_scan(4, 3, {good[0], good[1], good[1]}));
  EXPECT_TRUE(wrong_scan(4, 1, {{"stray", good[0].value}}));
}

TEST_P(AnswersTest, AScanMayLackOnlyKeysThatAreWritten) {
  for (size_t gone = 0; gone < 38; ++gone) {
    std::vector<Row> found = rows(32, 39);
    found.erase(found.begin() + gone);
    EXPECT_EQ(wrong_scan(64, 38, found), gone % 8 == 0) << gone;
  }
}

TEST_P(AnswersTest, AScanStopsShortOnlyAtTheEndOrOnFailure) {
  EXPECT_TRUE(wrong_scan(0, 20, rows(0, 10)));
  EXPECT_TRUE(wrong_scan(0, 20, {}));
  EXPECT_FALSE(wrong_scan(0, 20, rows(0, 10), kRefused));
  std::vector<Row> last = rows(kKeys - 10, 10);
  EXPECT_FALSE(wrong_scan(2 * (kKeys - 10), 20, last));
  last.push_back(row(appended_));
  last.push_back(row(appended_.next_seat()));
  EXPECT_FALSE(wrong_scan(2 * (kKeys - 10), 20, last));
  EXPECT_TRUE(wrong_scan(2 * (kKeys - 10), 20, {row(appended_)}));
}

INSTANTIATE_TEST_SUITE_P(Formats, AnswersTest, testing::Values(Format::kSmall, Format::kWide));

}  // namespace
}  // namespace roamtree::traffic
