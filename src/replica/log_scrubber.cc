#include "replica/log_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace roamtree::replica {
namespace {

// A disk that spoils every write has its log written again only this often.
constexpr Duration kPauseAfterDamage = 1s;
// How often a repair looks whether the old records have been released.
constexpr Duration kRepairInterval = 20ms;
// No more records are written again while this much waits for the disk.
constexpr uint64_t kMostBacklogBytes = 4 << 20;

}  // namespace

bool LogScrubber::read(Instant since) {
  wanted_since_ = std::max(wanted_since_, std::optional(since));
  return read_at_ >= since;
}

Instant LogScrubber::run(std::span<Replica* const> replicas, Instant now) {
  const store::Log& log = context_.log;
  if (log.durably_released() < damaged_below_) {
    replace_records(replicas);
    return now + kRepairInterval;
  }
  if (now < next_pass_at_) return next_pass_at_;
  while (!is_reading_ && read_at_ < wanted_since_) {
    if (!pass_) pass_ = Pass{now, log.durably_released(), log.durable()};
    continue_pass(*pass_);
  }
  return kNever;
}

void LogScrubber::continue_pass(Pass& pass) {
  pass.next = std::max(pass.next, context_.log.durably_released());
  if (pass.next >= pass.end) {
    read_at_ = pass.began_at;
    context_.log_is_damaged = false;
    return pass_.reset();
  }
  is_reading_ = true;
  context_.log.check(pass.next, [this, &pass](const store::Log::Checked& checked) {
    is_reading_ = false;
    bytes_read_ += raw(checked.end) - raw(pass.next);
    pass.next = checked.end;
    if (!checked.is_intact) note_damage();
  });
}

void LogScrubber::note_damage() {
  if (!std::exchange(context_.log_is_damaged, true)) {
    spdlog::warn(
        "Part of the log in {} does not read back as it was written, so its records are being "
        "written again; check the disk.",
        context_.disk.location());
  }
  pass_.reset();
  read_at_.reset();
  damaged_below_ = context_.log.end();
  next_pass_at_ = context_.clock.now() + kPauseAfterDamage;
}

void LogScrubber::replace_records(std::span<Replica* const> replicas) {
  const store::Log& log = context_.log;
  for (Replica* replica : replicas) {
    if (replica->log_pin() < damaged_below_ && log.backlog_bytes() < kMostBacklogBytes &&
        context_.room.lets_rewrite(replica->bytes_to_rewrite())) {
      replica->rewrite_log();
    }
  }
  // Only a batch tells the disk of a release, and an idle server writes none.
  if (log.released() >= damaged_below_ && log.backlog_bytes() == 0 && !replicas.empty()) {
    std::ranges::min(replicas, {}, &Replica::bytes_to_rewrite)->rewrite_log();
  }
}

}  // namespace roamtree::replica
