// Salvages in which the only copy of a leaf is in a checkpoint that has lost its record.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/known_issue.h"
#include "base/uuid.h"
#include "sim/damage_story.h"

namespace roamtree::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

// The second server loses its record, and the others the leaf of "k100". Returns its fences.
KeyRange damage(DamagedSite& site) {
  site.cluster.wait(2s);
  site.kill_all();
  site.servers[1].drive.stores[kFirstGroup].rotten = kNoNode;
  DamagedSite::rot(site.servers[0], "k100");
  KeyRange fences = DamagedSite::rot(site.servers[2], "k100");
  site.start_all();
  return fences;
}

void stop_checkpoints_of(DamagedSite& site, std::initializer_list<size_t> servers) {
  site.kill_all();
  for (const size_t each : servers) site.servers[each].settings.replica.checkpoint_age = 1h;
  site.start_all();
}

void expect_exact_rescue(DamagedSite& site) {
  EXPECT_THAT(site.rescue(/*accept_data_loss=*/false).message, Not(HasSubstr("would lose")));
  const admin::AdminResult result = site.rescue();
  ASSERT_EQ(result.outcome, Outcome::kDone) << result.message;
  for (const char* mark : {"LOST", "STALE", "DOUBTFUL"}) {
    EXPECT_THAT(result.message, Not(HasSubstr(mark)));
  }
  site.expect_to_last();
}

void expect_stale_rows(DamagedSite& site, const KeyRange& fences) {
  EXPECT_THAT(site.rescue(/*accept_data_loss=*/false).message, Not(HasSubstr("would lose")));
  const admin::AdminResult result = site.rescue();
  ASSERT_EQ(result.outcome, Outcome::kDone) << result.message;
  EXPECT_THAT(result.message, Not(HasSubstr("LOST")));
  EXPECT_THAT(result.message, HasSubstr("STALE: the " + in_words(fences)));
}

TEST(UnrecordedLeaves, MendACheckpointOfTheSameAge) {
  DamagedSite site;
  site.stop_checkpoints();
  ASSERT_TRUE(site.alice.erase("k100").ok());
  site.rows.erase("k100");
  ASSERT_EQ(site.alice.insert("k101", "refused").outcome, Outcome::kNo);
  damage(site);
  expect_exact_rescue(site);
}

TEST(UnrecordedLeaves, MendAnEarlierCheckpointIfTheyHaveNotChanged) {
  DamagedSite site;
  stop_checkpoints_of(site, {0, 2});
  site.put("k010", "new");
  damage(site);
  expect_exact_rescue(site);
}

// A replay on the later leaf would add twice.
TEST(UnrecordedLeaves, AreNotReplayedOnIfTheyHaveChanged) {
  DamagedSite site;
  site.put("k100", "1");
  site.cluster.wait(2s);
  stop_checkpoints_of(site, {0, 2});
  std::optional<Result> added;
  site.alice.host().post([&] {
    site.alice.engine().atomic({AtomicStep::add("k100", 1)}, {},
                               [&](Result done) { added = std::move(done); });
  });
  ASSERT_TRUE(site.cluster.wait_for(added) && added->ok());
  site.rows["k100"] = "2";
  expect_stale_rows(site, damage(site));
  site.expect_to_last();
}

// The copy's log has the write, but no state to apply it to.
TEST(UnrecordedLeaves, KnownIssueThoseOfAnEarlierCheckpointAreBroughtUpToDate) {
  DamagedSite site;
  stop_checkpoints_of(site, {1});
  site.put("k100", "new");
  expect_stale_rows(site, damage(site));
  ASSERT_TRUE(site.alice.get("k100").ok());
  EXPECT_KNOWN_ISSUE("F55", site.alice.get("k100").value == "new");
}

TEST(UnrecordedLeaves, ALastCopyWithNoRecordKeepsItsRows) {
  DamagedSite site;
  site.kill_all();
  site.servers[0].drive.stores[kFirstGroup].rotten = kNoNode;
  site.start_the_last();
  const admin::AdminResult result = site.rescue();
  ASSERT_EQ(result.outcome, Outcome::kDone) << result.message;
  EXPECT_THAT(result.message, HasSubstr("STALE"));
  EXPECT_THAT(result.message, Not(HasSubstr("LOST")));
  site.expect_to_last();
}

TEST(UnrecordedLeaves, OfTheLatestCheckpointAreUsedIfNoCopyHasARecord) {
  DamagedSite site;
  stop_checkpoints_of(site, {0, 2});
  site.put("k100", "new");
  site.cluster.wait(2s);
  site.kill_all();
  for (SimulatedServer& server : site.servers) server.drive.stores[kFirstGroup].rotten = kNoNode;
  site.start_all();
  const admin::AdminResult result = site.rescue();
  ASSERT_EQ(result.outcome, Outcome::kDone) << result.message;
  EXPECT_THAT(result.message, HasSubstr("STALE"));
  site.expect_every_row();
}

void lose_every_record(DamagedSite& site, GroupId group = kFirstGroup) {
  site.cluster.wait(2s);
  site.kill_all();
  for (SimulatedServer& server : site.servers) server.drive.stores[group].rotten = kNoNode;
  site.start_all();
}

WriteOptions with_id_dated_ahead(DamagedSite& site) {
  RequestId id = site.cluster.new_request_id();
  set_uuid_time_ms(id.bytes, uuid_time_ms(id.bytes) + kMostFutureMs - 10'000);
  return {.request_id = id};
}

void expect_unknown_retry(DamagedSite& site, const WriteOptions& options) {
  const admin::AdminResult result = site.rescue();
  ASSERT_EQ(result.outcome, Outcome::kDone) << result.message;
  EXPECT_EQ(site.alice.get("k100").value, "once");
  site.put("k100", "later");
  EXPECT_EQ(site.alice.put("k100", "once", options).outcome, Outcome::kUnknown);
  EXPECT_EQ(site.alice.get("k100").value, "later");
  site.cluster.wait(std::chrono::milliseconds{kMostFutureMs});
  EXPECT_TRUE(site.alice.put("k100", "new", {.request_id = site.cluster.new_request_id()}).ok());
}

TEST(UnrecordedLeaves, ARetryDatedAheadDoesNotRunAgainAfterARefill) {
  DamagedSite site;
  const WriteOptions options = with_id_dated_ahead(site);
  ASSERT_TRUE(site.alice.put("k100", "once", options).ok());
  lose_every_record(site);
  expect_unknown_retry(site, options);
}

// The revived copy has never heard of the write, and takes its row from the later leaves.
void leave_a_write_only_in_later_leaves(DamagedSite& site, const WriteOptions& options) {
  site.servers[0].kill();
  ASSERT_TRUE(site.alice.put("k100", "once", options).ok());
  site.cluster.wait(2s);
  site.kill_all();
  DamagedSite::rot(site.servers[0], "k100");
  site.servers[1].drive.stores[kFirstGroup].rotten = kNoNode;
  site.lost = {site.servers[2].address()};
  site.servers[0].start();
  site.servers[1].start();
}

TEST(UnrecordedLeaves, ARetryDatedAheadDoesNotRunAgainAfterAFill) {
  DamagedSite site;
  const WriteOptions options = with_id_dated_ahead(site);
  ASSERT_NO_FATAL_FAILURE(leave_a_write_only_in_later_leaves(site, options));
  expect_unknown_retry(site, options);
}

// The next run finds the rows filled in, or the group revived, and cannot see where they came from.
TEST(UnrecordedLeaves, NorIfTheRescueIsCutShortAfterTheFill) {
  for (const bool is_revived : {false, true}) {
    SCOPED_TRACE(is_revived);
    DamagedSite site;
    const WriteOptions options = with_id_dated_ahead(site);
    ASSERT_NO_FATAL_FAILURE(leave_a_write_only_in_later_leaves(site, options));
    Trap& next_step = site.cluster.intercept([&](const Message& one) {
      return is_revived ? one.control().rescue().has_settle()
                        : one.control().salvage_request().has_install();
    });
    ASSERT_EQ(site.rescue().outcome, Outcome::kUnknown);
    next_step.disarm();
    expect_unknown_retry(site, options);
  }
}

// The library dates its ID past the refill's bar, and so past that of the second rescue.
TEST(UnrecordedLeaves, ARetryWithTheLibrarysIdDoesNotRunAfterASecondRescue) {
  DamagedSite site;
  lose_every_record(site);
  ASSERT_EQ(site.rescue().outcome, Outcome::kDone);
  site.expect_every_row();
  site.cluster.wait(2s);
  site.servers[0].kill();
  site.cluster.wait(5s);
  site.put("k100", "before");
  Trap& answers = site.cluster.intercept(
      [](const Message& one) { return one.is_reply() && one.reply().status() == pb::Reply::DONE; });
  std::optional<Result> first;
  site.alice.host().post([&] {
    site.alice.engine().put("k100", "once", {.timeout = 2s, .make_request_id = true},
                            [&](Result result) { first = std::move(result); });
  });
  ASSERT_TRUE(site.cluster.wait_for(first));
  answers.disarm();
  ASSERT_EQ(first->outcome, Outcome::kUnknown);
  ASSERT_TRUE(first->request_id);
  ASSERT_EQ(site.alice.get("k100").value, "once");

  site.kill_all();
  site.start_the_last();
  ASSERT_EQ(site.rescue().outcome, Outcome::kDone);
  site.put("k100", "later");
  const Result retry = site.alice.put("k100", "once", {.request_id = first->request_id});
  EXPECT_EQ(retry.outcome, Outcome::kUnknown);
  EXPECT_EQ(site.alice.get("k100").value, "later");
}

// Only the dates of a backup and of its restore are carried over here, and no rows.
TEST(UnrecordedLeaves, KnownIssueTheBarOfARefillDoesNotSpreadThroughABackup) {
  std::optional<Result> dates;
  {
    DamagedSite site;
    ASSERT_EQ(site.cluster.move({"k190", ""}, site.cluster.data_groups().at(1)), "");
    lose_every_record(site);
    ASSERT_EQ(site.rescue().outcome, Outcome::kDone);
    site.expect_every_row();
    ASSERT_TRUE(site.alice.put("k195", "new", {.request_id = site.cluster.new_request_id()}).ok());
    site.alice.host().post([&] {
      site.alice.engine().find_used_dates({}, [&](Result result) { dates = std::move(result); });
    });
    ASSERT_TRUE(site.cluster.wait_for(dates) && dates->ok());
  }
  Site restored(2);
  restored.cluster.wait(2min);
  std::optional<Result> barred;
  restored.alice.host().post([&] {
    restored.alice.engine().bar_dates(dates->value.value_or(""),
                                      [&](Result result) { barred = std::move(result); });
  });
  ASSERT_TRUE(restored.cluster.wait_for(barred) && barred->ok());
  ASSERT_TRUE(restored.alice.put("k195", "no ID").ok());
  const WriteOptions options{.request_id = restored.cluster.new_request_id()};
  EXPECT_KNOWN_ISSUE("F55", restored.alice.put("k195", "new ID", options).ok());
}

TEST(UnrecordedLeaves, AreSoughtThoughTheGroupIsSlowToReachTheFeatureLevel) {
  DamagedSite site;
  lose_every_record(site);
  for (SimulatedServer& server : site.servers) {
    server.set_disk_behaviour({.min_latency = 50ms, .max_latency = 50ms});
  }
  const admin::AdminResult result = site.rescue();
  ASSERT_EQ(result.outcome, Outcome::kDone) << result.message;
  EXPECT_THAT(result.message, Not(HasSubstr("LOST")));
  site.expect_every_row();
}

TEST(UnrecordedLeaves, OfAStoreWithNoLogAreNotUsed) {
  store::Drive::Store foreign;
  {
    DamagedSite other(2);
    other.fill(200, "foreign");
    foreign = other.servers[0].drive.stores[kFirstGroup];
    foreign.rotten = kNoNode;
  }
  DamagedSite site;
  site.servers[0].drive.orphans.emplace(kFirstGroup, store::Drive::Quarantined{.store = foreign});
  lose_every_record(site);
  ASSERT_EQ(site.rescue().outcome, Outcome::kDone);
  site.expect_every_row();
}

// It revives only a group with no keys. Another keeps some, and so shows the era of its settlement.
void rescue_another_group(DamagedSite& site) {
  const std::vector<GroupId> groups = site.cluster.data_groups();
  ASSERT_EQ(site.cluster.move({"k190", ""}, groups.at(1)), "");
  lose_every_record(site, groups.at(2));
  ASSERT_EQ(site.rescue().outcome, Outcome::kDone);
  ASSERT_EQ(site.cluster.wait_until_healthy(), "");
  site.put("k100", "new");
}

TEST(UnrecordedLeaves, AreUsedAfterARescueOfAnotherGroup) {
  DamagedSite site;
  ASSERT_NO_FATAL_FAILURE(rescue_another_group(site));
  lose_every_record(site);
  const admin::AdminResult result = site.rescue();
  ASSERT_EQ(result.outcome, Outcome::kDone) << result.message;
  EXPECT_THAT(result.message, Not(HasSubstr("LOST")));
  site.expect_to_last();
}

// Which copies the rescue found in quarantine is known only in the servers' memory.
TEST(UnrecordedLeaves, KnownIssueAreUsedAfterARescueOfAnotherGroupAndARestart) {
  DamagedSite site;
  ASSERT_NO_FATAL_FAILURE(rescue_another_group(site));
  lose_every_record(site);
  Trap& search = site.cluster.intercept(
      [](const Message& one) { return one.control().salvage_request().has_read_orphans(); });
  ASSERT_EQ(site.rescue().outcome, Outcome::kUnknown);
  search.disarm();
  site.kill_all();
  site.start_all();
  ASSERT_EQ(site.rescue().outcome, Outcome::kDone);
  EXPECT_KNOWN_ISSUE("F55", site.alice.get("k100").ok());
}

}  // namespace
}  // namespace roamtree::sim
