// What each kind of work costs a simulated machine of ordinary speed. journal/simulated-costs.md
// says how the prices were fitted.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/work.h"

namespace roamtree::sim {

// A number for each kind of work.
class ByWork {
 public:
  static constexpr size_t kKinds = raw(Work::kEnd);

  double& operator[](Work work) { return values_[raw(work)]; }
  double operator[](Work work) const { return values_[raw(work)]; }

 private:
  std::array<double, kKinds> values_{};
};

// In microseconds of a core's time.
using Prices = ByWork;

// Virtual machines whose packets pass through a tunnel, as in docs/performance.md.
Prices fleet_prices();
// Processes that share one large machine, and talk over its loopback interface.
Prices one_machine_prices();

std::string_view name_of(Work work);
std::optional<Work> work_named(std::string_view name);

}  // namespace roamtree::sim
