#include "admin/sound_replicas.h"

#include <algorithm>

#include "base/soundness.h"

namespace roamtree::admin {

std::set<PeerId> sound_replicas(const pb::ReplicaReport& leader, const ReplicaReports& reports) {
  std::set<PeerId> sound;
  for (const auto& [server, own] : reports) {
    const Soundness soundness{
        .has_recovered = !own->recovering(),
        .is_led = leader.serving(),
        .votes = std::ranges::count(leader.voters(), raw(server)) != 0,
        .is_in_step = std::ranges::count(leader.in_step(), raw(server)) != 0 && !own->stuck(),
        .has_read_store = !own->store_is_unread()};
    if (soundness.holds()) sound.insert(server);
  }
  return sound;
}

bool are_majority_without(PeerId server, const std::set<PeerId>& replicas, size_t size) {
  return replicas.size() - replicas.count(server) > size / 2;
}

}  // namespace roamtree::admin
