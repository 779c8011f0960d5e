#include "group/group.h"

#include "group/testing.h"
#include "walk/continuation.h"

namespace roamtree::group {
namespace {

constexpr auto kPut = pb::Write::PUT;
constexpr auto kInsert = pb::Write::INSERT;
constexpr auto kDelete = pb::Write::DELETE;
constexpr uint64_t kHourMs = 3'600'000;

class GroupTest : public ::testing::Test {
 protected:
  TestGroup a{kFirstGroup};
  TestGroup b{GroupId{2}};
  TestGroup c{GroupId{3}};
};

// What holds for both kinds of request ID.
class RetryTest : public GroupTest, public ::testing::WithParamInterface<bool> {
 protected:
  pb::Write request(pb::Write::Kind kind, const std::string& value = "",
                    uint64_t created_ms = kStartMs) {
    return GetParam() ? caller_write(kind, value, ++serial_, created_ms)
                      : session_write(kind, value, ++serial_, 0, created_ms);
  }

 private:
  uint64_t serial_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Ids, RetryTest, ::testing::Bool(),
                         [](const auto& test) { return test.param ? "Callers" : "Librarys"; });

// The two levels differ only in that, so this holds each change in place against a rewritten leaf.
TEST(Group, AChangeInPlaceLeavesTheSameBytesAsACopy) {
  TestGroup copying(kFirstGroup, 1, kRetentionMs, kResettableTime);
  TestGroup in_place(kFirstGroup, 1, kRetentionMs, kChangesInPlace);
  Random random(1);
  for (uint64_t number = 1; number <= 4000; number++) {
    const bool is_growing = number / 1000 % 2 == 0;
    const auto kind = random.chance(is_growing ? 0.8 : 0.1) ? pb::Write::PUT : pb::Write::DELETE;
    pb::Write write = session_write(kind, std::string(random.below(20), 'v'), number, number);
    if (kind == pb::Write::PUT && random.chance(0.2)) write.set_ttl_ms(1 + random.below(1000));
    const std::string key = "key" + std::to_string(random.below(300));
    copying.write(key, write);
    in_place.write(key, write);
    ASSERT_EQ(in_place.leaf_at({key}).bytes(), copying.leaf_at({key}).bytes());
    ASSERT_EQ(in_place->rows(), copying->rows());
    ASSERT_EQ(in_place->earliest_expiry_ms(), copying->earliest_expiry_ms());
  }
  in_place.inspect(in_place->owned_branches().find({""})->branch);
}

// Packed rows store a shared prefix once, and a list of changes stores it with every row.
TEST(Group, ALoadOfLongKeysLeavesNoListFarLargerThanItself) {
  tree::MemoryNodes nodes;
  Group group(kFirstGroup, nodes, "");
  pb::Command command;
  command.set_time_ms(kStartMs);
  command.mutable_begin()->set_node_bytes(tree::kDefaultNodeLimitBytes);
  command.mutable_begin()->set_retention_ms(kRetentionMs);
  nodes.commit(group.apply(command).value().changes);

  const auto key = [](int row) { return std::string(1000, 'k') + std::to_string(100'000 + row); };
  std::string packed;
  tree::RowWriter rows(packed);
  for (int row = 0; row < 3000; row++) rows.add({key(row), ""});
  command.mutable_write()->set_key(key(0));
  *command.mutable_write()->mutable_write() = session_write(pb::Write::LOAD, packed, 1, 1);
  group.list_changed_rows(true);
  nodes.commit(group.apply(command).value().changes);
  ASSERT_EQ(group.rows(), rows.count());
  EXPECT_LT(group.changed_rows().value_or("").size(), 2 << 20);
}

TEST_P(RetryTest, ARetryGetsTheFirstResultAlsoOfAWriteThatLost) {
  const pb::Write won = request(kInsert, "alice");
  const pb::Write lost = request(kInsert, "bob");
  for (int attempt = 0; attempt < 2; attempt++) {
    EXPECT_EQ(a.write("seat", won).status, pb::Reply::DONE);
    const ApplyResult apply_result = a.write("seat", lost);
    EXPECT_EQ(apply_result.status, pb::Reply::NO);
    EXPECT_EQ(apply_result.result.value(), "alice");
    EXPECT_EQ(a.write("seat", request(kDelete)).result.done(), attempt == 0);
  }
}

TEST_P(RetryTest, UnderFetchARetrySeesItsOwnRow) {
  pb::Write insert = request(kInsert, "alice");
  walk::set_version(*insert.mutable_leaf(), a.leaf_at({"seat"}));
  a.write("other", request(kPut));
  EXPECT_EQ(a.write("seat", insert).status, pb::Reply::LEAF_CHANGED);

  // The conflict left no record. Then the write's own row makes its version stale.
  walk::set_version(*insert.mutable_leaf(), a.leaf_at({"seat"}));
  EXPECT_EQ(a.write("seat", insert).status, pb::Reply::DONE);
  EXPECT_EQ(a.write("seat", insert).status, pb::Reply::DONE);
  walk::set_version(*insert.mutable_leaf(), a.leaf_at({"seat"}));
  EXPECT_EQ(a.write("seat", insert).status, pb::Reply::DONE);
}

TEST_P(RetryTest, AWriteAdmittedBeforeASealLandsAfterIt) {
  const pb::Write put = request(kPut, "v");
  ASSERT_TRUE(a.seal({"f", "m"}, b->id()));
  EXPECT_FALSE(a.write("g", put).owned);
  EXPECT_TRUE(a.write("m", request(kPut)).owned);
  a.apply(b.adopt(a.offer(b->id())));
  EXPECT_FALSE(a.write("g", put).owned);
  EXPECT_EQ(b.get("g"), std::nullopt);
  b.write("g", put);
  EXPECT_EQ(b.get("g"), "v");
}

TEST_P(RetryTest, ARecordMovesWithItsKey) {
  const std::string key("g\0", 2);
  const pb::Write insert = request(kInsert, "alice");
  a.write(key, insert);
  a.move({key, key + '\0'}, b);
  EXPECT_EQ(b.write(key, insert).status, pb::Reply::DONE);
  EXPECT_EQ(a.inspect(a->request_id_table().branches().back()), 0);
}

TEST_P(RetryTest, ARecordIsKeptExactlyAsLongAsItsIdCouldRun) {
  const pb::Write put = request(kPut, "v");
  a.write("k", put);
  a.clock_ms = kStartMs + kRetentionMs - 1;
  a.purge();
  EXPECT_FALSE(a->has_old_records(a.clock_ms));
  EXPECT_EQ(a.write("k", put).status, pb::Reply::DONE);

  EXPECT_TRUE(a->has_old_records(++a.clock_ms));
  a.purge();
  EXPECT_FALSE(a->has_old_records(kStartMs + kHourMs));
  EXPECT_EQ(a.write("k", put).status, pb::Reply::ID_TOO_OLD);
}

TEST_P(RetryTest, OneFastClockPurgesRetryRecordsAndASlowOneDoesNotReviveTheirIds) {
  const pb::Write put = request(kPut, "v");
  a.write("k", put);
  a.clock_ms += kHourMs;
  a.purge();
  a.clock_ms = kStartMs;
  EXPECT_EQ(a.write("k", put).status, pb::Reply::ID_TOO_OLD);
  a.move({"k", ""}, b);
  EXPECT_EQ(b.write("k", put).status, pb::Reply::ID_TOO_OLD);
}

TEST_P(RetryTest, AGroupThatKeepsIdsLongerDoesNotReviveThoseItsSourceForgot) {
  TestGroup patient(GroupId{4}, 1, kHourMs);
  const pb::Write forgotten = request(kPut, "1");
  const pb::Write expiring = request(kPut, "2", kStartMs + 1);
  a.write("k", forgotten);
  a.write("k", expiring);
  a.clock_ms += kRetentionMs;
  a.purge();
  a.move({"k", ""}, patient);
  patient.clock_ms = a.clock_ms + 1;
  patient.purge();
  EXPECT_EQ(patient.write("k", forgotten).status, pb::Reply::ID_TOO_OLD);
  EXPECT_EQ(patient.write("k", expiring).status, pb::Reply::ID_TOO_OLD);
}

TEST_P(RetryTest, AnIdFromTheFarFutureIsNotRun) {
  EXPECT_EQ(a.write("k", request(kPut, "v", kStartMs + kHourMs)).status, pb::Reply::ID_FROM_FUTURE);
  EXPECT_EQ(a.get("k"), std::nullopt);
}

// Values that stood in the way of writes, which is what makes records large.
TEST_P(RetryTest, NothingIsSealedWhoseRecordsWouldNotFitInAPacket) {
  a.write("k", request(kPut, std::string(kMaxValueBytes, 'x')));
  for (int loser = 0; loser < 270; loser++) a.write("k", request(kInsert));
  EXPECT_FALSE(a.seal({"k", ""}, b->id(), 256));
  EXPECT_TRUE(a.seal({"l", ""}, b->id(), 256));
}

TEST_F(GroupTest, NothingIsSealedThatHasOutgrownItsSlice) {
  const auto hits = [] { return Probe::counts().at("bound: a slice's growth before its seal"); };
  const uint64_t before = hits();
  for (int row = 1; row <= 100; row++) {
    a.write("k" + std::to_string(row), caller_write(kPut, std::string(2000, 'v'), row));
  }
  EXPECT_FALSE(a.seal({"k", ""}, b->id(), 16));
  EXPECT_GT(hits(), before);
  EXPECT_TRUE(a.seal({"k", ""}, b->id()));
}

TEST_F(GroupTest, ACallersIdNamesOneRequestOnOneKey) {
  a.write("k", caller_write(kPut, "v", 1));
  pb::Write conditional = caller_write(kPut, "v", 1);
  conditional.set_if_value("");
  for (const pb::Write& other :
       {caller_write(kPut, "w", 1), caller_write(kInsert, "v", 1), conditional}) {
    EXPECT_EQ(a.write("k", other).status, pb::Reply::ID_REUSED);
  }
  EXPECT_EQ(a.get("k"), "v");
  EXPECT_EQ(a.write("l", caller_write(kPut, "w", 1)).status, pb::Reply::DONE);
}

TEST_F(GroupTest, AReclaimedIdsLateDuplicateReachesTheRangesNewGroup) {
  const pb::Write old = session_write(kPut, "old", 1, 1);
  a.write("k", old);
  a.move({"", "f"}, c);
  a.write("k", session_write(kPut, "new", 2, 2));
  a.move({"k", ""}, b);
  // This brings the lower mark, which must not replace the higher.
  c.move({"", "f"}, b);
  EXPECT_EQ(b.write("k", old).status, pb::Reply::ID_TOO_OLD);
  EXPECT_EQ(b.get("k"), "new");
}

TEST_F(GroupTest, ASliceCarriesOnlyTheSessionsThatMayHaveWrittenItsKeys) {
  uint64_t session = 0;
  for (const char* key : {"a", "j", "k", "l", "m"}) {
    pb::Write once = session_write(kPut, "v", 1);
    once.mutable_session_id()->set_session(++session);
    a.write(key, once);
  }
  a.move({"k", "m"}, b);
  EXPECT_EQ(b->sessions().size(), 2);
}

TEST_F(GroupTest, ALateAdoptedArrivesAfterTheBranchHasMovedOn) {
  a.write("g", session_write(kPut, "v", 1));
  ASSERT_TRUE(a.seal({"f", "m"}, b->id()));
  const pb::Command offer = a.offer(b->id());
  const pb::Command end = b.adopt(offer);
  b.move({"f", "m"}, c);
  EXPECT_EQ(b.adopt(offer).SerializeAsString(), end.SerializeAsString());
  EXPECT_FALSE(b.serves("g"));
  EXPECT_EQ(c.get("g"), "v");
}

TEST_F(GroupTest, ALateEndDropsNothingOfTheNextMove) {
  ASSERT_TRUE(a.seal({"f", "m"}, b->id()));
  const pb::Command end = b.adopt(a.offer(b->id()));
  a.apply(end);
  ASSERT_TRUE(a.seal({"m", ""}, b->id()));
  a.apply(end);
  EXPECT_EQ(a->owned_branches().partner(b->id()).sealed, (KeyRange{"m", ""}));
}

TEST_F(GroupTest, ABranchThatComesBackBeforeItWasDroppedIsRefusedForGood) {
  ASSERT_TRUE(a.seal({"f", "m"}, b->id()));
  const pb::Command drop = b.adopt(a.offer(b->id()));
  ASSERT_TRUE(b.seal({"g", "h"}, a->id()));
  const pb::Command offer = b.offer(a->id());
  b.apply(a.adopt(offer));
  a.apply(drop);
  a.apply(offer);
  EXPECT_FALSE(a.serves("g"));
  EXPECT_TRUE(b.serves("g"));
  EXPECT_EQ(b->branch_count(), 1);
}

TEST_F(GroupTest, AVersionNeverRepeatsForABranchThatLeavesAndReturns) {
  pb::NodeVersion before;
  walk::set_version(before, a.leaf_at({"k"}));
  a.move({}, b);
  b.move({}, a);
  EXPECT_FALSE(walk::is_version(before, a.leaf_at({"k"})));
  EXPECT_EQ(a->owned_branches().find({"k"})->epoch, 3);
}

TEST_F(GroupTest, NothingIsSealedThatTheTargetWouldNotLookAt) {
  EXPECT_FALSE(a.seal({"m", "m"}, b->id()));
  EXPECT_FALSE(a.seal({std::string(kMaxKeyBytes + 1, 'k'), ""}, b->id()));
}

TEST_F(GroupTest, ALoadStopsAtItsBranchsEndAndItsRetrySaysTheSameAfterAJoin) {
  a.move({"m", ""}, b);
  pb::Write load = session_write(pb::Write::LOAD, "", 1);
  tree::RowWriter rows(*load.mutable_value());
  for (const char* key : {"a", "b", "m"}) rows.add({key, "v"});
  EXPECT_EQ(a.write("a", load).result.value(), "m");
  a.move({"", "m"}, b);
  EXPECT_EQ(b.write("a", load).result.value(), "m");
  EXPECT_EQ(b->rows(), 2);
}

TEST(Command, ParsesADirectoryThatAnOlderProgramLoggedWithNamesInLatin1) {
  pb::Command command;
  pb::Directory::Server& server = *command.mutable_directory()->add_servers();
  server.set_machine("Z\xfcrich");
  server.set_zone("Z\xfcrich");
  EXPECT_TRUE(Group::parse(command.SerializeAsString(), command));
}

TEST(Command, ParsesWhateverWasWithinTheLimitOfDepthInItsPacket) {
  // An unknown field, number 15, as groups within groups.
  const std::string nested = std::string(99, '\x7b') + std::string(99, '\x7c');
  pb::Continuation sent;
  ASSERT_TRUE(sent.mutable_write()->ParseFromString(nested));
  pb::Continuation received;
  ASSERT_TRUE(received.ParseFromString(sent.SerializeAsString()));

  pb::Command command;
  *command.mutable_write()->mutable_write() = received.write();
  const std::string entry = command.SerializeAsString();
  ASSERT_FALSE(command.ParseFromString(entry));
  EXPECT_TRUE(Group::parse(entry, command));
  EXPECT_FALSE(Group::parse(entry.substr(0, entry.size() - 1), command));
}

}  // namespace
}  // namespace roamtree::group
