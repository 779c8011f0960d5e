// Erases the rows whose time to live has run out.
//
// A row is there until a logged command erases it. No read ever takes a clock's word that a row is
// gone, so one that was seen gone cannot come back, whatever clocks and leaders do. Clocks decide
// only when the command is logged, and whether an operation should wait.
//
// Inner nodes know the earliest expiry below them, so only leaves with work in them are visited,
// and a group with no such row pays one comparison a turn.
//
// A leaf that a read is waiting for is logged in the same turn, and the read is run again when that
// entry has been applied (awaited_leaves.h).
//
// Leaves that no read is waiting for are swept in spare time. After each entry, a server's homes
// all pause for as long as that entry's work is worth to the member that is shortest of time: its
// cost there, times that member's price (flow/signal.h). So an idle cluster gives about half its
// time to a backlog, and a busy one a few hundredths.
//
// A backlog must not grow for ever, so the price counts for less as the oldest row grows overdue,
// until the sweep has half the time however busy the members are. If the backlog is still long, new
// holds may add only half of what the sweep passes over.
//
// A pinned row (group/intents.h) stays until its intent is resolved, which takes as long as another
// group is down. So it is no part of a backlog, and delays only the reads that would return it.
#pragma once

#include <optional>
#include <vector>

#include "home/leadership.h"
#include "home/settings.h"
#include "home/time/awaited_leaves.h"
#include "home/wait.h"

namespace roamtree::home {

// Shared by the expirers on one server.
struct ExpiryBudget {
  // When any of them may next erase expired rows that no read is waiting for.
  Instant next_sweep_at{};
  // When the last sweep was, and what it cost before any price. One that is far behind goes by
  // these.
  Instant swept_at{};
  Duration cost{};
};

class Expirer {
 public:
  Expirer(const ExpirySettings& settings, Leadership& leadership, const net::Transport& transport,
          ExpiryBudget& budget, Wait& wait)
      : settings_(settings),
        leadership_(leadership),
        transport_(transport),
        budget_(budget),
        wait_(wait) {}

  // True if a read must wait because a row of the leaf is long overdue, as after an outage or in a
  // backlog. That leaf is then erased ahead of the others. A read is judged by when its call began,
  // `age_ms` ago, or it might wait for as long as further holds keep ending.
  // The read returns the rows in [low, high).
  bool delays_read(const tree::Node& leaf, std::string_view low, std::string_view high,
                   uint32_t age_ms) {
    return leaf.summary().earliest_expiry != tree::kNoExpiry &&
           prioritize_if_overdue(leaf, first_awaited_end(leaf, low, high), age_ms);
  }
  // The same for a copy of the leaf, whose holder reads no overdue row (mirror_service.h).
  bool delays_fetch(const tree::Node& leaf, uint32_t age_ms) {
    return leaf.summary().earliest_expiry != tree::kNoExpiry &&
           prioritize_if_overdue(leaf, first_unpinned_end(leaf), age_ms);
  }
  // The same for a lookup, which waits for its own row only. A leaf that is emptied is merged with
  // its neighbour, so a wait for the whole leaf could become a wait for a long run of leaves.
  bool delays_lookup(const tree::Node& leaf, const tree::Row& row) {
    return row.expiry != tree::kNoExpiry && prioritize_if_overdue(leaf, row.expiry, /*age_ms=*/0);
  }
  // True if a write must wait because its row's time has come, but the group's time, by which the
  // write will be judged, lags. The leaf is null if it is not in memory.
  bool is_about_to_end(const tree::Node* leaf, std::string_view key);
  // A row that expired at or before this time is long overdue, and no read may see it. While holds
  // are being shifted, none may be seen, since its end may not fit the time.
  uint64_t overdue_ms() const {
    if (leadership_.is_shifting_holds()) return UINT64_MAX;
    const uint64_t now_ms = latest_ms();
    return now_ms - std::min<uint64_t>(now_ms, settings_.grace / 1ms);
  }
  // The latest that the time can be.
  uint64_t latest_ms() const {
    return std::max(leadership_.group().time().now_ms(), leadership_.clocks().latest_ms());
  }
  // Asks the members for their clocks, unless they are yet to answer the last such question.
  void ask_for_clocks();
  // False if a write that may add holds must wait for the sweep.
  bool admits_holds() const;
  void note_holds(size_t bytes);
  // The count of Awaited::kErasures.
  uint64_t finished_leaves();
  Instant turn(Instant now);

 private:
  bool prioritize_if_overdue(const tree::Node& leaf, uint64_t expiry, uint32_t age_ms);
  bool may_have_ended_pin(uint64_t earliest) const;
  // These two may count pinned rows that have not ended.
  uint64_t first_unpinned_end(const tree::Node& leaf) const;
  uint64_t first_awaited_end(const tree::Node& leaf, std::string_view low,
                             std::string_view high) const;
  void lower_to_unpinned_end(NodeId id, uint64_t earliest, uint64_t& first) const;
  uint64_t first_erasable_end() const;
  bool is_sweep_in_log() const { return !leadership_.has_applied(swept_at_); }
  bool may_log(uint64_t earliest, Instant now);
  Instant erase_awaited(uint64_t earliest, Instant now);
  size_t leaves_per_sweep() const;
  uint64_t time_ms() const { return leadership_.time_ms(); }
  bool has_come(uint64_t expiry);
  Duration backlog_age() const;
  Instant next_sweep_at() const;
  Duration pause_per_leaf(float highest_price) const;
  void spare_full_disks(Instant now);
  void sweep(Instant now);
  bool are_all_expired_rows_pinned(const KeyRange& keys) const;
  // Returns the entry's index, or zero if none was logged.
  replica::LogIndex erase(std::vector<KeyRange> leaves);

  const ExpirySettings& settings_;
  Leadership& leadership_;
  const net::Transport& transport_;
  ExpiryBudget& budget_;
  Wait& wait_;

  AwaitedLeaves awaited_;
  // What `first_erasable_end` has found since the last turn began, if it had to search.
  mutable std::optional<uint64_t> first_erasable_end_;
  // The latest sweep's entry. Only one is in the log at a time.
  replica::LogIndex swept_at_{};
  raft::ReadTicket clocks_asked_ = raft::ReadTicket::min();
  // Where the next sweep begins. A backlog is cleared in passes over the keys: if each entry began
  // at the first leaf, it would take the few rows that had expired there since the last entry, and
  // never reach the rest.
  std::string cursor_;
  Instant rest_until_{};
  // Since when every sweep has found the disks full.
  Instant full_since_ = kNever;
  // What new holds may add before the next sweep, in a long backlog. One load may overdraw it.
  int64_t allowance_bytes_ = 0;
};

}  // namespace roamtree::home
