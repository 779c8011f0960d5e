#include "home/atomic/hold_ends.h"

#include <algorithm>

#include "home/atomic/part_holds.h"
#include "walk/operation.h"
#include "walk/steps.h"

namespace roamtree::home {

HoldEnds::Doubt HoldEnds::doubt_about(pb::Continuation& write) {
  const group::Group& group = leadership_.group();
  if (group.earliest_expiry_ms() == tree::kNoExpiry ||
      !tree::has_expired(group.earliest_expiry_ms(), expirer_.latest_ms())) {
    return Doubt::kNone;
  }
  const tree::Node* leaf = nullptr;
  const bool is_in_doubt = walk::any_key_of(write, [&](std::string_view key) {
    const group::OwnedBranch* owned = group.owned_branches().find_served(key);
    if (owned == nullptr) return false;
    leaf = tree::descend(leadership_.nodes(), owned->branch, {key});
    return expirer_.is_about_to_end(leaf, key);
  });
  if (!is_in_doubt) return Doubt::kNone;
  // Without most members' votes, the latest time is the end of time.
  if (leaf == nullptr || leadership_.clocks().earliest_ms() == 0) return Doubt::kPassing;
  if (write.began_by_ms() == 0) write.set_began_by_ms(expirer_.latest_ms());
  if (leadership_.time_ms() >= write.began_by_ms()) return Doubt::kRecurring;
  expirer_.ask_for_clocks();
  return Doubt::kPassing;
}

bool HoldEnds::awaits_time(const pb::Continuation& prepare, uint64_t as_of_ms) {
  const uint64_t end_ms = first_end_ms(prepare, leadership_, leadership_.time_ms());
  if (!tree::has_expired(end_ms, as_of_ms)) return false;
  expirer_.ask_for_clocks();
  return true;
}

void HoldEnds::note_logged(const LoggedWrites::Entry& write, Instant parts_stand_until) {
  // Steps on one key are like any other write to it: the reads of that key wait for its end.
  const auto is_other = [&](std::string_view key) { return key != write.continuation.key(); };
  if (write.continuation.write().kind() == pb::Write::ATOMIC &&
      !walk::any_key_of(write.continuation, is_other)) {
    return;
  }
  const uint64_t end_ms = first_end_ms(write.continuation, leadership_, leadership_.time_ms());
  Instant at = parts_stand_until;
  if (end_ms != tree::kNoExpiry) {
    at = std::min(at, stands_until(end_ms, expirer_.latest_ms(), write.at));
  }
  if (at == kNever) return;
  // Reads that are waiting already do not wait for this write too, or they might wait for ever.
  at = std::max(at - kLongestUnseenPause, write.at);
  while (!ends_.empty() && ends_.back().at >= at) ends_.pop_back();
  ends_.push_back({write.index, at});
}

void HoldEnds::forget_applied() {
  while (!ends_.empty() && leadership_.has_applied(ends_.front().index)) ends_.pop_front();
}

}  // namespace roamtree::home
