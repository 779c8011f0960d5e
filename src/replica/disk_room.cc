#include "replica/disk_room.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace roamtree::replica {
namespace {

// The fastest load writes some 20 MB in this time.
constexpr Duration kMeasureInterval = 50ms;
// Enough for 2,000 small batches.
constexpr uint64_t kLogBytesKeptForReads = 8 << 20;
// A voter's word outlasts a few lost messages.
constexpr Duration kLackLasts = 8 * GroupRoom::kRepeatInterval;

}  // namespace

DiskRoom::Claim::Claim(DiskRoom& owner, uint64_t bytes, Instant until)
    : room(owner), unwritten_bytes(bytes), has_turn_until(until) {
  room.claims_.push_back(this);
}

DiskRoom::Claim::~Claim() { std::erase(room.claims_, this); }

void DiskRoom::measure(uint64_t dirty_bytes, uint64_t log_room_bytes, Instant now) {
  log_room_bytes_ = log_room_bytes;
  if (now < measure_at_) return;
  measure_at_ = now + kMeasureInterval;
  const bool was_within_reserve = space_.free_bytes < space_.reserve_bytes();
  space_ = disk_.space();
  log_space_ = disk_.log_space();
  const bool was_log_short =
      std::exchange(is_log_short_, bytes_for_log() < log_space_.reserve_bytes());
  is_short_ = is_log_short_ || space_.free_bytes < space_.reserve_bytes() + dirty_bytes;
  is_kept_for_deletes_ = bytes_for_log() < log_space_.reserve_bytes() / 2 ||
                         space_.free_bytes < space_.reserve_bytes() / 2 + dirty_bytes;
  if (is_log_short_ && !was_log_short && space_.free_bytes >= space_.reserve_bytes()) {
    spdlog::warn("The log's disk has only {} MiB free; make room on it.",
                 log_space_.free_bytes >> 20);
  }
  if (was_within_reserve || space_.free_bytes >= space_.reserve_bytes()) return;
  spdlog::warn("The disk has only {} MiB free, of a reserve of {} MiB; make room on it.",
               space_.free_bytes >> 20, space_.reserve_bytes() >> 20);
}

bool DiskRoom::is_tight() const {
  return is_short() || spare_bytes() < segment_bytes_ ||
         log_space_.free_bytes < log_space_.reserve_bytes() + segment_bytes_;
}

bool DiskRoom::is_full() const { return bytes_for_log() < kLogBytesKeptForReads; }

bool DiskRoom::lets_rewrite(uint64_t bytes) const {
  constexpr uint64_t kShareDivisor = 8;
  return bytes <= bytes_for_log() / kShareDivisor;
}

bool DiskRoom::fits_copy(uint64_t bytes, bool may_use_reserve, uint64_t freed_bytes) const {
  const store::Space space = disk_.space();
  uint64_t kept = space.reserve_bytes() / (may_use_reserve ? 3 : 1);
  for (const Claim* claim : claims_) kept += claim->unwritten_bytes;
  const uint64_t free_bytes = space.free_bytes + freed_bytes;
  return free_bytes >= kept && free_bytes - kept >= bytes;
}

bool DiskRoom::is_taking_a_copy(Instant now) const {
  return std::ranges::any_of(claims_,
                             [&](const Claim* claim) { return now < claim->has_turn_until; });
}

void GroupRoom::note_lack(PeerId voter, const raft::Raft& raft, Instant now) {
  lacks_until_[voter] = now + kLackLasts;
  std::erase_if(lacks_until_, [&](const auto& each) {
    return each.second <= now || !raft.membership().is_voter(each.first);
  });
}

std::vector<PeerId> GroupRoom::lacking(const raft::Raft& raft, Instant now) const {
  std::vector<PeerId> voters;
  for (const auto& [voter, until] : lacks_until_) {
    if (now < until && raft.membership().is_voter(voter)) voters.push_back(voter);
  }
  return voters;
}

std::vector<PeerId> GroupRoom::obstacles(const raft::Raft& raft, Instant now) const {
  std::vector<PeerId> voters = lacking(raft, now);
  // A follower does not know who is live. It looks too, so that it knows at once if it is elected.
  if (voters.empty() || !raft.is_leader()) {
    return 2 * voters.size() >= raft.membership().voters.size() ? voters : std::vector<PeerId>();
  }
  const auto has_room = [&](const raft::MemberStatus& member) {
    return raft.membership().is_voter(member.id) && member.live &&
           std::ranges::count(voters, member.id) == 0;
  };
  const size_t with_room = std::ranges::count_if(raft.members(now), has_room);
  if (2 * with_room > raft.membership().voters.size()) voters.clear();
  return voters;
}

}  // namespace roamtree::replica
