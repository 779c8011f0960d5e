// Bounds the rows that the running jobs of all connections may hold or return.
//
// The fixed limit bounds memory. But the library serves its calls in order, and refuses those at
// the head of a queue that has grown to some seconds, whoever's they are. So *bulk* jobs, which
// have several rows, also share a window. It narrows while reads are slow, and their queue then
// forms in the gateway, where owners take turns. One bulk job may always run.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"

namespace roamtree::gateway {

struct RowBudget {
  // Well below the rows of the largest job, so that a flood stays at one while that is slow.
  static constexpr size_t kFirstWindow = 512;
  // Well within the library's patience, and longer than a read takes across the world.
  static constexpr Duration kSlowRead = 1s;

  bool is_spent() const { return used >= limit || used_in_bulk >= window; }
  // For one job.
  void take(size_t rows) {
    used += rows;
    if (rows > 1) used_in_bulk += rows;
  }
  void give_back(size_t rows) {
    used -= rows;
    if (rows > 1) used_in_bulk -= rows;
  }
  // The cluster has answered a call.
  void note_answer(size_t rows, bool is_write, Instant started_at, Instant now) {
    if (now - started_at < kSlowRead) {
      // A window that is not in use shows nothing of what the cluster can bear.
      window = std::min(window + rows, kFirstWindow + 2 * used_in_bulk);
    } else if (!is_write && now >= narrowed_at + kSlowRead) {
      window = std::max<size_t>(window / 2, 1);
      narrowed_at = now;
    }
  }

  size_t limit = 0;
  size_t used = 0;
  size_t window = kFirstWindow;
  size_t used_in_bulk = 0;
  Instant narrowed_at = Instant::min();
};

}  // namespace roamtree::gateway
