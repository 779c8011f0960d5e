#include "replica/write_throttle.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"

namespace roamtree::replica {
namespace {

// A burst of writes that is shorter than this is not slowed.
constexpr Duration kLongestLag = 10s;
// A member stays paced until it has kept up for this long without help.
constexpr Duration kPacingLife = 1min;
// A limit falls by this fraction of what its member gets.
constexpr size_t kCatchUpDivisor = 2;

}  // namespace

void WriteThrottle::update(Instant now) {
  if (!has_limits_ && now < update_at_) return;
  update_at_ = now + context_.settings.housekeeping_interval;
  has_limits_ = false;
  std::erase_if(members_,
                [&](const auto& each) { return !raft_.membership().contains(each.first); });
  if (!raft_.is_leader()) {
    // The lead may soon return, and a member that was too slow still is.
    for (auto& [id, member] : members_) {
      member = {.snapshots = member.snapshots,
                .lagged_at = member.lagged_at,
                .is_paced = member.is_paced};
      if (now >= member.lagged_at + kPacingLife) member = {};
    }
  }
  for (const raft::MemberStatus& status : raft_.members(now)) {
    if (status.id == raft_.leader()) continue;
    Member& member = members_[status.id];
    const size_t gained = observe(status, member, now);
    judge(member, now);
    set_limit(status.id, member, gained, now);
    has_limits_ |= member.limit.has_value();
  }
}

size_t WriteThrottle::observe(const raft::MemberStatus& status, Member& member, Instant now) const {
  const std::optional<LogIndex> delivered = snapshots_.delivered_to(status.id);
  if (delivered && !member.gets_snapshot) {
    if (std::exchange(member.next_snapshot_counts, false)) member.snapshots++;
    member.advanced_at = now;
    member.limit.reset();
  }
  member.gets_snapshot = delivered.has_value();

  const size_t backlog_before = backlog_of(member);
  // Raft learns only a little later how far a snapshot has brought the member.
  member.reached = std::max({member.reached, status.match, delivered.value_or(LogIndex{})});
  const uint64_t stored_chunks = snapshots_.chunks_stored_by(status.id);
  const bool has_stored = status.match > member.match || stored_chunks > member.stored_chunks;
  member.match = status.match;
  member.stored_chunks = stored_chunks;
  member.next_snapshot_counts |= has_stored;
  member.has_stalled &= !has_stored;
  if (has_stored || backlog_of(member) <= window_of(member)) member.advanced_at = now;
  return backlog_before - backlog_of(member);
}

void WriteThrottle::judge(Member& member, Instant now) const {
  const size_t backlog = backlog_of(member);
  if (backlog > window_of(member) || member.gets_snapshot) member.lagged_at = now;
  if (backlog <= window_of(member)) {
    member.judge_at = kNever;
  } else if (member.judge_at == kNever || now >= member.judge_at) {
    member.is_paced |= now >= member.judge_at && backlog > member.earlier_backlog / 2;
    member.earlier_backlog = backlog;
    member.judge_at = now + kLongestLag;
  }
  member.is_paced |= member.snapshots > 1;
  // A member that has stood still for so long was away, which says nothing of its pace.
  if (now >= member.lagged_at + kPacingLife || now >= member.advanced_at + kLongestLag / 2) {
    member.is_paced = false;
    member.judge_at = kNever;
  }
  if (now >= member.lagged_at + kPacingLife) member.snapshots = 0;
}

void WriteThrottle::set_limit(PeerId id, Member& member, size_t gained, Instant now) const {
  const Settings& settings = context_.settings;
  member.has_stalled |= member.limit && now >= member.advanced_at + settings.snapshot.timeout;
  if (!member.is_paced || member.has_stalled || member.reached + 1 < raft_.first_index() ||
      context_.transport.silence_of(id) >= settings.raft.election_max) {
    return member.limit.reset();
  }
  const size_t backlog = backlog_of(member);
  const size_t window = window_of(member);
  // A member that stops and starts must not raise its limit beyond what the leader may keep.
  const size_t first = std::min(backlog, settings.tail_bytes + settings.max_catch_up_bytes);
  const size_t limit = std::min(member.limit.value_or(first), backlog + window);
  member.limit = std::max(window, limit - std::min(limit, gained / kCatchUpDivisor));
}

size_t WriteThrottle::backlog_of(const Member& member) const {
  return raft_.bytes_after(std::clamp(member.reached, raft_.first_index() - 1, raft_.last_index()));
}

// The entries that travel with a snapshot may wait until they fill a chunk.
size_t WriteThrottle::window_of(const Member& member) const {
  const Settings& settings = context_.settings;
  return member.gets_snapshot
             ? (settings.snapshot.window_chunks + 1) * settings.snapshot.chunk_bytes
             : settings.raft.max_in_flight_bytes;
}

bool WriteThrottle::holds_writes() const {
  const auto is_over_its_limit = [&](const auto& each) {
    return each.second.limit && backlog_of(each.second) > *each.second.limit;
  };
  return has_limits_ && RT_REACHED_IF("replica: writes waited for a member to catch up",
                                      std::ranges::any_of(members_, is_over_its_limit));
}

std::optional<LogIndex> WriteThrottle::oldest_needed() const {
  std::optional<LogIndex> oldest;
  for (const auto& [id, member] : members_) {
    if (member.limit) oldest = std::min(member.reached, oldest.value_or(member.reached));
  }
  return oldest;
}

}  // namespace roamtree::replica
