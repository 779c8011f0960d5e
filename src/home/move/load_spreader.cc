#include "home/move/load_spreader.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "tree/rows.h"

namespace roamtree::home {
namespace {

// A streak is what a group takes of a load before it hands the load on. Streaks grow with the
// groups, to this share of the mean group, so that a large index has few branches.
constexpr uint64_t kStreaksPerGroup = 8;
constexpr uint64_t kLongestStreakBytes = 16 << 20;
// A group this far above the mean takes only one chunk at a time. That matters when hundreds of
// loads begin at once in an empty index, which is one leaf.
constexpr uint64_t kMostStreaksAhead = 2;
const Bound kTriesRemembered{"loads that a home remembers trying to hand on", 32, /*least=*/1};

bool fills_a_gap(const pb::Continuation& chunk, const tree::Node& leaf) {
  const size_t next = leaf.lower_bound(chunk.key());
  const std::string gap_end = next < leaf.count() ? leaf.key_at(next) : std::string(leaf.high());
  for (tree::RowReader reader(chunk.write().value()); const auto row = reader.next();) {
    if (!is_below(row->key, gap_end)) return false;
  }
  return true;
}

}  // namespace

bool LoadSpreader::admits(const pb::Continuation& chunk, const group::OwnedBranch& owned) {
  // The chunk would swell a slice that is about to be sealed.
  if (mover_.is_leaving(Position{chunk.key()})) return false;
  if (planner_advice_.light_groups().empty()) return true;

  const uint64_t bytes = leadership_.group().pages() * tree::kPageBytes + pending_bytes_;
  const uint64_t mean_bytes = planner_advice_.mean_pages() * tree::kPageBytes;
  const uint64_t full_streak = std::max(
      settings_.load_streak_bytes, std::min(mean_bytes / kStreaksPerGroup, kLongestStreakBytes));
  const bool is_far_ahead = bytes > mean_bytes + kMostStreaksAhead * full_streak;
  const bool has_had_its_share =
      is_far_ahead || (bytes > mean_bytes && streak_bytes_ >= full_streak);
  if (has_had_its_share && hand_on(chunk, owned)) return false;
  return !is_far_ahead || pending_bytes_ == 0;
}

void LoadSpreader::logged(const pb::Continuation& chunk) {
  streak_bytes_ += chunk.write().value().size();
  pending_bytes_ += chunk.write().value().size();
}

void LoadSpreader::applied(const pb::Continuation& chunk) {
  pending_bytes_ -= chunk.write().value().size();
}

bool LoadSpreader::hand_on(const pb::Continuation& chunk, const group::OwnedBranch& owned) {
  const auto& light = planner_advice_.light_groups();
  const auto target = std::ranges::find_if(light, [&](uint32_t group) {
    return GroupId{group} != leadership_.group().id() && !mover_.is_moving_to(GroupId{group});
  });
  if (target == light.end() || std::ranges::count(tried_, chunk.key()) > 0) return false;
  const tree::Node* leaf = tree::descend(leadership_.nodes(), owned.branch, Position{chunk.key()});
  if (leaf == nullptr) return false;
  if (kTriesRemembered.is_reached_by(tried_.size())) tried_.pop_front();
  tried_.push_back(chunk.key());
  if (!fills_a_gap(chunk, *leaf) ||
      !mover_.begin({chunk.key(), std::string(leaf->high())}, GroupId{*target})) {
    return false;
  }
  RT_REACHED("balance: a load was handed on");
  streak_bytes_ = 0;
  return true;
}

}  // namespace roamtree::home
