#include "client/lanes.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"

namespace roamtree::client {
namespace {

// A lane narrows by this factor, and then not again until the effect can have been felt.
constexpr float kNarrowing = 0.7F;
constexpr Duration kNarrowingPause = 20ms;
// A group that has marked no reply for this long is away, not overloaded, and is waited for.
constexpr Duration kCongestionMemory = 200ms;
// Refusing empties the queues for a moment, which is no sign that the overload is over.
constexpr Duration kBackUpMemory = 100ms;
// Nor is anything less than this much calm.
constexpr Duration kCalm = 1s;
// A surge whose backlog is down by a third is being served, and gets this many times as long.
constexpr int kLenience = 3;
// A path may get longer for good, so the quickest read is taken to grow by this part of the time.
constexpr int kForgetting = 500;

}  // namespace

bool Lanes::enter(GroupId group, Ticket ticket, Instant now) {
  Lane& lane = lane_of(group);
  if (lane.has_room() && (lane.queue.empty() || ticket.serial == called_)) {
    lane.out++;
    return true;
  }
  RT_REACHED("client: a call queued for a full lane");
  queueing_.insert(group);
  lane.queue.insert_or_assign(lane.queue.end(), ticket.serial, Queued{ticket, now});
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
  update_strain(now);
  for (auto group = queueing_.begin(); group != queueing_.end();) {
    Lane& lane = lane_of(*group);
    if (lane.queue.empty()) {
      group = queueing_.erase(group);
      continue;
    }
    Queued first = lane.queue.begin()->second;
    if (is_backed_up(lane, now)) {
      backed_up_at_ = now;
      // Calls that all came at once are a burst, even just after an overload.
      const bool keeps_coming = lane.newest_came_at - first.since > settings_.overload_wait;
      first.ticket.hopeless = strain_ > settings_.surge && keeps_coming;
    }
    if (first.ticket.hopeless || lane.has_room()) {
      lane.queue.erase(lane.queue.begin());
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

void Lanes::update_strain(Instant now) {
  const Instant before = std::exchange(strain_at_, now);
  const Instant eased_at = std::clamp(backed_up_at_ + kBackUpMemory, before, now);
  size_t queued = 0;
  for (const GroupId group : queueing_) queued += lane_of(group).queue.size();
  most_queued_ = strain_ == 0ns ? queued : std::max(most_queued_, queued);
  const bool is_gaining = strain_ <= settings_.surge && queued * 3 < most_queued_ * 2;
  const Duration strained = (eased_at - before) / (is_gaining ? kLenience : 1);
  strain_ = std::min(strain_ + strained, settings_.surge + kCalm);
  strain_ = std::max(strain_ - (now - eased_at), Duration{});
}

}  // namespace roamtree::client
