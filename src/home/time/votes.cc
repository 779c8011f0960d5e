#include "home/time/votes.h"

#include <algorithm>
#include <functional>

#include "base/probes.h"

namespace roamtree::home {

const pb::Timekeeping::Anchor* find_anchor(PeerId member, const pb::Timekeeping& timekeeping) {
  const auto& anchors = timekeeping.anchors();
  const auto found = std::ranges::find(anchors, raw(member), &pb::Timekeeping::Anchor::member);
  return found == anchors.end() ? nullptr : &*found;
}

std::optional<int64_t> offset_of(PeerId member, const SteadyTime& steady,
                                 const pb::Timekeeping* timekeeping) {
  if (timekeeping == nullptr) return steady.id == 0 ? std::optional<int64_t>(0) : std::nullopt;
  const pb::Timekeeping::Anchor* anchor = find_anchor(member, *timekeeping);
  if (anchor == nullptr || anchor->steady_id() != steady.id) return std::nullopt;
  return anchor->offset_ms();
}

bool must_shed_an_anchor(const raft::Membership& members, const pb::Timekeeping& timekeeping) {
  const auto has_left = [&](const pb::Timekeeping::Anchor& anchor) {
    const PeerId member{anchor.member()};
    return !members.is_voter(member) && !members.is_demoted(member) && member != members.joining;
  };
  return members.voters.size() == 4 && timekeeping.anchors_size() > 4 &&
         std::ranges::any_of(timekeeping.anchors(), has_left);
}

// A new voter counts only once it is anchored, or a repair beside a dead member would pass for an
// outage. Half of all the voters are still needed, so that every quorum has one of them.
Votes::Votes(const raft::Membership& members, const HeardMembers& heard,
             const pb::Timekeeping* timekeeping)
    : half_of_members_((members.voters.size() + members.demoted.size() + 1) / 2) {
  const std::vector<PeerId>& voters = members.voters;
  const size_t anchored = std::ranges::count_if(voters, [&](PeerId voter) {
    return timekeeping == nullptr || find_anchor(voter, *timekeeping) != nullptr;
  });
  majority_ = std::max(anchored / 2 + 1, (voters.size() + 1) / 2);
  // Two of the three voters that are left of five need not include one whose vote dated a hold.
  const size_t of_all_anchors = timekeeping == nullptr ? 0 : (timekeeping->anchors_size() + 1) / 2;
  counts_former_voters_ = of_all_anchors > majority_ && voters.size() > 1;
  if (counts_former_voters_) majority_ = of_all_anchors;
  counts_demoted_ = half_of_members_ > majority_;
  // The survivor of a rescue may be ahead of the two votes that dated a hold.
  if (voters.size() == 1 && timekeeping != nullptr && timekeeping->anchors_size() > 1) return;
  for (const auto& [id, clock] : heard) {
    if (const auto offset_ms = offset_of(id, clock.stamp, timekeeping)) {
      votes_.push_back({id, &clock, *offset_ms});
    }
  }
  // Two of five never outvote a third, though the other two have been demoted.
  majority_ = std::max(majority_, std::min(half_of_members_, votes_.size()));
}

int64_t Votes::reached_by_most(absl::FunctionRef<int64_t(const Vote&)> value_of) const {
  absl::InlinedVector<int64_t, 4> values;
  for (const Vote& vote : votes_) values.push_back(value_of(vote));
  std::ranges::sort(values, std::greater{});
  return values[majority_ - 1];
}

int64_t Votes::wall_lead_ms() const {
  return -reached_by_most([](const Vote& vote) { return -vote.wall_lead_ms(); });
}

std::optional<int64_t> Votes::synchronised_lead_ms() const {
  Votes synchronised = *this;
  auto& kept = synchronised.votes_;
  const auto is_left_out = [](const Vote& vote) {
    return !vote.clock->stamp.is_synchronised && !planted(Bug::kTrustUnsynchronisedClocks);
  };
  kept.erase(std::ranges::remove_if(kept, is_left_out).begin(), kept.end());
  if (!synchronised.has_most_walls()) return std::nullopt;
  return synchronised.wall_lead_ms();
}

int64_t Votes::plain_wall_lead_ms(Duration least) const {
  if (!has_most_walls()) return 0;
  const int64_t ahead_ms = reached_by_most(&Vote::wall_lead_ms);
  if (ahead_ms > least / 1ms) return ahead_ms;
  return -wall_lead_ms() > least / 1ms ? wall_lead_ms() : 0;
}

}  // namespace roamtree::home
