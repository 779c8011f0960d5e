#include "group/move_clock.h"

#include <algorithm>
#include <ranges>

#include "base/key_ranges.h"

namespace roamtree::group {

void MoveClock::save(pb::SavedGroup& saved) const {
  if (state_.ByteSizeLong() != 0) *saved.mutable_move_clock() = state_;
}

uint64_t MoveClock::seal_stamp(GroupId target) const {
  const auto seal = std::ranges::find(state_.seals(), raw(target), &pb::MoveClock::Seal::target);
  return seal == state_.seals().end() ? 0 : seal->stamp();
}

std::vector<MoveClock::StampedKeys> MoveClock::stamps_of(const KeyRange& keys,
                                                         std::optional<GroupId> sealed_for) const {
  std::vector<StampedKeys> parts;
  KeyRanges rest{keys};
  for (const pb::MoveClock::Arrival& arrival : std::views::reverse(state_.arrivals())) {
    const KeyRanges arrived = intersection_of(rest, {{arrival.low(), arrival.high()}});
    for (const KeyRange& part : arrived) parts.push_back({part, arrival.stamp()});
    rest = difference_of(rest, arrived);
  }
  const uint64_t stamp_of_rest =
      std::min(state_.committed(), sealed_for ? seal_stamp(*sealed_for) : now());
  for (const KeyRange& part : rest) parts.push_back({part, stamp_of_rest});
  std::ranges::sort(parts, {}, [](const StampedKeys& part) { return part.keys.low; });
  return parts;
}

void MoveClock::note_committed(uint64_t reading) {
  state_.set_committed(std::max(state_.committed(), std::min(reading, now())));
  auto& arrivals = *state_.mutable_arrivals();
  const auto is_recent = [&](const auto& each) { return each.noted_at() > state_.committed(); };
  arrivals.erase(arrivals.begin(), std::ranges::find_if(arrivals, is_recent));
}

void MoveClock::note_seal(GroupId target) {
  forget_seal(target);
  pb::MoveClock::Seal& seal = *state_.add_seals();
  seal.set_target(raw(target));
  seal.set_stamp(now());
}

void MoveClock::note_adoption(const pb::Slice& slice) {
  note_arrival({slice.low(), slice.high()}, slice.stamp() + 1);
}

void MoveClock::note_refusal(GroupId target, const KeyRange& keys) {
  note_arrival(keys, seal_stamp(target) + 2);
  forget_seal(target);
}

void MoveClock::forget_seal(GroupId target) {
  auto& seals = *state_.mutable_seals();
  const auto seal = std::ranges::find(seals, raw(target), &pb::MoveClock::Seal::target);
  if (seal != seals.end()) seals.erase(seal);
}

void MoveClock::note_arrival(const KeyRange& keys, uint64_t stamp) {
  state_.set_now(std::max(now() + 1, stamp));
  pb::MoveClock::Arrival& arrival = *state_.add_arrivals();
  arrival.set_low(keys.low);
  arrival.set_high(keys.high);
  arrival.set_stamp(stamp);
  arrival.set_noted_at(now());
}

}  // namespace roamtree::group
