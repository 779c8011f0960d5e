#include "home/leadership.h"

#include <algorithm>

#include "base/bound.h"
#include "base/serialize.h"

namespace roamtree::home {
namespace {

// An entry is the least that is sent or applied in a turn. By this size its fixed cost is nothing.
const Bound kMaxBatchBytes{"bytes in a batch of writes", 16 << 10, /*least=*/1};

}  // namespace

// Whether the clocks have leapt depends on the group's time, so nothing is stamped while the log
// may hold an entry that sets that time back.
uint64_t Leadership::stamp_ms() const {
  return has_applied(std::max(time_set_at_, first_index_)) ? clocks_.earliest_ms() : 0;
}

std::optional<replica::LogIndex> Leadership::propose(pb::Command& command) {
  if (!is_held()) return std::nullopt;
  command.set_time_ms(stamp_ms());
  using enum raft::EntryKind;
  const std::optional<replica::LogIndex> index =
      replica_.propose(serialize(command), command.has_feature_level() ? kUpgrade : kCommand);
  if (index && (command.has_leap() || command.has_reset_time())) time_set_at_ = *index;
  // The holds of a slice have not been here for all of the standstill.
  if (index && command.has_adopt()) standstill_.reset();
  return index;
}

std::optional<replica::LogIndex> Leadership::propose(const group::LoggedWrite& write) {
  if (!is_held()) return std::nullopt;
  encoded_.clear();
  group::append_to_batch(write, encoded_);
  const uint64_t time_ms = stamp_ms();
  if (last_batch_.time_ms == time_ms && !kMaxBatchBytes.is_reached_by(last_batch_.bytes) &&
      replica_.extend(last_batch_.index, encoded_)) {
    last_batch_.bytes += encoded_.size();
    return last_batch_.index;
  }
  const auto index = replica_.propose(group::batch_header(time_ms) + encoded_);
  if (index) last_batch_ = {*index, time_ms, encoded_.size()};
  return index;
}

bool Leadership::hand_over() {
  if (!is_held()) return false;
  std::vector<raft::MemberStatus> members = replica_.status().members;
  std::ranges::sort(members, {}, [self = replica_.leader()](const raft::MemberStatus& member) {
    return std::pair(member.id <= self, member.id);
  });
  return std::ranges::any_of(members, [this](const raft::MemberStatus& member) {
    return member.up_to_date && replica_.transfer_leadership(member.id);
  });
}

uint64_t Leadership::stood_still_ms(Instant now) const {
  if (!standstill_ || standstill_->time_ms != group_.time().now_ms()) return 0;
  const Duration length = std::max(now - standstill_->since, Duration{});
  return static_cast<uint64_t>(length * (1 - replica_.drift_margin()) / 1ms);
}

void Leadership::watch_for_standstill(Instant now) {
  const uint64_t logged_ms = group_.time().now_ms();
  if (standstill_ && (standstill_->time_ms != logged_ms || clocks_.earliest_ms() >= logged_ms)) {
    standstill_.reset();
  }
  if (!standstill_ && group_.level() >= kShiftedHolds && time_ahead() != 0ms) {
    standstill_ = {logged_ms, now};
  }
}

std::chrono::milliseconds Leadership::time_ahead() const {
  if (group_.time().now_ms() <= clocks_.earliest_ms()) return 0ms;
  const auto ahead = from_unix_ms(group_.time().now_ms()) - from_unix_ms(clocks_.median_ms());
  return ahead.count() > most_time_ahead_ / 1ms ? ahead : 0ms;
}

}  // namespace roamtree::home
