#include "routing/corrections.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::routing {
namespace {

// No longer than an election, so that a lost leader is forgotten before it has a successor.
constexpr Duration kLife = 250ms;

}  // namespace

// A home that corrects a route also names itself.
void Corrections::note(const pb::Reply& reply, Instant now) {
  if (reply.leader().server() == 0) return;
  forget_at_ = std::min(forget_at_, now + kLife);
  pb::Leader& known = leaders_[GroupId{reply.leader().group()}];
  if (reply.leader().term() >= known.term()) known = reply.leader();
  if (reply.has_route()) routes_.learn(reply.route());
}

void Corrections::redirect(pb::Continuation& continuation) {
  Owner owner{GroupId{continuation.group()}, continuation.epoch()};
  // The ship policy wants to cross the top branch, and a check is about a group, not a key.
  if (owner.group != kTopGroup && !continuation.has_check()) {
    const auto newer = routes_.find(Position{continuation.key(), continuation.before()});
    if (newer && newer->epoch > owner.epoch) owner = *newer;
  }
  const auto leader = leaders_.find(owner.group);
  if (leader == leaders_.end() || leader->second.server() == continuation.relay_to()) return;
  RT_REACHED("relay: it knew a better way than its client");
  continuation.set_group(raw(owner.group));
  continuation.set_epoch(owner.epoch);
  continuation.set_relay_to(leader->second.server());
  continuation.set_detoured(true);
}

void Corrections::forget_if_old(Instant now) {
  if (now >= forget_at_) *this = {};
}

}  // namespace roamtree::routing
