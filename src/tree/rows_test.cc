#include "tree/rows.h"

#include <gtest/gtest.h>

#include <vector>

namespace roamtree::tree {
namespace {

using namespace std::string_literals;

std::string pack(const std::vector<Row>& rows) {
  std::string packed;
  RowWriter writer(packed);
  for (const Row& row : rows) writer.add(row);
  return packed;
}

void expect_rows(std::string_view packed, const std::vector<Row>& rows) {
  RowReader reader(packed);
  for (const Row& row : rows) ASSERT_EQ(reader.next(), row);
  EXPECT_FALSE(reader.next());
  EXPECT_FALSE(reader.malformed());
}

TEST(Rows, HaveTheDocumentedBytes) {
  EXPECT_EQ(pack({{"jog", "x"}, {"joy", "", 300}}), "\0\x06\x01jogx\x02\x03\0\xac\x02y"s);
}

TEST(Rows, ComeBackInAnyOrderAndAtAnySize) {
  const std::string key(kMaxRowKeyBytes, 'k');
  const std::string value(kMaxRowValueBytes, 'v');
  std::vector<Row> rows = {{"", ""}, {key, value, ~uint64_t{0}}, {"kk", "1"}, {"kk", "2"}, {"a"}};
  const std::string packed = pack(rows);
  expect_rows(packed, rows);

  const std::vector<Row> once = rows;
  rows.insert(rows.end(), once.begin(), once.end());
  expect_rows(packed + packed, rows);
}

TEST(Rows, MalformedOnesAreNoticed) {
  const std::string whole = pack({{"key", "value", 300}});
  std::vector<std::string> cases = {
      "\x01\0\0"s,                                        // Shares with no row.
      "\0\x82\x40\0"s + std::string(5000, 'k'),           // Too long a key.
      "\0\0\x81\x80\x02"s + std::string(40000, 'v'),      // Too long a value.
      "\0\x02"s + std::string(9, '\xff') + "\x01" + "k",  // Sizes whose sum wraps round.
      std::string(20, '\x80')};
  for (size_t size = 1; size < whole.size(); ++size) cases.push_back(whole.substr(0, size));
  for (const std::string& bytes : cases) {
    RowReader reader(bytes);
    EXPECT_FALSE(reader.next());
    EXPECT_TRUE(reader.malformed());
    EXPECT_FALSE(count_sorted_rows(bytes));
  }
}

TEST(Rows, SortedMeansStrictlyAscending) {
  EXPECT_EQ(count_sorted_rows(""), 0U);
  EXPECT_EQ(count_sorted_rows(pack({{""}, {"a"}, {"\xff"}})), 3U);
  EXPECT_FALSE(count_sorted_rows(pack({{"a"}, {"a"}})));
  EXPECT_FALSE(count_sorted_rows(pack({{"b"}, {"a"}})));
}

void check_stretch(const std::vector<Row>& rows, const KeyRange& range, Direction direction,
                   size_t limit, const Row& earlier) {
  std::vector<Row> expected;
  std::ranges::copy_if(rows, std::back_inserter(expected),
                       [&](const Row& row) { return range.contains(row.key); });
  if (direction == Direction::kBackwards) std::reverse(expected.begin(), expected.end());
  const bool all = expected.size() <= limit;
  if (!all) expected.resize(limit);
  expected.insert(expected.begin(), earlier);

  std::string packed;
  RowWriter writer(packed);
  writer.add(earlier);
  EXPECT_EQ(writer.add_leaf(*Node::lone_leaf({}, rows), range.low, range.high, direction, limit),
            all);
  EXPECT_EQ(writer.count(), expected.size());
  EXPECT_EQ(writer.last_key(), expected.back().key);
  expect_rows(packed, expected);
}

TEST(Rows, AnyStretchOfALeafGoesEitherWay) {
  const std::vector<Row> rows = {{"row", "1"}, {"row-a", "2", 5}, {"row-ab"}, {"row-b", "4"}};
  const std::string bounds[] = {"", "a", "row", "row-a", "row-aa", "row-b", "z"};
  for (const std::string& low : bounds) {
    for (const std::string& high : bounds) {
      for (const size_t limit : {size_t{0}, size_t{1}, size_t{3}, kAllRows}) {
        check_stretch(rows, {low, high}, Direction::kForwards, limit, {"road"});
        check_stretch(rows, {low, high}, Direction::kBackwards, limit, {"row-z"});
      }
    }
  }
}

TEST(Rows, OfALeafSurviveEverySizeAroundItsSlack) {
  for (size_t size = 0; size <= 2 * Node::kSlackBytes + 8; size++) {
    const std::string key = "b" + std::string(size, '\0');
    const std::string longer = key + '\0';
    const std::string value(size, '\0');
    const std::vector<Row> rows = {{"a", value}, {key, value}, {longer, value, 7}, {"c", value}};
    check_stretch(rows, {}, Direction::kForwards, kAllRows, {"a"});
    check_stretch(rows, {}, Direction::kBackwards, kAllRows, {"a"});
  }
}

TEST(Rows, HaveTheirOriginsOnlyIfTheWriterKeepsThem) {
  using enum RowWriter::Origins;
  for (const Origin origin :
       {Origin::kUnknown, Origin::kGiven, Origin::kMoved, Origin::kLoadedAndMoved}) {
    for (const uint64_t expiry : {uint64_t{1}, uint64_t{128}, kLatestExpiryMs, UINT64_MAX}) {
      const std::vector<Row> rows = {{"a", "v", expiry, origin}, {"b", "", expiry, origin}};
      const NodeRef leaf = Node::parse(Node::lone_leaf({}, rows)->bytes());
      ASSERT_TRUE(leaf);
      for (const RowWriter::Origins origins : {kDropped, kKept}) {
        std::string packed;
        RowWriter(packed, origins).add_leaf(*leaf, "", "", Direction::kForwards);
        RowReader reader(packed);
        // The longest varint has no room for one.
        const bool is_kept = origins == kKept && expiry != UINT64_MAX;
        for (const Row& row : rows) {
          const Row read = reader.next().value();
          EXPECT_EQ(read, row);
          EXPECT_EQ(read.origin, is_kept ? origin : Origin::kUnknown);
        }
      }
    }
  }
}

}  // namespace
}  // namespace roamtree::tree
