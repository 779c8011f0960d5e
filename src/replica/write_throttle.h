// Slows a group's writes for the members that would otherwise never catch up.
//
// A group commits at the pace of its quickest majority, which may be more than another member can
// take. That member's *backlog*, the entries that it has yet to get, then grows until the leader
// discards them. It is sent a snapshot, and falls behind again, for as long as the load lasts.
//
// So a member is *paced* once it needs a second snapshot, or has had over a window of backlog for
// a while and has not reduced it. The leader then keeps that member's backlog in its log, and takes
// no proposal while the backlog is above a limit. The limit begins at the present backlog, and
// falls by a share of all that the member gets, down to one window. So the writes go on at somewhat
// less than the member's pace until it has caught up, and then at its pace.
//
// Nobody waits for a member that is silent or gets no further. The planner replaces such a one.
#pragma once

#include <map>
#include <optional>

#include "raft/raft.h"
#include "replica/context.h"
#include "replica/snapshots.h"

namespace roamtree::replica {

class WriteThrottle {
 public:
  WriteThrottle(const Context& context, const raft::Raft& raft, const Snapshots& snapshots)
      : context_(context), raft_(raft), snapshots_(snapshots) {}

  // Call this in each turn, before any proposal.
  void update(Instant now);
  bool holds_writes() const;
  // The index after which the log must be kept for paced members. Their limits bound its size.
  std::optional<LogIndex> oldest_needed() const;

 private:
  struct Member {
    // The member has the entries up to here, or will have once it has installed its snapshot.
    LogIndex reached{};
    // What its disk holds of the log, and of a snapshot.
    LogIndex match{};
    uint64_t stored_chunks = 0;
    // When it last stored anything, or had no more than a window of backlog.
    Instant advanced_at{};
    // It was waited for in vain, and has stored nothing since.
    bool has_stalled = false;
    bool gets_snapshot = false;
    // A snapshot counts only if the member has stored something since the last one began.
    int snapshots = 0;
    bool next_snapshot_counts = false;
    // When it last had over a window of backlog, or was being sent a snapshot.
    Instant lagged_at{};
    // The backlog is next compared with this earlier one at `judge_at`.
    size_t earlier_backlog = 0;
    Instant judge_at = kNever;
    bool is_paced = false;
    // Empty unless the member is paced, and is being waited for.
    std::optional<size_t> limit;
  };

  // Returns how many bytes of entries the member has got since the last call.
  size_t observe(const raft::MemberStatus& status, Member& member, Instant now) const;
  void judge(Member& member, Instant now) const;
  void set_limit(PeerId id, Member& member, size_t gained, Instant now) const;
  size_t backlog_of(const Member& member) const;
  size_t window_of(const Member& member) const;

  const Context& context_;
  const raft::Raft& raft_;
  const Snapshots& snapshots_;
  std::map<PeerId, Member> members_;
  bool has_limits_ = false;
  Instant update_at_{};
};

}  // namespace roamtree::replica
