#include "balance/moving_heat.h"

#include <algorithm>
#include <cstdlib>

namespace roamtree::balance {
namespace {

// Heat has passed a key when less than this share of it is left behind.
constexpr float kShareLeftBehind = 0.1F;
// Heat that takes longer to pass its middle stays long enough for a move to pay.
constexpr Duration kQuickPass = 450ms;
// An opening is one pass, and may follow another by chance.
constexpr int kPassesByChance = 2;
// A backlog makes a tail seem slow. So each further pass earns it this much patience, up to the
// most. Heat that has passed once more by chance is then soon free again.
constexpr Duration kPatiencePerPass = 100ms;
constexpr int kMostPasses = 22;
// Less needs no relief, and its few samples would often pass by chance.
constexpr float kLeastFollowedWork = 0.1F;

Duration patience_after(int passes) {
  return kPatiencePerPass * (std::abs(passes) - kPassesByChance);
}

absl::btree_map<GroupId, const Situation::Branch*> busiest_branches(const Situation& situation) {
  absl::btree_map<GroupId, const Situation::Branch*> busiest;
  for (const Situation::Branch& branch : situation.branches) {
    const auto known = busiest.find(branch.group);
    const float to_beat = known == busiest.end() ? kLeastFollowedWork
                                                 : situation.heat.work_within(known->second->range);
    if (situation.heat.work_within(branch.range) > to_beat) busiest[branch.group] = &branch;
  }
  return busiest;
}

}  // namespace

bool MovingHeat::Track::is_moving() const { return std::abs(passes) > kPassesByChance; }

void MovingHeat::Track::follow(const Heat& heat, const KeyRange& range, Instant now) {
  const auto is_left = [&](const KeyRange& behind) {
    return heat.work_within(behind) < kShareLeftBehind * heat.work_within(range);
  };
  const std::string& present = heat.middle_of(range);
  const bool is_late = is_moving() && (start < present) == (present < middle);
  if (!range.contains(middle)) {
    passes = 0;
  } else if (!is_late && is_left({range.low, successor_of(middle)})) {
    passes = std::clamp(passes + 1, 1, kMostPasses);
  } else if (!is_late && is_left({middle, range.high})) {
    passes = std::clamp(passes - 1, -kMostPasses, -1);
  } else if (now - since > std::max(kQuickPass, patience_after(passes))) {
    passes = 0;
  } else {
    if (now - since > patience_after(passes))
      passes = std::clamp(passes, -kPassesByChance, kPassesByChance);
    return;
  }
  if (std::abs(passes) <= 1) start = middle;
  middle = present;
  since = now;
}

void MovingHeat::note(const Situation& situation, Instant now) {
  for (const auto& [group, branch] : busiest_branches(situation)) {
    const auto [track, is_new] =
        tracks_.try_emplace(group, Track{situation.heat.middle_of(branch->range), now});
    if (!is_new) track->second.follow(situation.heat, branch->range, now);
  }
  absl::erase_if(tracks_, [&](const auto& track) {
    return now - track.second.since > patience_after(kMostPasses);
  });
}

void MovingHeat::leave_out(Situation& situation) const {
  std::erase_if(situation.pieces, [&](const Situation::Piece& piece) {
    const Situation::Branch& branch = situation.branches[piece.branch];
    const auto track = tracks_.find(branch.group);
    return track != tracks_.end() && track->second.is_moving() &&
           branch.range.contains(track->second.middle);
  });
}

}  // namespace roamtree::balance
