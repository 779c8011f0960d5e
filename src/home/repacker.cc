#include "home/repacker.h"

#include <algorithm>

#include "tree/repack.h"

namespace roamtree::home {
namespace {

// A pass over a group of 200 MB takes 40 s.
constexpr Duration kStepInterval = 25ms;
constexpr Duration kPassInterval = 10s;
// A pass is due when the rows that have gone reach those that are left, divided by this.
constexpr uint64_t kLostRowsDivisor = 16;
// A smaller group has nothing worth giving back.
constexpr uint64_t kLeastGroupBytes = 1 << 20;

}  // namespace

Instant Repacker::turn(Instant now) {
  const group::Group& group = leadership_.group();
  lost_rows_ += rows_ - std::min(rows_, group.rows());
  rows_ = group.rows();
  if (!due_) due_ = now + kPassInterval;
  if (now < *due_) return *due_;
  if (!cursor_ && lost_rows_ > rows_ / kLostRowsDivisor) {
    lost_rows_ = 0;
    cursor_ = "";
  }
  if (group.pages() * group.node_bytes() < kLeastGroupBytes) cursor_.reset();
  if (group.id() == kTopGroup || group.level() < kRepacking)
    return due_.emplace(now + kPassInterval);
  if (cursor_ && may_log(now)) take_step();
  return due_.emplace(now + (cursor_ ? kStepInterval : kPassInterval));
}

bool Repacker::may_log(Instant now) const {
  const replica::Replica& replica = leadership_.replica();
  return leadership_.has_applied(logged_at_) && leadership_.is_followed(now) &&
         leadership_.takes_proposals() && !leadership_.group().is_frozen() &&
         replica.has_room_for_background_changes() && replica.full_voters().empty();
}

// A step that finds a node missing is taken again.
void Repacker::take_step() {
  const group::Group& group = leadership_.group();
  const group::OwnedBranch* owned = group.owned_branches().find(Position{*cursor_});
  if (owned == nullptr) {
    const auto next = group.owned_branches().all().upper_bound(*cursor_);
    if (next == group.owned_branches().all().end()) return cursor_.reset();
    owned = &next->second;
    cursor_ = owned->branch.range.low;
  }
  const std::optional<KeyRange> run = tree::run_from(leadership_.nodes(), owned->branch, *cursor_);
  if (!run) return;
  const std::optional<bool> is_worth_it =
      tree::is_worth_repacking(leadership_.nodes(), owned->branch, *run, group.node_bytes());
  if (!is_worth_it) return;
  if (*is_worth_it && !owned->sealed_for) {
    pb::Command command;
    command.mutable_repack()->set_low(run->low);
    command.mutable_repack()->set_high(run->high);
    const std::optional<replica::LogIndex> index = leadership_.propose(command);
    if (!index) return;
    logged_at_ = *index;
  }
  cursor_ = run->high.empty() ? std::nullopt : std::optional(run->high);
}

}  // namespace roamtree::home
