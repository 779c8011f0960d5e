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
    owner = best_owner({continuation.key(), continuation.before()}, owner);
  }
  const PeerId home = better_home(owner.group, PeerId{continuation.relay_to()});
  if (home == kNobody) return;
  RT_REACHED("relay: it knew a better way than its client");
  continuation.set_group(raw(owner.group));
  continuation.set_epoch(owner.epoch);
  continuation.set_relay_to(raw(home));
  continuation.set_detoured(true);
}

Owner Corrections::best_owner(Position at, Owner named) {
  const auto newer = routes_.find(at);
  return newer && newer->epoch > named.epoch ? *newer : named;
}

PeerId Corrections::better_home(GroupId group, PeerId named) const {
  const auto leader = leaders_.find(group);
  if (leader == leaders_.end() || PeerId{leader->second.server()} == named) return kNobody;
  return PeerId{leader->second.server()};
}

void Corrections::forget_if_old(Instant now) {
  if (now >= forget_at_) *this = {};
}

}  // namespace roamtree::routing
