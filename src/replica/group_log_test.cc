#include "replica/group_log.h"

#include <gmock/gmock.h>

#include "store/simulated/simulated_disk.h"

namespace roamtree::replica {
namespace {

using ::testing::ElementsAre;

// Entries are told apart by their terms.
class ReplayTest : public ::testing::Test {
 protected:
  store::Status add(uint64_t previous_index, uint64_t previous_term,
                    const std::vector<uint64_t>& terms) {
    pb::LogRecord record = common;
    record.mutable_previous()->set_index(previous_index);
    record.mutable_previous()->set_term(previous_term);
    for (const uint64_t term : terms) {
      record.add_terms(term);
      record.add_kinds(0);
      record.add_sizes(0);
    }
    return log.add(store::LogPosition{records++}, record.SerializeAsString());
  }
  std::vector<uint64_t> terms_after(uint64_t index, uint64_t term) {
    std::vector<uint64_t> terms;
    const raft::Saved saved = log.take_after({{raft::Term{term}, raft::Index{index}}});
    for (const raft::Entry& entry : saved.entries) terms.push_back(raw(entry.term));
    return terms;
  }
  void SetUp() override {
    common.set_format(1);
    common.set_term(5);
    common.set_voted_for(7);
    common.set_established(true);
  }

  pb::LogRecord common;
  ReplayedLog log;
  uint64_t records = 0;
};

// Each record has one entry, and says that the store holds all but the last three.
TEST(RecordsBeyondHole, KeepOnlyTheEntriesThatTheStoreLacksAndAllElseThatWasSaid) {
  RecordsBeyondHole records;
  for (uint64_t index = 10; index <= 100; ++index) {
    pb::LogRecord record;
    record.set_format(1);
    record.set_server(7);
    record.set_reset(index == 20);
    if (index == 30) record.mutable_generations();
    record.set_checkpointed(index - 3);
    record.mutable_previous()->set_index(index - 1);
    record.add_terms(1);
    record.add_kinds(0);
    record.add_sizes(1);
    record.set_data("x");
    records.add(record.SerializeAsString(), {.server = PeerId{7}});
  }
  const pb::LogRecord summary = records.take().value();
  EXPECT_TRUE(summary.reset());
  EXPECT_TRUE(summary.has_generations());
  EXPECT_EQ(summary.data(), "");
  std::vector<uint64_t> kept;
  while (const auto record = records.take()) kept.push_back(record->previous().index() + 1);
  EXPECT_THAT(kept, ElementsAre(98, 99, 100));
}

TEST_F(ReplayTest, LaterEntriesReplaceAConflictingSuffix) {
  add(0, 0, {1, 1});
  add(2, 1, {2, 2, 2});
  add(3, 2, {3});
  EXPECT_THAT(terms_after(2, 1), ElementsAre(2, 3));
  EXPECT_EQ(log.locations.oldest(), store::LogPosition{1});
  EXPECT_TRUE(log.hard_state.established);
}

TEST_F(ReplayTest, MayBeginAfterWhatALaterRecordReplaces) {
  add(6, 2, {2});
  add(4, 1, {3, 3});
  EXPECT_THAT(terms_after(4, 1), ElementsAre(3, 3));
}

TEST_F(ReplayTest, EntriesAfterASnapshotSurviveTheOlderOnesUnderIt) {
  add(0, 0, {1, 2, 2, 2});
  add(3, 3, {4});
  EXPECT_THAT(terms_after(3, 3), ElementsAre(4));
}

TEST_F(ReplayTest, EntriesThatCarryOnFromAnotherHistoryAreDropped) {
  add(3, 2, {4});
  EXPECT_THAT(terms_after(3, 3), ElementsAre());
  EXPECT_EQ(log.locations.oldest(), std::nullopt);
}

TEST_F(ReplayTest, ACheckpointAheadOfTheLogRaisesTheTermAndIsNoDamage) {
  add(0, 0, {1, 5});
  EXPECT_THAT(terms_after(9, 6), ElementsAre());
  EXPECT_EQ(log.hard_state, (raft::HardState{raft::Term{6}, kNobody, true}));
  EXPECT_TRUE(log.hard_state.established);
}

TEST_F(ReplayTest, AnOldStoreIsNoticedEvenIfTheGroupWasIdle) {
  common.set_checkpointed(9);
  add(0, 0, {});
  EXPECT_THAT(terms_after(4, 1), ElementsAre());
  EXPECT_EQ(log.hard_state, (raft::HardState{raft::Term{5}, PeerId{7}, false}));
}

TEST_F(ReplayTest, RefusesMalformedRecordsAndNewerFormats) {
  EXPECT_EQ(log.add({}, "nonsense").code, store::Status::kDamaged);
  common.add_sizes(1);
  EXPECT_EQ(add(0, 0, {1}).code, store::Status::kDamaged);
  common.set_format(3);
  EXPECT_EQ(add(0, 0, {1}).code, store::Status::kFatal);
}

TEST(GroupLog, KeepsTheLastRecordThatStatesTheGenerations) {
  Random random(1);
  store::Drive drive;
  store::TaskQueue tasks;
  store::SimulatedDisk disk(drive, tasks.scheduler(), random);
  store::Log shared(disk, {}, [](const store::Status&) {});
  ASSERT_TRUE(shared.recover([](auto...) {}).ok());
  const LogOwner owner;
  GroupLog log(shared, owner, kFirstGroup, {});
  const raft::Raft raft({.self = PeerId{1}}, {}, random, Instant{});
  const auto write = [&](std::optional<raft::HardState> hard_state) {
    const store::LogPosition position = shared.end();
    log.write({.hard_state = std::move(hard_state)}, raft);
    shared.flush();
    tasks.drain();
    return position;
  };
  raft::HardState fenced;
  fenced.generations.raise(PeerId{2}, raft::Generation{7});

  const store::LogPosition stated = write(fenced);
  write(std::nullopt);
  log.checkpointed(raft::Index{0});
  EXPECT_EQ(log.pin(), stated);
  const store::LogPosition restated = write(std::nullopt);
  write(std::nullopt);
  EXPECT_EQ(log.pin(), restated);

  ReplayedLog replayed;
  store::Log reopened(disk, {}, [](const store::Status&) {});
  reopened.recover([&](GroupId, store::LogPosition at, std::string_view record) {
    if (at >= restated) replayed.add(at, record);
  });
  EXPECT_EQ(replayed.hard_state, fenced);
}

}  // namespace
}  // namespace roamtree::replica
