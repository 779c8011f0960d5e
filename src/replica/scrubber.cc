#include "replica/scrubber.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::replica {

Instant Scrubber::run(std::span<Replica* const> replicas, Instant now) {
  // A server with replicas has far more turns than this needs.
  if (now >= release_at_) {
    release_at_ = now + store::NodeStore::kReleaseInterval;
    for (Replica* replica : replicas) replica->release_unused_room();
  }
  if (outcome_) end_step(*std::exchange(current_, {}), *std::exchange(outcome_, {}), now);
  if (current_ != nullptr) return kNever;
  if (now < next_step_at_) return next_step_at_;

  // The first pass waits too, which leaves the disk to a server that is catching up.
  const Duration pause = context_.settings.scrub.pause;
  Replica* next = nullptr;
  Instant due = now + pause;
  for (Replica* replica : replicas) {
    const auto [place, is_new] = progress_.try_emplace(replica->group(), now, now + pause);
    if (place->second.next_pass_at >= due) continue;
    due = place->second.next_pass_at;
    next = replica;
  }
  if (due > now) return next_step_at_ = due;
  begin_step(*next, now);
  return kNever;
}

void Scrubber::begin_step(Replica& replica, Instant now) {
  Progress& progress = progress_.at(replica.group());
  progress.pass_began_at = std::min(progress.pass_began_at, now);
  current_ = &replica;
  replica.scrub(context_.settings.scrub.step_bytes,
                [this](const store::ScrubStep& step) { outcome_ = step; });
}

void Scrubber::end_step(Replica& replica, const store::ScrubStep& step, Instant now) {
  const ScrubSettings& settings = context_.settings.scrub;
  bytes_read_ += step.bytes_read;
  const double seconds =
      static_cast<double>(step.bytes_read) / static_cast<double>(settings.bytes_per_s);
  next_step_at_ = now + std::chrono::ceil<Duration>(seconds * 1.0s);
  if (!step.ends_pass) return;

  Progress& progress = progress_.at(replica.group());
  progress.checked_at = std::exchange(progress.pass_began_at, kNever);
  progress.next_pass_at = now + settings.pause;
  if (replica.log_pin() == progress.log_pin &&
      context_.room.lets_rewrite(replica.bytes_to_rewrite())) {
    RT_REACHED("replica: records that had lain unread were written again");
    replica.rewrite_log();
  }
  progress.log_pin = replica.log_pin();
}

void Scrubber::forget(GroupId group) {
  progress_.erase(group);
  if (current_ == nullptr || current_->group() != group) return;
  current_ = nullptr;
  outcome_.reset();
}

Duration Scrubber::age_of(GroupId group, Instant now) const {
  const auto found = progress_.find(group);
  return found == progress_.end() ? Duration{} : now - found->second.checked_at;
}

}  // namespace roamtree::replica
