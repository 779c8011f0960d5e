#include "group/retry_records.h"

#include "base/known_issue.h"
#include "group/testing.h"

namespace roamtree::group {
namespace {

constexpr auto kPut = pb::Write::PUT;
constexpr auto kInsert = pb::Write::INSERT;
constexpr uint64_t kLimit = 1 << 20;

pb::Config small_bounds() {
  pb::Config config;
  config.set_node_bytes(4080);
  config.set_retention_ms(kRetentionMs);
  config.set_session_bytes(kLimit);
  config.set_request_id_table_bytes(kLimit);
  return config;
}

pb::Write in_session(uint64_t session, pb::Write write) {
  write.mutable_session_id()->set_session(session);
  return write;
}

// The key "large" holds a value of the largest size, which each insert of it gets as its result.
class RetryRecordsTest : public ::testing::Test {
 protected:
  RetryRecordsTest() {
    group.write("large", caller_write(kPut, std::string(kMaxValueBytes, 'x'), 0));
  }

  // Inserts that lose and are never acknowledged, until one is refused. Returns its number.
  static uint64_t hoard(TestGroup& in, uint64_t session, const std::string& key = "large") {
    for (uint64_t sequence = 2; sequence < kLimit / kMaxValueBytes * 2; sequence++) {
      const ApplyResult apply_result =
          in.write(key, in_session(session, session_write(kInsert, "", sequence, 1)));
      if (apply_result.status == pb::Reply::OVERLOADED) return sequence;
    }
    ADD_FAILURE() << "The session was never refused.";
    return 0;
  }

  pb::Reply::Status write(const std::string& key, const pb::Write& write) {
    return group.write(key, write).status;
  }

  TestGroup group{kFirstGroup, small_bounds()};
};

TEST_F(RetryRecordsTest, ASessionThatAcknowledgesNothingIsRefusedAndOthersAreNot) {
  for (uint64_t session = 10; session < 60; session++) {
    hoard(group, session);
    ASSERT_LT(group->sessions().bytes(), kLimit);
    EXPECT_EQ(write("seat", session_write(kPut, "v", session, session)), pb::Reply::DONE);
  }
}

TEST_F(RetryRecordsTest, TheVerySameWriteWithAnotherNonceIsNoRetry) {
  pb::Write insert = session_write(kInsert, "mine", 1, 1);
  insert.set_nonce(7);
  pb::Write by_a_copy = insert;
  by_a_copy.set_nonce(8);
  for (int attempt = 0; attempt < 2; attempt++) {
    EXPECT_EQ(write("seat", insert), pb::Reply::DONE);
    EXPECT_EQ(write("seat", by_a_copy), pb::Reply::NO);
  }
}

TEST_F(RetryRecordsTest, ACancellationStopsOnlyItsOwnCall) {
  for (pb::Write put : {session_write(kPut, "", 5, 1), caller_write(kPut, "", 5)}) {
    put.set_nonce(7);
    pb::Write cancellation = put;
    cancellation.set_kind(pb::Write::CANCEL);
    for (int attempt = 0; attempt < 2; attempt++) {
      EXPECT_EQ(write("seat", cancellation), pb::Reply::DONE);
      EXPECT_EQ(write("seat", put), pb::Reply::ID_TOO_OLD);
    }
    EXPECT_EQ(group.get("seat"), std::nullopt);
  }
  for (pb::Write other : {session_write(kPut, "", 4, 1), caller_write(kPut, "", 5)}) {
    other.set_nonce(8);
    EXPECT_EQ(write("seat", other), pb::Reply::DONE);
  }
}

TEST_F(RetryRecordsTest, ACancellationFitsWhenNoWriteDoes) {
  uint64_t serial = 1;
  const std::string key(kMaxKeyBytes, 'k');
  while (write(key, caller_write(kPut, "", serial)) == pb::Reply::DONE) serial++;
  ASSERT_EQ(write("seat", caller_write(kPut, "", serial)), pb::Reply::OVERLOADED);
  pb::Write cancellation = caller_write(pb::Write::CANCEL, "", serial);
  cancellation.set_nonce(7);
  EXPECT_EQ(write("seat", cancellation), pb::Reply::DONE);
}

// Its client's reads of that key wait meanwhile (client/abandoned_writes.h).
TEST_F(RetryRecordsTest, ACancellationFitsHoweverManyCameBeforeIt) {
  uint64_t serial = 1;
  const auto cancel = [&](const std::string& key) {
    pb::Write cancellation = caller_write(pb::Write::CANCEL, "", serial++);
    cancellation.set_nonce(7);
    return write(key, cancellation);
  };
  ASSERT_EQ(cancel("seat"), pb::Reply::DONE);
  while (serial < 10'000) cancel(std::to_string(serial) + std::string(1000, 'k'));
  EXPECT_KNOWN_ISSUE("U12", cancel("seat") == pb::Reply::DONE);
}

TEST_F(RetryRecordsTest, ARefusedWriteHasNoEffectButARetryIsStillAnswered) {
  const uint64_t refused = hoard(group, 1);
  pb::Write swap = session_write(kPut, "new", refused, 1);
  swap.set_return_previous(true);
  EXPECT_EQ(write("large", swap), pb::Reply::OVERLOADED);
  const ApplyResult retry = group.write("large", session_write(kInsert, "", 2, 1));
  EXPECT_EQ(retry.status, pb::Reply::NO);
  EXPECT_EQ(retry.result.value(), group.get("large"));
}

TEST_F(RetryRecordsTest, AWriteNeedsNoRoomForAValueThatItDoesNotReturn) {
  const uint64_t refused = hoard(group, 1);
  EXPECT_EQ(write("large", session_write(kPut, "new", refused, 1)), pb::Reply::DONE);
}

TEST_F(RetryRecordsTest, AFullSessionCanEndItsOldestWriteAndThenGoOn) {
  const uint64_t refused = hoard(group, 1);
  EXPECT_EQ(write("large", session_write(kInsert, "", 1, 1)), pb::Reply::NO);
  // Even if this is refused, what it acknowledges is dropped.
  write("large", session_write(kInsert, "", refused + 1, refused));
  EXPECT_EQ(write("large", session_write(kInsert, "", refused + 2, refused)), pb::Reply::NO);
}

TEST_F(RetryRecordsTest, NewSessionsAreBoundedTooUntilOldOnesArePurged) {
  const std::string key(kMaxKeyBytes, 'k');
  uint64_t session = 1;
  while (write(key, in_session(session, session_write(kPut, "v", 1, 1))) == pb::Reply::DONE) {
    ASSERT_LT(++session, kLimit / kMaxKeyBytes);
  }
  group.clock_ms += kRetentionMs;
  group.purge();
  EXPECT_EQ(group->sessions().bytes(), 0);
  EXPECT_EQ(write(key, session_write(kPut, "v", 1, 1, group.clock_ms)), pb::Reply::DONE);
}

TEST_F(RetryRecordsTest, ClientsThatComeAndGoLeaveRoomForOneThatStays) {
  ASSERT_EQ(write("seat", session_write(kPut, "v", 1, 1)), pb::Reply::DONE);
  uint64_t session = 2;
  for (const std::string& key : {std::string(kMaxKeyBytes, 'k'), std::string("k")}) {
    while (write(key, in_session(session, session_write(kPut, "v", 1, 1))) == pb::Reply::DONE) {
      ASSERT_LT(++session, kLimit / kMaxKeyBytes);
    }
  }
  // It may have many writes open, and get the largest result.
  for (uint64_t sequence = 2; sequence < 100; sequence++) {
    ASSERT_EQ(write("seat", session_write(kPut, "v", sequence, 2)), pb::Reply::DONE);
  }
  EXPECT_EQ(write("large", session_write(kInsert, "", 100, 100)), pb::Reply::NO);
}

TEST_F(RetryRecordsTest, ManyWritesUnderOneNumberGetNoMoreThanOneSessionsShare) {
  uint64_t serial = 0;
  const auto insert = [&] {
    return in_session(5, session_write(kInsert, std::to_string(serial++), 1, 1));
  };
  while (write("large", insert()) == pb::Reply::NO) ASSERT_LT(serial, kLimit / kMaxValueBytes);
  EXPECT_LT(group->sessions().bytes(), kLimit / 4);
}

TEST_F(RetryRecordsTest, ManySessionsThatHoardLeaveRoomForAnothersOldestWrite) {
  for (uint64_t session = 1; session < 60; session++) {
    ASSERT_EQ(write("k", in_session(session, session_write(kPut, "v", 1, 1))), pb::Reply::DONE);
  }
  for (uint64_t session = 2; session < 60; session++) hoard(group, session);
  EXPECT_EQ(write("large", session_write(kInsert, "", 2, 2)), pb::Reply::NO);
}

TEST_F(RetryRecordsTest, TheRequestIdTableRefusesLargeRecordsFirstAndInTheEndAll) {
  uint64_t serial = 0;
  while (write("large", caller_write(kInsert, "", ++serial)) == pb::Reply::NO) {
    ASSERT_LT(serial, kLimit / kMaxValueBytes);
  }
  while (write("small", caller_write(kPut, "", ++serial)) == pb::Reply::DONE) {
    ASSERT_LT(serial, kLimit / 16);
  }
  EXPECT_GT(serial, kLimit / 1000);
  EXPECT_LE(group->request_id_table_usage().used, kLimit + 4 * tree::kPageBytes);
  EXPECT_EQ(write("large", caller_write(kInsert, "", 1)), pb::Reply::NO);
  EXPECT_EQ(write("seat", session_write(kPut, "v", 1, 1)), pb::Reply::DONE);
}

TEST_F(RetryRecordsTest, MovesDoNotPileRecordsUpBeyondTheBound) {
  TestGroup target{GroupId{2}, small_bounds()};
  for (uint64_t session = 10; session < 30; session++) {
    const std::string key = "k" + std::to_string(session);
    write(key, in_session(session, session_write(kPut, std::string(kMaxValueBytes, 'x'), 1, 1)));
    for (uint64_t sequence = 2; sequence < 8; sequence++) {
      write(key, in_session(session, session_write(kInsert, "", sequence, 1)));
    }
    if (group.seal({key, key + "~"}, target->id()))
      group.apply(target.adopt(group.offer(target->id())));
    EXPECT_NE(group.serves(key), target.serves(key));
  }
  // They stop at the bound for new sessions, which is three quarters of the limit.
  EXPECT_GT(target->sessions().bytes(), kLimit - kLimit / 4);
  EXPECT_LT(target->sessions().bytes(), kLimit);
}

TEST_F(RetryRecordsTest, ARecordAnswersNoOtherRequestWithItsNumberEvenAfterAMove) {
  const pb::Write first = session_write(kInsert, "alice", 1, 1);
  EXPECT_EQ(write("a", first), pb::Reply::DONE);
  EXPECT_EQ(write("b", first), pb::Reply::DONE);
  EXPECT_EQ(group.get("b"), "alice");

  TestGroup target{GroupId{2}};
  group.move({"a", "c"}, target);
  EXPECT_EQ(target.write("a", session_write(kInsert, "bob", 1, 1)).status, pb::Reply::NO);
  EXPECT_EQ(target.write("a", session_write(kInsert, "alice", 1, 1, kStartMs + 1)).status,
            pb::Reply::NO);
  EXPECT_EQ(target.write("a", first).status, pb::Reply::DONE);
}

// A hash that takes the options as its seed lets a change of them cancel a change of a short value.
TEST_F(RetryRecordsTest, ARequestIdAnswersNoOtherWriteOfAShortValue) {
  for (int first = 100; first < 110; first++) {
    const std::string key = std::to_string(first);
    ASSERT_EQ(write(key, caller_write(kInsert, std::to_string(first), 1)), pb::Reply::DONE);
    for (int second = 100; second < 200; second++) {
      ASSERT_EQ(write(key, caller_write(kPut, std::to_string(second), 1)), pb::Reply::ID_REUSED)
          << first << " and " << second;
    }
  }
}

// The same for the date and a short key, as when two copies of a process take one number.
TEST_F(RetryRecordsTest, ASessionsRecordAnswersNoWriteOfAnotherDateToAnotherShortKey) {
  for (uint64_t later_ms = 1; later_ms < 16; later_ms++) {
    const std::string value = std::to_string(later_ms);
    write("100", session_write(kPut, value, later_ms, later_ms));
    for (int seat = 101; seat < 200; seat++) {
      const std::string key = std::to_string(seat);
      write(key, session_write(kPut, value, later_ms, later_ms, kStartMs + later_ms));
      ASSERT_EQ(group.get(key), value) << key;
    }
  }
}

TEST(RetryRecords, ARecordWithAnOldFingerprintStillAnswersItsRetry) {
  TestGroup group{kFirstGroup, 1, kRetentionMs, kChangesInPlace};
  const pb::Write in_a_session = session_write(kInsert, "alice", 1, 1);
  const pb::Write with_an_id = caller_write(kInsert, "bob", 1);
  group.write("a", in_a_session);
  group.write("b", with_an_id);
  group.raise_to(kUnseededFingerprints);
  EXPECT_EQ(group.write("a", in_a_session).status, pb::Reply::DONE);
  EXPECT_EQ(group.write("b", with_an_id).status, pb::Reply::DONE);
}

TEST(RetryRecords, ARecordFromBeforeAnUpgradeStillAnswersItsRetry) {
  TestGroup group{kFirstGroup, 1, kRetentionMs, kFirstFeatureLevel};
  const pb::Write insert = session_write(kInsert, "alice", 1, 1);
  group.write("seat", insert);
  group.raise_to(kBoundedRetryRecords);
  EXPECT_EQ(group.write("seat", insert).status, pb::Reply::DONE);
}

}  // namespace
}  // namespace roamtree::group
