// The homes' part in retiring a group, whose whole story is in balance/retirement.h.
#pragma once

#include <optional>

#include "group/group.h"
#include "home/move/move_channel.h"
#include "replica/pager.h"

namespace roamtree::home {

// Whether the group should take no more keys. The directory may be of any age: `Close` is safe
// whenever it takes effect.
bool is_retiring(const group::Group& group, const pb::Directory& directory);
bool should_close(const group::Group& group, const pb::Directory& directory);

// What group 0 can tell of a move, from one state of its directory and its top branch. Nothing if
// the target is not retired there, if a rescue is to settle the move, or if a node is missing.
// The cache then keeps that node for the asker's next question.
std::optional<pb::MoveFate::Kind> fate_of(const pb::MoveFate& move, const group::Group& top,
                                          replica::Pager& nodes);

// If the message asks for a fate and group 0 has no leader, answers from this replica. A retired
// group adopts nothing more, so any committed state gives the answer that a leader would have sent
// at the time. That state must have the asker's directory, or a later one of the same era, so that
// it is from after every rescue and retirement that the asker knows of.
void tell_fate_without_leader(replica::Replica& top, PeerId from, const pb::MoveMessage& message,
                              MoveChannel& channel);

}  // namespace roamtree::home
