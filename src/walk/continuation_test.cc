#include "walk/continuation.h"

#include <gtest/gtest.h>

#include "tree/rows.h"

namespace roamtree::walk {
namespace {

pb::Continuation at(const std::string& key, bool before = false) {
  pb::Continuation continuation;
  continuation.set_key(key);
  continuation.set_before(before);
  return continuation;
}

pb::Continuation scan(const std::string& key, const std::string& bound, bool reverse = false) {
  pb::Continuation continuation = at(key, reverse);
  continuation.mutable_scan()->set_bound(bound);
  return continuation;
}

// The largest put there is, after one change.
template <typename Change>
pb::Continuation put(Change change) {
  pb::Continuation continuation = at(std::string(kMaxKeyBytes, 'k'));
  pb::Write& write = *continuation.mutable_write();
  write.mutable_session_id();
  write.mutable_value()->resize(kMaxValueBytes);
  write.mutable_if_value()->resize(kMaxValueBytes);
  change(write);
  return continuation;
}

pb::Continuation load(const std::vector<tree::Row>& rows) {
  pb::Continuation continuation = at("a");
  continuation.mutable_write()->set_kind(pb::Write::LOAD);
  continuation.mutable_write()->mutable_session_id();
  tree::RowWriter writer(*continuation.mutable_write()->mutable_value());
  for (const tree::Row& row : rows) writer.add(row);
  return continuation;
}

TEST(IsWellFormed, ALookupIsOfAKey) {
  EXPECT_TRUE(is_well_formed(at(std::string(kMaxKeyBytes, 'k'))));
  EXPECT_FALSE(is_well_formed(at(std::string(kMaxKeyBytes + 1, 'k'))));
  EXPECT_FALSE(is_well_formed(at("")));
  EXPECT_FALSE(is_well_formed(at("k", true)));
}

TEST(IsWellFormed, AScanHasSomewhereToGo) {
  EXPECT_TRUE(is_well_formed(scan(std::string(kMaxKeyBytes + 1, 'k'), "")));
  EXPECT_TRUE(is_well_formed(scan("", "a", true)));
  EXPECT_FALSE(is_well_formed(scan("b", "b")));
  EXPECT_FALSE(is_well_formed(scan("a", "b", true)));
}

TEST(IsWellFormed, AWriteHasAnIdAKnownKindAndValuesThatFit) {
  using Write = pb::Write;
  EXPECT_TRUE(is_well_formed(put([](Write& write) { write.mutable_caller_id()->resize(16); })));
  EXPECT_FALSE(is_well_formed(put([](Write& write) { write.mutable_caller_id()->resize(15); })));
  EXPECT_FALSE(is_well_formed(put([](Write& write) { write.clear_id(); })));
  EXPECT_FALSE(is_well_formed(put([](Write& write) { write.set_kind(Write::Kind(9)); })));
  EXPECT_FALSE(is_well_formed(put([](Write& write) { *write.mutable_value() += 'x'; })));
  EXPECT_FALSE(is_well_formed(put([](Write& write) { *write.mutable_if_value() += 'x'; })));
}

TEST(IsWellFormed, ALoadIsOrdinaryRowsInOrderFromItsKeyOn) {
  EXPECT_TRUE(is_well_formed(load({{"a"}, {"b"}})));
  EXPECT_FALSE(is_well_formed(load({})));
  EXPECT_FALSE(is_well_formed(load({{"b"}})));
  EXPECT_FALSE(is_well_formed(load({{"a"}, {"c"}, {"b"}})));
  EXPECT_FALSE(is_well_formed(load({{"a"}, {std::string(kMaxKeyBytes + 1, 'b')}})));
  EXPECT_TRUE(is_well_formed(load({{.key = "a", .expiry = kLatestExpiryMs}})));
  EXPECT_FALSE(is_well_formed(load({{.key = "a", .expiry = kLatestExpiryMs + 1}})));
}

TEST(IsWellFormed, OnlyTheTopGroupIsAskedForTheTopBranch) {
  pb::Continuation fetch;
  fetch.mutable_fetch()->set_top(true);
  EXPECT_TRUE(is_well_formed(fetch));
  fetch.set_group(raw(kFirstGroup));
  EXPECT_FALSE(is_well_formed(fetch));
}

TEST(IsWellFormed, APathIsNoLongerThanAWalkerMakesOne) {
  pb::Continuation lookup = at("k");
  lookup.mutable_path()->Resize(kMaxHops, 1);
  EXPECT_TRUE(is_well_formed(lookup));
  lookup.add_path(1);
  EXPECT_FALSE(is_well_formed(lookup));
}

TEST(IsWellFormed, NothingGetsInThatCouldNotBeReplicated) {
  // To a write, field 11 is unknown, and so is kept as it is.
  pb::Reply padding;
  padding.mutable_trace()->add_steps()->mutable_why()->resize(2 << 20);
  EXPECT_FALSE(is_well_formed(put(
      [&](pb::Write& write) { EXPECT_TRUE(write.MergeFromString(padding.SerializeAsString())); })));
}

TEST(Footprint, CountsWhatTheWireDoesNotShow) {
  pb::Continuation traced;
  for (int step = 0; step < 200; step++) traced.mutable_trace()->add_steps();
  EXPECT_GT(footprint(traced), 200 * sizeof(pb::Step));

  // Of a field that is sent twice, the last value is kept, in the room that the first one needed.
  pb::Continuation long_key;
  long_key.set_key(std::string(100'000, 'k'));
  pb::Continuation short_key;
  short_key.set_key("k");
  pb::Continuation parsed;
  ASSERT_TRUE(parsed.ParseFromString(long_key.SerializeAsString() + short_key.SerializeAsString()));
  EXPECT_GT(footprint(parsed), 100'000);
}

TEST(Continuation, ALoadIsBoundedByItsKeysSpelledOut) {
  const auto load_of = [](int rows) {
    const std::string prefix(1000, 'x');
    pb::Continuation load;
    load.set_key(prefix + "10000");
    load.mutable_write()->set_kind(pb::Write::LOAD);
    load.mutable_write()->mutable_session_id();
    tree::RowWriter writer(*load.mutable_write()->mutable_value());
    for (int row = 0; row < rows; row++) writer.add({prefix + std::to_string(10'000 + row), ""});
    return load;
  };
  EXPECT_TRUE(is_well_formed(load_of(1000)));
  EXPECT_FALSE(is_well_formed(load_of(2000)));
}

}  // namespace
}  // namespace roamtree::walk
