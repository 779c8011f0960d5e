#include "client/hot_keys.h"

#include <algorithm>
#include <numeric>

#include "base/probes.h"
#include "walk/steps.h"

namespace roamtree::client {
namespace {

constexpr size_t kMostHotKeys = 256;
constexpr Duration kHotKeyMemory = 5s;

}  // namespace

void HotKeys::note(std::string_view key, Instant now) {
  if (used_at_.size() >= kMostHotKeys) {
    absl::erase_if(used_at_, [&](const auto& hot) { return now >= hot.second + kHotKeyMemory; });
  }
  if (used_at_.size() < kMostHotKeys) used_at_[std::string(key)] = now;
}

std::vector<uint32_t> HotKeys::reorder(std::span<const AtomicStep> steps,
                                       const routing::Routes& routes, Instant now) {
  const std::string* leader = nullptr;
  for (const AtomicStep& step : steps) {
    const auto view = walk::StepView::of(step);
    // Its span may hold the keys of other steps.
    if (view.is_candidate()) return {};
    const auto hot = view.writes() ? used_at_.find(step.key) : used_at_.end();
    if (hot == used_at_.end()) continue;
    if (now >= hot->second + kHotKeyMemory) {
      used_at_.erase(hot);
      continue;
    }
    hot->second = now;
    if (leader == nullptr) leader = &step.key;
  }
  if (leader == nullptr || *leader == steps.front().key) return {};
  const std::optional<routing::Owner> first = routes.find(Position{steps.front().key});
  const std::optional<routing::Owner> hottest = routes.find(Position{*leader});
  if (first && hottest && first->group == hottest->group) return {};

  RT_REACHED("client: a hot key was put first");
  std::vector<uint32_t> order(steps.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order, [&](uint32_t place) { return steps[place].key == *leader; });
  return order;
}

}  // namespace roamtree::client
