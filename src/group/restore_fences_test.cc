#include "base/fence.h"
#include "base/serialize.h"
#include "group/testing.h"
#include "walk/steps.h"

namespace roamtree::group {
namespace {

TEST(Fence, StopsOnlyLowerFencesAndMovesWithKeys) {
  TestGroup source(kFirstGroup);
  TestGroup target(GroupId{2});
  uint64_t serial = 0;
  const auto fenced = [&](pb::Write::Kind kind, uint64_t fence, const std::string& value = "") {
    pb::Write write = caller_write(kind, value, ++serial);
    write.set_fence(fence);
    return write;
  };
  EXPECT_EQ(source.write("k", fenced(pb::Write::BAR_DATES, 2)).status, pb::Reply::DONE);
  EXPECT_EQ(source.write("k", fenced(pb::Write::BAR_DATES, 1)).status, pb::Reply::ID_REUSED);
  EXPECT_EQ(source.write("k", fenced(pb::Write::PUT, 2, "fed")).status, pb::Reply::DONE);
  EXPECT_EQ(source.write("k", fenced(pb::Write::PUT, 0, "sold")).status, pb::Reply::DONE);
  EXPECT_EQ(source.write("k", fenced(pb::Write::DELETE, 1)).status, pb::Reply::ID_REUSED);
  source.move({"k", "l"}, target);
  EXPECT_EQ(target.write("k", fenced(pb::Write::DELETE, 1)).status, pb::Reply::ID_REUSED);
  EXPECT_EQ(target.get("k"), "sold");
}

TEST(Fence, ARescueStopsAllEarlierOnesThoughTheGroupNeverHadAny) {
  TestGroup group(kFirstGroup);
  pb::Command command;
  command.mutable_rescue()->set_era(1);
  command.mutable_rescue()->mutable_freeze();
  group.apply(command);
  command.mutable_rescue()->mutable_settle();
  group.apply(command);
  for (const uint32_t era : {0, 1}) {
    pb::Write write = caller_write(pb::Write::PUT, "fed", era + 1);
    write.set_fence(fence_above(0, Era{era}, UINT64_MAX));
    EXPECT_EQ(group.write("k", write).status, era == 0 ? pb::Reply::ID_REUSED : pb::Reply::DONE);
  }
}

class FencedJob : public testing::Test {
 protected:
  pb::Write write_of(pb::Write::Kind kind, uint64_t fence, const std::string& value = "") {
    pb::Write write = caller_write(kind, value, ++serial_, now_ms);
    write.set_fence(fence);
    return write;
  }
  pb::Reply::Status put(TestGroup& group, const std::string& key, uint64_t fence) {
    return group.write(key, write_of(pb::Write::PUT, fence)).status;
  }
  // For the keys from "k" to "n".
  pb::Reply::Status bar(TestGroup& group, uint64_t fence, bool releases = false) {
    dates.mutable_restore()->set_job(1);
    dates.mutable_restore()->set_low("k");
    dates.mutable_restore()->set_high("n");
    dates.mutable_restore()->set_finished(releases);
    return group.write("k", write_of(pb::Write::BAR_DATES, fence, serialize(dates))).status;
  }
  // Puts both keys, as a whole write or as the part of one.
  pb::Reply::Status put_both(TestGroup& group, pb::Write::Kind kind, const std::string& first,
                             const std::string& second, uint64_t date_ms = kStartMs) {
    std::string steps;
    for (const std::string& key : {first, second}) {
      walk::append_step({.kind = walk::StepKind::kPut, .key = key}, steps);
    }
    pb::Write write = write_of(kind, 0, steps);
    pb::Prepare prepare;
    prepare.set_intent(serial_);
    prepare.set_date_ms(date_ms);
    if (kind == pb::Write::PREPARE) write.set_coordination(serialize(prepare));
    return group.write(first, write).status;
  }

  TestGroup source{kFirstGroup};
  TestGroup target{GroupId{2}};
  pb::DateSet dates;
  uint64_t now_ms = kStartMs;

 private:
  uint64_t serial_ = 0;
};

TEST_F(FencedJob, StopsEarlierRunsOnItsKeysAlsoAfterItsEndAndAMove) {
  EXPECT_EQ(bar(source, 10), pb::Reply::DONE);
  EXPECT_EQ(bar(source, 20), pb::Reply::DONE);
  EXPECT_EQ(put(source, "m", 10), pb::Reply::ID_REUSED);
  EXPECT_EQ(bar(source, 10, /*releases=*/true), pb::Reply::ID_REUSED);
  EXPECT_EQ(put(source, "m", 20), pb::Reply::DONE);
  EXPECT_EQ(put(source, "m", 0), pb::Reply::DONE);
  EXPECT_EQ(bar(source, 20, /*releases=*/true), pb::Reply::DONE);
  source.move({"c", "x"}, target);
  for (const uint64_t fence : {10, 20}) {
    EXPECT_EQ(put(target, "m", fence), pb::Reply::ID_REUSED);
    EXPECT_EQ(bar(target, fence), pb::Reply::ID_REUSED);
  }
}

TEST_F(FencedJob, OfAStandbyRefusesEveryOtherWriteThatNamesItsKeys) {
  dates.mutable_restore()->set_is_exclusive(true);
  bar(source, 10);
  now_ms += 1000;
  source.move({"c", "x"}, target);
  EXPECT_FALSE(source->fences().lists_any());
  EXPECT_EQ(put(target, "m", 0), pb::Reply::STANDBY);
  EXPECT_EQ(put_both(target, pb::Write::ATOMIC, "d", "m"), pb::Reply::STANDBY);
  EXPECT_EQ(put_both(target, pb::Write::PREPARE, "d", "m"), pb::Reply::STANDBY);
  EXPECT_EQ(put_both(target, pb::Write::ATOMIC, "d", "n"), pb::Reply::DONE);
  EXPECT_EQ(put(target, "m", 10), pb::Reply::DONE);
  bar(target, 10, /*releases=*/true);
  EXPECT_EQ(put(target, "m", 0), pb::Reply::DONE);
}

TEST_F(FencedJob, OfAStandbyConfirmsNoWriteThatItHasDiscarded) {
  const pb::Write sale = write_of(pb::Write::INSERT, 0);
  for (const char* key : {"d", "m"}) source.write(key, sale);
  dates.mutable_restore()->set_is_exclusive(true);
  source.clock_ms = now_ms += 1000;
  bar(source, 10);
  source.clock_ms = now_ms += 1000;
  EXPECT_EQ(bar(source, 10, /*releases=*/true), pb::Reply::DONE);
  source.move({"c", "x"}, target);
  EXPECT_EQ(target.write("d", sale).status, pb::Reply::DONE);
  EXPECT_EQ(target.write("m", sale).status, pb::Reply::ID_TOO_OLD);
}

TEST_F(FencedJob, NotesWhatItsLoadsHaveStoredAsFewRanges) {
  bar(source, 10);
  for (const auto& [key, next_key] : {std::pair("k1", "k2"), {"k3", "k4"}, {"k2", "k3"}}) {
    std::string rows;
    tree::RowWriter(rows).add({key, "sold"});
    pb::Write load = write_of(pb::Write::LOAD, 10, rows);
    load.set_if_absent(true);
    load.set_next_key(next_key);
    EXPECT_EQ(source.write(key, load).status, pb::Reply::DONE);
  }
  source.move({"c", "x"}, target);
  bar(target, 20);
  const pb::RestoreFences listed = target->fences().within({});
  ASSERT_EQ(listed.ranges_size(), 3);
  EXPECT_TRUE(listed.ranges(1).is_stored());
  EXPECT_EQ(listed.ranges(1).low(), "k1");
  EXPECT_EQ(listed.ranges(1).high(), "k4");
}

TEST_F(FencedJob, KeepsItsKeysApartFromAnotherJobsUnderTheSameFence) {
  bar(source, 10);
  RestoreFences fences = source->fences();
  pb::Restore neighbour;
  neighbour.set_job(2);
  neighbour.set_low("n");
  fences.apply_bar(10, neighbour, {});
  EXPECT_EQ(fences.within({"k", "n"}).ranges(0).job(), 1);
  EXPECT_EQ(fences.within({"n", ""}).ranges(0).job(), 2);
}

TEST_F(FencedJob, EndsAnOldFeedersStandbyOnlyWithItsOwnRelease) {
  RestoreFences fences;
  fences.apply_bar(5, {}, {});
  pb::Restore takeover;
  takeover.set_job(10);
  takeover.set_is_exclusive(true);
  fences.apply_bar(10, takeover, {"", "m"});
  EXPECT_TRUE(fences.may_have_old_feeder());
  takeover.set_finished(true);
  fences.apply_bar(10, takeover, {"", "m"});
  EXPECT_FALSE(fences.may_have_old_feeder());
}

TEST_F(FencedJob, HasNoRoomForALoadThatItWouldNotNote) {
  bar(source, 10);
  RestoreFences fences = source->fences();
  const auto key_of = [](int number) { return "k" + std::to_string(number); };
  int number = 10'000;
  for (; number < 20'000 && fences.has_room_to_note(key_of(number)); number += 2) {
    const KeyRange loaded{key_of(number), key_of(number + 1)};
    fences.note_stored(10, loaded);
    ASSERT_TRUE(fences.within(loaded).ranges(0).is_stored());
  }
  EXPECT_FALSE(fences.has_room_to_note(key_of(number)));
  EXPECT_TRUE(fences.has_room_to_note(key_of(number - 1)));
}

TEST_F(FencedJob, ItsDiscardedDatesFollowARetryRecordOutsideItsKeys) {
  std::string steps;
  for (const char* key : {"d", "m"})
    walk::append_step({.kind = walk::StepKind::kPut, .key = key}, steps);
  const pb::Write sale = write_of(pb::Write::ATOMIC, 0, steps);
  EXPECT_EQ(source.write("d", sale).status, pb::Reply::DONE);
  dates.set_bar_kind(pb::DateSet::DISCARDED);
  bar(source, 10);
  source.move({"c", "e"}, target);
  EXPECT_EQ(target.write("d", sale).status, pb::Reply::ID_TOO_OLD);
}

TEST_F(FencedJob, ManyBarNoKeyBetweenTheirRangesAlsoAfterAMove) {
  const auto key_of = [](int number) { return "k" + std::to_string(10'000 + number); };
  put(source, "k", 0);
  source.clock_ms = now_ms += 5000;
  dates.add_intervals()->set_last_ms(kStartMs);
  dates.set_bar_kind(pb::DateSet::DISCARDED);
  for (int number = 0; number < 4000; number += 2) {
    dates.mutable_restore()->set_job(1);
    dates.mutable_restore()->set_low(key_of(number));
    dates.mutable_restore()->set_high(key_of(number + 1));
    ASSERT_EQ(source.write("k", write_of(pb::Write::BAR_DATES, 10, serialize(dates))).status,
              pb::Reply::DONE);
  }
  source.move({"c", "x"}, target);
  for (int number = 0; number < 4000; number++) {
    ASSERT_EQ(target->time().is_too_old(key_of(number), kStartMs), number % 2 == 0) << number;
  }
}

TEST_F(FencedJob, BarsItsDatesAtEveryStepOnItsKeysAndAtNoOtherKey) {
  dates.add_intervals()->set_last_ms(kStartMs);
  bar(source, 10);
  EXPECT_EQ(put(source, "n", 0), pb::Reply::DONE);
  source.move({"c", "x"}, target);
  EXPECT_EQ(put(target, "m", 0), pb::Reply::ID_TOO_OLD);
  EXPECT_EQ(put_both(target, pb::Write::ATOMIC, "d", "n"), pb::Reply::DONE);
  EXPECT_EQ(put_both(target, pb::Write::ATOMIC, "d", "m"), pb::Reply::ID_TOO_OLD);
  EXPECT_EQ(put_both(target, pb::Write::PREPARE, "d", "m"), pb::Reply::ID_TOO_OLD);

  EXPECT_EQ(put_both(target, pb::Write::PREPARE, "d", "m", kStartMs + 5000), pb::Reply::DONE);
  pb::DateSet used;
  target->time().save_used(used);
  EXPECT_TRUE(DateSet(used, SIZE_MAX).contains(kStartMs + 5000));
}

}  // namespace
}  // namespace roamtree::group
