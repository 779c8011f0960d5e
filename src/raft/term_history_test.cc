#include "raft/term_history.h"

#include "base/serialize.h"
#include "raft/entries.h"
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

// A founding entry, and a second term that `leader` has opened and written to.
Log log_led_by(const std::string& leader) {
  Log log({}, Index{1}, {});
  log.append({Term{1}, EntryKind::kMembership, serialize(to_proto(Membership{.voters = {A, B}}))});
  log.append({Term{2}, EntryKind::kNoOp, leader});
  log.append({Term{2}, EntryKind::kCommand, "sold by " + leader});
  return log;
}

Merged send_after(Index previous, const Log& from, Log& to) {
  pb::RaftMessage::Entries entries;
  pack(from, previous, from.last_index(), entries);
  return merge(entries, from.last().term, to);
}

TEST(TermHistory, AnotherLeadersEntriesOfTheSameTermAreReplacedUnlessCommitted) {
  const Log leaders = log_led_by("second");
  Log log = log_led_by("first");
  const Merged rejection = send_after(Index{3}, leaders, log);
  ASSERT_EQ(rejection.outcome, Merged::kMismatch);
  EXPECT_EQ(send_after(rejection.position.index, leaders, log).outcome, Merged::kMatches);
  EXPECT_EQ(log.at(Index{3}).data, "sold by second");

  log = log_led_by("first");
  log.commit_through(Index{2});
  EXPECT_EQ(send_after(Index{1}, leaders, log).outcome, Merged::kMismatch);
  EXPECT_EQ(log.at(Index{3}).data, "sold by first");
  EXPECT_TRUE(leaders.lacks(log.known_committed()));
}

TEST(TermHistory, NoEntriesFollowASnapshotOfAnotherHistory) {
  Log other = log_led_by("second");
  other.commit_through(Index{2});
  const SnapshotInfo snapshot = other.snapshot_info(Index{2});

  Log log = log_led_by("first");
  const Log restarted(snapshot, Index{3}, {log.at(Index{3})}, log.id_of(Index{3}));
  EXPECT_EQ(restarted.last_index(), Index{2});
  log.install(snapshot);
  EXPECT_EQ(log.last_index(), Index{2});
}

TEST(TermHistory, AnOlderProgramsCheckpointContradictsNothingInItsTerm) {
  Log log = log_led_by("first");
  log.commit_through(Index{2});
  SnapshotInfo snapshot = log.snapshot_info(Index{2});
  snapshot.terms = {};
  Log upgraded(snapshot, Index{3}, {});
  EXPECT_FALSE(log.lacks(upgraded.known_committed()));
  EXPECT_EQ(send_after(Index{2}, log, upgraded).outcome, Merged::kMatches);
  EXPECT_FALSE(upgraded.lacks(log.id_of(Index{3})));
}

TEST(TermHistory, ACheckpointRemembersTheLatestTerms) {
  constexpr uint64_t kTerms = kMaxRememberedTerms + 10;
  TermHistory all;
  for (uint64_t i = 1; i <= kTerms; i++) all.append(Index{i}, {Term{i}, EntryKind::kNoOp, "own"});
  const TermHistory kept = from_proto(to_proto(all.through({Term{kTerms}, Index{kTerms}})));
  EXPECT_EQ(kept.at(Index{10}), std::nullopt);
  EXPECT_EQ(kept.at(Index{11}), all.at(Index{11}));
  EXPECT_FALSE(kept.contradicts(*all.at(Index{10})));
  EXPECT_TRUE(kept.contradicts({{Term{11}, Index{11}}, TermId{2}}));
  EXPECT_TRUE(kept.contradicts({{Term{11}, Index{12}}}));
}

}  // namespace
}  // namespace roamtree::raft::testing
