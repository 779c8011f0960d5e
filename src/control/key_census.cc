#include "control/key_census.h"

#include <algorithm>

#include "control/rescue.h"

namespace roamtree::control {
namespace {

// No answer counts for longer.
constexpr Duration kMemory = 5s;
// Each pause between two rounds is longer than the last by this much.
constexpr Duration kPauseStep = 50ms;

// A rescue sets all epochs anew, and gives group 1 the keys that it finds no rows for. So in a
// later era it counts only that another group than that still has the keys which it had before.
bool accounts_for(const routing::Owner& owner, GroupId group, uint64_t epoch) {
  return owner.epoch >= epoch &&
         (era_of(owner.epoch) == era_of(epoch) || (owner.group == group && group != kFirstGroup));
}

}  // namespace

Holdings KeyCensus::find_unaccounted(GroupId group, const Holdings& holdings) {
  if (holdings.empty()) return {};
  const Instant now = clock_.now();
  if (now >= forget_at_) {
    forget_at_ = now + kMemory;
    nonce_ = random_.nonzero();
    owners_ = {};
    rounds_ = 0;
    ask_at_ = now;
  }
  Holdings rest = unaccounted_by(owners_, group, holdings);
  if (rest.empty() || now < ask_at_) return rest;
  ask_at_ = now + kPauseStep * ++rounds_;
  ask();
  return unaccounted_by(owners_, group, rest);
}

Holdings unaccounted_by(const routing::Routes& owners, GroupId group, const Holdings& holdings) {
  const routing::Routes::Map& routes = owners.all();
  Holdings rest;
  for (const HeldKeys& held : holdings) {
    KeyRanges accounted;
    for (auto route = routes.lower_bound(std::string(owners.start_of(Position{held.keys.low})));
         route != routes.end() && is_below(route->first, held.keys.high); ++route) {
      if (!accounts_for(route->second.owner, group, held.epoch)) continue;
      append(accounted, {route->first, route->second.high});
    }
    std::ranges::move(without({held}, accounted), std::back_inserter(rest));
  }
  return rest;
}

void KeyCensus::ask() {
  for (const pb::Directory::Group& listed : directory_.get().groups()) {
    if (GroupId{listed.id()} == kTopGroup) continue;
    pb::OwnershipQuery query;
    query.set_group(listed.id());
    query.set_nonce(nonce_);
    receive(tell_ownership(query, host_));
    for (const auto* servers : {&listed.members(), &listed.leaving()}) {
      for (const uint64_t server : *servers) {
        if (PeerId{server} == transport_.self()) continue;
        *transport_.to(PeerId{server}).add_control()->mutable_ownership_query() = query;
      }
    }
  }
}

// A group that was revived or went back may yet have to give its keys up, and group 1 may have
// taken keys from the very orphan that is in question.
void KeyCensus::receive(const pb::RescueAnswer& answer) {
  const GroupId group{answer.group()};
  const pb::RescueState& state = answer.state();
  if (nonce_ == 0 || answer.nonce() != nonce_ || state.revived() || state.went_back() ||
      (state.frozen() && group == kFirstGroup)) {
    return;
  }
  for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
    if (!is_below(claim.low(), claim.high())) continue;
    owners_.learn({claim.low(), claim.high()}, {group, claim.epoch()});
  }
}

}  // namespace roamtree::control
