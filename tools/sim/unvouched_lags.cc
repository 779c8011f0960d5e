#include "sim/unvouched_lags.h"

#include <algorithm>

#include "home/group_state_machine.h"
#include "home/time/votes.h"

namespace roamtree::sim {

void UnvouchedLags::look_at(const replica::Replica& replica, Instant now) {
  const raft::Membership& members = replica.latest_membership();
  const size_t voters = members.voters.size();
  const bool quorum_vouches = voters / 2 == (voters + members.demoted.size()) / 2;
  if (quorum_vouches && !by_group_.contains(replica.group())) return;
  const group::Group& group = home::group_of(replica);
  const pb::Timekeeping* logged = group.time().timekeeping();
  if (logged == nullptr || logged->synchronised_lead_ms() <= home::kClockToleranceMs) return;

  std::vector<Lag>& lags = by_group_[replica.group()];
  Lag lag = lags.empty() ? Lag{} : lags.back();
  lag.since = now;
  if (!quorum_vouches) {
    lag.length = std::max<Duration>(lag.length, logged->synchronised_lead_ms() * 1ms);
  }
  for (const auto& [low, owned] : group.owned_branches().all()) {
    lag.keys = union_of(lag.keys, {owned.branch.range});
  }
  if (lags.empty() || lag.length != lags.back().length || lag.keys != lags.back().keys) {
    lags.push_back(std::move(lag));
  }
}

Duration UnvouchedLags::of(std::string_view key, Instant end) const {
  Duration most{};
  for (const auto& [group, lags] : by_group_) {
    for (const Lag& lag : lags) {
      if (lag.since <= end && contains_key(lag.keys, key)) most = std::max(most, lag.length);
    }
  }
  return most;
}

}  // namespace roamtree::sim
