#include "control/successors.h"

#include <algorithm>

#include "admin/sound_replicas.h"
#include "balance/layout.h"
#include "base/era.h"

namespace roamtree::control {
namespace {

// Each server is asked once in this time, and its answer counts for no longer.
constexpr Duration kRound = 500ms;

}  // namespace

// The copy's last entries may never have been committed, and a later term may have fewer.
bool Extent::is_reached_by(const pb::ReplicaReport& other) const {
  return era_of(other.last_term()) == era_of(raw(last.term)) &&
         other.last_index() >= raw(committed.position.index) &&
         !raft::from_proto(other.terms()).contradicts(committed) &&
         std::pair(other.last_term(), other.last_index()) >=
             std::pair(raw(last.term), raw(last.index));
}

bool Successors::Evidence::is_enough() const {
  return leader != nullptr &&
         std::ssize(successors) > std::max(leader->voters_size(), balance::kUsualReplicas) / 2;
}

void Successors::tick() {
  if (asked_.empty() || clock_.now() < round_ends_at_) return;
  asked_.clear();
  answers_.clear();
}

void Successors::receive(PeerId from, const pb::ServerStatus& status) {
  if (asked_.contains(from)) answers_[from] = status;
}

Successors::Evidence Successors::find(const pb::Directory::Group& listed, const Extent& copy) {
  Evidence evidence;
  admin::ReplicaReports reports;
  for (const PeerId server : directory_.servers()) {
    if (!balance::names(listed, server) || server == transport_.self()) continue;
    if (asked_.empty()) round_ends_at_ = clock_.now() + kRound;
    if (asked_.insert(server).second) {
      transport_.to(server).add_control()->mutable_status_query()->set_with_terms(true);
    }
    for (const pb::ReplicaReport& report : answers_[server].replicas()) {
      if (report.group() != listed.id()) continue;
      if (report.serving()) evidence.leader = &report;
      if (copy.is_reached_by(report)) reports[server] = &report;
    }
  }
  if (evidence.leader == nullptr || !copy.is_reached_by(*evidence.leader)) return evidence;
  for (const PeerId server : admin::sound_replicas(*evidence.leader, reports)) {
    evidence.successors[server] = reports.at(server);
  }
  return evidence;
}

}  // namespace roamtree::control
