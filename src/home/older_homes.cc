#include "home/older_homes.h"

#include <algorithm>
#include <functional>

#include "home/group_state_machine.h"

namespace roamtree::home {
namespace {

// Release 0.4.0 follows a step of its own clock up to this at once.
constexpr int64_t kFollowedStepMs = 1000;

bool has_rebooted(const HeardMember& member) {
  return member.clock.stamp.id != 0 && member.clock.leapt_to_ms == 0;
}

}  // namespace

int64_t lead_of_bare_clocks(const Votes& votes) {
  return votes.reached_by_most([](const Votes::Vote& vote) { return vote.clock->least_ahead_ms; }) -
         votes.reached_by_most(&Votes::Vote::least_ahead_ms);
}

int64_t most_lead_of_older_homes(size_t voters, const HeardMembers& heard, const Votes& votes) {
  absl::InlinedVector<int64_t, 4> bare_ms;
  for (const HeardMember& member : heard) bare_ms.push_back(member.clock.least_ahead_ms);
  std::ranges::sort(bare_ms);
  const int64_t most_ms = bare_ms[std::min(voters / 2, bare_ms.size() - 1)];
  return std::max<int64_t>(most_ms - votes.reached_by_most(&Votes::Vote::least_ahead_ms), 0);
}

pb::Timekeeping first_anchors(std::span<const PeerId> voters, const HeardMembers& heard) {
  const bool trusts_all =
      std::ranges::count_if(heard, has_rebooted) >= std::min<ptrdiff_t>(std::ssize(voters), 2);
  pb::Timekeeping first;
  for (const PeerId voter : voters) {
    pb::Timekeeping::Anchor& anchor = *first.add_anchors();
    anchor.set_member(raw(voter));
    const auto* member = std::ranges::find(heard, voter, &HeardMember::id);
    if (trusts_all && member != heard.end() && has_rebooted(*member)) {
      anchor.set_steady_id(member->clock.stamp.id);
    }
  }
  return first;
}

void keep_votes_behind_bare_clocks(pb::Timekeeping& timekeeping) {
  for (pb::Timekeeping::Anchor& anchor : *timekeeping.mutable_anchors()) {
    anchor.set_offset_ms(std::min<int64_t>(anchor.offset_ms(), 0));
  }
}

pb::Command entry_for_older_replicas(const pb::Timekeeping& timekeeping) {
  pb::Command command;
  // It names no member, and only has the message saved.
  command.mutable_clock_leads()->add_leads();
  *command.mutable_clock_leads()->mutable_timekeeping() = timekeeping;
  return command;
}

bool may_mislead_older_homes(const replica::Host& replicas, const net::Transport& transport,
                             const SteadyTime& own) {
  const auto may_be_behind = [&](PeerId member) {
    const std::optional<net::HeardClock> clock = transport.clock_of(member);
    return !clock || clock->least_ahead_ms < -kFollowedStepMs;
  };
  const auto may_be_misled = [&](const replica::Replica* replica) {
    return !group_of(*replica).time().binds_every_home() &&
           std::ranges::any_of(replica->members(), may_be_behind);
  };
  return own.id != 0 && std::ranges::any_of(replicas.replicas(), may_be_misled);
}

}  // namespace roamtree::home
