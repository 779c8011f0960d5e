// The answer to /metrics, in Prometheus's text format, for servers and gateways alike.
#pragma once

#include <prometheus/metric_family.h>

#include <vector>

#include "base/clock.h"
#include "monitor/http_server.h"
#include "proto/activity.pb.h"

namespace roamtree::monitor {

// The series of one name must be added one after another.
class Exposition {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Begins with what every process reports: its version, its CPU time and its memory.
  Exposition();

  void counter(const char* name, const char* help, double value, Labels labels = {});
  void gauge(const char* name, const char* help, double value, Labels labels = {});
  void histogram(const char* name, const char* help, const pb::Latencies& latencies,
                 Labels labels = {});
  // `flag` is the flag that named the credentials, without its hyphens.
  void end_of_credentials(const char* flag, WallTime end);

  Answer answer() const;

 private:
  prometheus::ClientMetric& add(const char* name, const char* help, prometheus::MetricType type,
                                Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace roamtree::monitor
