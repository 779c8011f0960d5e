#include "home/move/receiver.h"

#include <algorithm>

#include "base/probes.h"
#include "group/slice.h"

namespace roamtree::home {
namespace {

// A hold ends by the time of the group that it is in, so it moves only between groups whose times
// agree to within this. A source gives up sooner on a question that is so long on its way.
constexpr uint64_t kMostDisagreementMs = 1000;
// No hold moves for this long after either group has shifted its holds, since the times may have
// been compared before that, and the other group may be about to shift too.
constexpr uint64_t kRestAfterShiftMs = 10'000;
// The time of every group is beyond this.
constexpr uint64_t kPassedLimitMs = 1;

// No key has two routes of one epoch.
bool is_same(const pb::Route& a, const pb::Route& b) {
  return a.epoch() == b.epoch() && a.low() == b.low() && a.high() == b.high();
}

}  // namespace

void Receiver::receive(PeerId from, pb::MoveMessage& message) {
  if (!leadership_.group().has_begun() || !leadership_.is_followed()) return;
  const ReturnPath path{message.sender(), from};
  if (message.has_ask_last_received()) answer(path);
  if (leadership_.group().is_frozen()) return;
  if (leadership_.group().id() == kTopGroup) {
    if (message.has_record()) record(path, message.record());
  } else if (message.has_ask()) {
    answer(path).set_agree(agrees_to(message.ask()));
  } else if (message.has_offer()) {
    receive_offer(path, *message.mutable_offer());
  }
}

void Receiver::turn() {
  std::erase_if(adoptions_, [&](const auto& entry) {
    const auto& [source, adoption] = entry;
    const pb::MoveOutcome& outcome =
        leadership_.group().owned_branches().partner(source).last_received;
    if (outcome.number() < adoption.number) return false;
    *answer(adoption.path).mutable_outcome() = outcome;
    return true;
  });
  while (!recordings_.empty() && leadership_.has_applied(recordings_.begin()->first)) {
    const Recording& recording = recordings_.begin()->second;
    *answer(recording.path).mutable_recorded() = recording.route;
    recordings_.erase(recordings_.begin());
  }
}

bool Receiver::agrees_to(const pb::Burden& burden) {
  if (!leadership_.replica().is_warm()) return false;
  if (commits_on_one_disk() || !leadership_.replica().voters_without_room().empty()) return false;
  if (is_ahead_of(burden.source_time_ms())) {
    RT_REACHED("time: a group that was ahead declined a slice");
    return false;
  }
  if (burden.has_holds() && is_behind(burden.source_time_ms())) return false;
  if (burden.has_joins_at()) {
    const Position neighbour{burden.joins_at(), burden.joins_left()};
    if (leadership_.group().owned_branches().find(neighbour) == nullptr ||
        mover_.is_leaving(neighbour)) {
      RT_REACHED("plan: a branch's neighbour had gone, or was going");
      return false;
    }
  }
  return meter_.agrees_to(burden);
}

// That is so from a rescue until the group has a second voter. The source drops what is adopted, so
// losing that disk would then lose rows that were safe where they were.
bool Receiver::commits_on_one_disk() const {
  return leadership_.replica().status().membership.quorum() < 2;
}

// Whether this group's time is so far ahead of the source's clocks that the slice's rows would
// expire early here.
bool Receiver::is_ahead_of(uint64_t source_ms) const {
  return source_ms != 0 && leadership_.time_ms() > source_ms + kMostDisagreementMs;
}

// The same if they would expire late. A reset of the source's time would not mend that.
bool Receiver::is_behind(uint64_t source_ms) const {
  return source_ms >
         std::max(leadership_.time_ms(), leadership_.clocks().median_ms()) + kMostDisagreementMs;
}

// The latest time at which this group may adopt a slice that has holds. The slice's time may be
// old, so it shows only a large lead of this group's.
uint64_t Receiver::time_limit_for(const pb::Slice& slice) const {
  const uint64_t shifted_at_ms =
      std::max(slice.shifted_at_ms(), leadership_.group().hold_shift().shifted_at_ms());
  if (slice.time_ms() < shifted_at_ms + kRestAfterShiftMs || is_behind(slice.time_ms())) {
    return kPassedLimitMs;
  }
  return slice.time_ms() + most_time_apart_ / 1ms;
}

void Receiver::receive_offer(const ReturnPath& path, pb::Slice& slice) {
  const GroupId source{path.asker.group()};
  const uint64_t number = slice.number();
  const uint64_t settled =
      leadership_.group().owned_branches().partner(source).last_received.number();
  const auto proposed = adoptions_.find(source);
  const uint64_t newest = proposed == adoptions_.end() ? settled : proposed->second.number;
  if (number < newest) {
    RT_REACHED("move: an offer came after its move was over");
    return;
  }
  if (number > newest) {
    // If the slice needs a higher feature level, the source will offer it again, and by then this
    // group's level will have risen too.
    if (!group::is_well_formed(slice) || slice.feature_level() > raw(leadership_.group().level())) {
      return;
    }
    if (leadership_.is_shifting_holds()) return;
    pb::Command command;
    // Its voters or its time may have changed since it agreed. The refusal must be logged, since
    // only that lets the source take the keys back.
    if (commits_on_one_disk()) {
      command.mutable_adopt()->set_time_limit_ms(kPassedLimitMs);
    } else if (group::has_holds(slice)) {
      // An entry with no stamp would be judged by a time that may be long past.
      if (leadership_.clocks().earliest_ms() == 0) return;
      command.mutable_adopt()->set_time_limit_ms(time_limit_for(slice));
    }
    command.mutable_adopt()->set_source(raw(source));
    command.mutable_adopt()->mutable_slice()->Swap(&slice);
    if (!leadership_.propose(command)) return;
  }
  adoptions_[source] = {path, number};
}

void Receiver::record(const ReturnPath& path, const pb::Route& route) {
  if (route.low().size() > kMaxKeyBytes || route.high().size() > kMaxKeyBytes) return;
  // If each repeat of a question were logged, a backlog would feed itself.
  for (auto& [index, pending] : recordings_) {
    if (pending.path.asker.group() != path.asker.group() || !is_same(pending.route, route)) {
      continue;
    }
    RT_REACHED("move: a route was already on its way into the top branch");
    pending.path = path;
    return;
  }
  pb::Command command;
  *command.mutable_route() = route;
  if (const auto index = leadership_.propose(command)) recordings_[*index] = {path, route};
}

pb::MoveMessage& Receiver::answer(const ReturnPath& path) {
  const group::Group& group = leadership_.group();
  pb::MoveMessage& message = move_channel_.answer(leadership_.replica(), path);
  if (group.id() != kTopGroup) {
    const uint64_t number =
        group.owned_branches().partner(GroupId{path.asker.group()}).last_received.number();
    message.set_last_received(group.is_from_before_rescue(number) ? 0 : number);
  }
  return message;
}

}  // namespace roamtree::home
