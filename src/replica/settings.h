// The timers and bounds of a server's replicas. journal/memory.md adds up the memory.
#pragma once

#include <cstddef>

#include "base/clock.h"
#include "raft/settings.h"
#include "store/segments.h"

namespace roamtree::replica {

struct SnapshotSettings {
  // Each chunk costs the receiver a sync. A heartbeat behind a chunk waits 4 ms on a gigabit link.
  size_t chunk_bytes = 512 << 10;
  // How many chunks may be sent and not yet stored: enough for the least rate below at a round trip
  // of 40 ms.
  size_t window_chunks = 4;
  // The rate at which one server sends nodes, in all its snapshots together, if it and the receiver
  // are idle. It falls as work waits at either (replica/snapshot_rate.h). A snapshot without which
  // its group cannot commit does not count.
  size_t bytes_per_s = 1 << 30;
  // It falls no further than this, at which a group of 200 MB takes four seconds.
  size_t least_bytes_per_s = 48 << 20;
  // No chunk joins a link that has this much waiting.
  size_t max_backlog_bytes = 256 << 10;
  // The sender asks this often what has arrived, while nothing is acknowledged.
  Duration resend_after = 100ms;
  // A transfer that has been silent for this long gives way to another, or to a rescue.
  Duration timeout = 2s;
  // If nothing else needs its place, a silent transfer waits this long, so that a short outage does
  // not waste a long copy.
  Duration max_silence = 60s;
};

struct ScrubSettings {
  // For all of a server's stores together: a pass over 10 GB takes 80 minutes.
  size_t bytes_per_s = 2 << 20;
  // A group's checkpoint may wait for one step.
  size_t step_bytes = 256 << 10;
  // Between two passes over one store, so that a small one is not read all the time.
  Duration pause = 30s;
};

struct Settings {
  raft::Settings raft;
  store::LogSettings log;
  SnapshotSettings snapshot;
  ScrubSettings scrub;

  // The operator confirms that the replicas found at the start are current, so they can do
  // without peers that stay silent. This does not extend to a replica that is empty, half rebuilt,
  // or known to be damaged or old.
  //
  // That ends the wait for a member that is dead, which would otherwise last until it returns;
  // there is no figure for the gain. It is off because an old copy of a disk then loses confirmed
  // writes in silence. Turn it on for one start, when `status` asks for it and the disk is
  // certainly this server's own and current (journal/old-disks.md).
  bool trust_disk = false;

  // The bound on clean nodes in memory, for all groups together.
  size_t cache_bytes = 192 << 20;

  // One replica applies at most this much a turn, so that catching up delays no heartbeat.
  size_t apply_entries_per_turn = 1024;
  size_t apply_bytes_per_turn = 256 << 10;
  // While an entry waits for a node, the nodes of this many entries after it are loaded too.
  size_t prefetch_entries = 128;
  // A leader refuses proposals while this much is committed and not applied.
  size_t max_unapplied_bytes = 8 << 20;

  // A group is checkpointed when its dirty nodes, or the entries behind them, take this much,
  size_t checkpoint_bytes = 20 << 20;
  // or after between half and all of this time, which bounds the replay after a restart,
  Duration checkpoint_age = 30s;
  // or when it keeps the shared log longer than this.
  size_t max_log_bytes = 128 << 20;
  // More checkpoints at once would only compete with the log for the disk.
  size_t max_concurrent_checkpoints = 2;
  // But while writes are slowed for them, this many may run if that is more.
  size_t max_urgent_checkpoints = 2;
  // A checkpoint that has kept writes waiting for longer than this counts as stalled.
  Duration longest_awaited_checkpoint = 5s;

  // These two bounds are for all groups together. Beyond half of either, checkpoints run back to
  // back. Towards the whole, the groups that take more than their share slow down, and then wait.
  size_t max_dirty_bytes = 128 << 20;
  size_t max_uncheckpointed_entry_bytes = 128 << 20;

  // Each group keeps this many bytes of checkpointed entries, so that a member that was briefly
  // away needs no snapshot.
  size_t tail_bytes = 4 << 20;
  // More entries are kept for live members that are catching up, up to this size for all groups
  // together. Entries travel with a snapshot, so this bounds how far they may lag behind the log,
  // and not how long a snapshot may take.
  size_t max_catch_up_bytes = 160 << 20;

  // How often the bounds above are looked at while there is work.
  Duration housekeeping_interval = 5ms;
};

}  // namespace roamtree::replica
