// One of the benchmark's clients, as a program on a simulated host. It sends what has fallen due
// once a millisecond, as the real one does by default (bench/driver.h).
#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/engine.h"
#include "simbench/priced_host.h"
#include "traffic/caller.h"

namespace roamtree::sim {

class TrafficClient {
 public:
  // Adds the calls that are to be audited to `history`.
  TrafficClient(uint32_t index, PricedHost& host, client::Engine& engine, check::History& history)
      : index_(index), host_(host), engine_(engine), history_(history) {}

  void begin(const traffic::CallerSettings& settings, const traffic::Stage& stage);
  bool is_done() const { return caller_->next_due() == kNever && caller_->in_flight() == 0; }
  traffic::Tally finish();
  std::map<std::string, double> counters() const;

 private:
  std::pair<size_t, Instant> send_due();
  void send(traffic::Caller::Call call);
  // True time, so that all clients' histories agree.
  Instant now() const { return host_.clock().busy_until(); }

  const uint32_t index_;
  PricedHost& host_;
  client::Engine& engine_;
  check::History& history_;
  traffic::LiveCounts live_{};
  std::optional<traffic::Caller> caller_;
};

}  // namespace roamtree::sim
