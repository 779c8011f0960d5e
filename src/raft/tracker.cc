#include "raft/tracker.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

namespace roamtree::raft {

void ProgressTracker::track(const Membership& membership, Instant stamp) {
  std::erase_if(others_, [&](const Progress& other) { return !membership.contains(other.id()); });
  for (PeerId peer : membership.everybody()) {
    if (peer != state_.self && find(peer) == nullptr) others_.emplace_back(state_, peer, stamp);
  }
}

const Progress* ProgressTracker::find(PeerId peer) const {
  const auto found = std::ranges::find(others_, peer, &Progress::id);
  return found == others_.end() ? nullptr : &*found;
}

Progress* ProgressTracker::find(PeerId peer) {
  return const_cast<Progress*>(std::as_const(*this).find(peer));
}

void ProgressTracker::choose_spares(bool any) {
  if (!std::ranges::is_sorted(others_, std::greater{}, &Progress::counted_match)) {
    std::ranges::stable_sort(others_, std::greater{}, &Progress::counted_match);
  }
  const Membership& membership = state_.log.membership();
  size_t voters = membership.is_voter(state_.self) ? 1 : 0;
  for (Progress& other : others_) {
    other.set_spare(any && membership.is_voter(other.id()) && ++voters > membership.quorum());
  }
}

template <typename Value>
Value ProgressTracker::reached_by_quorum(Value own, Value (Progress::*of)() const) const {
  const Membership& membership = state_.log.membership();
  std::array<Value, kMaxMembers> values;
  auto end = values.begin();
  const auto value_of = [&](PeerId voter) {
    return voter == state_.self ? own : (find(voter)->*of)();
  };
  const bool is_shared = membership.shares_a_vote();
  for (PeerId voter : membership.voters) {
    if (!is_shared || (voter != membership.outgoing && voter != membership.incoming)) {
      *end++ = value_of(voter);
    }
  }
  if (is_shared) *end++ = std::min(value_of(membership.outgoing), value_of(membership.incoming));
  const auto last_of_quorum = values.begin() + membership.quorum() - 1;
  std::nth_element(values.begin(), last_of_quorum, end, std::greater{});
  return *last_of_quorum;
}

Index ProgressTracker::quorum_match() const {
  return reached_by_quorum(state_.log.synced(), &Progress::counted_match);
}

Instant ProgressTracker::quorum_acked_at(Instant own) const {
  return reached_by_quorum(own, &Progress::acked_at);
}

bool ProgressTracker::is_active(PeerId peer) const {
  const Progress* other = find(peer);
  return other == nullptr ? peer == state_.self
                          : other->is_live(state_.now) && !other->is_recovering();
}

}  // namespace roamtree::raft
