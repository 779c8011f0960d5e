// Visits, against a set. TestGroup also holds each to the same bytes on a replica that lacks nodes.
#include "group/visit.h"

#include <set>

#include "base/bound.h"
#include "group/testing.h"
#include "walk/spans.h"
#include "walk/travel.h"

namespace roamtree::group {
namespace {

constexpr uint32_t kSeats = 600;

pb::Span seats(uint64_t first, uint64_t last) {
  pb::Span span;
  span.set_prefix("seat/");
  span.set_first(first);
  span.set_last(last);
  span.set_width(3);
  return span;
}

std::string seat(uint64_t number) { return walk::key_of(seats(number, number), 0); }

class VisitTest : public testing::Test {
 protected:
  pb::Visit visit(pb::Write::Kind kind, const pb::Travel& travel) {
    pb::Write write = caller_write(kind, walk::travel_value(travel, ""), ++serial, group.clock_ms);
    write.set_ttl_ms(travel.ttl_ms());
    const ApplyResult applied = group.write(walk::key_at(travel, travel.place()), write);
    pb::Visit result;
    EXPECT_TRUE(result.ParseFromString(applied.result.value()));
    return result;
  }

  pb::Visit claim(std::initializer_list<pb::Span> spans, uint32_t count, uint64_t ttl_ms = 0) {
    pb::Travel travel;
    travel.mutable_spans()->Assign(spans.begin(), spans.end());
    travel.set_count(count);
    travel.set_value("sold");
    travel.set_ttl_ms(ttl_ms);
    return visit(pb::Write::CLAIM, travel);
  }

  pb::Visit on_range(pb::Write::Kind kind, const KeyRange& range, uint32_t limit = 0) {
    pb::Travel travel;
    travel.mutable_place()->set_key(range.low);
    travel.set_bound(range.high);
    travel.set_count(limit);
    return visit(kind, travel);
  }

  // Each of these does the same to the group and to `present`.
  void claim_in_both(uint32_t first, uint32_t last, uint32_t count) {
    const pb::Visit result = claim({seats(first, last)}, count);
    for (uint32_t start = first; start + count <= last + 1; start++) {
      if (present.lower_bound(seat(start)) != present.lower_bound(seat(start + count))) continue;
      ASSERT_TRUE(result.has_claimed());
      ASSERT_EQ(first + result.claimed().offset(), start);
      for (uint32_t index = 0; index < count; index++) present.insert(seat(start + index));
      return;
    }
    ASSERT_EQ(result.next().span(), 1U);
  }

  void take_from_both(const KeyRange& range, uint32_t limit) {
    const pb::Visit result = on_range(pb::Write::TAKE, range, limit);
    tree::RowReader rows(result.taken());
    for (auto key = present.lower_bound(range.low);
         limit-- > 0 && key != present.end() && *key < range.high; key = present.erase(key)) {
      ASSERT_EQ(rows.next().value_or(tree::Row{}).key, *key);
    }
    ASSERT_FALSE(rows.next());
  }

  void erase_from_both(const KeyRange& range) {
    ASSERT_EQ(on_range(pb::Write::DELETE_RANGE, range).next().key(), "");
    present.erase(present.lower_bound(range.low), present.lower_bound(range.high));
  }

  TestGroup group{kFirstGroup};
  uint64_t serial = 0;
  std::set<std::string> present;
};

TEST_F(VisitTest, AgreesWithASetAndLeavesTheTreeSound) {
  Random random(1);
  for (int round = 0; round < 1500 && !HasFailure(); round++) {
    const auto first = static_cast<uint32_t>(random.below(kSeats));
    const auto last = static_cast<uint32_t>(first + random.below(kSeats - first));
    const KeyRange range{seat(first), seat(last + 1)};
    if (random.chance(0.8)) {
      claim_in_both(first, last, 1 + random.below(30));
    } else if (random.chance(0.7)) {
      take_from_both(range, 1 + random.below(40));
    } else {
      erase_from_both(range);
    }
    ASSERT_EQ(group->rows(), present.size());
    ASSERT_EQ(group.inspect(group->owned_branches().find({"seat/"})->branch), present.size());
  }
  for (const std::string& key : present) EXPECT_EQ(group.get(key), "sold");
}

// The replica that lacks nodes passes fewer leaves at once, and must still stop at the same place.
TEST_F(VisitTest, AClaimPassesLeavesWithoutGapsAsIfItHadReadThem) {
  for (int round = 0; round < 10; round++) claim_in_both(0, kSeats - 1, 30);
  for (uint32_t gap = 20; gap < 280; gap += 13) {
    // Another key takes the place of the missing one, so that its leaf has as many rows as before.
    erase_from_both({seat(gap), seat(gap + 1)});
    group.write(seat(gap - 1) + "x", caller_write(pb::Write::PUT, "", ++serial, group.clock_ms));
    claim_in_both(0, kSeats - 1, 1);
    erase_from_both({seat(gap - 1) + "x", seat(gap)});
  }
  const Bound& bound = **std::ranges::find(
      Bound::all(), "bound: leaves in a visit of a claim or a take", &Bound::name);
  for (size_t leaves = 1; leaves < 12; leaves++) {
    bound.set(leaves);
    EXPECT_TRUE(claim({seats(0, 299)}, 1 + leaves % 3).has_next());
  }
  bound.set(bound.usual());
}

// Its range begins in a leaf of other keys, as a queue's does once its first rows have gone.
TEST_F(VisitTest, ATakeOfOneRowSeldomWritesANode) {
  constexpr uint32_t kTakes = 200;
  claim({seats(0, 99)}, 100);
  for (uint32_t first = 200; first < kSeats; first += 100) claim({seats(first, first + 99)}, 100);
  pb::Travel travel;
  travel.mutable_place()->set_key(seat(100));
  travel.set_count(1);
  const std::string value = walk::travel_value(travel, "");
  tree::MemoryNodes& nodes = static_cast<tree::MemoryNodes&>(group.nodes());
  Group replica(kFirstGroup, nodes, group->save());
  const std::string key = seat(100);
  uint32_t in_place = 0;
  for (uint64_t take = 1; take <= kTakes; take++) {
    Effect effect;
    const SessionId id{1, take, take, kStartMs};
    ASSERT_TRUE(replica.apply(
        {.key = key, .kind = pb::Write::TAKE, .value = value, .session_id = id}, kStartMs, effect));
    in_place += effect.changes.written.empty() ? 1 : 0;
    nodes.commit(effect.changes);
  }
  EXPECT_EQ(replica.rows(), 500 - kTakes);
  EXPECT_GT(in_place, kTakes / 2);
}

TEST_F(VisitTest, AnEndedHoldIsAbsentAndOnceSeenSoIsGone) {
  claim({seats(0, 3)}, 4, /*ttl_ms=*/10);
  claim({seats(4, 4)}, 1);
  group.clock_ms += 9;
  EXPECT_TRUE(claim({seats(0, 4)}, 1).has_next());
  group.clock_ms += 1;
  EXPECT_TRUE(claim({seats(3, 4)}, 1).has_claimed());

  const pb::Visit taken = on_range(pb::Write::TAKE, {"seat/", ""}, 1);
  EXPECT_EQ(tree::RowReader(taken.taken()).next().value_or(tree::Row{}).key, seat(3));
  EXPECT_EQ(group->rows(), 1U);
  EXPECT_EQ(group->earliest_expiry_ms(), tree::kNoExpiry);
}

TEST_F(VisitTest, AnEndedHoldThatDecidesWhetherASingleIsLeftIsGone) {
  claim({seats(2, 2)}, 1, /*ttl_ms=*/10);
  claim({seats(6, 6)}, 1, /*ttl_ms=*/10);
  group.clock_ms += 10;
  pb::Travel travel;
  travel.set_leave_no_single(true);
  travel.set_count(2);
  *travel.add_spans() = seats(0, 2);
  *travel.add_spans() = seats(4, 9);
  EXPECT_EQ(visit(pb::Write::CLAIM, travel).claimed().span(), 1U);
  EXPECT_EQ(group.get(seat(2)), std::nullopt);
  EXPECT_EQ(group.get(seat(6)), std::nullopt);
  EXPECT_EQ(group->rows(), 2U);
}

TEST_F(VisitTest, AClaimNotesTheLaterSpansThatAreFullHere) {
  TestGroup other{GroupId{2}};
  claim({seats(0, 99)}, 100);
  group.move({seat(300), ""}, other);
  const pb::Place next =
      claim({seats(0, 9), seats(300, 309), seats(10, 19), seats(310, 319), seats(100, 109)}, 2)
          .next();
  EXPECT_EQ(next.span(), 1U);
  EXPECT_EQ(next.passed_spans(), "\4");
}

TEST_F(VisitTest, ADeleteRangeClearsLaterBranchesAtOnceAndNeverAgain) {
  TestGroup other{GroupId{2}};
  claim({seats(0, 99)}, 100);
  const KeyRange middle{seat(20), seat(40)};
  group.move(middle, other);
  pb::Travel travel;
  *travel.mutable_place() = on_range(pb::Write::DELETE_RANGE, {"a", ""}).next();
  EXPECT_EQ(walk::keys_ahead(travel), KeyRanges{middle});
  EXPECT_EQ(group->rows(), 0U);

  claim({seats(40, 49)}, 10);
  other.move(middle, group);
  EXPECT_EQ(visit(pb::Write::DELETE_RANGE, travel).next().key(), "");
  EXPECT_EQ(group->rows(), 10U);
}

TEST_F(VisitTest, NothingIsClaimedOrErasedInASealedBranch) {
  claim({seats(0, 99)}, 100);
  ASSERT_TRUE(group.seal({seat(50), ""}, GroupId{2}));
  EXPECT_EQ(claim({seats(0, 199)}, 1).next().offset(), 50U);
  EXPECT_EQ(on_range(pb::Write::DELETE_RANGE, {"a", ""}).next().key(), seat(50));
  EXPECT_EQ(group->rows(), 50U);
}

}  // namespace
}  // namespace roamtree::group
