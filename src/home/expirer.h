// Erases the rows whose time to live has run out.
//
// A row is there until a logged command erases it. No read ever takes a clock's word that a row is
// gone, so one that was seen gone cannot come back, whatever clocks and leaders do. Clocks decide
// only when the command is logged, and whether an operation should wait.
//
// Inner nodes know the earliest expiry below them, so only leaves with work in them are visited,
// and a group with no such row pays one comparison a turn.
//
// Leaves that no read is waiting for are swept in spare time. After each entry, a server's homes
// all pause for as long as that entry's work is worth to the member that is shortest of time: its
// cost there, times that member's price (flow/signal.h). So an idle cluster gives about half its
// time to a backlog, and a busy one a few hundredths.
#pragma once

#include <vector>

#include "home/leadership.h"
#include "home/settings.h"

namespace roamtree::home {

// Shared by the expirers on one server.
struct ExpiryBudget {
  // When any of them may next erase expired rows that no read is waiting for.
  Instant next_sweep_at{};
};

class Expirer {
 public:
  Expirer(const ExpirySettings& settings, Leadership& leadership, const net::Transport& transport,
          ExpiryBudget& budget)
      : settings_(settings), leadership_(leadership), transport_(transport), budget_(budget) {}

  // True if a read must wait because a row of the leaf is long overdue, as after an outage or in a
  // backlog. That leaf is then erased ahead of the others.
  bool delays_read(const tree::Node& leaf) {
    const uint64_t earliest = leaf.summary().earliest_expiry;
    return earliest != tree::kNoExpiry && prioritize_if_overdue(leaf, earliest);
  }
  // The same for a lookup, which waits for its own row only. A leaf that is emptied is merged with
  // its neighbour, so a wait for the whole leaf could become a wait for a long run of leaves.
  bool delays_read(const tree::Node& leaf, std::string_view key) {
    if (leaf.summary().earliest_expiry == tree::kNoExpiry) return false;
    const std::optional<tree::Row> row = leaf.find(key);
    return row && row->expiry != tree::kNoExpiry && prioritize_if_overdue(leaf, row->expiry);
  }
  // True if a write must wait because its row's time has come, but the group's time, by which the
  // write will be judged, lags. The leaf is null if it is not in memory.
  bool is_about_to_end(const tree::Node* leaf, std::string_view key);
  // A row that expired at or before this time is long overdue, and no read may see it.
  uint64_t overdue_ms() const {
    const uint64_t now_ms = latest_read_ms();
    return now_ms - std::min<uint64_t>(now_ms, settings_.grace / 1ms);
  }
  // The latest that the time can be, for writes.
  uint64_t latest_write_ms() const { return latest_ms(settings_.most_lag); }
  Instant turn(Instant now);

 private:
  bool prioritize_if_overdue(const tree::Node& leaf, uint64_t expiry);
  bool is_in_log() const { return !leadership_.has_applied(logged_at_); }
  uint64_t time_ms() const { return leadership_.time_ms(); }
  uint64_t latest_ms(Duration tolerance) const {
    return std::max(leadership_.group().time().now_ms(), leadership_.clocks().latest_ms(tolerance));
  }
  // The latest that the time can be, for reads. This server's clock is believed unless it is proved
  // fast by more than three quarters of the grace, which leaves reads the last quarter.
  uint64_t latest_read_ms() const { return latest_ms(settings_.grace * 3 / 4); }
  Duration pause_per_leaf() const;
  void sweep(std::vector<KeyRange>& leaves, Instant now);
  void erase(const std::vector<KeyRange>& leaves);

  const ExpirySettings& settings_;
  Leadership& leadership_;
  const net::Transport& transport_;
  ExpiryBudget& budget_;

  // The leaves that reads are waiting for: no more than fit in one entry.
  std::vector<KeyRange> awaited_;
  // The latest erasure. Only one is in the log at a time.
  replica::LogIndex logged_at_{};
  // Where the next sweep begins. A backlog is cleared in passes over the keys: if each entry began
  // at the first leaf, it would take the few rows that had expired there since the last entry, and
  // never reach the rest.
  std::string cursor_;
  Instant rest_until_{};
};

}  // namespace roamtree::home
