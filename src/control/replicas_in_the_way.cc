#include "control/replicas_in_the_way.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "balance/layout.h"

namespace roamtree::control {
namespace {

// Room often comes by itself, from another checkpoint or from holes that are punched.
constexpr Duration kPatience = 5s;
// The room of one copy may be enough for the others too, which takes a moment to show.
constexpr Duration kPause = 2s;

// Two voters whose logs are equal could each count on the other. So such a successor counts only if
// the leader has heard that this server lacks room, and has not heard that of the successor.
void drop_rivals(PeerId self, const Extent& own, Successors::Evidence& evidence) {
  const pb::ReplicaReport& leader = *evidence.leader;
  if (std::ranges::count(leader.voters(), raw(self)) == 0) return;
  const auto is_short = [&](PeerId voter) {
    return std::ranges::count(leader.short_of_room(), raw(voter)) != 0;
  };
  std::erase_if(evidence.successors, [&](const auto& each) {
    return each.second->last_term() == raw(own.last.term) &&
           each.second->last_index() == raw(own.last.index) &&
           (is_short(each.first) || !is_short(self));
  });
}

// Its entries count only if most of their rows are gone. Otherwise a checkpoint would free them
// too.
uint64_t bytes_freed_by(const replica::Replica& replica, uint64_t needed_bytes) {
  const bool has_shrunk = needed_bytes < (replica.disk_bytes() + replica.nodes().dirty_bytes()) / 4;
  return replica.disk_bytes() + (has_shrunk ? replica.bytes_to_rewrite() : 0);
}

}  // namespace

void ReplicasInTheWay::tick() {
  const Instant now = clock_.now();
  std::map<GroupId, Instant> before = std::exchange(waiting_since_, {});
  const replica::DiskRoom& room = host_.disk_room();
  std::vector<Candidate> candidates;
  for (const replica::Replica* replica : host_.replicas()) {
    if (!replica->store_lacks_room() && !host_.log().lacks_room() && !room.is_full()) continue;
    const Instant since = before.try_emplace(replica->group(), now).first->second;
    waiting_since_[replica->group()] = since;
    if (now < since + kPatience) continue;
    if (std::optional<Candidate> found = examine(*replica)) candidates.push_back(std::move(*found));
  }
  if (now < next_at_ || room.is_taking_a_copy(now)) return;

  // It may take the gains of several groups to make room for the first.
  uint64_t gain_bytes = 0;
  for (const Candidate& candidate : candidates) gain_bytes += candidate.gain_bytes();
  std::ranges::stable_sort(candidates, std::greater{}, &Candidate::gain_bytes);
  for (const Candidate& candidate : candidates) {
    const uint64_t freed_bytes = candidate.freed_bytes + gain_bytes - candidate.gain_bytes();
    if (!room.fits_copy(candidate.needed_bytes, /*may_use_reserve=*/true) &&
        room.fits_copy(candidate.needed_bytes, /*may_use_reserve=*/true, freed_bytes)) {
      if (!has_no_last_copy(candidate)) continue;
      next_at_ = now + kPause;
      return give_up(candidate);
    }
  }
}

std::optional<ReplicasInTheWay::Candidate> ReplicasInTheWay::examine(
    const replica::Replica& replica) {
  Candidate candidate{.group = replica.group()};
  const pb::Directory::Group* listed = balance::find_group(directory_.get(), candidate.group);
  if (listed == nullptr) return std::nullopt;
  Successors::Evidence evidence = successors_.find(*listed, Extent::of(replica));
  if (evidence.leader == nullptr || !evidence.leader->has_copy_bytes()) return std::nullopt;
  candidate.needed_bytes = evidence.leader->copy_bytes();
  drop_rivals(transport_.self(), Extent::of(replica), evidence);
  candidate.includes_replica = evidence.is_enough() && !replica.is_empty();
  if (candidate.includes_replica) {
    candidate.freed_bytes = bytes_freed_by(replica, candidate.needed_bytes);
  }

  for (const auto& [id, copy] : host_.quarantined().copies()) {
    if (id.group != candidate.group || !copy.is_read || copy.must_be_kept) continue;
    if (!successors_.find(*listed, {copy.end, copy.known_committed}).is_enough()) continue;
    candidate.quarantined.push_back(id);
    candidate.freed_bytes += copy.disk_bytes;
  }
  // If only the log lacks room, a new copy of the same size would gain nothing.
  if ((replica.store_lacks_room() ? candidate.freed_bytes : candidate.gain_bytes()) == 0) {
    return std::nullopt;
  }
  return candidate;
}

bool ReplicasInTheWay::has_no_last_copy(const Candidate& candidate) {
  const auto may_go = [&](store::QuarantineId id) {
    return last_copies_.fate_of(id) == store::Quarantine::Fate::kDelete;
  };
  return std::ranges::all_of(candidate.quarantined, may_go) &&
         (!candidate.includes_replica || last_copies_.may_delete(*host_.find(candidate.group)));
}

void ReplicasInTheWay::give_up(const Candidate& candidate) {
  spdlog::warn(
      "Deleting an old copy of group {} to make room for a new one. Most of the group's members "
      "are sound, and have all of it.",
      raw(candidate.group));
  for (const store::QuarantineId id : candidate.quarantined) host_.give_up(id);
  if (candidate.includes_replica) host_.give_up(candidate.group);
}

}  // namespace roamtree::control
