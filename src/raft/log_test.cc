#include "raft/log.h"

#include <gtest/gtest.h>

namespace roamtree::raft {
namespace {

std::vector<Entry> of_terms(std::initializer_list<uint64_t> terms) {
  std::vector<Entry> entries;
  for (uint64_t term : terms) entries.push_back({Term{term}});
  return entries;
}

LogPosition at(uint64_t term, uint64_t index) { return {Term{term}, Index{index}}; }

Write fill_write(Log& log, uint64_t id) {
  Write write{.id = WriteId{id}};
  log.fill_write(write);
  return write;
}

TEST(Log, KeepsStoredEntriesThatContinueTheSnapshot) {
  Log log({at(2, 5)}, Index{4}, of_terms({2, 2, 3}));
  EXPECT_EQ(log.last(), at(3, 6));
  EXPECT_FALSE(log.has_unwritten());
}

TEST(Log, DiscardsStoredEntriesThatDoNot) {
  for (uint64_t first_index : {1, 4, 7}) {
    Log log({at(2, 5)}, Index{first_index}, of_terms({1, 1, 3}));
    EXPECT_EQ(log.last(), at(2, 5));
    EXPECT_TRUE(fill_write(log, 1).reset);
  }
}

TEST(Log, ASyncOfReplacedEntriesSaysNothingOfTheirReplacements) {
  Log log({}, Index{1}, of_terms({1}));
  for (Entry& entry : of_terms({1, 1})) log.append(entry);
  fill_write(log, 1);
  log.truncate_from(Index{3});
  log.append({Term{2}});
  EXPECT_EQ(fill_write(log, 2).first, Index{3});

  log.on_synced(WriteId{1});
  EXPECT_EQ(log.synced(), Index{2});
  log.on_synced(WriteId{2});
  EXPECT_EQ(log.synced(), Index{3});
}

TEST(Log, ReplacingAMembershipBringsBackTheOneBefore) {
  const Membership before{.voters = {PeerId{1}}};
  const Membership after{.voters = {PeerId{1}}, .learners = {PeerId{2}}};
  Log log({at(1, 1), before}, Index{2}, {});
  log.append({Term{1}, EntryKind::kMembership, to_proto(after).SerializeAsString()});
  EXPECT_EQ(log.membership(), after);
  EXPECT_EQ(log.snapshot_info(Index{1}).membership, before);
  log.truncate_from(Index{2});
  EXPECT_EQ(log.membership(), before);
}

TEST(Log, ASnapshotKeepsTheEntriesAfterItOnlyIfTheyFollowFromIt) {
  Log log({}, Index{1}, of_terms({1, 1, 2, 2}));
  log.install({at(1, 2)});
  EXPECT_EQ(log.last(), at(2, 4));
  EXPECT_FALSE(log.has_unwritten());

  log.install({at(3, 3)});
  EXPECT_EQ(log.last(), at(3, 3));
  EXPECT_TRUE(fill_write(log, 1).reset);
}

TEST(Log, SkipsWholeTermsInSearchOfAMatch) {
  const Log log({at(2, 2)}, Index{3}, of_terms({2, 5, 5, 5, 7}));
  EXPECT_EQ(log.last_possible_match(at(4, 6)), at(2, 3));
  EXPECT_EQ(log.last_possible_match(at(9, 5)), at(5, 5));
  EXPECT_EQ(log.last_possible_match(at(9, 99)), at(7, 7));
  EXPECT_EQ(log.last_possible_match(at(1, 6)), std::nullopt);
  EXPECT_EQ(log.last_possible_match(at(2, 1)), std::nullopt);
}

}  // namespace
}  // namespace roamtree::raft
