#include "server/memory.h"

#include "base/check.h"

namespace roamtree::server {
namespace {

// Code, stacks, the allocator's slack, and what a dozen idle groups take.
constexpr size_t kFixedBytes = 64 << 20;

}  // namespace

void fit_in_memory(size_t bytes, ServerSettings& settings) {
  RT_CHECK(bytes >= kLeastMemoryBytes);
  replica::Settings& replica = settings.replica;
  if (bytes >= kUsualMemoryBytes) {
    // A cached node's bytes are about three quarters of its allocation.
    replica.cache_bytes += (bytes - kUsualMemoryBytes) / 4 * 3;
    return;
  }
  for (size_t* bound :
       {&replica.cache_bytes, &replica.max_dirty_bytes, &replica.max_uncheckpointed_entry_bytes,
        &replica.max_unapplied_bytes, &replica.tail_bytes, &replica.max_catch_up_bytes,
        &replica.raft.max_uncommitted_bytes, &replica.raft.max_unsynced_bytes,
        &settings.home.max_waiting_bytes, &settings.home.max_logged_bytes,
        &settings.transport.max_pending_bytes, &settings.home.feeds.max_bytes,
        &settings.walker.cache_bytes, &settings.walker.max_waiting_bytes,
        &settings.walker.checks.max_waiting_bytes, &settings.transport.max_backlog_bytes}) {
    *bound = *bound * (bytes - kFixedBytes) / (kUsualMemoryBytes - kFixedBytes);
  }
}

}  // namespace roamtree::server
