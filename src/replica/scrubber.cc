#include "replica/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probes.h"

namespace roamtree::replica {
namespace {

// The other stores have their turn while one that could not be read rests for this long.
constexpr Duration kRetryPause = 1s;
// A pass that somebody waits for takes this many steps at once, to keep the disk busy.
constexpr size_t kUrgentSteps = 32;

}  // namespace

Instant Scrubber::run(std::span<Replica* const> replicas, Instant now) {
  // A server with replicas has far more turns than this needs.
  if (now >= release_at_) {
    release_at_ = now + store::NodeStore::kReleaseInterval;
    for (Replica* replica : replicas) replica->release_unused_room();
  }
  if (outcome_) end_step(*std::exchange(current_, {}), *std::exchange(outcome_, {}), now);
  if (current_ != nullptr) return kNever;
  const auto is_urgent = [](const Replica* replica) { return replica->must_read_store(); };
  if (now < next_step_at_ && std::ranges::none_of(replicas, is_urgent)) return next_step_at_;

  const Duration pause = context_.settings.scrub.pause;
  Replica* next = nullptr;
  Instant due = now + pause;
  for (Replica* replica : replicas) {
    const Progress& progress =
        progress_.try_emplace(replica->group(), now, now + pause).first->second;
    Instant its_due = progress.retry_at.value_or(Instant::min());
    if (!is_urgent(replica)) its_due = std::max(its_due, progress.next_pass_at);
    if (!is_urgent(replica) && now < next_step_at_) its_due = std::max(its_due, next_step_at_);
    if (its_due >= due) continue;
    due = its_due;
    next = replica;
  }
  if (due > now) {
    next_step_at_ = std::max(next_step_at_, due);
    return due;
  }
  begin_step(*next, now);
  return kNever;
}

void Scrubber::begin_step(Replica& replica, Instant now) {
  Progress& progress = progress_.at(replica.group());
  progress.pass_began_at = std::min(progress.pass_began_at, now);
  current_ = &replica;
  step_began_at_ = now;
  replica.scrub(context_.settings.scrub.step_bytes * (replica.must_read_store() ? kUrgentSteps : 1),
                [this](const store::ScrubStep& step) { outcome_ = step; });
}

void Scrubber::end_step(Replica& replica, const store::ScrubStep& step, Instant now) {
  const ScrubSettings& settings = context_.settings.scrub;
  bytes_read_ += step.bytes_read;
  const bool was_urgent = replica.must_read_store();
  if (was_urgent) bytes_read_at_full_speed_ += step.bytes_read;
  Progress& progress = progress_.at(replica.group());
  if (!step.obstacle.empty()) {
    if (!progress.retry_at) spdlog::warn("{}", step.obstacle);
    progress.retry_at = now + kRetryPause;
    return replica.note_store_read(std::nullopt);
  }
  progress.retry_at.reset();
  const double seconds =
      static_cast<double>(step.bytes_checked) / static_cast<double>(settings.bytes_per_s);
  next_step_at_ = step_began_at_ + std::chrono::ceil<Duration>(seconds * 1.0s);
  if (!step.ends_pass) return;

  progress.checked_at = std::exchange(progress.pass_began_at, kNever);
  replica.note_store_read(progress.checked_at);
  // A pass that came early leaves the routine as it is.
  if (was_urgent && now < progress.next_pass_at) return;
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
