// Where a shape's hot keys lie at each moment. Keys are given by their number among those that were
// loaded. Clients that share a seed agree on it without talking to each other.
#pragma once

#include "base/random.h"
#include "traffic/shape.h"

namespace roamtree::traffic {

class HotSet {
 public:
  HotSet(const Shape::Heat& heat, uint64_t keys, uint64_t seed);

  // A key for one operation: a hot one, or at times any.
  uint64_t draw(Duration elapsed, Random& random) const;
  // Rank zero is the hottest.
  uint64_t key_at(uint64_t rank, Duration elapsed) const;

 private:
  uint64_t draw_rank(Random& random) const;

  const Shape::Heat heat_;
  const uint64_t keys_;
  const uint64_t seed_;
  const uint64_t size_;
  const uint64_t places_;
  // Ranks lie so far apart. It is coprime to size_, so that no two coincide.
  uint64_t stride_ = 1;
  double slide_keys_per_s_ = 0;
  // Of the Zipf distribution: one less its exponent, and (size_ + 1) to that power.
  double power_;
  double top_;
};

}  // namespace roamtree::traffic
