#include "home/leadership.h"

#include <algorithm>

#include "base/bound.h"
#include "base/serialize.h"

namespace roamtree::home {
namespace {

// An entry is the least that is sent or applied in a turn. By this size its fixed cost is nothing.
const Bound kMaxBatchBytes{"bytes in a batch of writes", 16 << 10, /*least=*/1};

}  // namespace

// Nothing is stamped while the log may hold an entry that relabels the time. The clocks allow only
// for the time that applied entries owe, so the rest is taken off here.
uint64_t Leadership::stamp_ms() const {
  if (!has_applied(std::max(time_set_at_, first_index_))) return 0;
  const uint64_t reached_ms = clocks_.attested_ms();
  return reached_ms - std::min(reached_ms, unapplied_debt_ms());
}

std::optional<replica::LogIndex> Leadership::propose(pb::Command& command) {
  if (!is_held()) return std::nullopt;
  command.set_time_ms(stamp_ms());
  using enum raft::EntryKind;
  const std::optional<replica::LogIndex> index =
      replica_.propose(serialize(command), command.has_feature_level() ? kUpgrade : kCommand);
  if (!index) return std::nullopt;
  highest_stamp_ms_ = std::max(highest_stamp_ms_, command.time_ms());
  if (command.has_keep_time() || command.has_clock_leads()) anchors_set_at_ = *index;
  if (command.keep_time().relabel_ms() != 0 || command.has_leap()) {
    time_set_at_ = *index;
    highest_stamp_ms_ = 0;
  }
  if (command.has_adopt() || command.has_end_move()) keys_come_at_ = *index;
  if (command.adopt().slice().has_doubt()) {
    owed_ms_ = std::max(unapplied_debt_ms(), command.adopt().slice().doubt().owed_ms());
    owed_at_ = *index;
  }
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
  if (!index) return std::nullopt;
  highest_stamp_ms_ = std::max(highest_stamp_ms_, time_ms);
  last_batch_ = {*index, time_ms, encoded_.size()};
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

std::optional<uint64_t> Leadership::hold_start_ms() {
  if (!has_applied(anchors_set_at_) || is_shifting_holds()) return std::nullopt;
  const std::optional<uint64_t> start_ms = clocks_.hold_start_ms();
  is_date_wanted_ |= !start_ms;
  return start_ms;
}

int64_t Leadership::wall_lead_ms(Duration least) const {
  const HeardMembers heard = clocks_.heard();
  return clocks_.votes_of(heard).plain_wall_lead_ms(least);
}

}  // namespace roamtree::home
