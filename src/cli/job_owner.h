// One process's part in the protocol of restores (backup/restore_jobs.h): it reads and changes
// group 0's record, and tells the groups. It makes no decision.
//
// Every method throws a Failure if the cluster does not answer. Once a job has been claimed, they
// also do if another process has superseded this one.
#pragma once

#include <string_view>

#include "backup/restore_jobs.h"
#include "base/clock.h"
#include "cli/failure.h"
#include "proto/marks.pb.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// For a restore that may have stored some rows.
Failure interrupted(std::string_view cause);
// For a restore or a backup that began before some jobs of the record's summary.
Failure too_many_restores_meanwhile();

class JobOwner {
 public:
  // Reads the record.
  explicit JobOwner(Client& client);

  Client& client() const { return client_; }
  uint64_t cluster() const { return cluster_; }
  Era era_at_start() const { return era_at_start_; }
  // As they were last seen.
  const pb::RestoreRecord& record() const { return record_; }
  uint64_t cluster_time_ms() const { return cluster_time_ms_; }
  void read_record();
  // All but `is_empty`. `answer` is that of the groups to a pb::DatesQuery.
  backup::RestoreFacts facts_in(const pb::DateSet& answer) const;

  // Makes the record what the plan says. False if it has changed since it was last seen.
  bool try_claim(const backup::RestorePlan& plan);

  const pb::RestoreJob& job() const { return job_; }
  // Raises the fence on the job's keys, and bars these dates there. It also raises it on the other
  // keys of the processes that the job has superseded.
  void raise(const pb::DateSet& dates);
  // Has every group stop confirming the writes so far that name any of the job's keys.
  void discard_writes();
  // The keys whose rows earlier runs have stored. Ask after `raise`.
  KeyRanges stored_keys(const pb::RestoreJob& job);
  // If this fails, `job` is changed all the same, and the next call records that.
  void update(const pb::RestoreJob& job);
  void end();
  // Ends a job that has stored nothing, and puts back those that its plan superseded.
  void give_up(const backup::RestorePlan& plan);
  // For after a failure. It throws only if it finds that this process has been superseded.
  void require_job();

 private:
  pb::MarkRecord ask_group_0(const pb::RestoreChange& change, Duration timeout);
  // Has no effect if the record has changed. Either way `record_` is then up to date.
  void try_change(const pb::RestoreRecord& wanted, Duration timeout);
  void take_higher_fence();
  void record_end();
  void use_fence(uint64_t fence);
  Result bar(pb::DateSet dates, bool releases);
  Result try_raise(const pb::DateSet& dates);

  Client& client_;
  uint64_t cluster_ = 0;
  Era era_at_start_{};
  bool may_write_ = false;
  Duration timeout_{};
  pb::RestoreRecord record_;
  uint64_t cluster_time_ms_ = 0;
  pb::RestoreJob job_;
};

}  // namespace roamtree::cli
