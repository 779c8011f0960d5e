#include "control/rescue.h"

#include <spdlog/spdlog.h>

#include "admin/ownership_check.h"
#include "balance/layout.h"
#include "base/serialize.h"
#include "group/date_set.h"
#include "group/top.h"
#include "home/group_state_machine.h"

namespace roamtree::control {
namespace {

std::string command_for(const pb::Rescue& step) {
  pb::Command command;
  *command.mutable_rescue() = step;
  if (step.has_revive()) command.mutable_rescue()->mutable_revive()->clear_last_term();
  return serialize(command);
}

// While the present is barred, the library dates its request IDs just past the bar. So a write that
// is lost may have had that date.
uint64_t end_of_bars(const group::GroupTime& time, uint64_t date_ms) {
  for (auto bars = time.bars_on(date_ms); !bars.empty(); bars = time.bars_on(date_ms)) {
    date_ms = bars.front().second;
  }
  return date_ms;
}

// Keys that a rescue has set back lack the retry records of any date up to the present. An orphan
// knows only of the dates that it saw, and the command of release 0.7.0 names none.
pb::Rescue with_forgotten_dates(pb::Rescue step, const group::Group& group, uint64_t now_ms) {
  if (group.id() == kTopGroup || group.level() < kOrphanRefills) return step;
  if (step.has_settle()) {
    const uint64_t told_ms = step.settle().forgotten_until_ms();
    step.mutable_settle()->set_forgotten_until_ms(
        end_of_bars(group.time(), told_ms != 0 ? told_ms : now_ms));
  }
  if (pb::DateSet seen; step.has_refill() && seen.ParseFromString(step.refill().used_dates())) {
    group::DateSet dates(seen, SIZE_MAX);
    // Earlier IDs are too old anyway. If the clocks are far ahead, this spares the right time.
    dates.add(now_ms - std::min(now_ms, 2 * group.retention_ms()), now_ms, SIZE_MAX);
    pb::DateSet forgotten;
    dates.save(forgotten);
    step.mutable_refill()->set_used_dates(serialize(forgotten));
  }
  return step;
}

void revive(const pb::Rescue& step, replica::Replica& replica) {
  if (replica.group() == kTopGroup && !balance::is_well_formed(step.revive().directory())) return;
  // The group has had a leader since the rescue chose this copy, which may no longer be the best.
  const uint64_t chosen_at = step.revive().last_term();
  if (chosen_at != 0 && raw(replica.last_term()) > chosen_at) return;
  if (!replica.revive(Era{step.era()}, command_for(step))) return;
  spdlog::warn("The operator has revived group {} from this copy alone; writes may be lost.",
               step.group());
}

// Returns false if a node of the top branch is not in memory yet. The cache then keeps it for the
// next question.
bool add_routes(replica::Replica& top, pb::RescueAnswer& answer) {
  const std::optional<routing::Routes> routes = group::top::all_routes(
      top.nodes(), home::group_of(top).owned_branches().find(Position{})->branch);
  if (!routes) {
    top.nodes().note_abandoned_wait();
    return false;
  }
  for (const auto& [low, route] : routes->all()) {
    pb::RescueAnswer::Claim& claim = *answer.add_claims();
    claim.set_low(low);
    claim.set_high(route.high);
    claim.set_epoch(route.owner.epoch);
    claim.mutable_move()->set_group(raw(route.owner.group));
  }
  return true;
}

}  // namespace

pb::RescueAnswer rescue_answer_of(const group::Group& group, bool with_claims) {
  pb::RescueAnswer answer;
  answer.set_group(raw(group.id()));
  *answer.mutable_state() = group.rescue();
  answer.set_takes_refills(group.level() >= kOrphanRefills);
  if (group.id() == kTopGroup || !with_claims) return answer;
  for (const auto& [low, owned] : group.owned_branches().all()) {
    pb::RescueAnswer::Claim& claim = *answer.add_claims();
    claim.set_low(low);
    claim.set_high(owned.branch.range.high);
    claim.set_epoch(owned.epoch);
    for (const auto& part : group.move_clock().stamps_of(owned.branch.range, owned.sealed_for)) {
      pb::RescueAnswer::Claim::Stamp& stamp = *claim.add_stamps();
      stamp.set_low(part.keys.low);
      stamp.set_stamp(part.stamp);
    }
    if (!owned.sealed_for) continue;
    claim.set_seal_stamp(group.move_clock().seal_stamp(*owned.sealed_for));
    claim.mutable_move()->set_group(raw(*owned.sealed_for));
    claim.mutable_move()->set_number(group.owned_branches().partner(*owned.sealed_for).last_sent);
  }
  for (const auto& [source, partner] : group.owned_branches().partners()) {
    if (!partner.last_received.has_route()) continue;
    // A sound source that still has those rows then keeps them, and has more copies than this one.
    if (group.rescue().revived() && group.untouched_slices().has_one_from(source)) continue;
    pb::RescueAnswer::Move& adopted = *answer.add_adopted();
    adopted.set_group(raw(source));
    adopted.set_number(partner.last_received.number());
  }
  if (!group.rescue().frozen()) return answer;
  const group::Intents& intents = group.intents();
  for (const auto& [key, attempt] : intents.commits_where([](const auto&) { return true; })) {
    for (const pb::CommitRecord::Intent& intent : intents.find_commit(key, attempt)->intents()) {
      if (answer.committed_intents_size() == group::kMostRescuedCommits) return answer;
      answer.add_committed_intents(intent.name());
    }
  }
  return answer;
}

pb::RescueAnswer take_rescue_step(const pb::Rescue& step, replica::Host& host, WallTime now) {
  replica::Replica* replica = host.find(GroupId{step.group()});
  if (replica == nullptr) return {};
  if (step.has_give_up()) {
    if (!replica->is_empty() && era_of(raw(replica->term())) < Era{step.era()}) {
      host.withdraw(replica->group(), "A rescue has carried on from another server's copy.");
    }
    return {};
  }
  if (step.has_revive()) revive(step, *replica);
  const group::Group& group = home::group_of(*replica);
  if (!replica->can_serve() || !group.has_begun()) return {};
  if (!step.has_revive() && group.awaits(step)) {
    for (const pb::Route& route : step.settle().emptied()) {
      spdlog::warn("LOST: the operator's rescue found no owner for the keys {}.",
                   admin::in_words(KeyRange{route.low(), route.high()}));
    }
    replica->propose(command_for(with_forgotten_dates(step, group, to_unix_ms(now))));
  }
  return rescue_answer_of(group, /*with_claims=*/group.rescue().frozen());
}

pb::RescueAnswer tell_ownership(const pb::OwnershipQuery& query, replica::Host& host) {
  replica::Replica* replica = host.find(GroupId{query.group()});
  if (replica == nullptr || !home::group_of(*replica).has_begun()) return {};
  if (!replica->can_serve() && !replica->is_followed()) return {};
  pb::RescueAnswer answer = rescue_answer_of(home::group_of(*replica), /*with_claims=*/true);
  if (replica->group() == kTopGroup && !add_routes(*replica, answer)) return {};
  answer.set_nonce(query.nonce());
  return answer;
}

}  // namespace roamtree::control
