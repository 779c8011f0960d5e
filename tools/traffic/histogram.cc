#include "traffic/histogram.h"

#include <boost/histogram/algorithm/sum.hpp>
#include <boost/histogram/indexed.hpp>
#include <cmath>
#include <nlohmann/json.hpp>

namespace roamtree::traffic {
namespace {

using boost::histogram::coverage;

// Each bin is 1.5% wider than the last. Zero and all that is longer have a bin each besides.
constexpr unsigned kBins = 1400;
constexpr double kLongestUs = 1e9;

}  // namespace

Histogram::Histogram() : bins_(std::tuple(Axis(kBins, 1, kLongestUs))) {}

void Histogram::merge(const Histogram& other) {
  bins_ += other.bins_;
  max_us_ = std::max(max_us_, other.max_us_);
}

uint64_t Histogram::count() const {
  return static_cast<uint64_t>(boost::histogram::algorithm::sum(bins_));
}

double Histogram::quantile_ms(double share) const {
  // The allowance keeps 99% of 100 from rounding up to 100.
  const double wanted = std::max(1.0, std::ceil(share * count() - 1e-6));
  double seen = 0;
  for (const auto& bin : indexed(bins_, coverage::all)) {
    seen += *bin;
    if (seen >= wanted) return std::min<double>(std::ceil(bin.bin().upper()) - 1, max_us_) / 1e3;
  }
  return 0;
}

// The bins that are not empty, each as its index and its count.
void to_json(nlohmann::json& json, const Histogram& histogram) {
  json = {{"max_us", histogram.max_us_}, {"bins", nlohmann::json::array()}};
  for (const auto& bin : indexed(histogram.bins_, coverage::all)) {
    if (*bin > 0) json["bins"].push_back({bin.index(), static_cast<uint64_t>(double{*bin})});
  }
}

void from_json(const nlohmann::json& json, Histogram& histogram) {
  histogram = {};
  histogram.max_us_ = json.at("max_us");
  for (const auto& bin : json.at("bins")) {
    histogram.bins_.at(bin.at(0).get<int>()) = bin.at(1).get<uint64_t>();
  }
}

}  // namespace roamtree::traffic
