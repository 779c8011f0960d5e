// What a group makes of times to live, and of the writes that came with them.
#include <fmt/format.h>

#include "group/testing.h"

namespace roamtree::group {
namespace {

constexpr auto kPut = pb::Write::PUT;
constexpr auto kInsert = pb::Write::INSERT;
constexpr auto kDelete = pb::Write::DELETE;

class ExpiryTest : public ::testing::TestWithParam<bool> {
 protected:
  pb::Write request(pb::Write::Kind kind, const std::string& value = "", uint64_t ttl_ms = 0) {
    pb::Write write =
        GetParam() ? caller_write(kind, value, ++serial_) : session_write(kind, value, ++serial_);
    write.set_ttl_ms(ttl_ms);
    return write;
  }

  static void expire(TestGroup& group, const std::vector<KeyRange>& leaves) {
    pb::Command command;
    for (const KeyRange& range : leaves) {
      pb::Command::Expire::Leaf& leaf = *command.mutable_expire()->add_leaves();
      leaf.set_low(range.low);
      leaf.set_high(range.high);
    }
    group.apply(command);
  }

  // As its home would. Returns how many leaves that took.
  static size_t reap(TestGroup& group) {
    for (size_t total = 0;;) {
      std::vector<KeyRange> leaves;
      for (const auto& [low, owned] : group->owned_branches().all()) {
        tree::find_expired_leaves(group.nodes(), owned.branch, "", group.clock_ms, 5, leaves);
      }
      if (leaves.empty()) return total;
      total += leaves.size();
      expire(group, leaves);
    }
  }

  TestGroup a{kFirstGroup};
  TestGroup b{GroupId{2}};

 private:
  uint64_t serial_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Ids, ExpiryTest, ::testing::Bool(),
                         [](const auto& test) { return test.param ? "Callers" : "Librarys"; });

TEST_P(ExpiryTest, OnlyLeavesWithExpiredRowsAreVisited) {
  for (int seat = 0; seat < 600; seat++) {
    const uint64_t ttl_ms = seat % 200 == 7 ? 100 : seat >= 300 ? 101 : 0;
    a.write(fmt::format("seat {:03}", seat), request(kPut, "held", ttl_ms));
  }
  EXPECT_EQ(a->earliest_expiry_ms(), kStartMs + 100);
  a.clock_ms += 99;
  EXPECT_EQ(reap(a), 0);
  a.clock_ms++;
  EXPECT_EQ(reap(a), 3);
  EXPECT_EQ(a->rows(), 597);
  a.clock_ms++;
  reap(a);
  EXPECT_EQ(a->rows(), 298);
  EXPECT_EQ(a.inspect(a->owned_branches().find({})->branch), 298);
  EXPECT_EQ(a->earliest_expiry_ms(), tree::kNoExpiry);
}

TEST_P(ExpiryTest, AnErasureStaysWithinTheKeysThatItNames) {
  for (const char* key : {"a", "b", "c"}) a.write(key, request(kPut, "held", 1));
  a.clock_ms++;
  expire(a, {{"b", "c"}});
  EXPECT_EQ(a.get("a"), "held");
  EXPECT_EQ(a.get("b"), std::nullopt);
  EXPECT_EQ(a.get("c"), "held");
}

TEST_P(ExpiryTest, AHoldCanBeExtendedOrKeptOnlyWhileItLasts) {
  const auto renew = [&](const std::string& key, uint64_t ttl_ms) {
    pb::Write put = request(kPut, "alice", ttl_ms);
    put.set_if_value("alice");
    return a.write(key, put).result;
  };
  for (const char* key : {"extended", "kept", "late"}) a.write(key, request(kInsert, "alice", 100));
  a.clock_ms += 99;
  EXPECT_TRUE(renew("extended", 100).done());
  EXPECT_TRUE(renew("kept", 0).done());
  a.clock_ms++;
  EXPECT_EQ(renew("late", 0).SerializeAsString(), "");
  // Its caller has been told that the key is absent, so no read may find it.
  EXPECT_EQ(a.get("late"), std::nullopt);
  EXPECT_EQ(a.write("extended", request(kInsert, "bob")).result.expiry_ms(), kStartMs + 199);

  a.clock_ms += 99;
  EXPECT_TRUE(a.write("extended", request(kInsert, "bob")).result.done());
  EXPECT_EQ(a->earliest_expiry_ms(), tree::kNoExpiry);
  EXPECT_EQ(a->rows(), 2);
}

TEST_P(ExpiryTest, ARetryNeitherExtendsAHoldNorRevivesIt) {
  const pb::Write hold = request(kInsert, "alice", 100);
  a.write("seat", hold);
  a.clock_ms += 50;
  EXPECT_TRUE(a.write("seat", hold).result.done());
  a.clock_ms += 50;
  EXPECT_EQ(reap(a), 1);
  EXPECT_TRUE(a.write("seat", hold).result.done());
  EXPECT_EQ(a.get("seat"), std::nullopt);
}

TEST_P(ExpiryTest, ASealedRowExpiresAtItsNextHomeByTheClocksThere) {
  a.write("seat", request(kPut, "alice", 100));
  ASSERT_TRUE(a.seal({"s", "t"}, b->id()));
  EXPECT_EQ(a->earliest_expiry_ms(), tree::kNoExpiry);
  a.clock_ms += 100;
  expire(a, {{"s", "t"}, {"", ""}});
  a.apply(b.adopt(a.offer(b->id())));
  EXPECT_EQ(b.get("seat"), "alice");
  EXPECT_EQ(b->earliest_expiry_ms(), kStartMs + 100);
  b.clock_ms += 99;
  expire(b, {{"s", "t"}});
  EXPECT_EQ(b.get("seat"), "alice");
  b.clock_ms++;
  expire(b, {{"s", "t"}});
  EXPECT_EQ(b.get("seat"), std::nullopt);
  EXPECT_EQ(a->rows() + b->rows(), 0);
}

TEST_P(ExpiryTest, ARetryGetsTheValueThatTheFirstAttemptReplaced) {
  a.write("seat", request(kPut, "alice", 100));
  pb::Write swap = request(kPut, "bob");
  swap.set_return_previous(true);
  swap.set_if_present(true);
  a.write("seat", swap);
  a.write("seat", request(kDelete));
  a.move({"s", "t"}, b);
  const pb::WriteResult again = b.write("seat", swap).result;
  EXPECT_TRUE(again.done());
  EXPECT_EQ(again.value(), "alice");
  EXPECT_EQ(again.expiry_ms(), kStartMs + 100);

  pb::Write replace = request(kPut, "carol");
  replace.set_if_present(true);
  EXPECT_FALSE(b.write("seat", replace).result.done());
  EXPECT_EQ(b.get("seat"), std::nullopt);
}

TEST_P(ExpiryTest, HoldsKeepTheirTimeLeftThroughALeapAndAReset) {
  constexpr uint64_t kLeapMs = 1ULL << 40;
  const auto key = [](uint64_t seat) { return fmt::format("seat {:03}", seat); };
  const auto ttl_ms = [](uint64_t seat) { return seat % 3 == 0 || seat / 100 == 1 ? 0 : seat; };
  const auto finish_and_expect = [&](uint64_t from_ms) {
    pb::Command step;
    step.mutable_shift_holds();
    while (a->hold_shift().is_under_way()) a.apply(step);
    for (uint64_t seat = 0; seat < 900; seat++) {
      ASSERT_EQ(a.leaf_at({key(seat)}).find(key(seat)).value().expiry,
                ttl_ms(seat) == 0 ? tree::kNoExpiry : from_ms + seat);
    }
    for (const auto& [low, owned] : a->owned_branches().all()) a.inspect(owned.branch);
  };
  for (uint64_t seat = 0; seat < 900; seat++) {
    a.write(key(seat), request(kPut, "a buyer's name", ttl_ms(seat)));
  }
  ASSERT_TRUE(a.seal({key(700), key(750)}, b->id()));

  pb::Command leap;
  leap.mutable_leap()->set_from_ms(kStartMs);
  leap.mutable_leap()->set_to_ms(kStartMs + kLeapMs);
  a.apply(leap);
  finish_and_expect(kStartMs + kLeapMs);

  // They go back no further than they came.
  pb::Command reset;
  reset.mutable_reset_time();
  a.clock_ms = kStartMs - 5000;
  a.apply(reset);
  finish_and_expect(kStartMs);
}

TEST_P(ExpiryTest, ARelabellingMovesEveryHoldByExactlyItsLength) {
  a.write("seat", request(kPut, "alice", 1000));
  const uint64_t end_ms = a.leaf_at({"seat"}).find("seat").value().expiry;
  int64_t total_ms = 0;
  for (const int64_t by_ms : {5000, -90'000, 1}) {
    a.clock_ms = 0;
    pb::Command command;
    command.mutable_keep_time()->set_relabel_ms(by_ms);
    a.apply(command);
    command.mutable_shift_holds();
    while (a->hold_shift().is_under_way()) a.apply(command);
    total_ms += by_ms;
    EXPECT_EQ(a->time().now_ms(), kStartMs + total_ms);
    EXPECT_EQ(a.leaf_at({"seat"}).find("seat").value().expiry, end_ms + total_ms);
  }
}

TEST_P(ExpiryTest, NoLeapMovesAHoldBeyondWhatABackupCanRestore) {
  a.write("seat", request(kPut, "alice", 1000));
  pb::Command command;
  command.mutable_leap()->set_to_ms(2 * kLatestExpiryMs);
  a.apply(command);
  command.mutable_shift_holds();
  a.apply(command);
  EXPECT_EQ(a.leaf_at({"seat"}).find("seat").value().expiry, kLatestExpiryMs);
}

TEST(Expiry, ACallersIdWithAnotherTimeToLiveIsAnotherRequest) {
  TestGroup group(kFirstGroup);
  pb::Write hold = caller_write(kInsert, "alice", 1);
  group.write("seat", hold);
  hold.set_ttl_ms(1);
  EXPECT_EQ(group.write("seat", hold).status, pb::Reply::ID_REUSED);
}

TEST(Expiry, ALoadKeepsExpiryTimesAndShowsNoRowThatIsPastItsOwn) {
  TestGroup group(kFirstGroup);
  std::string packed;
  tree::RowWriter rows(packed);
  for (uint64_t seat = 0; seat < 200; seat++) {
    rows.add({fmt::format("seat {:03}", seat), "held", kStartMs + seat % 2});
  }
  group.write("seat 000", session_write(pb::Write::LOAD, packed, 1));
  EXPECT_EQ(group->rows(), 100);
  EXPECT_EQ(group->earliest_expiry_ms(), kStartMs + 1);
}

}  // namespace
}  // namespace roamtree::group
