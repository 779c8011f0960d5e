#include "home/move/history_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace roamtree::home {
namespace {

// Groups that start together elect their leaders within a few short intervals. After that each
// interval is longer, since a large cluster may have very many questions open in an outage.
constexpr Duration kShortestInterval = 50ms;
constexpr Duration kLongestInterval = 1s;

}  // namespace

bool HistoryCheck::is_possible() const {
  const group::Group& group = leadership_.group();
  return group.id() != kTopGroup && group.level() >= kForgottenMoves && !group.is_frozen() &&
         leadership_.is_followed();
}

bool HistoryCheck::receive(const pb::MoveMessage& message) {
  if (!message.has_last_received()) return true;
  const GroupId target{message.sender().group()};
  if (!leadership_.group().has_forgotten(target, message.last_received())) {
    move_channel_.checked_targets(leadership_.group().id()).insert(target);
    return true;
  }
  if (!is_possible()) return false;
  spdlog::error(
      "Group {} is stopping, since its disks are from before it moved keys to group {}. See "
      "`roamtree status`.",
      raw(leadership_.group().id()), raw(target));
  pb::Command command;
  command.mutable_forgotten_move()->set_target(raw(target));
  command.mutable_forgotten_move()->set_number(message.last_received());
  leadership_.propose(command);
  return false;
}

Instant HistoryCheck::turn(Instant now) {
  const GroupId own = leadership_.group().id();
  const auto& groups = move_channel_.directory().groups();
  const std::set<GroupId>& checked = move_channel_.checked_targets(own);
  // Neither this group nor group 0 is a target.
  if (std::ssize(checked) + 2 >= groups.size() || !is_possible()) return kNever;
  if (now < ask_at_) return ask_at_;
  for (const pb::Directory::Group& listed : groups) {
    const GroupId other{listed.id()};
    if (other == own || other == kTopGroup || checked.contains(other)) continue;
    move_channel_.ask(leadership_.replica(), other, rounds_).set_ask_last_received(true);
  }
  ask_at_ = now + std::min(kShortestInterval * static_cast<int64_t>(++rounds_), kLongestInterval);
  return ask_at_;
}

}  // namespace roamtree::home
