// Keeps a backup from being made of keys that are being restored. Those hold a part of one instant,
// or parts of two, and the backup might replace the very file that has the rest.
#pragma once

#include <vector>

#include "base/keys.h"
#include "cli/job_owner.h"
#include "proto/restore.pb.h"
#include "roamtree/client.h"

namespace roamtree::cli {

class RestoreGuard {
 public:
  // A folder keeps its earlier instants, so its follower goes on through all but a standby.
  enum class Against { kEveryRestore, kStandby };

  // Both throw a Failure if such a job is open on the range, or has been since the guard was made.
  RestoreGuard(Client& client, KeyRange range, Against against);
  void check();

  // The instants of this series that open jobs were restoring at the last check.
  std::vector<uint64_t> instants_needed(uint64_t series) const;

 private:
  RestoreGuard(JobOwner cluster, KeyRange range, Against against);
  void judge() const;

  Client& client_;
  pb::RestoreRecord record_;
  const KeyRange range_;
  const Against against_;
  const uint64_t fence_at_start_;
};

}  // namespace roamtree::cli
