#include "backup/restore_jobs.h"

#include <algorithm>
#include <vector>

#include "base/fence.h"

namespace roamtree::backup {
namespace {

using Job = pb::RestoreJob;
using Mode = RestoreWish::Mode;
using Purpose = RestoreWish::Purpose;
using Verdict = RestorePlan::Verdict;

// This allows for one backup that is restored in many parts at once.
constexpr int kMostOpenJobs = 64;
// As long as groups keep request IDs.
constexpr uint64_t kRecentMs = 600'000;

struct Judgement {
  Verdict verdict;
  const Job* job = nullptr;
};

const Job* find_in(const auto& jobs, const auto& matches) {
  const auto found = std::find_if(jobs.begin(), jobs.end(), matches);
  return found == jobs.end() ? nullptr : &*found;
}

bool overlap(const Job& one, const Job& other) { return keys_of(one).overlaps(keys_of(other)); }

KeyRange first_keys_of(const Job& job) { return {job.first_low(), job.first_high()}; }

// What is left of a job that loses some keys belongs to no process.
void take_keys(const KeyRange& keys, pb::RestoreRecord& record) {
  google::protobuf::RepeatedPtrField<Job> jobs;
  jobs.Swap(record.mutable_jobs());
  for (const Job& job : jobs) {
    for (const KeyRange& left : difference_of({keys_of(job)}, {keys})) {
      Job& part = *record.add_jobs() = job;
      part.set_low(left.low);
      part.set_high(left.high);
      if (left != keys_of(job)) part.clear_fence();
    }
  }
}

Judgement judge_feeder(const pb::RestoreRecord& record, const Job& wanted,
                       const RestoreFacts& facts) {
  if (const Job* standby = exclusive_job_in(record)) {
    if (standby->phase() != Job::FOLLOWING) return {Verdict::kMayBeLive};
    if (standby->series() != wanted.series()) return {Verdict::kStandbyOfOtherFolder, standby};
    if (keys_of(*standby) != keys_of(wanted)) return {Verdict::kStandbyOfOtherKeys, standby};
    return {Verdict::kFeed, standby};
  }
  const auto may_be_takeover = [&](const Job& job) {
    return job.is_exclusive() ||
           (overlap(job, wanted) && (job.cluster() == 0 || job.cluster() == wanted.cluster()));
  };
  const bool is_rescued = facts.era != Era{} || record.last_fence() >= least_fence_in(Era{1});
  const bool may_be_live =
      is_rescued || facts.feeders_fence != 0 ||
      find_in(record.ended(), may_be_takeover) != nullptr ||
      find_in(record.jobs(), [&](const Job& job) { return overlap(job, wanted); }) != nullptr;
  return {may_be_live ? Verdict::kMayBeLive : Verdict::kBegin};
}

// A standby ends as a whole, or its other keys could be left between two instants.
Judgement judge_over_standby(const RestoreWish& wish, const Job& standby) {
  if (wish.mode == Mode::kReplace &&
      difference_of({keys_of(standby)}, {keys_of(wish.job)}).empty()) {
    return {Verdict::kBegin, &standby};
  }
  if (standby.phase() == Job::RESTORING) return {Verdict::kUnfinished, &standby};
  if (!asks_to_take_over(wish, standby)) return {Verdict::kIsStandby, &standby};
  if (wish.has_bounds && keys_of(wish.job) != keys_of(standby)) {
    return {Verdict::kStandbyOfOtherKeys, &standby};
  }
  return {standby.phase() == Job::ENDING ? Verdict::kEnd : Verdict::kTakeOver, &standby};
}

bool have_one_instant(const Job& one, const Job& other) {
  return one.series() == other.series() && one.next_number() == other.next_number() &&
         one.time_ms() == other.time_ms();
}

bool is_repeat_of(const Job& job, const RestoreWish& wish) {
  if (job.replaces() || job.series() != wish.job.series()) return false;
  if (wish.is_folder && (wish.job.at_ms() == 0 || wish.job.at_ms() == job.at_ms())) return true;
  return have_one_instant(job, wish.job);
}

// A new job that keeps what is there. Whoever names a time, or gives a plain scan, asks for those
// rows beside any others.
Judgement judge_refill(const pb::RestoreRecord& record, const RestoreWish& wish) {
  const auto is_in_the_way = [&](const Job& job) {
    const bool is_meant =
        wish.job.at_ms() != 0 ||
        (!wish.is_folder && (wish.job.time_ms() == 0 || have_one_instant(job, wish.job)));
    // But a replacement from the same backup would end with the old rows still there.
    const bool is_slip = job.replaces() && job.series() == wish.job.series();
    return overlap(job, wish.job) && job.phase() != Job::ENDING &&
           (wish.mode != Mode::kOnlyAbsent || !is_meant || is_slip);
  };
  const Job* unfinished = find_in(record.jobs(), is_in_the_way);
  return {unfinished != nullptr ? Verdict::kUnfinished : Verdict::kBegin, unfinished};
}

// For a range that holds keys, and is to keep them.
Judgement judge_repeat(const pb::RestoreRecord& record, const RestoreWish& wish, const Job& first) {
  KeyRanges uncovered = difference_of({keys_of(wish.job)}, keys_finished_for(first, record));
  const Job* other = nullptr;
  for (const Job& job : record.jobs()) {
    if (job.id() == first.id() && job.phase() == first.phase() && have_one_instant(job, first)) {
      uncovered = difference_of(uncovered, {keys_of(job)});
    } else if (overlap(job, wish.job)) {
      other = &job;
    }
  }
  // A refill of some of a job's keys asks also for the rows that the job has stored before.
  const auto is_cut = [&](const Job& job) {
    return job.id() == first.id() && overlap(job, wish.job) &&
           !difference_of({keys_of(job)}, {keys_of(wish.job)}).empty();
  };
  const bool is_refill =
      wish.mode == Mode::kOnlyAbsent && find_in(record.jobs(), is_cut) != nullptr;
  // Another backup may have refilled some of the job's keys. The job still knows the rest.
  const bool has_first_keys = first.id() != 0 && first.phase() == Job::RESTORING &&
                              first_keys_of(first) == keys_of(wish.job);
  if (is_refill || !is_repeat_of(first, wish) || (!uncovered.empty() && !has_first_keys)) {
    return judge_refill(record, wish);
  }
  // A repeat takes no key from another open job, since it knows neither what that one has stored
  // nor what it has yet to do.
  if (other != nullptr) return {Verdict::kUnfinished, other};
  return {first.phase() == Job::ENDING ? Verdict::kEnd : Verdict::kResume, &first};
}

// With kBegin, the job is one that is superseded.
Judgement judge(const pb::RestoreRecord& record, const RestoreWish& wish,
                const RestoreFacts& facts) {
  if (wish.purpose == Purpose::kFeed) return judge_feeder(record, wish.job, facts);
  const auto overlaps = [&](const Job& job) { return overlap(job, wish.job); };
  const auto is_later = [&](const Job& job) {
    return overlaps(job) && job.phase() != Job::FOLLOWING && job.fence() > wish.fence_at_start;
  };
  const auto is_rival = [&](const Job& ended) { return is_later(ended) && !is_summary(ended); };
  if (facts.era > wish.era_at_start || find_in(record.jobs(), is_later) != nullptr ||
      find_in(record.ended(), is_rival) != nullptr) {
    return {Verdict::kBegunMeanwhile};
  }
  if (find_in(record.ended(), is_later) != nullptr) return {Verdict::kTooManyMeanwhile};
  if (const Job* standby = exclusive_job_in(record);
      standby != nullptr && (overlaps(*standby) || wish.purpose == Purpose::kNewStandby ||
                             asks_to_take_over(wish, *standby))) {
    return judge_over_standby(wish, *standby);
  }
  const Job* first = find_in(record.jobs(), [&](const Job& job) {
    return overlaps(job) && first_keys_of(job) == keys_of(wish.job);
  });
  if (first == nullptr) first = find_in(record.jobs(), overlaps);
  if (first == nullptr || wish.mode == Mode::kReplace || facts.is_empty) {
    return {Verdict::kBegin, first};
  }
  return judge_repeat(record, wish, *first);
}

Job job_for(const RestoreWish& wish, const Judgement& judgement) {
  if (judgement.verdict == Verdict::kBegin) {
    Job job = wish.job;
    job.set_replaces(wish.mode == Mode::kReplace);
    job.set_phase(wish.purpose == Purpose::kOnce ? Job::RESTORING : Job::FOLLOWING);
    job.set_is_exclusive(wish.purpose != Purpose::kOnce ||
                         (judgement.job != nullptr && judgement.job->is_exclusive()));
    return job;
  }
  Job job = *judgement.job;
  if (judgement.verdict == Verdict::kTakeOver) job.set_phase(Job::TAKING_OVER);
  if (!job.is_exclusive()) {
    job.set_low(wish.job.low());
    job.set_high(wish.job.high());
  }
  return job;
}

// The ended job no longer says what its keys were given.
void forget_rows(Job& ended) {
  ended.clear_replaces();
  ended.clear_series();
}

Job& end_job(const Job& job, pb::RestoreRecord& record, uint64_t now_ms) {
  Job& ended = *record.add_ended();
  ended.set_low(job.low());
  ended.set_high(job.high());
  ended.set_fence(job.fence());
  ended.set_phase(Job::ENDING);
  ended.set_cluster(job.cluster());
  ended.set_is_exclusive(job.is_exclusive());
  ended.set_replaces(job.replaces());
  ended.set_series(job.series());
  ended.set_next_number(job.next_number());
  ended.set_time_ms(job.time_ms());
  ended.set_fed_ms(now_ms);
  take_keys(keys_of(ended), record);
  return ended;
}

// How many jobs it counts as. This bounds the record's bytes, and those of the groups' bars.
size_t weight_of(const Job& job) {
  return 1 + (job.low().size() + job.high().size()) / kBoundBytesPerJob;
}

bool has_finished_keys_for(const Job& ended, const Job& job) {
  return job.id() != 0 && ended.fence() >= job.id() &&
         (ended.replaces() || have_one_instant(ended, job)) &&
         first_keys_of(job).overlaps(keys_of(ended));
}

// An ended job's `fed_ms` is when it ended. The time may have been set back since.
bool must_stay_exact(const Job& ended, const pb::RestoreRecord& record, uint64_t now_ms) {
  const uint64_t age_ms = std::max(now_ms, ended.fed_ms()) - std::min(now_ms, ended.fed_ms());
  const auto needs_it = [&](const Job& job) { return has_finished_keys_for(ended, job); };
  return (ended.fed_ms() != 0 && age_ms < kRecentMs) ||
         std::ranges::any_of(record.jobs(), needs_it);
}

bool is_overfull(const pb::RestoreRecord& record, uint64_t now_ms) {
  size_t weight = 0;
  for (const Job& job : record.jobs()) weight += weight_of(job);
  for (const Job& ended : record.ended()) {
    if (must_stay_exact(ended, record, now_ms)) weight += weight_of(ended);
  }
  return weight > kMostExactJobs;
}

// The summary then forbids all that either did.
void add_to_summary(const Job& ended, Job& summary) {
  summary.set_low(std::min(ended.low(), summary.low()));
  if (lower_high(ended.high(), summary.high()) == summary.high()) summary.set_high(ended.high());
  summary.set_fence(std::max(ended.fence(), summary.fence()));
  summary.set_is_exclusive(ended.is_exclusive() || summary.is_exclusive());
  if (ended.cluster() != summary.cluster()) summary.clear_cluster();
  forget_rows(summary);
  summary.clear_fed_ms();
  summary.set_phase(Job::RESTORING);
}

void summarise_oldest(pb::RestoreRecord& record, uint64_t now_ms) {
  google::protobuf::RepeatedPtrField<Job> all;
  all.Swap(record.mutable_ended());
  size_t weight = 0;
  for (const Job& ended : all) weight += is_summary(ended) ? 0 : weight_of(ended);
  Job* summary = nullptr;
  for (const Job& ended : all) {
    if (!is_summary(ended)) {
      if (weight <= kMostExactJobs || must_stay_exact(ended, record, now_ms)) {
        *record.add_ended() = ended;
        continue;
      }
      weight -= weight_of(ended);
    }
    if (summary == nullptr) summary = &(*record.add_ended() = ended);
    add_to_summary(ended, *summary);
  }
}

}  // namespace

RestorePlan plan_restore(const pb::RestoreRecord& record, const RestoreWish& wish,
                         const RestoreFacts& facts, uint64_t random) {
  RestorePlan plan{.record = record};
  // A feeder of feature level 6 may record its standby after a takeover. It can write nothing.
  if (const Job* standby = exclusive_job_in(record);
      standby != nullptr && standby->id() == 0 && standby->fence() < facts.feeders_fence) {
    take_keys(keys_of(*standby), plan.record);
  }
  const Judgement judgement = judge(plan.record, wish, facts);
  plan.verdict = judgement.verdict;
  plan.needs_empty_range = plan.verdict == Verdict::kBegin && wish.mode != Mode::kReplace &&
                           (wish.mode == Mode::kIntoEmpty || judgement.job != nullptr);
  if (plan.needs_empty_range && !facts.is_empty) plan.verdict = Verdict::kHoldsKeys;
  if (plan.is_refusal()) {
    if (judgement.job != nullptr) plan.job = *judgement.job;
    return plan;
  }

  plan.job = job_for(wish, judgement);
  uint64_t highest = std::max(record.last_fence(), facts.highest_fence);
  for (const Job& job : record.jobs()) highest = std::max(highest, job.fence());
  plan.job.set_fence(fence_above(highest, facts.era, random));
  if (plan.job.id() == 0) {
    plan.job.set_id(plan.job.fence());
    plan.job.set_first_low(plan.job.low());
    plan.job.set_first_high(plan.job.high());
  }
  for (const Job& job : plan.record.jobs()) {
    for (const KeyRange& keys : intersection_of({keys_of(job)}, {keys_of(plan.job)})) {
      Job& part = plan.superseded.emplace_back(job);
      part.set_low(keys.low);
      part.set_high(keys.high);
      part.clear_fence();
    }
  }
  take_keys(keys_of(plan.job), plan.record);
  *plan.record.add_jobs() = plan.job;
  plan.record.set_last_fence(plan.job.fence());
  // Whoever only goes on with a job, or takes its place, has that job's room.
  if (plan.record.jobs_size() > record.jobs_size() && is_overfull(plan.record, facts.now_ms)) {
    return {.verdict = Verdict::kTooManyRecent, .record = record};
  }
  if (plan.record.jobs_size() <= kMostOpenJobs) return plan;
  return {.verdict = Verdict::kTooManyJobs, .job = record.jobs(0), .record = record};
}

bool asks_to_take_over(const RestoreWish& wish, const Job& standby) {
  if (!wish.is_folder || wish.mode != Mode::kIntoEmpty || standby.phase() == Job::RESTORING) {
    return false;
  }
  if (wish.job.at_ms() == 0) return wish.job.series() == standby.series();
  return wish.job.at_ms() == standby.time_ms() && standby.number() == standby.next_number();
}

const Job* job_of(const pb::RestoreRecord& record, uint64_t fence) {
  return find_in(record.jobs(), [&](const Job& job) { return job.fence() == fence; });
}

const Job* exclusive_job_in(const pb::RestoreRecord& record) {
  return find_in(record.jobs(), [](const Job& job) { return job.is_exclusive(); });
}

KeyRanges keys_left_to(const pb::Restore& listed, const pb::RestoreRecord& record) {
  KeyRanges keys = {{listed.low(), listed.high()}};
  for (const Job& job : record.jobs()) keys = difference_of(keys, {keys_of(job)});
  for (const Job& job : record.ended()) keys = difference_of(keys, {keys_of(job)});
  return keys;
}

KeyRanges keys_finished_for(const Job& job, const pb::RestoreRecord& record) {
  KeyRanges keys;
  for (const Job& ended : record.ended()) {
    if (has_finished_keys_for(ended, job)) keys = union_of(keys, {keys_of(ended)});
  }
  return intersection_of(keys, {first_keys_of(job)});
}

std::vector<Job> rests_beside(const Job& job, const pb::RestoreRecord& record) {
  std::vector<Job> rests;
  for (const Job& rest : record.jobs()) {
    if (rest.fence() == 0 && rest.id() != 0 && rest.phase() == Job::RESTORING &&
        first_keys_of(rest).overlaps(keys_of(job)) && job.number() == 0) {
      rests.push_back(rest);
    }
  }
  return rests;
}

pb::RestoreRecord with_job(pb::RestoreRecord record, uint64_t fence, const Job& job) {
  for (Job& listed : *record.mutable_jobs()) {
    if (listed.fence() != fence) continue;
    listed = job;
    record.set_last_fence(std::max(record.last_fence(), job.fence()));
  }
  return record;
}

pb::RestoreRecord with_job_ended(pb::RestoreRecord record, uint64_t fence, uint64_t now_ms) {
  const Job* job = job_of(record, fence);
  if (job == nullptr) return record;
  end_job(*job, record, now_ms);
  summarise_oldest(record, now_ms);
  return record;
}

pb::RestoreRecord with_job_given_up(pb::RestoreRecord record, uint64_t fence,
                                    const RestorePlan& plan, uint64_t now_ms) {
  const Job* job = job_of(record, fence);
  if (job == nullptr) return record;
  forget_rows(end_job(*job, record, now_ms));
  record.mutable_jobs()->Add(plan.superseded.begin(), plan.superseded.end());
  summarise_oldest(record, now_ms);
  return record;
}

pb::Restore bar_of(const Job& job, bool releases) {
  pb::Restore bar;
  bar.set_backup(job.series() + job.next_number());
  bar.set_low(job.low());
  bar.set_high(job.high());
  bar.set_finished(releases);
  bar.set_job(job.id());
  bar.set_is_exclusive(job.id() != 0 && job.is_exclusive());
  return bar;
}

}  // namespace roamtree::backup
