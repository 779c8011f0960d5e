#include "home/upkeep/repacker.h"

#include <algorithm>

#include "tree/repack.h"

namespace roamtree::home {
namespace {

// A pass over a group of 200 MB takes 40 s.
constexpr Duration kStepInterval = 25ms;
constexpr Duration kPassInterval = 10s;
// A pass is due when the leaves have lost as many bytes as the group has, divided by this.
constexpr uint64_t kThinningDivisor = 16;
// A smaller group has nothing worth giving back.
constexpr uint64_t kLeastGroupBytes = 1 << 20;

}  // namespace

Instant Repacker::turn(Instant now) {
  const group::Group& group = leadership_.group();
  if (!due_) due_ = now + kPassInterval;
  // A small cache keeps a node that has loaded for this turn only.
  const uint64_t loads = leadership_.nodes().loads_completed();
  if (now < *due_ && missed_at_.value_or(loads) == loads) return *due_;
  missed_at_.reset();
  const uint64_t group_bytes = group.pages() * group.node_bytes();
  if (!cursor_ && group.thinned_bytes() - thinned_before_pass_ > group_bytes / kThinningDivisor) {
    cursor_ = "";
  }
  if (cursor_ == "") thinned_before_pass_ = group.thinned_bytes();
  if (group_bytes < kLeastGroupBytes) cursor_.reset();
  if (group.id() == kTopGroup || group.level() < kRepacking)
    return due_.emplace(now + kPassInterval);
  if (cursor_ && may_log(now) && !take_step()) missed_at_ = loads;
  return due_.emplace(now + (cursor_ ? kStepInterval : kPassInterval));
}

bool Repacker::may_log(Instant now) const {
  const replica::Replica& replica = leadership_.replica();
  return leadership_.has_applied(logged_at_) && leadership_.is_followed(now) &&
         leadership_.takes_proposals() && !leadership_.group().is_frozen() &&
         replica.has_room_for_background_changes() && replica.full_voters().empty();
}

bool Repacker::take_step() {
  const group::Group& group = leadership_.group();
  const group::OwnedBranch* owned = group.owned_branches().find(Position{*cursor_});
  if (owned == nullptr) {
    const auto next = group.owned_branches().all().upper_bound(*cursor_);
    if (next == group.owned_branches().all().end()) {
      cursor_.reset();
      return true;
    }
    owned = &next->second;
    cursor_ = owned->branch.range.low;
  }
  const std::optional<KeyRange> run = tree::run_from(leadership_.nodes(), owned->branch, *cursor_);
  if (!run) return false;
  const std::optional<bool> is_worth_it =
      tree::is_worth_repacking(leadership_.nodes(), owned->branch, *run, group.node_bytes());
  if (!is_worth_it) return false;
  if (*is_worth_it && !owned->sealed_for) {
    pb::Command command;
    command.mutable_repack()->set_low(run->low);
    command.mutable_repack()->set_high(run->high);
    const std::optional<replica::LogIndex> index = leadership_.propose(command);
    if (!index) return true;
    logged_at_ = *index;
  }
  cursor_ = run->high.empty() ? std::nullopt : std::optional(run->high);
  return true;
}

}  // namespace roamtree::home
