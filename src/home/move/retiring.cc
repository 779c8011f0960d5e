#include "home/move/retiring.h"

#include "balance/layout.h"
#include "group/top.h"

namespace roamtree::home {

bool is_retiring(const group::Group& group, const pb::Directory& directory) {
  const pb::Directory::Group* listed = balance::find_group(directory, group.id());
  return group.is_closed() || (listed != nullptr && listed->retiring());
}

bool should_close(const group::Group& group, const pb::Directory& directory) {
  return group.branch_count() == 0 && !group.is_closed() && !group.is_frozen() &&
         is_retiring(group, directory);
}

std::optional<pb::MoveFate::Kind> fate_of(const pb::MoveFate& move, const group::Group& top,
                                          tree::NodeSource& nodes) {
  const pb::Route& sealed = move.sealed();
  const KeyRange range{sealed.low(), sealed.high()};
  if (top.is_frozen() || !group::is_movable(range) ||
      move.target() > top.directory().last_group() ||
      balance::find_group(top.directory(), GroupId{move.target()}) != nullptr) {
    return std::nullopt;
  }
  const auto owners =
      group::top::owners_of(nodes, top.owned_branches().find(Position{})->branch, range);
  if (!owners) return std::nullopt;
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

}  // namespace roamtree::home
