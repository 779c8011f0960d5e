#include "monitor/exposition.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <limits>

#include "balance/latencies.h"
#include "version/version.h"

namespace roamtree::monitor {

using prometheus::MetricType;

Exposition::Exposition() {
  gauge("roamtree_build_info", "Always 1.", 1,
        {{"version", version::release()}, {"commit", version::commit()}});
  counter("process_cpu_seconds_total", "CPU time of all threads.",
          static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  double mapped_pages = 0;
  double resident_pages = 0;
  if (std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages) {
    gauge("process_resident_memory_bytes", "Resident memory, mapped files included.",
          resident_pages * getpagesize());
  }
}

void Exposition::counter(const char* name, const char* help, double value, Labels labels) {
  add(name, help, MetricType::Counter, std::move(labels)).counter.value = value;
}

void Exposition::gauge(const char* name, const char* help, double value, Labels labels) {
  add(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void Exposition::histogram(const char* name, const char* help, const pb::Latencies& latencies,
                           Labels labels) {
  auto& histogram = add(name, help, MetricType::Histogram, std::move(labels)).histogram;
  histogram.sample_count = balance::count_of(latencies);
  histogram.sample_sum = Duration(latencies.total_ns()) / 1.0s;
  uint64_t so_far = 0;
  for (int bucket = 0; const Duration bound : balance::kBounds) {
    so_far += balance::count_at(latencies.counts(), bucket++);
    histogram.bucket.push_back({so_far, std::chrono::duration<double>(bound).count()});
  }
  histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
}

void Exposition::end_of_credentials(const char* flag, WallTime end) {
  gauge("roamtree_certificate_expiry_timestamp_seconds",
        "When the certificate in use, or its authority's, stops being valid.",
        static_cast<double>(end.time_since_epoch() / 1s), {{"flag", flag}});
}

Answer Exposition::answer() const {
  return {kOk, "text/plain; version=0.0.4; charset=utf-8",
          std::make_shared<std::string>(prometheus::TextSerializer().Serialize(families_))};
}

prometheus::ClientMetric& Exposition::add(const char* name, const char* help, MetricType type,
                                          Labels labels) {
  if (families_.empty() || families_.back().name != name) families_.push_back({name, help, type});
  return families_.back().metric.emplace_back(prometheus::ClientMetric{std::move(labels)});
}

}  // namespace roamtree::monitor
