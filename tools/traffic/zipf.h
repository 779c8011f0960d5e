// Ranks by Zipf's law, and where each rank lies.
#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/random.h"

namespace roamtree::traffic {

class Zipf {
 public:
  Zipf(size_t size, double exponent, uint64_t seed) : cumulative_(size), places_(size) {
    double total = 0;
    for (size_t rank = 0; rank < size; ++rank) {
      cumulative_[rank] = total += std::pow(rank + 1, -exponent);
    }
    // By hand, since std::shuffle may differ between the machines of one run.
    Random random(seed);
    std::iota(places_.begin(), places_.end(), 0);
    for (size_t i = size; i > 1; --i) std::swap(places_[i - 1], places_[random.below(i)]);
  }

  // Zero is the most likely.
  size_t draw_rank(Random& random) const {
    const double point = random.fraction() * cumulative_.back();
    return std::ranges::lower_bound(cumulative_, point) - cumulative_.begin();
  }
  // A permutation that scatters the ranks.
  uint32_t place_of(size_t rank) const { return places_[rank]; }

 private:
  std::vector<double> cumulative_;
  std::vector<uint32_t> places_;
};

}  // namespace roamtree::traffic
