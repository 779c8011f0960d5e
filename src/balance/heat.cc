#include "balance/heat.h"

#include <algorithm>
#include <utility>

namespace roamtree::balance {
namespace {

// Enough to cut the work into twenty pieces that are about even.
constexpr size_t kSamplesPerRound = 512;
// For a round in which the work suddenly grows.
constexpr size_t kMostSamples = 2 * kSamplesPerRound;
// How many places to start a hot spot are tried.
constexpr size_t kStartsTried = 64;

}  // namespace

float Heat::Round::work_within(const KeyRange& range) const {
  if (keys.empty()) return 0;
  const auto first = std::ranges::lower_bound(keys, range.low);
  const auto end = range.high.empty() ? keys.end() : std::ranges::lower_bound(keys, range.high);
  return work * static_cast<float>(end - first) / static_cast<float>(keys.size());
}

void Heat::sample(std::string_view key) {
  credit_ %= stride_;
  if (gathering_.keys.size() < kMostSamples) gathering_.keys.emplace_back(key);
}

void Heat::end_round() {
  std::ranges::sort(gathering_.keys);
  stride_ = 1 + static_cast<uint32_t>(gathering_.work / kSamplesPerRound);
  before_last_ = std::exchange(last_, std::exchange(gathering_, {}));
  tail_.follow(before_last_.keys, last_.keys);
}

std::optional<HotSpot> Heat::hottest(float most, const Cuts& cuts) const {
  const std::vector<std::string>& keys = last_.keys;
  std::optional<HotSpot> best;
  for (size_t first = 0; first < keys.size(); first += 1 + keys.size() / kStartsTried) {
    std::optional<HotSpot> spot = spot_from(keys[first], most, cuts);
    if (!spot || spot->work == 0 || last_.work_within(spot->range) > most) continue;
    if (!best || spot->work > best->work) best = std::move(spot);
  }
  return best;
}

std::vector<HotSpot> Heat::hot_spots(float least, float most, const Cuts& cuts) const {
  std::vector<HotSpot> spots;
  for (auto key = last_.keys.begin(); key != last_.keys.end();) {
    std::optional<HotSpot> spot = spot_from(*key++, most, cuts);
    if (!spot) continue;
    while (key != last_.keys.end() && spot->range.contains(*key)) ++key;
    if (spot->work >= least) spots.push_back(std::move(*spot));
  }
  std::ranges::stable_sort(spots, std::greater(), &HotSpot::work);
  return spots;
}

// The key's leaf, and as many after it as can be moved with it and keep the work within `most`.
std::optional<HotSpot> Heat::spot_from(const std::string& key, float most, const Cuts& cuts) const {
  if (tail_.contains(key)) return std::nullopt;
  std::optional<KeyRange> range = cuts.reach(key);
  if (!range) return std::nullopt;
  const std::vector<std::string>& keys = last_.keys;
  const auto most_keys = static_cast<size_t>(most / last_.work * static_cast<float>(keys.size()));
  size_t end = (std::ranges::lower_bound(keys, range->low) - keys.begin()) + most_keys;
  for (; end < keys.size() && range->contains(keys[end]); end++) {
    if (const std::string_view high = cuts.fence_before(keys[end]); high > range->low) {
      range->high = high;
    }
  }
  if (has_tail_in(*range)) return std::nullopt;
  // A surge may have begun in the middle of the earlier round.
  const float work =
      std::min(last_.work_within(*range), kMostGrowth * before_last_.work_within(*range));
  return HotSpot{std::move(*range), work};
}

}  // namespace roamtree::balance
