#include "replica/dirty_pacer.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"

namespace roamtree::replica {

void DirtyPacer::run(std::span<Replica* const> replicas, Instant checkpointing_since, Instant now) {
  const Duration elapsed = now - std::exchange(last_run_, now);
  const Duration running = now - std::min(checkpointing_since, now);
  const Duration expected = std::max({context_.checkpoint_time, running, elapsed, Duration{1}});
  if (std::ranges::any_of(replicas, &Replica::waits_for_dirty_allowance)) {
    RT_REACHED("replica: a group's writes were paced");
    slows_until_ = now + std::min<Duration>(expected, 1s);
  }

  const size_t bound = context_.settings.max_dirty_bytes;
  const size_t dirty = context_.charged_dirty_bytes();
  // A group with little dirty is left alone. One within half an equal share has that room besides,
  // so that a bulk load hardly slows its neighbours.
  const size_t half_share = bound / (2 * std::max<size_t>(replicas.size(), 1));
  const auto is_paced = [&](const Replica* replica) {
    return replica->nodes().dirty_bytes() > half_share / 4 &&
           (replica->can_checkpoint() || replica->is_checkpointing());
  };
  const size_t paced = std::ranges::count_if(replicas, is_paced);
  // On a full disk the last quarter is for the small entries that reads depend on.
  is_on_ = paced > 0 && (dirty > bound / 4 * 3 || now < slows_until_) &&
           std::ranges::none_of(replicas, &Replica::checkpoint_lacks_room);

  for (Replica* replica : replicas) {
    if (!is_on_ || !is_paced(replica)) {
      replica->set_dirty_allowance(std::nullopt);
      continue;
    }
    const size_t room = (bound - std::min(bound, dirty)) / paced + half_share -
                        std::min(half_share, replica->nodes().dirty_bytes());
    const double share = std::chrono::duration<double>(elapsed) / expected;
    replica->set_dirty_allowance(static_cast<size_t>(share * static_cast<double>(room)) + 1);
  }
}

}  // namespace roamtree::replica
