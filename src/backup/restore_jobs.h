// Who may restore which keys. This header tells the whole protocol, and its functions make all of
// its decisions. They do no I/O, so tools/model/restores.h runs them as the command does.
//
// A *job* is one restore of a range, which may take several runs of the command. A standby is a job
// that does not end until a takeover. Group 0 keeps the *record* of jobs (proto/restore.proto),
// which changes only by compare-and-set. A process:
//
//  1. Claims. It reads the record, and `plan_restore` says whether it begins a job, goes on with
//     one, or is refused. It puts a new *fence* in that job, higher than all before (base/fence.h).
//  2. Raises that fence on the job's keys, in their groups (group/restore_fences.h). No earlier
//     process writes there afterwards. In a standby nobody else does either.
//  3. Stores rows, with its fence on every write.
//  4. Ends. It records that all rows are stored, releases the keys in their groups, and moves the
//     job to the list of those that have ended.
//
// Invariants:
//
//  - A key belongs to at most one open job, and a job's phase only advances. So no feeder claims a
//    standby whose takeover has begun.
//  - A job keeps its instant, and the groups note which keys it has stored. So a repeat does not
//    mix two instants, and brings back no key that was erased since.
//  - Only a new job takes keys from another. A repeat is refused while another job is open on any
//  of
//    its keys.
//  - A job that takes keys from another leaves that one as safe as it was. It fences the other's
//    process on all its keys. If it ends, the other's repeat counts its keys as stored. If it gives
//    up, the other has them again.
//  - A process's fence is on its own keys alone, so it writes and notes no others.
//  - A process supersedes only those that had claimed before it started, or feeders.
//  - A supervisor may start a feeder at any time. So a feeder begins no standby where the same
//    cluster's backup has been restored, nor in a cluster that has been a standby or been rescued.
//  - A rescue drops every open job, since it may have lost rows that those had stored. It may have
//    lost the record too, so it stops every process that had started.
//  - The record has the exact keys of the last kMostExactJobs jobs. Those include all that ended in
//    the last ten minutes, whose bars the groups still keep (group/group_time.h), and all whose
//    keys the repeat of an open job must leave out. A job is refused if it leaves no room for that.
//    Older jobs become one *summary*, which also spans the keys between theirs.
//
// In data from below the level kRestoreJobs, group 0 has recorded only a standby, with no phase.
// The groups list the other restores, and a repeat makes a job of one.
#pragma once

#include <cstdint>
#include <vector>

#include "base/era.h"
#include "base/key_ranges.h"
#include "proto/restore.pb.h"
#include "proto/walk.pb.h"

namespace roamtree::backup {

inline constexpr size_t kMostExactJobs = 1000;
// A job counts once more for each so many bytes in the two bounds of its range.
inline constexpr size_t kBoundBytesPerJob = 100;

// What a command asks for.
struct RestoreWish {
  enum class Mode { kIntoEmpty, kOnlyAbsent, kReplace };
  enum class Purpose { kOnce, kFeed, kNewStandby };

  Mode mode = Mode::kIntoEmpty;
  Purpose purpose = Purpose::kOnce;
  // The backup, the range and the instant of the job that it would begin.
  pb::RestoreJob job;
  // Unless it has an `at_ms`, a folder stands for any of its instants.
  bool is_folder = false;
  // Whether the range was given. Otherwise it is all of the backup's.
  bool has_bounds = false;
  // The record's `last_fence`, and the cluster's era, when the command started. The fence may be
  // that of a later record which showed no rival.
  uint64_t fence_at_start = 0;
  Era era_at_start{};
};

// What the groups said, after the record had been read.
struct RestoreFacts {
  Era era{};
  // As in group/restore_fences.h, and the highest fence of any kind.
  uint64_t feeders_fence = 0;
  uint64_t highest_fence = 0;
  // Whether the range holds no key.
  bool is_empty = false;
  // Group 0's time.
  uint64_t now_ms = 0;
};

struct RestorePlan {
  enum class Verdict {
    kBegin,
    kResume,
    kFeed,
    kTakeOver,
    // An earlier run has stored every row.
    kEnd,
    // The rest are refusals.
    kHoldsKeys,
    kBegunMeanwhile,
    kUnfinished,
    kTooManyJobs,
    kTooManyRecent,
    // The summary has jobs that began after the command, and one of them may be a rival.
    kTooManyMeanwhile,
    kIsStandby,
    kStandbyOfOtherFolder,
    kStandbyOfOtherKeys,
    kMayBeLive,
  };

  bool is_refusal() const { return verdict > Verdict::kEnd; }

  Verdict verdict = Verdict::kBegin;
  // The process's job, with its new fence. For a refusal, the job that is in the way, if any.
  pb::RestoreJob job;
  // What the record is to become.
  pb::RestoreRecord record;
  // The range must still be empty once the fence has been raised, but for the backup's own rows if
  // it has superseded any job. Otherwise the job is to be given up.
  bool needs_empty_range = false;
  // The parts of open jobs whose keys it takes.
  std::vector<pb::RestoreJob> superseded{};
};

RestorePlan plan_restore(const pb::RestoreRecord& record, const RestoreWish& wish,
                         const RestoreFacts& facts, uint64_t random);
// Whether it names the standby's folder with no flag, or with the time of its whole instant.
bool asks_to_take_over(const RestoreWish& wish, const pb::RestoreJob& standby);

inline KeyRange keys_of(const pb::RestoreJob& job) { return {job.low(), job.high()}; }
inline bool is_summary(const pb::RestoreJob& ended) {
  return ended.phase() != pb::RestoreJob::ENDING;
}
// Null if the process with this fence has been superseded, or has ended its job.
const pb::RestoreJob* job_of(const pb::RestoreRecord& record, uint64_t fence);
// The standby, or the job that is replacing it. Null if there is neither.
const pb::RestoreJob* exclusive_job_in(const pb::RestoreRecord& record);
// The keys of a restore that the groups list (group/unfinished_restores.h), less those of any job.
KeyRanges keys_left_to(const pb::Restore& listed, const pb::RestoreRecord& record);
// The keys that the job began with, and that later jobs have replaced or given the same instant.
KeyRanges keys_finished_for(const pb::RestoreJob& job, const pb::RestoreRecord& record);
// What is left of the jobs that have lost keys to this one, and whose processes may still run.
std::vector<pb::RestoreJob> rests_beside(const pb::RestoreJob& job,
                                         const pb::RestoreRecord& record);
// These three change the job that has this fence, if any.
pb::RestoreRecord with_job(pb::RestoreRecord record, uint64_t fence, const pb::RestoreJob& job);
pb::RestoreRecord with_job_ended(pb::RestoreRecord record, uint64_t fence, uint64_t now_ms);
pb::RestoreRecord with_job_given_up(pb::RestoreRecord record, uint64_t fence,
                                    const RestorePlan& plan, uint64_t now_ms);
// What a BAR_DATES write names to raise the job's fence, or to release its keys.
pb::Restore bar_of(const pb::RestoreJob& job, bool releases);

}  // namespace roamtree::backup
