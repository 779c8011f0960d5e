// A bound on a size or a count that nobody configures, and that the simulator shrinks.
//
//   const Bound kMostRows{"walk: rows in a patch", 8, /*least=*/1};
//   if (kMostRows.is_exceeded_by(rows)) return std::nullopt;
//
// A small simulated cluster never comes near the real value, so what happens at and beyond it would
// go untested. Each Bound therefore lists itself, each seed gives some of them a smaller value, and
// each has a probe, so that `roamtree-sim --require-probes` fails if one is never reached.
//
// A Bound has one value in the whole process, so all the simulated replicas agree on it. The value
// changes only before a simulated cluster starts, and never in the real programs.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/probes.h"

namespace roamtree {

class Bound {
 public:
  // Define it at namespace scope. `least` is the smallest value with which the cluster must still
  // work, however slowly.
  Bound(std::string_view name, size_t usual, size_t least);

  size_t value() const { return value_; }
  // These count a hit of the probe whenever the bound makes a difference.
  bool is_reached_by(size_t amount) const { return hit_if(amount >= value_); }
  bool is_exceeded_by(size_t amount) const { return hit_if(amount > value_); }
  size_t clamp(size_t amount) const { return is_exceeded_by(amount) ? value_ : amount; }
  // Counts a hit of the probe, for code that has applied `value` by itself.
  void note_use(size_t amount) const { hit_if(amount >= value_); }

  // For the simulator.
  static const std::vector<const Bound*>& all();
  const std::string& name() const { return name_; }
  size_t usual() const { return usual_; }
  size_t least() const { return least_; }
  void set(size_t value) const { value_ = value; }

 private:
  bool hit_if(bool condition) const {
    if (condition) probe_.hit();
    return condition;
  }

  mutable size_t value_;
  const size_t usual_;
  const size_t least_;
  const std::string name_;
  mutable Probe probe_;
};

}  // namespace roamtree
