#include "group/change_stream.h"

#include <fmt/format.h>

#include "group/testing.h"
#include "routing/routes.h"

namespace roamtree::group {
namespace {

using Kind = walk::Change::Kind;

void subscribe(TestGroup& group, const KeyRanges& ranges) {
  pb::Command command;
  *command.mutable_subscribe()->mutable_ranges() = routing::to_routes(ranges);
  group.apply(command);
}

void give_secret(TestGroup& group, const std::string& secret) {
  pb::Command command;
  command.set_feature_level(raw(kKeyedStreams));
  command.set_stream_secret(secret);
  group.apply(command);
}

std::vector<Kind> kinds_since(Cursor cursor, const TestGroup& group) {
  std::vector<Kind> kinds;
  group->stream().log().read(cursor, [&](uint64_t, std::string_view record) {
    kinds.push_back(walk::take_change(record).value_or(walk::Change{}).kind);
    return true;
  });
  return kinds;
}

void hold(TestGroup& group, const std::string& key) {
  pb::Write write = session_write(pb::Write::PUT, "held", 1);
  write.set_ttl_ms(60'000);
  group.write(key, write);
}

TEST(ChangeStream, CursorsDependOnTheSecretAndOlderOnesStayGood) {
  std::vector<Cursor> ends;
  for (const char* secret : {"one secret", "another"}) {
    TestGroup group(kFirstGroup, 1, kRetentionMs, kStreams);
    const ChangeStream& stream = group->stream();
    subscribe(group, {{}});
    const Cursor old = stream.log().end();
    ASSERT_EQ(stream.for_reader(old), old);
    give_secret(group, secret);
    group.write("pin", session_write(pb::Write::PUT, "4711", 1));
    const Cursor end = ends.emplace_back(stream.for_reader(stream.log().end()));
    give_secret(group, "of a later level");
    EXPECT_EQ(stream.from_reader(old), old);
    EXPECT_EQ(stream.from_reader(end), stream.log().end());
    EXPECT_EQ(stream.from_reader(stream.log().end()), std::nullopt);
    EXPECT_EQ(Group(kFirstGroup, group.nodes(), group->save()).stream().from_reader(end),
              stream.log().end());
  }
  EXPECT_NE(ends[0], ends[1]);
}

TEST(ChangeStream, TooManyRangesAreJoinedWhereTheyAreNearest) {
  KeyRanges inboxes = {{"alone", "alone0"}};
  for (int user = 0; user < 20'000; user++) {
    inboxes.push_back({fmt::format("user/{:05}/a", user), fmt::format("user/{:05}/b", user)});
  }
  KeyRanges set;
  add_subscription(set, inboxes, kKeyedStreams);
  EXPECT_GT(set.size(), 5000);
  EXPECT_LT(set.size(), 10'000);
  EXPECT_TRUE(difference_of(inboxes, set).empty());
  EXPECT_FALSE(contains_key(set, "seat"));
}

TEST(ChangeStream, AMoveRetimesOnlyTheHoldsThatItShifts) {
  for (const int64_t shift_ms : {0, 5}) {
    TestGroup source(kFirstGroup);
    TestGroup target(GroupId{2});
    hold(source, "seat");
    subscribe(source, {{}});
    subscribe(target, {{}});
    const Cursor before = target->stream().log().end();
    ASSERT_TRUE(source.seal({"s", "t"}, target->id()));
    pb::Command offer = source.offer(target->id());
    shift_holds(*offer.mutable_adopt()->mutable_slice(), shift_ms);
    target.adopt(offer);
    std::vector expected{Kind::kGap};
    if (shift_ms != 0) expected.push_back(Kind::kRetimedRange);
    EXPECT_EQ(kinds_since(before, target), expected);
    EXPECT_EQ(target->stream().log().attached_bytes() != 0, shift_ms != 0);
  }
}

TEST(ChangeStream, AShiftOfASealedHoldIsInDoubt) {
  TestGroup source(kFirstGroup);
  hold(source, "seat");
  subscribe(source, {{}});
  const Cursor before = source->stream().log().end();
  ASSERT_TRUE(source.seal({"s", "t"}, GroupId{2}));
  pb::Command command;
  command.mutable_keep_time()->set_relabel_ms(5000);
  source.apply(command);
  command.mutable_shift_holds();
  while (source->hold_shift().is_under_way()) source.apply(command);
  EXPECT_EQ(kinds_since(before, source), std::vector{Kind::kRetimedRange});
  EXPECT_EQ(source->stream().log().attached_bytes(), 0);
}

}  // namespace
}  // namespace roamtree::group
