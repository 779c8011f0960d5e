#include "cli/restore_guard.h"

#include "admin/ownership_check.h"
#include "cli/backup.h"

namespace roamtree::cli {
namespace {

Failure unfinished(const KeyRange& keys) {
  return bad_input(
      "A restore of the keys {} is unfinished, so a backup would lack rows; let it finish, or "
      "run it again, and then back up.",
      admin::in_words(keys));
}

}  // namespace

RestoreGuard::RestoreGuard(Client& client, KeyRange range, Against against)
    : RestoreGuard(JobOwner(client), std::move(range), against) {}

RestoreGuard::RestoreGuard(JobOwner cluster, KeyRange range, Against against)
    : client_(cluster.client()),
      record_(cluster.record()),
      range_(std::move(range)),
      against_(against),
      fence_at_start_(record_.last_fence()) {
  judge();
}

void RestoreGuard::check() {
  const JobOwner cluster(client_);
  record_ = cluster.record();
  judge();
}

void RestoreGuard::judge() const {
  const auto counts = [&](const pb::RestoreJob& job) {
    return range_.overlaps(backup::keys_of(job)) &&
           (job.is_exclusive() || against_ == Against::kEveryRestore);
  };
  for (const pb::RestoreJob& job : record_.jobs()) {
    const bool was_whole = job.phase() == pb::RestoreJob::ENDING && job.fence() <= fence_at_start_;
    if (!counts(job) || was_whole) continue;
    const std::string keys = admin::in_words(backup::keys_of(job));
    if (job.phase() == pb::RestoreJob::FOLLOWING) {
      throw bad_input(
          "The cluster is a standby for the keys {}, so it may hold parts of two instants; copy "
          "its folder, or back up the cluster that it follows.",
          keys);
    }
    throw unfinished(backup::keys_of(job));
  }
  for (const pb::RestoreJob& job : record_.ended()) {
    if (counts(job) && job.fence() > fence_at_start_) {
      if (backup::is_summary(job)) throw too_many_restores_meanwhile();
      throw bad_input("Some keys were restored during this backup; run it again.");
    }
  }
  if (against_ != Against::kEveryRestore) return;
  // Only the groups know of a restore that was begun before the upgrade to kRestoreJobs.
  const pb::DateSet answer = ask_for_dates(client_, range_);
  for (const pb::Restore& listed : answer.unfinished().restores()) {
    for (const KeyRange& keys : backup::keys_left_to(listed, record_)) {
      if (range_.overlaps(keys)) throw unfinished(keys);
    }
  }
}

std::vector<uint64_t> RestoreGuard::instants_needed(uint64_t series) const {
  std::vector<uint64_t> needed;
  for (const pb::RestoreJob& job : record_.jobs()) {
    if (job.series() == series) needed.push_back(job.next_number());
  }
  return needed;
}

}  // namespace roamtree::cli
