#include "server/memory.h"

#include <algorithm>

#include "base/check.h"

namespace roamtree::server {
namespace {

// Code, stacks, the allocator's slack, and what a dozen idle groups take.
constexpr size_t kFixedBytes = 64 << 20;
constexpr size_t kReplicasInTheBudget = 12;
// What any other replica takes besides the tail of its log, as measured just after it is copied in.
constexpr size_t kReplicaBytes = 2 << 20;
// The operator is asked to give a server a third more than its budget.
constexpr size_t kHeadroomDivisor = 3;
constexpr size_t kBytesPerReadThread = 64 << 20;
constexpr size_t kBytesPerWriteThread = 256 << 20;
constexpr size_t kMostReadThreads = 32;
constexpr size_t kMostWriteThreads = 8;

size_t scaled(size_t bound, size_t bytes) {
  return bound * (std::min(bytes, kUsualMemoryBytes) - kFixedBytes) /
         (kUsualMemoryBytes - kFixedBytes);
}

// The more leaves may be dirty, the more writes each takes before it is stored. But beginning a
// checkpoint holds up the loop for about a millisecond for each 30 MB.
void grow_bounds(size_t extra_bytes, replica::Settings& replica) {
  constexpr size_t kMostDirtyBytes = 1 << 30;
  const size_t usual = replica.max_dirty_bytes;
  const size_t more_dirty = std::min(extra_bytes / 8, kMostDirtyBytes - usual);
  const double growth = static_cast<double>(usual + more_dirty) / static_cast<double>(usual);
  replica.max_dirty_bytes += more_dirty;
  replica.checkpoint_bytes =
      static_cast<size_t>(static_cast<double>(replica.checkpoint_bytes) * growth);
  replica.longest_awaited_checkpoint =
      std::chrono::round<Duration>(replica.longest_awaited_checkpoint * growth);
  // LMDB's buffers take as much again as the dirty nodes. A cached node's bytes are about three
  // quarters of its allocation.
  replica.cache_bytes += (extra_bytes - 2 * more_dirty) / 4 * 3;
}

void scale_bounds(size_t bytes, ServerSettings& settings) {
  replica::Settings& replica = settings.replica;
  if (bytes >= kUsualMemoryBytes) {
    return grow_bounds(bytes - kUsualMemoryBytes, replica);
  }
  // docs/watching.md promises this share.
  settings.home.max_stream_bytes = settings.home.max_stream_bytes * bytes / kUsualMemoryBytes;
  for (size_t* bound :
       {&replica.cache_bytes, &replica.max_dirty_bytes, &replica.max_uncheckpointed_entry_bytes,
        &replica.max_unapplied_bytes, &replica.tail_bytes, &replica.max_catch_up_bytes,
        &replica.raft.max_uncommitted_bytes, &replica.raft.max_unsynced_bytes,
        &settings.home.max_waiting_bytes, &settings.home.max_logged_bytes,
        &settings.transport.max_pending_bytes, &settings.home.feeds.max_bytes,
        &settings.walker.cache_bytes, &settings.walker.max_waiting_bytes,
        &settings.walker.checks.max_waiting_bytes, &settings.transport.max_backlog_bytes}) {
    *bound = scaled(*bound, bytes);
  }
}

}  // namespace

void fit_in_memory(size_t bytes, ServerSettings& settings) {
  RT_CHECK(bytes >= kLeastMemoryBytes);
  scale_bounds(bytes, settings);
  const size_t in_headroom =
      bytes / kHeadroomDivisor / (kReplicaBytes + settings.replica.tail_bytes);
  settings.control_plane.replica_capacity =
      static_cast<uint32_t>(kReplicasInTheBudget + in_headroom);
}

void fit_in_memory(size_t bytes, net::QuotaSettings& quotas) {
  RT_CHECK(bytes >= kLeastMemoryBytes);
  quotas.max_held_bytes_in_all = scaled(quotas.max_held_bytes_in_all, bytes);
}

void fit_disk_work(size_t bytes, size_t cores, replica::Settings& replica,
                   store::DirectorySettings& directory) {
  // A reading thread mostly waits, and a writing one holds a copy of a whole checkpoint.
  directory.read_threads = std::clamp<size_t>(std::min(4 * cores, bytes / kBytesPerReadThread),
                                              directory.read_threads, kMostReadThreads);
  directory.write_threads = std::clamp<size_t>(std::min(cores / 2, bytes / kBytesPerWriteThread),
                                               directory.write_threads, kMostWriteThreads);
  replica.max_urgent_checkpoints = directory.write_threads;
  directory.max_kept_fingerprint_bytes = replica.cache_bytes / 4;
  directory.max_kept_buffer_bytes = replica.max_dirty_bytes / 2;
}

}  // namespace roamtree::server
