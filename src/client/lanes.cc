#include "client/lanes.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::client {
namespace {

// A lane narrows by this factor, and then not again until the effect can have been felt.
constexpr float kNarrowing = 0.7F;
constexpr Duration kNarrowingPause = 20ms;
// A group that has marked no reply for this long is away, not overloaded, and is waited for.
constexpr Duration kCongestionMemory = 200ms;
// A path may get longer for good, so the quickest read is taken to grow by this part of the time.
constexpr int kForgetting = 500;

}  // namespace

bool Lanes::enter(GroupId group, Ticket ticket, Instant now) {
  Lane& lane = lane_of(group);
  const bool has_place = lane.has_room() && (lane.queue.empty() || ticket.serial == called_);
  if (ticket.serial != called_) strain_.note_call(!has_place);
  if (has_place) {
    lane.out++;
    return true;
  }
  RT_REACHED("client: a call queued for a full lane");
  queueing_.insert(group);
  const size_t before = lane.queue.size();
  const std::pair place{ticket.held_sequence.value_or(UINT64_MAX), ticket.serial};
  lane.queue.insert_or_assign(lane.queue.end(), place, Queued{ticket, now});
  queued_ += lane.queue.size() - before;
  if (ticket.serial > lane.newest_serial) {
    lane.newest_serial = ticket.serial;
    lane.newest_came_at = now;
  }
  return false;
}

void Lanes::leave(GroupId group) { lane_of(group).out--; }

void Lanes::note_relayed_read(Duration took, Instant now) {
  quickest_ = std::min(quickest_ + (now - std::max(late_at_, prompt_at_)) / kForgetting, took);
  (took > quickest_ + settings_.lateness ? late_at_ : prompt_at_) = now;
}

void Lanes::answered(GroupId group, bool marked, Instant now) {
  Lane& lane = lane_of(group);
  if (!marked && !relay_is_behind(now)) {
    if (!lane.queue.empty()) lane.width++;
  } else if (now - lane.narrowed_at >= kNarrowingPause) {
    const float used = std::min(lane.width, static_cast<float>(lane.out));
    lane.width = std::max(settings_.least_width, used * kNarrowing);
    lane.narrowed_at = now;
  }
}

std::optional<Lanes::Ticket> Lanes::next(Instant now) {
  strain_.update(queued_, now);
  for (auto group = queueing_.begin(); group != queueing_.end();) {
    Lane& lane = lane_of(*group);
    if (lane.queue.empty()) {
      group = queueing_.erase(group);
      continue;
    }
    Queued first = lane.queue.begin()->second;
    if (is_backed_up(lane, now)) {
      strain_.note_backed_up(now - first.since, now);
      // Calls that all came at once are a burst, even just after an overload.
      const bool keeps_coming = lane.newest_came_at - first.since > settings_.overload_wait;
      first.ticket.hopeless = strain_.is_overload() && keeps_coming;
    }
    if (first.ticket.hopeless || lane.has_room()) {
      lane.queue.erase(lane.queue.begin());
      queued_--;
      called_ = first.ticket.serial;
      return first.ticket;
    }
    ++group;
  }
  return std::nullopt;
}

bool Lanes::has_room_for_queued() const {
  return std::ranges::any_of(queueing_, [&](GroupId group) { return lanes_.at(group).has_room(); });
}

Lanes::Lane& Lanes::lane_of(GroupId group) {
  const auto [entry, is_new] = lanes_.try_emplace(group);
  if (is_new) entry->second.width = settings_.first_width;
  return entry->second;
}

bool Lanes::relay_is_behind(Instant now) const {
  return late_at_ > prompt_at_ + settings_.lateness && now < late_at_ + settings_.lateness;
}

// A queue that no new call is joining will empty by itself, however large the burst was.
bool Lanes::is_backed_up(const Lane& lane, Instant now) const {
  return now - lane.queue.begin()->second.since > settings_.overload_wait &&
         now - lane.narrowed_at < kCongestionMemory &&
         now - lane.newest_came_at < kCongestionMemory;
}

}  // namespace roamtree::client
