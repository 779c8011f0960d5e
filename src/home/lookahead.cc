#include "home/lookahead.h"

#include "home/group_state_machine.h"

namespace roamtree::home {

Located Lookahead::find(const pb::Continuation& continuation) {
  // The others have been elsewhere on this server first, or seek no one key.
  if (continuation.before() || continuation.detoured() || continuation.has_check() ||
      continuation.scan().sent_bytes() != 0) {
    return {};
  }
  if (!skip_to(continuation)) {
    look_ahead();
    if (!skip_to(continuation)) return {};
  }
  const size_t found = next_++;
  return {branches_[found], descents_[found].place};
}

// Some continuations are refused or passed on, and never come here.
bool Lookahead::skip_to(const pb::Continuation& continuation) {
  for (; next_ < count_; next_++) {
    const net::Upcoming& upcoming = upcoming_[next_];
    if (upcoming.group == GroupId{continuation.group()} && upcoming.key == continuation.key()) {
      return true;
    }
  }
  return false;
}

void Lookahead::look_ahead() {
  next_ = 0;
  count_ = transport_.peek_continuations(upcoming_);
  replica::Replica* replica = nullptr;
  for (size_t index = 0; index < count_; index++) {
    const auto& [group, key, rows] = upcoming_[index];
    if (replica == nullptr || replica->group() != group) replica = replicas_.find(group);
    const bool is_led = replica != nullptr && replica->leads();
    const group::OwnedBranch* owned =
        is_led ? group_of(*replica).owned_branches().find(Position{key}) : nullptr;
    branches_[index] = owned;
    descents_[index] = owned == nullptr
                           ? tree::Descent{}
                           : tree::Descent{&replica->nodes(), owned->branch.root, key, rows};
  }
  tree::locate(std::span(descents_).first(count_));
}

}  // namespace roamtree::home
