// Latencies in microseconds, to within 1.5%. Histograms merge without loss.
#pragma once

#include <algorithm>
#include <boost/histogram/axis/regular.hpp>
#include <boost/histogram/histogram.hpp>
#include <boost/histogram/unlimited_storage.hpp>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <tuple>

namespace roamtree::traffic {

class Histogram {
 public:
  Histogram();

  void add(uint64_t us) {
    bins_(static_cast<double>(us));
    max_us_ = std::max(max_us_, us);
  }
  void merge(const Histogram& other);

  uint64_t count() const;
  // Rounded up, so that it never flatters. Zero if there is nothing.
  double quantile_ms(double share) const;
  double max_ms() const { return max_us_ / 1e3; }

  friend void to_json(nlohmann::json& json, const Histogram& histogram);
  friend void from_json(const nlohmann::json& json, Histogram& histogram);

 private:
  using Axis = boost::histogram::axis::regular<double, boost::histogram::axis::transform::log,
                                               boost::histogram::axis::null_type>;

  boost::histogram::histogram<std::tuple<Axis>, boost::histogram::unlimited_storage<>> bins_;
  uint64_t max_us_ = 0;
};

}  // namespace roamtree::traffic
