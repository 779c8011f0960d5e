// A backup that follows the index beside the workload, on its clients, and so shares their faults.
//
// It keeps its patches as `backup --follow` keeps its folder: when its client crashes, or it is
// stopped, it loses all since its last instant, and carries on from there.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "backup/capture.h"
#include "backup/overlay.h"
#include "sim/backup_check.h"
#include "sim/cluster.h"

namespace roamtree::sim {

class SimulatedBackup {
 public:
  SimulatedBackup(Cluster& cluster, uint64_t seed);

  // `keys` are those of the workload. In some runs this does nothing.
  void start(const std::vector<std::string>& keys);
  // These two return what went wrong, or "".
  std::string check() const;
  // Waits for one more instant, compares it with the index, and stops. The workload must have
  // ended. This holds even if a rescue has lost writes.
  std::string finish(Duration limit);

 private:
  void tick();
  void resume();
  void take_blocks();
  void save(const pb::BackupInstant& instant);

  Cluster& cluster_;
  Random random_;
  KeyRange range_;
  Duration period_{};
  // The chance that it is stopped, at each tick.
  double restlessness_ = 0;
  bool is_running_ = false;

  std::unique_ptr<backup::Capture> capture_;
  // It expires when the capture's client crashes.
  std::weak_ptr<bool> client_life_;
  std::string last_failure_;
  uint64_t attempts_ = 0;
  Instant ticked_at_{};
  Instant attempt_began_after_{};

  // Since the last instant.
  std::vector<pb::BackupBlock> unsaved_;
  backup::Overlay overlay_;
  std::vector<std::string> saved_rows_;
  std::vector<pb::Patch> later_patches_;
  std::string token_;
  std::vector<SavedInstant> instants_;
};

}  // namespace roamtree::sim
