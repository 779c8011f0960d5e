#include "control/former_replicas.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "balance/layout.h"
#include "base/era.h"
#include "base/probes.h"
#include "home/group_state_machine.h"

namespace roamtree::control {
namespace {

// Whether the replica holds keys, and has not seen its group give them all away. A replica applies
// nothing after a restart until it hears a leader, so its log counts too.
bool may_hold_last_copy(const replica::Replica& replica) {
  const group::Group& group = home::group_of(replica);
  if (group.is_closed()) return false;
  bool has_keys = group.branch_count() != 0;
  pb::Command command;
  for (replica::LogIndex index = replica.applied_index(); index < replica.last_index();) {
    const raft::Entry& entry = replica.entry(++index);
    if (!raft::is_command(entry.kind) || group::is_batch(entry.data)) continue;
    if (!group::Group::parse(entry.data, command)) continue;
    if (command.has_close()) return false;
    has_keys |= command.has_adopt();
  }
  return has_keys;
}

}  // namespace

void FormerReplicas::tick() {
  // Until a store has been opened, it may be another group's or another cluster's.
  if (!host_.has_started()) return;
  for (const GroupId group : host_.groups()) dispose_of(group);
}

// After a withdrawal the next tick finds an empty replica, and leaves the quarantined one to the
// operator.
void FormerReplicas::dispose_of(GroupId group) {
  const pb::Directory::Group* listed = balance::find_group(directory_.get(), group);
  if (listed != nullptr && balance::names(*listed, transport_.self())) return;
  const replica::Replica* replica = host_.find(group);
  if (replica == nullptr || replica->is_empty()) return destroy(group);
  if (has_missed_a_rescue(group)) {
    return host_.withdraw(group, "A rescue has carried on from another server's copy.");
  }
  if (listed != nullptr) return dispose_by_reports(*replica, *listed);
  // A group that is gone has no leader to ask.
  if (!may_hold_last_copy(*replica)) return destroy(group);
  RT_REACHED("retirement: a replica that had missed it was set aside");
  host_.withdraw(group, "The group has been retired, and this copy is from before that.");
}

void FormerReplicas::dispose_by_reports(const replica::Replica& replica,
                                        const pb::Directory::Group& listed) {
  const Extent extent = Extent::of(replica);
  const Successors::Evidence evidence = successors_.find(listed, extent);
  const pb::ReplicaReport* leader = evidence.leader;
  const PeerId self = transport_.self();
  if (leader == nullptr ||
      std::ranges::count(leader->progress(), raw(self), &pb::MemberProgress::server) != 0) {
    return;
  }
  if (!extent.is_reached_by(*leader)) {
    return host_.withdraw(replica.group(), "The group has carried on without some of this copy.");
  }
  if (evidence.is_enough() && last_copies_.may_delete(replica)) destroy(replica.group());
}

bool FormerReplicas::has_missed_a_rescue(GroupId group) const {
  const replica::Replica* replica = host_.find(group);
  const pb::Directory::Group* listed = balance::find_group(directory_.get(), group);
  // A group that may hold keys leaves the directory only if a rescue revives an older directory.
  const Era era = listed != nullptr ? Era{listed->era()} : era_of(directory_.get().version());
  return replica != nullptr && !replica->is_empty() &&
         (era_of(raw(replica->term())) < era || replica->is_halted());
}

void FormerReplicas::destroy(GroupId group) {
  RT_REACHED("control: a replica that had moved away was deleted");
  spdlog::info("Deleting the replica of group {}, which has moved away.", raw(group));
  host_.destroy(group);
}

}  // namespace roamtree::control
