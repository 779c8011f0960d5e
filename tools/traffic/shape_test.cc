#include "traffic/shape.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <set>

#include "traffic/workload.h"

namespace roamtree::traffic {
namespace {

uint64_t fold(uint64_t sum, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), sum);
}

// Figures are quoted by a shape's number. If one of these two tests fails, they can no longer be
// compared: undo the change, and do not update the test.
TEST(ShapeTest, TheDrawIsFrozen) {
  EXPECT_EQ(describe(draw_shape(1), 20'000'000),
            "text keys of 6-64 bytes, values of 4-14; 46% writes (59% lose) contend to insert and "
            "delete; 0% of reads miss, 55% scan 1-595 rows (0% reverse, 100% bounded); 100% on 1 "
            "key in 1 place, Zipf 0.83 scattered; rate bursts for 3.0 s from 25% every 11.2 s");
  uint64_t sum = 0;
  for (uint64_t number = 0; number < 1'000; ++number) {
    sum = fold(sum, describe(draw_shape(number), 20'000'000));
  }
  EXPECT_EQ(sum, 4216822945069604456u);
}

TEST(ShapeTest, TheOperationsAndRatesAreFrozen) {
  uint64_t sum = 0;
  for (uint64_t number = 0; number < 200; ++number) {
    const WorkloadSettings settings{
        .name = "random", .clients = 3, .shape = number / 2, .held_still = number % 2 == 1};
    const Records records = records_of(settings);
    const auto workload = make_workload(settings, 1);
    Random random(number);
    for (uint64_t i = 0; i < 650; ++i) {
      const Moment moment{i * 100ms, 1'800'000'000'000'000 + i * 100'000, i % 10 == 0};
      const Operation operation = workload->next(moment, random);
      workload->ended(operation, Outcome::kDone);
      sum = fold(sum, records.encode(operation.key) + records.make_value(operation.key, 1, i));
      sum = mix(sum, int(operation.verb) + 8 * operation.reverse + 16 * operation.limit);
      sum = mix(sum, operation.bound.value_or(Key{}).hash());
      sum = mix(sum, workload->last_opening(moment.elapsed).count());
      sum = mix(sum, workload->rate_share(moment.elapsed) * workload->client_weight() * 1'013.1);
    }
  }
  EXPECT_EQ(sum, 15284479355994541575u);
}

TEST(ShapeTest, TheDrawReachesEveryEnd) {
  std::set<uint32_t> key_bytes, value_bytes, writes, rows, sizes;
  std::set<std::tuple<Shape::Pattern, bool, Shape::Motion, Shape::Profile>> kinds;
  for (uint64_t number = 0; number < 5'000; ++number) {
    const Shape shape = draw_shape(number);
    key_bytes.insert({shape.keys.bytes.least, shape.keys.bytes.most});
    value_bytes.insert({shape.value_bytes.least, shape.value_bytes.most});
    writes.insert(shape.writes.percent);
    rows.insert(shape.reads.rows.most);
    sizes.insert(shape.heat.size(1'000'000));
    kinds.insert(
        {shape.writes.pattern, shape.writes.descending, shape.heat.motion, shape.rate.profile});
  }
  const auto ends = [](const auto& set) {
    return std::pair<int, int>(*set.begin(), *set.rbegin());
  };
  EXPECT_EQ(ends(key_bytes), std::pair(4, 256));
  EXPECT_EQ(ends(value_bytes), std::pair(0, 1'000));
  EXPECT_EQ(ends(writes), std::pair(0, 70));
  EXPECT_EQ(ends(rows), std::pair(1, 1'000));
  EXPECT_EQ(ends(sizes), std::pair(1, 1'000'000));
  EXPECT_EQ(kinds.size(), 9 * 2 * 3 * 4);
}

TEST(ShapeTest, KeysKeepToTheirSizesAndSortAsNumbers) {
  const std::vector<Key> keys = {
      {0, 0},      {0, 0, 1}, {0, 0, 1 << 20}, {0, 0, Seating::kHighAuditItem},
      {0, 1},      {0, 9},    {0, 10},         {0, 255},
      {0, 256, 7}, {1, 0},    {609, 65'535}};
  for (uint64_t number = 0; number < 300; ++number) {
    const Shape shape = draw_shape(number);
    const Records records(shape, 40'000'000);
    std::string previous;
    for (const Key key : keys) {
      const std::string bytes = records.encode(key);
      ASSERT_LT(previous, bytes);
      ASSERT_EQ(records.decode(bytes), key);
      ASSERT_EQ(records.decode(bytes + 'a'), std::nullopt);
      ASSERT_GE(bytes.size(), shape.keys.bytes.least);
      ASSERT_LE(bytes.size(), key.item == 0 ? shape.keys.bytes.most : 256);
      previous = bytes;
    }
  }
}

TEST(ShapeTest, NoDamagedKeyOrValuePassesForTheOneThatWasWritten) {
  for (uint64_t number = 0; number < 50; ++number) {
    const Records records(draw_shape(number), 40'000'000);
    for (const Key key : {Key{3, 77}, Key{3, 77, mix(number)}}) {
      const std::string bytes = records.encode(key);
      for (size_t at = 0; at < bytes.size(); ++at) {
        std::string damaged = bytes;
        damaged[at] += 1 + mix(at, number) % 255;
        const std::optional<Key> other = records.decode(damaged);
        ASSERT_TRUE(!other || records.encode(*other) == damaged);
        ASSERT_NE(records.decode(bytes.substr(0, at)), key);
      }
      const std::string value = records.make_value(key, 1, number);
      ASSERT_TRUE(records.writer_of(key, value));
      for (size_t at = 0; at < value.size(); ++at) {
        std::string damaged = value;
        damaged[at] ^= 1;
        ASSERT_FALSE(records.writer_of(key, damaged));
      }
    }
  }
}

}  // namespace
}  // namespace roamtree::traffic
