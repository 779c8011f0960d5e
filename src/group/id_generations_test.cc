#include "group/id_generations.h"

#include <fmt/format.h>

#include "base/bound.h"
#include "group/testing.h"

namespace roamtree::group {
namespace {

constexpr uint64_t kWrites = 300;
constexpr GroupId kTarget{2};

// The parameter is the level at which the first third of the writes are made.
class IdGenerationsTest : public ::testing::TestWithParam<FeatureLevel> {
 protected:
  IdGenerationsTest() {
    pages.set(8);
    for (uint64_t number = 0; number < kWrites; ++number) {
      if (number == kWrites / 3) source.raise_to(kIdGenerations);
      source.clock_ms = target.clock_ms = kStartMs + number;
      results.push_back(insert(source, number));
    }
  }
  ~IdGenerationsTest() override { pages.set(pages.usual()); }

  static std::string key_of(uint64_t number) { return fmt::format("seat {:02}", number * 7 % 100); }
  static pb::Reply::Status insert(TestGroup& group, uint64_t number) {
    return group
        .write(key_of(number), caller_write(pb::Write::INSERT, "v", number, kStartMs + number))
        .status;
  }
  static size_t records_in(TestGroup& group) {
    std::string packed;
    EXPECT_TRUE(group->request_id_table().pack(group.nodes(), {}, packed));
    return tree::count_sorted_rows(packed).value_or(SIZE_MAX);
  }

  const Bound& pages = **std::ranges::find(
      Bound::all(), "bound: pages in a generation of request IDs", &Bound::name);
  TestGroup source{kFirstGroup, 1, kRetentionMs, GetParam()};
  TestGroup target{kTarget};
  std::vector<pb::Reply::Status> results;
};
INSTANTIATE_TEST_SUITE_P(, IdGenerationsTest, ::testing::Values(kNonces, kIdGenerations));

TEST_P(IdGenerationsTest, ARetryFindsItsRecordInAnyGeneration) {
  ASSERT_GT(source->request_id_table().branches().size(), 4);
  for (uint64_t number = 0; number < kWrites; ++number)
    EXPECT_EQ(insert(source, number), results[number]);
  EXPECT_EQ(records_in(source), kWrites);
}

TEST_P(IdGenerationsTest, ASliceTakesItsRecordsFromAllGenerations) {
  constexpr uint64_t kPages = 8;
  EXPECT_FALSE(source->request_id_table().fits(source.nodes(), {}, kPages).value_or(true));
  const KeyRange range =
      measure_slice(*source.operator->(), source.nodes(), {"seat 20", ""}, kPages)
          .value_or(KeyRange{});
  ASSERT_TRUE(source.seal(range, kTarget, kPages));
  source.apply(target.adopt(source.offer(kTarget)));
  for (uint64_t number = 0; number < kWrites; ++number) {
    EXPECT_EQ(insert(range.contains(key_of(number)) ? target : source, number), results[number]);
  }
  EXPECT_GT(records_in(target), 10);
  EXPECT_EQ(records_in(source) + records_in(target), kWrites);
}

TEST_P(IdGenerationsTest, AGenerationGoesOnceAllItsIdsAreTooOld) {
  const auto purge_through = [&](uint64_t number) {
    source.clock_ms = kStartMs + kRetentionMs + number;
    while (source->has_old_records(source.clock_ms)) source.purge();
  };
  purge_through(kWrites / 2);
  const size_t kept = records_in(source);
  EXPECT_LT(kept, kWrites * 3 / 4);
  for (uint64_t number = 0; number < kWrites; ++number) {
    EXPECT_EQ(insert(source, number) == pb::Reply::ID_TOO_OLD, number < kWrites - kept);
  }
  EXPECT_EQ(records_in(source), kept);
  purge_through(kWrites);
  EXPECT_EQ(source->request_id_table().total().nodes, 1);
}

}  // namespace
}  // namespace roamtree::group
