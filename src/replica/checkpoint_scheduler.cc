#include "replica/checkpoint_scheduler.h"

#include <algorithm>
#include <vector>

#include "base/probes.h"

namespace roamtree::replica {
namespace {

// By how much the bounds shrink on a disk where the log and the stores must reuse their space.
constexpr size_t kDivisorWithoutRoom = 16;

// A store that may save its fingerprints takes about as much memory for them as this many do.
constexpr uint64_t kNodesOfASmallStore = 1024;

// Without backpressure to lift, the only checkpoints to come are those due by age, which can wait.
constexpr Duration kIdleInterval = 1s;
// A large checkpoint may take seconds. So it counts as stalled only after this long, unless writes
// are waiting for it.
constexpr Duration kLongestCheckpoint = 30s;

size_t unsaved_bytes_of(const Replica& replica) {
  return replica.nodes().dirty_bytes() + replica.uncheckpointed_bytes();
}

// One that waits for room keeps no other waiting: another store may have unused pages.
bool is_storing_checkpoint(const Replica* replica) {
  return replica->is_checkpointing() && !replica->checkpoint_lacks_room();
}

}  // namespace

Instant CheckpointScheduler::run(std::span<Replica* const> replicas, bool all_open, Instant now) {
  if (now >= next_run_) {
    next_run_ = now + context_.settings.housekeeping_interval;
    size_t entry_bytes = 0;
    uint64_t nodes = 0;
    compact_logs(replicas, now);
    for (Replica* replica : replicas) {
      entry_bytes += replica->uncheckpointed_bytes();
      if (replica->machine().feature_level() >= kPaddedRoomFiles) {
        context_.disk.log_files().pad_held_files();
      }
      if (replica->machine().feature_level() >= kSavedFingerprints) {
        context_.disk.save_fingerprints();
        nodes += std::min(replica->nodes().node_count(), kNodesOfASmallStore);
      } else {
        nodes += replica->nodes().node_count();
      }
    }
    context_.cache.set_stored_nodes(nodes, context_.disk.kept_fingerprint_bytes());
    pacer_.run(replicas, stalled_since_, now);
    under_backpressure_ = apply_backpressure(replicas, entry_bytes) || pacer_.is_slowing();
    start_checkpoints(replicas, entry_bytes, now);
    note_stall(replicas);
    if (all_open) {
      rewrite_pinned_records(replicas);
      release_log(replicas);
    }
  }
  return under_backpressure_ || pacer_.is_on() ? next_run_ : next_run_ + kIdleInterval;
}

// The groups that keep the fewest entries draw on the allowance first, so that one member that
// falls ever further behind starves no other.
void CheckpointScheduler::compact_logs(std::span<Replica* const> replicas, Instant now) {
  std::vector<Replica*> in_order(replicas.begin(), replicas.end());
  std::ranges::sort(in_order, {}, [](const Replica* replica) {
    return std::pair(replica->checkpointed_bytes(), replica->group());
  });
  size_t allowance = context_.settings.max_catch_up_bytes;
  for (Replica* replica : in_order) allowance -= replica->compact(allowance, now);
}

// Backpressure always ends, because it is applied only while a checkpoint has something to free.
// Groups within half an equal share are exempt, so that a bulk load does not stop its neighbours.
bool CheckpointScheduler::apply_backpressure(std::span<Replica* const> replicas,
                                             size_t entry_bytes) {
  const Settings& settings = context_.settings;
  const auto must_wait = [&](size_t own, size_t total, size_t bound) {
    return total > bound && own > bound / (2 * replicas.size());
  };
  bool any = false;
  for (Replica* replica : replicas) {
    const bool too_dirty = must_wait(replica->nodes().dirty_bytes(), context_.charged_dirty_bytes(),
                                     settings.max_dirty_bytes);
    const Replica::Backpressure backpressure = {
        .applying = too_dirty && (replica->can_checkpoint() || replica->is_checkpointing()),
        .accepting = must_wait(replica->uncheckpointed_bytes(), entry_bytes,
                               settings.max_uncheckpointed_entry_bytes)};
    if (backpressure.applying) RT_REACHED("bound: dirty bytes");
    if (backpressure.accepting) RT_REACHED("bound: entries since a checkpoint");
    replica->set_backpressure(backpressure);
    any = any || backpressure.applying || backpressure.accepting;
  }
  if (any) RT_REACHED("replica: a group waited for its checkpoint");
  return any;
}

void CheckpointScheduler::start_checkpoints(std::span<Replica* const> replicas, size_t entry_bytes,
                                            Instant now) {
  const Settings& settings = context_.settings;
  const bool short_of_memory = pacer_.is_on() ||
                               context_.charged_dirty_bytes() > settings.max_dirty_bytes / 2 ||
                               entry_bytes > settings.max_uncheckpointed_entry_bytes / 2;
  *context_.checkpoints_can_wait = !short_of_memory && !context_.room.is_short();
  const size_t checkpoint_bytes =
      settings.checkpoint_bytes / (context_.room.is_short() ? kDivisorWithoutRoom : 1);
  const auto is_due = [&](const Replica& replica) {
    return short_of_memory ||
           std::max(replica.nodes().dirty_bytes(), replica.uncheckpointed_bytes()) >=
               checkpoint_bytes ||
           now >= replica.checkpoint_due() || pins_log(replica);
  };
  // The group with the most unsaved bytes goes first, unless some pin the log. Only the oldest pin
  // frees any of it, and a busy group must not keep a quiet one from that.
  const auto priority = [&](const Replica& replica) {
    const uint64_t pinned = pins_log(replica) ? context_.log.bytes_since(replica.log_pin()) : 0;
    return std::pair(pinned, unsaved_bytes_of(replica));
  };
  const size_t most = std::max(settings.max_concurrent_checkpoints,
                               pacer_.is_on() ? settings.max_urgent_checkpoints : 0);
  for (size_t running = std::ranges::count_if(replicas, is_storing_checkpoint); running < most;
       ++running) {
    Replica* next = nullptr;
    for (Replica* replica : replicas) {
      if (!replica->can_checkpoint() || !is_due(*replica)) continue;
      if (next == nullptr || priority(*replica) > priority(*next)) next = replica;
    }
    if (next == nullptr) return;
    next->checkpoint();
  }
}

size_t CheckpointScheduler::max_log_bytes() const {
  return context_.settings.max_log_bytes / (context_.room.is_tight() ? kDivisorWithoutRoom : 1);
}

void CheckpointScheduler::note_stall(std::span<Replica* const> replicas) {
  stalled_since_ = kNever;
  for (const Replica* replica : replicas) {
    if (replica->checkpoint_lacks_room() && !under_backpressure_) continue;
    stalled_since_ = std::min(stalled_since_, replica->checkpointing_since());
  }
}

Duration CheckpointScheduler::stall(Instant now) const {
  const Duration running = now - std::min(stalled_since_, now);
  const Duration longest =
      under_backpressure_
          ? std::min(context_.settings.longest_awaited_checkpoint, kLongestCheckpoint)
          : kLongestCheckpoint;
  return running > longest ? running : 0s;
}

bool CheckpointScheduler::pins_log(const Replica& replica, size_t slack) const {
  return context_.log.bytes_since(replica.log_pin()) > max_log_bytes() + slack;
}

// An idle group's vote, and entries that cannot be applied yet, belong in no checkpoint, and on a
// full disk none may fit. The only way to free their part of the shared log is to write them again
// at its end.
void CheckpointScheduler::rewrite_pinned_records(std::span<Replica* const> replicas) {
  for (Replica* replica : replicas) {
    if (replica->log_pin() < context_.log.lost_before()) replica->rewrite_log();
  }
  if (context_.log.size_bytes() <= max_log_bytes()) return;
  // Without this slack, one group's rewrite could make another's necessary, for ever.
  size_t slack = 0;
  for (const Replica* replica : replicas) {
    slack += replica->bytes_to_rewrite() + 2 * store::kBlockBytes;
  }
  for (Replica* replica : replicas) {
    if (!pins_log(*replica, slack) || replica->can_checkpoint() || is_storing_checkpoint(replica)) {
      continue;
    }
    if (!context_.room.lets_rewrite(replica->bytes_to_rewrite())) continue;
    RT_REACHED("replica: a group's records were moved to free the log");
    replica->rewrite_log();
  }
}

void CheckpointScheduler::release_log(std::span<Replica* const> replicas) {
  store::LogPosition oldest = context_.log.end();
  for (const Replica* replica : replicas) oldest = std::min(oldest, replica->log_pin());
  context_.log.release_before(oldest);
}

}  // namespace roamtree::replica
