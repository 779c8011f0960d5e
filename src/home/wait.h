// What a continuation that cannot run yet is waiting for, so that it is run again only once that
// has come. Whoever stops it says so here, and its queue (wait_queue.h) keeps that.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

namespace roamtree::home {

// Each of these is counted, by a number that only rises.
enum class Awaited : uint8_t {
  // Anything else, which may end in any turn.
  kNextTurn,
  // The loads that the group's pager has completed.
  kLoads,
  // The leaves that reads have asked to be cleared of overdue rows (time/awaited_leaves.h).
  kErasures,
  // The places in the line for room in the log that have been called (logged_writes.h).
  kRoomInLog,
  // The writes that this home has logged and applied.
  kAppliedWrites,
  // The times that the group has lost pins (group/intents.h).
  kUnpinnings,
};

struct Wait {
  Awaited what = Awaited::kNextTurn;
  // It is over once the count is this high.
  uint64_t until = 0;
};

struct AwaitedCounts {
  uint64_t& operator[](Awaited what) { return counts[static_cast<size_t>(what)]; }
  bool ends(Wait wait) const { return counts[static_cast<size_t>(wait.what)] >= wait.until; }
  // For the least `until` of each kind among some waits.
  static AwaitedCounts of_no_waits() {
    AwaitedCounts least;
    least.counts.fill(UINT64_MAX);
    return least;
  }
  void lower_to(Wait wait) { (*this)[wait.what] = std::min((*this)[wait.what], wait.until); }
  bool ends_any(const AwaitedCounts& least) const {
    return !std::ranges::equal(counts, least.counts, std::less());
  }

  std::array<uint64_t, static_cast<size_t>(Awaited::kUnpinnings) + 1> counts{};
};

}  // namespace roamtree::home
