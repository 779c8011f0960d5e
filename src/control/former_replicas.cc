#include "control/former_replicas.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/sound_replicas.h"
#include "balance/layout.h"
#include "base/era.h"
#include "base/probes.h"
#include "home/group_state_machine.h"

namespace roamtree::control {
namespace {

// Each server is asked once in this time, and its answer counts for no longer.
constexpr Duration kRound = 500ms;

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

// The replica's last entries may never have been committed, and a later term may have fewer.
bool has_got_as_far(const pb::ReplicaReport& other, const replica::Replica& replica) {
  return era_of(other.last_term()) == era_of(raw(replica.last_term())) &&
         other.last_index() >= raw(replica.commit_index()) &&
         std::pair(other.last_term(), other.last_index()) >=
             std::pair(raw(replica.last_term()), raw(replica.last_index()));
}

}  // namespace

void FormerReplicas::tick() {
  // Until a store has been opened, it may be another group's or another cluster's.
  if (!host_.has_started()) return;
  if (!asked_.empty() && clock_.now() >= round_ends_at_) {
    asked_.clear();
    answers_.clear();
  }
  for (const GroupId group : host_.groups()) dispose_of(group);
}

void FormerReplicas::receive(PeerId from, const pb::ServerStatus& status) {
  if (asked_.contains(from)) answers_[from] = status;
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
  admin::ReplicaReports reports;
  const pb::ReplicaReport* leader = nullptr;
  for (const PeerId server : directory_.servers()) {
    if (!balance::names(listed, server)) continue;
    if (asked_.empty()) round_ends_at_ = clock_.now() + kRound;
    if (asked_.insert(server).second) transport_.to(server).add_control()->mutable_status_query();
    for (const pb::ReplicaReport& report : answers_[server].replicas()) {
      if (report.group() != listed.id()) continue;
      if (report.serving()) leader = &report;
      if (has_got_as_far(report, replica)) reports[server] = &report;
    }
  }
  const PeerId self = transport_.self();
  if (leader == nullptr ||
      std::ranges::count(leader->progress(), raw(self), &pb::MemberProgress::server) != 0) {
    return;
  }
  if (!has_got_as_far(*leader, replica)) {
    return host_.withdraw(replica.group(), "The group has carried on without some of this copy.");
  }
  const size_t size = std::max(leader->voters_size(), balance::kUsualReplicas);
  if (admin::are_majority_without(self, admin::sound_replicas(*leader, reports), size)) {
    destroy(replica.group());
  }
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
