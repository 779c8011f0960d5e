#include "server/prefix_check.h"

#include <gtest/gtest.h>

#include "tree/rows.h"
#include "walk/flat_calls.h"
#include "walk/travel.h"

namespace roamtree::server {
namespace {

// The flat form, if there is one, must be judged alike.
bool allows(pb::Continuation continuation) {
  const Prefixes prefixes = Prefixes::parse(R"(read:a write:c write:e write:\xff)").value();
  const std::optional<std::string> deed = find_forbidden(prefixes, continuation);
  continuation.set_group(raw(kFirstGroup));
  net::CallHeader header;
  if (net::FlatCall call; walk::flatten(continuation, header, call)) {
    EXPECT_EQ(find_forbidden(prefixes, walk::policy_of(continuation), call), deed);
  }
  return !deed;
}

bool allows_scan(const std::string& key, const std::string& bound, bool before = false) {
  pb::Continuation scan;
  scan.set_key(key);
  scan.set_before(before);
  scan.mutable_scan()->set_bound(bound);
  return allows(scan);
}

bool allows_write(pb::Write::Kind kind, const std::string& key, const std::string& value) {
  pb::Continuation write;
  write.set_key(key);
  write.mutable_write()->set_kind(kind);
  write.mutable_write()->set_value(value);
  write.mutable_write()->mutable_session_id();
  return allows(write);
}

TEST(Prefixes, AreReadAsTheyAreWritten) {
  const std::string text = Prefixes::text_of({"a write:b\n"}, {"c\\"});
  EXPECT_EQ(text, R"(read:a\x20write:b\x0a write:c\x5c)");
  EXPECT_EQ(Prefixes::parse(text).value().writable(), (KeyRanges{{"c\\", "c]"}}));
  for (const char* bad : {"", "read:", "a", "read:a  read:b", "read:a all:b", "write:\\"}) {
    EXPECT_FALSE(Prefixes::parse(bad)) << bad;
  }
}

TEST(PrefixCheck, AScanMustLieWithinThePrefixesInEitherDirection) {
  for (const bool before : {false, true}) {
    const auto allows_range = [&](const std::string& low, const std::string& high) {
      return before ? allows_scan(high, low, true) : allows_scan(low, high);
    };
    EXPECT_TRUE(allows_range("a", "b"));
    EXPECT_TRUE(allows_range("c1", "c2"));
    EXPECT_TRUE(allows_range("\xff", ""));
    EXPECT_FALSE(allows_range("a", successor_of("b")));
    EXPECT_FALSE(allows_range("a", "d"));
    EXPECT_FALSE(allows_range("a", ""));
    EXPECT_FALSE(allows_range("", "b"));
  }
}

TEST(PrefixCheck, AKeyThatMayBeReadIsNotWrittenForThat) {
  for (const std::string key : {"a", "b", "c"}) {
    pb::Continuation lookup;
    lookup.set_key(key);
    EXPECT_EQ(allows(lookup), key != "b");
    for (const auto kind : {pb::Write::PUT, pb::Write::INSERT, pb::Write::DELETE}) {
      EXPECT_EQ(allows_write(kind, key, ""), key == "c");
    }
  }
}

TEST(PrefixCheck, EveryRowOfALoadCounts) {
  for (const char* middle : {"c2", "d"}) {
    std::string rows;
    {
      tree::RowWriter writer(rows);
      for (const char* key : {"c1", middle, "e1"}) writer.add({key, "value"});
    }
    EXPECT_EQ(allows_write(pb::Write::LOAD, "c1", rows), middle[0] == 'c');
  }
}

TEST(PrefixCheck, ADeleteRangeIsNotBelievedAboutWhatItHasCleared) {
  pb::Travel travel;
  travel.mutable_place()->set_key("c");
  travel.set_bound("d");
  EXPECT_TRUE(allows_write(pb::Write::DELETE_RANGE, "c", walk::travel_value(travel, "")));
  travel.set_bound("f");
  pb::Place::Range& cleared = *travel.mutable_place()->add_cleared();
  cleared.set_low("d");
  cleared.set_high("e");
  EXPECT_FALSE(allows_write(pb::Write::DELETE_RANGE, "c", walk::travel_value(travel, "")));
}

}  // namespace
}  // namespace roamtree::server
