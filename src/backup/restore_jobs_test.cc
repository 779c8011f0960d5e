// What single commands are told. How they meet is the job of tools/model/restores.h.
#include "backup/restore_jobs.h"

#include <gtest/gtest.h>

#include "group/restore_record.h"

namespace roamtree::backup {
namespace {

using enum RestoreWish::Mode;
using Purpose = RestoreWish::Purpose;
using Verdict = RestorePlan::Verdict;

RestoreWish of_folder(RestoreWish::Mode mode, uint64_t latest, const KeyRange& keys = {},
                      Purpose purpose = Purpose::kOnce) {
  RestoreWish wish{
      .mode = mode, .purpose = purpose, .is_folder = true, .has_bounds = keys != KeyRange{}};
  wish.job.set_cluster(1);
  wish.job.set_series(2);
  wish.job.set_next_number(latest);
  wish.job.set_time_ms(1000 * latest);
  wish.job.set_low(keys.low);
  wish.job.set_high(keys.high);
  return wish;
}

class RestoreJobs : public testing::Test {
 protected:
  RestorePlan claim(RestoreWish wish, RestoreFacts facts = {}) {
    facts.now_ms = now_ms;
    wish.fence_at_start = record.last_fence();
    RestorePlan plan = plan_restore(record, wish, facts, /*random=*/0);
    record = plan.record;
    return plan;
  }
  void run(const RestoreWish& wish, const RestoreFacts& facts = {}) {
    const uint64_t fence = claim(wish, facts).job.fence();
    record = with_job_ended(record, fence, now_ms);
  }
  static RestoreWish replacement_of(size_t event) {
    const std::string name = "e" + std::to_string(10'000 + event);
    return of_folder(kReplace, 1, {name + "/", name + "0"});
  }

  pb::RestoreRecord record;
  uint64_t now_ms = 1'000'000;
};

TEST_F(RestoreJobs, ARepeatKeepsItsInstantButNoOtherRestoreTakesThat) {
  const RestorePlan first = claim(of_folder(kOnlyAbsent, 1, {"a", "m"}));
  const RestorePlan repeat = claim(of_folder(kOnlyAbsent, 2, {"a", "m"}));
  EXPECT_EQ(repeat.job.next_number(), 1);
  EXPECT_EQ(repeat.job.id(), first.job.id());
  EXPECT_EQ(job_of(record, first.job.fence()), nullptr);

  RestoreWish newer_file = of_folder(kOnlyAbsent, 2, {"a", "m"});
  newer_file.is_folder = false;
  EXPECT_EQ(claim(newer_file).verdict, Verdict::kUnfinished);
  EXPECT_EQ(claim(of_folder(kOnlyAbsent, 2)).verdict, Verdict::kUnfinished);
  const RestorePlan afresh = claim(of_folder(kOnlyAbsent, 2), {.is_empty = true});
  EXPECT_EQ(afresh.job.next_number(), 2);
  EXPECT_TRUE(afresh.needs_empty_range);
}

TEST_F(RestoreJobs, ARepeatOfOneThatHadStoredAllOnlyEndsIt) {
  pb::RestoreJob job = claim(of_folder(kIntoEmpty, 1), {.is_empty = true}).job;
  job.set_phase(pb::RestoreJob::ENDING);
  record = with_job(record, job.fence(), job);
  const RestorePlan repeat = claim(of_folder(kIntoEmpty, 2));
  EXPECT_EQ(repeat.verdict, Verdict::kEnd);
  record = with_job_ended(record, repeat.job.fence(), now_ms);
  EXPECT_EQ(claim(of_folder(kIntoEmpty, 1)).verdict, Verdict::kHoldsKeys);
}

TEST_F(RestoreJobs, AJobThatGivesUpLeavesTheOneThatItSupersededUnfinished) {
  const RestorePlan first = claim(of_folder(kIntoEmpty, 1), {.is_empty = true});
  const RestorePlan second = claim(of_folder(kIntoEmpty, 1), {.is_empty = true});
  record = with_job_given_up(record, second.job.fence(), second, now_ms);
  const RestorePlan repeat = claim(of_folder(kIntoEmpty, 2));
  EXPECT_EQ(repeat.verdict, Verdict::kResume);
  EXPECT_EQ(repeat.job.id(), first.job.id());
  EXPECT_EQ(keys_finished_for(repeat.job, record), KeyRanges{});
}

TEST_F(RestoreJobs, ARepeatSkipsOnlyThoseOfItsKeysThatWereReplacedOrGivenItsInstant) {
  const RestoreWish whole = of_folder(kOnlyAbsent, 1, {"a", "x"});
  const uint64_t id = claim(whole).job.id();
  run(of_folder(kIntoEmpty, 1, {"a", "b"}));
  run(of_folder(kReplace, 2, {"w", "z"}));
  RestoreWish refill = of_folder(kOnlyAbsent, 2, {"m", "n"});
  refill.job.set_at_ms(2000);
  run(refill);
  const RestorePlan repeat = claim(whole);
  EXPECT_EQ(repeat.job.id(), id);
  EXPECT_EQ(keys_finished_for(repeat.job, record), (KeyRanges{{"a", "b"}, {"w", "x"}}));
}

TEST_F(RestoreJobs, ARepeatTakesNoKeyFromAnotherOpenJob) {
  const KeyRange event{"m", "n"};
  for (const auto mode : {kIntoEmpty, kOnlyAbsent}) {
    for (const auto others_mode : {kOnlyAbsent, kReplace}) {
      for (const auto phase : {pb::RestoreJob::RESTORING, pb::RestoreJob::ENDING}) {
        for (const bool was_restored : {false, true}) {
          record.Clear();
          RestoreWish whole = of_folder(mode, 1);
          whole.is_folder = false;
          claim(whole, {.is_empty = true});
          if (was_restored) run(of_folder(kOnlyAbsent, 1, event), {.is_empty = true});
          pb::RestoreJob other = claim(of_folder(others_mode, 1, event), {.is_empty = true}).job;
          other.set_phase(phase);
          record = with_job(record, other.fence(), other);
          const RestorePlan refused = claim(whole);
          EXPECT_EQ(refused.verdict, Verdict::kUnfinished);
          EXPECT_EQ(refused.job.id(), other.id());
          run(of_folder(others_mode, 1, event));
          EXPECT_EQ(claim(whole).verdict, Verdict::kResume);
        }
      }
    }
  }
}

TEST_F(RestoreJobs, ARefillFromTheSameBackupDoesNotEndAReplacement) {
  RestoreWish file = of_folder(kReplace, 1);
  file.is_folder = false;
  claim(file);
  file.mode = kOnlyAbsent;
  EXPECT_EQ(claim(file).verdict, Verdict::kUnfinished);
}

TEST_F(RestoreJobs, ATakeoverIsRememberedThroughAnyNumberOfLaterRestores) {
  run(of_folder(kReplace, 1, {"m", ""}));
  RestoreWish other = of_folder(kReplace, 1, {"a", "b"});
  other.job.set_cluster(7);
  for (size_t count = 0; count < kMostExactJobs + 36; count++, now_ms += 1000) run(other);
  EXPECT_EQ(record.ended_size(), kMostExactJobs + 1);
  EXPECT_EQ(claim(of_folder(kReplace, 1, {"x", ""}, Purpose::kFeed)).verdict, Verdict::kMayBeLive);
}

TEST_F(RestoreJobs, ASlowOneIsRefusedForOtherKeysOnlyBeyondTheLimitAndIsToldSo) {
  RestoreWish slow = replacement_of(1);
  const auto verdict = [&] { return plan_restore(record, slow, {.now_ms = now_ms}, 0).verdict; };
  for (size_t count = 0; count < kMostExactJobs; count++, now_ms += 1000)
    run(replacement_of(2 * count));
  EXPECT_EQ(verdict(), Verdict::kBegin);
  for (const size_t event : {5000, 5001}) run(replacement_of(event));
  EXPECT_EQ(verdict(), Verdict::kTooManyMeanwhile);
  slow = replacement_of(4);
  EXPECT_EQ(verdict(), Verdict::kBegunMeanwhile);
}

TEST_F(RestoreJobs, BeyondTheLimitOnlyARepeatRunsUntilTenMinutesHavePassed) {
  claim(replacement_of(0));
  for (size_t event = 1; event < kMostExactJobs; event++) run(replacement_of(event));
  EXPECT_EQ(record.ended_size(), kMostExactJobs - 1);
  now_ms += 599'999;
  EXPECT_EQ(claim(replacement_of(5000)).verdict, Verdict::kTooManyRecent);
  EXPECT_EQ(claim(replacement_of(0)).verdict, Verdict::kBegin);
  now_ms++;
  EXPECT_EQ(claim(replacement_of(5000)).verdict, Verdict::kBegin);
}

TEST_F(RestoreJobs, ARepeatLeavesOutReplacedKeysAfterAnyNumberOfOtherRestores) {
  const RestoreWish whole = of_folder(kOnlyAbsent, 1, {"m", "x"});
  claim(whole);
  run(of_folder(kReplace, 2, {"m", "n"}));
  for (size_t event = 0; event < kMostExactJobs + 10; event++, now_ms += 1000)
    run(replacement_of(event));
  EXPECT_EQ(record.ended_size(), kMostExactJobs + 1);
  const RestorePlan repeat = claim(whole);
  EXPECT_EQ(keys_finished_for(repeat.job, record), (KeyRanges{{"m", "n"}}));
}

TEST_F(RestoreJobs, AClusterThatHasRestoredOnlyItsOwnBackupsMayBecomeAStandby) {
  RestoreWish own = of_folder(kReplace, 1);
  own.job.set_cluster(7);
  run(own);
  EXPECT_EQ(claim(of_folder(kReplace, 1, {}, Purpose::kFeed)).verdict, Verdict::kBegin);
}

TEST_F(RestoreJobs, AStandbyOfLevel6IsCarriedOnUnlessItWasRecordedAfterATakeover) {
  pb::MarkRecord saved;
  *saved.mutable_standby() = group::as_of_level_6(of_folder(kIntoEmpty, 5).job);
  saved.mutable_standby()->set_number(4);
  saved.mutable_standby()->set_fence(100);
  const RestoreWish feeder = of_folder(kReplace, 6, {}, Purpose::kFeed);
  record = group::restores_in(saved);
  EXPECT_EQ(claim(feeder, {.feeders_fence = 101}).verdict, Verdict::kMayBeLive);
  EXPECT_TRUE(record.jobs().empty());

  record = group::restores_in(saved);
  const RestorePlan plan = claim(feeder, {.feeders_fence = 100});
  EXPECT_EQ(plan.verdict, Verdict::kFeed);
  EXPECT_EQ(plan.job.next_number(), 5);
  // An older program then finds no standby, and can record none.
  group::set_restores(record, saved);
  EXPECT_FALSE(saved.has_standby());
  EXPECT_FALSE(group::applies(pb::StandbyChange(), saved));
}

}  // namespace
}  // namespace roamtree::backup
