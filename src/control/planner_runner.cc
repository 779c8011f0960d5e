#include "control/planner_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/era.h"
#include "home/group_state_machine.h"
#include "home/move/history_check.h"

namespace roamtree::control {
namespace {

// A rescue freezes every group that was founded before it froze group 0. So each group has either
// taken part in the latest rescue, or has its era here.
void note_founding_eras(pb::Directory& directory, uint32_t era) {
  for (pb::Directory::Group& group : *directory.mutable_groups()) {
    if (group.founded() && !group.has_founding_era()) group.set_founding_era(era);
  }
}

// Whether `known` is a later directory, and groups have come or gone since `logged`.
bool has_later_groups(const pb::Directory& known, const pb::Directory& logged) {
  const auto state_of = [](const pb::Directory::Group& group) {
    return std::pair(group.id(), group.founded());
  };
  return known.version() > logged.version() &&
         era_of(known.version()) == era_of(logged.version()) &&
         (known.last_group() != logged.last_group() ||
          !std::ranges::equal(known.groups(), logged.groups(), {}, state_of, state_of));
}

}  // namespace

PlannerRunner::PlannerRunner(const ControlSettings& settings, const Clock& clock, Random& random,
                             replica::Host& host, const routing::Directory& directory,
                             Gossip& gossip)
    : settings_(settings),
      clock_(clock),
      random_(random),
      host_(host),
      directory_(directory),
      gossip_(gossip) {}

void PlannerRunner::tick() {
  replica::Replica* top = host_.find(kTopGroup);
  if (top == nullptr || !top->leads() || top->term() != term_) planner_.reset();
  if (top == nullptr) return;
  const pb::Directory& logged = home::group_of(*top).directory();
  gossip_.adopt(logged);
  if (!top->can_serve()) return;

  const Instant now = clock_.now();
  if (!planner_) {
    planner_.emplace(settings_.placement, random_, now);
    topology_.emplace(settings_.placement, random_, now);
    term_ = top->term();
    proposed_ = {};
  }
  if (top->applied_index() < proposed_ || (now < plan_at_ && !topology_->is_urgent())) return;
  // A new cluster's first directory comes from its founding.
  if (logged.version() == 0) return propose(*top, directory_.get());
  if (stop_if_gone_back(*top)) return;
  std::optional<pb::Directory> next;
  if (now >= plan_at_) {
    plan_at_ = now + settings_.placement.period_for(logged.servers_size());
    next = planner_->plan(logged, now);
  }
  if (std::optional<pb::Topology> topology = topology_->plan(next ? *next : logged, now)) {
    if (!next) next = logged;
    next->set_version(logged.version() + 1);
    topology->set_version(next->version());
    *next->mutable_topology() = std::move(*topology);
  }
  if (!next) return;
  note_founding_eras(*next, home::group_of(*top).rescue().era());
  propose(*top, *next);
}

// Only group 0's log makes directories, so a later one shows that all its disks are old. A planner
// would use groups' numbers again, and drop groups that hold keys. So it takes that directory, and
// plans nothing until a rescue has written the routes anew. Returns true until then.
bool PlannerRunner::stop_if_gone_back(replica::Replica& top) {
  const group::Group& group = home::group_of(top);
  if (!has_later_groups(directory_.get(), group.directory()) || group.level() < kForgottenGroups) {
    return group.rescue().went_back();
  }
  if (group.rescue().went_back()) {
    propose(top, directory_.get());
  } else if (!group.is_frozen()) {
    spdlog::error(
        "Group 0 is stopping, since its disks are from before some groups came or went. See "
        "`roamtree status`.");
    proposed_ = top.propose(home::went_back_command()).value_or(proposed_);
  }
  return true;
}

pb::ControlMessage PlannerRunner::hear(const pb::Report& report) {
  pb::ControlMessage answer;
  if (const pb::Directory* logged = logged_directory()) {
    // A later directory may show that group 0 has gone back, so no plan is made until it has come.
    if (const uint64_t version = report.directory_version();
        version > directory_.get().version() && era_of(version) == era_of(logged->version())) {
      gossip_.catch_up(server_id(report.server().address()), version);
      plan_at_ = clock_.now() + settings_.gossip_period;
    }
    *answer.mutable_planner_advice() = planner_->hear(report, *logged, clock_.now());
    topology_->hear(report, *logged, clock_.now(), *answer.mutable_planner_advice());
    return answer;
  }
  pb::NotPlanner& refusal = *answer.mutable_not_planner();
  if (const replica::Replica* top = host_.find(kTopGroup)) {
    refusal.set_leader(raw(top->leader()));
    refusal.set_term(raw(top->term()));
  }
  return answer;
}

void PlannerRunner::note_lost(PeerId server) {
  if (const pb::Directory* logged = logged_directory()) topology_->note_lost(server, *logged);
}

pb::Verdict PlannerRunner::drain(const std::string& address) {
  const pb::Directory* logged = logged_directory();
  return logged != nullptr ? planner_->requests().drain(address, *logged) : pb::Verdict();
}

pb::Verdict PlannerRunner::set_replicas(int replicas) {
  const pb::Directory* logged = logged_directory();
  // A directory that is on its way may have another number.
  if (logged == nullptr || host_.find(kTopGroup)->applied_index() < proposed_) {
    return {};
  }
  return planner_->requests().set_replicas(replicas, *logged);
}

pb::Verdict PlannerRunner::fix_topology(const pb::TopologySetting& setting) {
  const pb::Directory* logged = logged_directory();
  // A directory that is on its way may have another setting.
  if (logged == nullptr || host_.find(kTopGroup)->applied_index() < proposed_) return {};
  return topology_->fix(setting, *logged);
}

const pb::Directory* PlannerRunner::logged_directory() const {
  replica::Replica* top = host_.find(kTopGroup);
  if (!planner_ || top == nullptr || top->term() != term_ || !top->can_serve()) return nullptr;
  const pb::Directory& logged = home::group_of(*top).directory();
  return logged.version() != 0 ? &logged : nullptr;
}

void PlannerRunner::propose(replica::Replica& top, const pb::Directory& directory) {
  proposed_ = top.propose(home::directory_command(directory)).value_or(proposed_);
}

}  // namespace roamtree::control
