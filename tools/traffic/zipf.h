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
  Zipf(size_t size, double exponent, uint64_t seed)
      : cumulative_(size), guide_(size), places_(size) {
    double total = 0;
    for (size_t rank = 0; rank < size; ++rank) {
      cumulative_[rank] = total += std::pow(rank + 1, -exponent);
    }
    for (size_t slice = 0; slice < size; ++slice) {
      guide_[slice] =
          std::ranges::lower_bound(cumulative_, total * slice / size) - cumulative_.begin();
    }
    // By hand, since std::shuffle may differ between the machines of one run.
    Random random(seed);
    std::iota(places_.begin(), places_.end(), 0);
    for (size_t i = size; i > 1; --i) std::swap(places_[i - 1], places_[random.below(i)]);
  }

  // Zero is the most likely.
  size_t draw_rank(Random& random) const {
    const double fraction = random.fraction();
    size_t rank = guide_[static_cast<size_t>(fraction * guide_.size())];
    while (cumulative_[rank] < fraction * cumulative_.back()) ++rank;
    return rank;
  }
  // A permutation that scatters the ranks.
  uint32_t place_of(size_t rank) const { return places_[rank]; }

 private:
  std::vector<double> cumulative_;
  // The first rank in each equal slice of the probability, so that a draw takes a step or two.
  std::vector<uint32_t> guide_;
  std::vector<uint32_t> places_;
};

}  // namespace roamtree::traffic
