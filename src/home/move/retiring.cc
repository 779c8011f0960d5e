#include "home/move/retiring.h"

#include "balance/layout.h"
#include "group/top.h"
#include "home/group_state_machine.h"

namespace roamtree::home {

bool is_retiring(const group::Group& group, const pb::Directory& directory) {
  const pb::Directory::Group* listed = balance::find_group(directory, group.id());
  return group.is_closed() || (listed != nullptr && listed->retiring());
}

bool should_close(const group::Group& group, const pb::Directory& directory) {
  return group.branch_count() == 0 && !group.is_closed() && !group.is_frozen() &&
         !group.has_left_records() && is_retiring(group, directory);
}

std::optional<pb::MoveFate::Kind> fate_of(const pb::MoveFate& move, const group::Group& top,
                                          replica::Pager& nodes) {
  const pb::Route& sealed = move.sealed();
  const KeyRange range{sealed.low(), sealed.high()};
  if (top.is_frozen() || !group::is_movable(range) ||
      move.target() > top.directory().last_group() ||
      balance::find_group(top.directory(), GroupId{move.target()}) != nullptr) {
    return std::nullopt;
  }
  const auto owners =
      group::top::owners_of(nodes, top.owned_branches().find(Position{})->branch, range);
  if (!owners) {
    nodes.note_abandoned_wait();
    return std::nullopt;
  }
  bool all_left = true;
  bool none_changed = true;
  for (const routing::Owner& owner : *owners) {
    if (era_of(owner.epoch) != era_of(sealed.epoch())) return std::nullopt;
    all_left &= owner.epoch > sealed.epoch() && owner.group != GroupId{sealed.group()};
    none_changed &= owner.epoch <= sealed.epoch();
  }
  if (all_left) return pb::MoveFate::ADOPTED;
  return none_changed ? pb::MoveFate::NOT_ADOPTED : pb::MoveFate::FORGOTTEN;
}

void tell_fate_without_leader(replica::Replica& top, PeerId from, const pb::MoveMessage& message,
                              MoveChannel& channel) {
  const uint64_t askers = message.fate().directory_version();
  if (askers == 0 || GroupId{message.to_group()} != kTopGroup || top.leader() != kNobody) return;
  const group::Group& group = group_of(top);
  const uint64_t applied = group.directory().version();
  if (applied < std::max(askers, channel.directory().version()) ||
      era_of(applied) != era_of(askers) || era_of(applied) < era_of(message.sender().term()) ||
      top.is_halted() || group.rescue().went_back()) {
    return;
  }
  const auto kind = fate_of(message.fate(), group, top.nodes());
  // Only a leader stops a group.
  if (!kind || *kind == pb::MoveFate::FORGOTTEN) return;
  pb::MoveMessage& answer = channel.answer(top, {message.sender(), from});
  *answer.mutable_fate() = message.fate();
  answer.mutable_fate()->set_kind(*kind);
}

}  // namespace roamtree::home
