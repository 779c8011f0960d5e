#include "home/move/receiver.h"

#include <algorithm>
#include <cstdlib>

#include "base/probes.h"
#include "group/slice.h"
#include "home/move/moved_holds.h"
#include "home/move/retiring.h"

namespace roamtree::home {
namespace {

// Two groups whose times need no relabelling differ by no more than this. If they differ by more,
// one of them is wrong, and the keys are better left where they are.
constexpr int64_t kMostDisagreementMs = 2000;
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
  if (leadership_.group().is_frozen()) return;
  if (leadership_.group().id() == kTopGroup) {
    if (message.has_record()) record(path, message.record());
    if (message.has_fate()) tell_fate(path, message.fate());
  } else if (message.has_ask()) {
    answer(path).set_agree(agrees_to(message.ask()));
  } else if (message.has_offer()) {
    receive_offer(path, message);
  }
}

void Receiver::turn() {
  for (auto offer = offers_.begin(); offer != offers_.end();) {
    offer = adopt_holds(offer->second) ? offers_.erase(offer) : std::next(offer);
  }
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
  if (is_retiring(leadership_.group(), move_channel_.directory())) return false;
  if (commits_on_one_disk() || !leadership_.replica().voters_without_room().empty()) return false;
  const auto ahead_ms = static_cast<int64_t>(leadership_.present_ms() - burden.source_time_ms());
  if (ahead_ms > kMostDisagreementMs) {
    RT_REACHED("time: a group that was ahead declined a slice");
    return false;
  }
  if (burden.has_holds() && ahead_ms < -kMostDisagreementMs) return false;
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

// An offer that has been logged already is answered once that entry has been applied.
bool Receiver::is_new(const ReturnPath& path, uint64_t number) {
  const GroupId source{path.asker.group()};
  const uint64_t settled =
      leadership_.group().owned_branches().partner(source).last_received.number();
  const auto proposed = adoptions_.find(source);
  const uint64_t newest = proposed == adoptions_.end() ? settled : proposed->second.number;
  if (number < newest) RT_REACHED("move: an offer came after its move was over");
  if (number == newest) adoptions_[source] = {path, number};
  return number > newest;
}

void Receiver::receive_offer(const ReturnPath& path, pb::MoveMessage& message) {
  pb::Slice& slice = *message.mutable_offer();
  // If the slice needs a higher feature level, the source will offer it again, and by then this
  // group's level will have risen too.
  if (!is_new(path, slice.number()) || !group::is_well_formed(slice) ||
      slice.feature_level() > raw(leadership_.group().level())) {
    return;
  }
  if (!group::has_holds(slice)) return adopt(path, slice, /*refuses=*/false);
  const GroupId source{path.asker.group()};
  const auto waiting = offers_.find(source);
  if (waiting != offers_.end() && waiting->second.slice.number() >= slice.number()) return;
  offers_[source] = {path, std::move(slice), message.present(), leadership_.take_read_ticket()};
}

// Returns false if the offer must wait.
bool Receiver::adopt_holds(Offer& offer) {
  if (leadership_.group().is_frozen() || !is_new(offer.path, offer.slice.number())) return true;
  if (leadership_.confirmed_reads() < offer.ticket) return false;
  leadership_.reread_clocks();
  const std::optional<int64_t> shift_ms = shift_for(offer.present, leadership_);
  if (!shift_ms) return false;
  const bool refuses = std::abs(*shift_ms) > kMostDisagreementMs;
  if (!refuses) apply_shift(*shift_ms, leadership_, offer.slice);
  adopt(offer.path, offer.slice, refuses);
  return true;
}

// This group's voters or its time may have changed since it agreed. A refusal must be logged, since
// only that lets the source take the keys back.
void Receiver::adopt(const ReturnPath& path, pb::Slice& slice, bool refuses) {
  if (leadership_.is_shifting_holds()) return;
  const GroupId source{path.asker.group()};
  const uint64_t number = slice.number();
  pb::Command command;
  if (refuses || commits_on_one_disk()) command.mutable_adopt()->set_time_limit_ms(kPassedLimitMs);
  command.set_committed_move_clock(leadership_.group().move_clock().now());
  command.mutable_adopt()->set_source(raw(source));
  if (!slice.subscribed().empty()) {
    // A machine that is restored with its memory draws the same random numbers again.
    command.mutable_adopt()->set_adoption_id(random_.next() + leadership_.present_ms());
  }
  command.mutable_adopt()->mutable_slice()->Swap(&slice);
  if (leadership_.propose(command)) adoptions_[source] = {path, number};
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

void Receiver::tell_fate(const ReturnPath& path, const pb::MoveFate& move) {
  const auto kind = fate_of(move, leadership_.group(), leadership_.nodes());
  if (!kind) return;
  pb::MoveMessage& message = answer(path);
  *message.mutable_fate() = move;
  message.mutable_fate()->set_kind(*kind);
  // No source has sent such a move, so its history check stops it.
  if (*kind == pb::MoveFate::FORGOTTEN) message.set_last_received(UINT64_MAX);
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
