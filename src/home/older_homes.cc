#include "home/older_homes.h"

#include <algorithm>
#include <functional>

#include "home/group_state_machine.h"

namespace roamtree::home {
namespace {

// Release 0.4.0 follows a step of its own clock up to this at once.
constexpr int64_t kFollowedStepMs = 1000;
// An offset up to this below zero may be no more than the round trips that anchors have lost.
constexpr int64_t kMostLostMs = 100;

bool has_rebooted(const HeardMember& member) {
  return member.clock.stamp.id != 0 && member.clock.leapt_to_ms == 0;
}

}  // namespace

// A small lag is read from the offsets, since the packets' delays would hide it.
int64_t lag_behind_older_homes(const Votes& votes, const pb::Timekeeping& timekeeping) {
  const int64_t lag_ms = votes.reached_by_most([](const Votes::Vote& vote) {
    return vote.clock->least_ahead_ms;
  }) - votes.reached_by_most(&Votes::Vote::least_ahead_ms);
  if (lag_ms > kMostLostMs) return lag_ms;
  absl::InlinedVector<int64_t, 4> lags_ms;
  for (const auto& anchor : timekeeping.anchors()) lags_ms.push_back(-anchor.offset_ms());
  std::ranges::sort(lags_ms);
  const int64_t of_most_ms = lags_ms[votes.majority() - 1];
  return of_most_ms > 0 && of_most_ms <= kMostLostMs ? of_most_ms : 0;
}

void drop_overshoots(int64_t relabel_ms, pb::Timekeeping& timekeeping) {
  if (relabel_ms > kMostLostMs) return;
  for (pb::Timekeeping::Anchor& anchor : *timekeeping.mutable_anchors()) {
    if (anchor.offset_ms() > 0 && anchor.offset_ms() <= relabel_ms) anchor.clear_offset_ms();
  }
}

void make_up_round_trips(const Votes& votes, pb::Timekeeping& timekeeping) {
  const std::optional<int64_t> lead_ms = votes.synchronised_lead_ms();
  if (!lead_ms) return;
  const int64_t most_ms = votes.reached_by_most(&Votes::Vote::most_ahead_ms);
  for (pb::Timekeeping::Anchor& anchor : *timekeeping.mutable_anchors()) {
    const auto vote = std::ranges::find(votes.all(), PeerId{anchor.member()}, &Votes::Vote::member);
    if (vote == votes.all().end() || !vote->clock->stamp.is_synchronised) continue;
    const int64_t lost_ms = std::min(-vote->offset_ms, vote->wall_lead_ms() - *lead_ms);
    if (lost_ms > 0 && lost_ms <= kMostLostMs && vote->least_ahead_ms() + lost_ms <= most_ms) {
      anchor.set_offset_ms(vote->offset_ms + lost_ms);
    }
  }
}

int64_t most_lead_of_older_homes(size_t voters, const HeardMembers& heard, const Votes& votes) {
  absl::InlinedVector<int64_t, 4> bare_ms;
  for (const HeardMember& member : heard) bare_ms.push_back(member.clock.least_ahead_ms);
  std::ranges::sort(bare_ms);
  const int64_t most_ms = bare_ms[std::min(voters / 2, bare_ms.size() - 1)];
  return std::max<int64_t>(most_ms - votes.reached_by_most(&Votes::Vote::least_ahead_ms), 0);
}

pb::Timekeeping first_anchors(std::span<const PeerId> voters, const HeardMembers& heard) {
  const auto* survivor =
      std::ranges::find(heard, 0, [](const HeardMember& member) { return member.clock.stamp.id; });
  const bool needs_rebooted =
      survivor != heard.end() && std::ranges::count_if(heard, has_rebooted) >= 2;
  pb::Timekeeping first;
  for (const PeerId voter : voters) {
    pb::Timekeeping::Anchor& anchor = *first.add_anchors();
    anchor.set_member(raw(voter));
    const auto* member = std::ranges::find(heard, voter, &HeardMember::id);
    if (needs_rebooted && member != heard.end() && has_rebooted(*member)) {
      anchor.set_steady_id(member->clock.stamp.id);
      const int64_t ahead_ms = member->clock.least_ahead_ms - survivor->clock.least_ahead_ms;
      if (ahead_ms > kClockToleranceMs) anchor.set_offset_ms(-ahead_ms);
    }
  }
  return first;
}

pb::Command entry_for_older_replicas(const pb::Timekeeping& timekeeping, replica::Term term) {
  pb::Command command;
  pb::ClockLeads& stored = *command.mutable_clock_leads();
  // It names no member, and only has the message saved.
  stored.add_leads();
  *stored.mutable_timekeeping() = timekeeping;
  for (pb::Timekeeping::Anchor& anchor : *stored.mutable_timekeeping()->mutable_anchors()) {
    if (anchor.offset_ms() <= 0) continue;
    anchor.clear_offset_ms();
    *stored.mutable_unlowered() = timekeeping;
    stored.set_term(raw(term));
  }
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
  // Its groups count its clock before it has opened their replicas, and also if it has lost those.
  const bool knows_its_groups = replicas.has_started() && !replicas.replicas().empty();
  return own.id != 0 &&
         (!knows_its_groups || std::ranges::any_of(replicas.replicas(), may_be_misled));
}

}  // namespace roamtree::home
