#include "walk/travel.h"

#include <gtest/gtest.h>

#include "walk/spans.h"

namespace roamtree::walk {
namespace {

using namespace std::string_literals;

pb::Span span(const std::string& prefix, uint64_t first, uint64_t last, uint32_t width,
              bool big_endian = false) {
  pb::Span made;
  made.set_prefix(prefix);
  made.set_first(first);
  made.set_last(last);
  made.set_width(width);
  made.set_big_endian(big_endian);
  return made;
}

pb::Travel claim_in(std::initializer_list<pb::Span> spans) {
  pb::Travel travel;
  travel.set_count(2);
  travel.mutable_spans()->Assign(spans.begin(), spans.end());
  return travel;
}

TEST(Span, SpellsItsNumbersAtOneWidth) {
  EXPECT_EQ(key_of(span("a/", 0, 120, 3), 0), "a/000");
  EXPECT_EQ(key_of(span("a/", 8, 120, 4), 99), "a/0107");
  EXPECT_EQ(key_of(span("", 255, 300, 3, /*big_endian=*/true), 3), "\0\1\2"s);
  EXPECT_EQ(key_of(span("", UINT64_MAX - 1, UINT64_MAX, 20), 1), "18446744073709551615");
}

TEST(Span, HasOnlyTheKeysThatItSpells) {
  const pb::Span seats = span("a/", 8, 20, 2);
  for (const char* key : {"a/08", "a/10", "a/20"}) EXPECT_TRUE(has_key(seats, key)) << key;
  for (const char* key : {"a/07", "a/21", "a/1", "a/10/order", "a/1x", "b/10"}) {
    EXPECT_FALSE(has_key(seats, key)) << key;
  }
}

TEST(Span, IsWrongIfItIsBackwardsOrTooLarge) {
  EXPECT_EQ(span_error(span("", 0, 255, 1, /*big_endian=*/true)), "");
  EXPECT_EQ(span_error(span(std::string(1018, 'p'), 0, 262'143, 6)), "");
  for (const pb::Span& wrong :
       {span("a", 2, 1, 1), span("a", 0, 10, 1), span("a", 0, 0, 0), span("a", 0, 256, 1, true),
        span(std::string(1024, 'p'), 0, 1, 1), span("a", 0, 262'144, 6),
        span("a", 0, UINT64_MAX, 20), span("a", 0, 1, UINT32_MAX)}) {
    EXPECT_NE(span_error(wrong), "") << wrong.last() << " at width " << wrong.width();
  }
}

TEST(Travel, IsWellFormedOnlyAtTheKeyOfItsPlace) {
  pb::Travel travel = claim_in({span("a/", 1, 4, 1)});
  travel.mutable_place()->set_offset(3);
  EXPECT_TRUE(parse_travel(pb::Write::CLAIM, "a/4", travel_value(travel, "")));
  EXPECT_FALSE(parse_travel(pb::Write::CLAIM, "a/1", travel_value(travel, "")));
  EXPECT_FALSE(parse_travel(pb::Write::TAKE, "a/4", travel_value(travel, "")));
  travel.mutable_place()->set_offset(4);
  EXPECT_FALSE(parse_travel(pb::Write::CLAIM, "a/5", travel_value(travel, "")));

  pb::Travel range;
  range.mutable_place()->set_key("m");
  EXPECT_TRUE(parse_travel(pb::Write::DELETE_RANGE, "m", travel_value(range, "")));
  EXPECT_FALSE(parse_travel(pb::Write::TAKE, "m", travel_value(range, "")));
  range.set_bound("m");
  EXPECT_FALSE(parse_travel(pb::Write::DELETE_RANGE, "m", travel_value(range, "")));
}

TEST(Travel, TouchesAllItsSpansHoweverTheyOverlap) {
  const pb::Travel travel =
      claim_in({span("b", 1, 5, 1), span("a", 1, 2, 1), span("b", 2, 3, 1), span("b", 5, 7, 1)});
  EXPECT_EQ(keys_ahead(travel), (KeyRanges{{"a1", "a2\0"s}, {"b1", "b7\0"s}}));
}

TEST(Travel, BeginsAtAKeyWhateverItsBound) {
  const std::string longest(kMaxKeyBytes, 'k');
  EXPECT_EQ(first_key_from(""), "\0"s);
  EXPECT_EQ(first_key_from(longest), longest);
  EXPECT_EQ(first_key_from(successor_of(longest)), longest.substr(1) + 'l');
  EXPECT_EQ(first_key_from(successor_of(std::string(kMaxKeyBytes, '\xff'))), "");
}

}  // namespace
}  // namespace roamtree::walk
