#include "home/time/first_anchors.h"

#include <algorithm>

namespace roamtree::home {
namespace {

bool has_rebooted(const HeardMember& member) { return member.clock.stamp.id != 0; }

}  // namespace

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

}  // namespace roamtree::home
