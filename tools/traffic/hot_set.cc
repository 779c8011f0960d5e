#include "traffic/hot_set.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "traffic/key.h"
#include "traffic/stage.h"

namespace roamtree::traffic {
namespace {

// A narrower place slides as if it were this wide, about a leaf, or it would hardly move.
constexpr uint64_t kLeastSlideWidth = 64;
// Times any rank, it fits in 64 bits.
constexpr uint64_t kScatteringStride = 1'000'003;

}  // namespace

HotSet::HotSet(const Shape::Heat& heat, uint64_t keys, uint64_t seed)
    : heat_(heat),
      keys_(keys),
      seed_(seed),
      size_(heat.size(keys)),
      places_(heat.places == 0 ? size_ : std::min<uint64_t>(heat.places, size_)),
      // The formula has no value at an exponent of exactly 1.
      power_(1 - (heat.skew_percent == 100 ? 0.999 : heat.skew_percent / 100.0)),
      top_(std::pow(size_ + 1, power_)) {
  if (heat.ranks_scattered) stride_ = kScatteringStride;
  while (std::gcd(stride_, size_) != 1) ++stride_;
  if (heat.motion == Shape::Motion::kSlides) {
    slide_keys_per_s_ = std::max(size_ / places_, kLeastSlideWidth) * (heat.slide_percent / 100.0);
  }
}

uint64_t HotSet::draw(Duration elapsed, Random& random) const {
  if (random.below(100) >= heat_.percent) return random.below(keys_);
  return key_at(draw_rank(random), elapsed);
}

// Zipf's law in its continuous form, which can be inverted and so needs no table.
uint64_t HotSet::draw_rank(Random& random) const {
  if (heat_.skew_percent == 0) return random.below(size_);
  const double rank = std::pow(std::lerp(1, top_, random.fraction()), 1 / power_);
  return std::clamp<uint64_t>(rank, 1, size_) - 1;
}

uint64_t HotSet::key_at(uint64_t rank, Duration elapsed) const {
  const uint64_t jumps = heat_.motion == Shape::Motion::kJumps ? elapsed / heat_.jump_period : 0;
  const uint64_t position = rank * stride_ % size_;
  const uint64_t first = mix(mix(seed_, jumps), position % places_) % keys_;
  const int64_t slid = std::fmod(slide_keys_per_s_ * to_seconds(elapsed), keys_);
  return (first + position / places_ + keys_ + slid) % keys_;
}

}  // namespace roamtree::traffic
