// A buyer that runs beside the workload, on its clients. It holds a few seats in one write, and
// reads them all in another, again and again while they end. Each read must find all or none.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sim/cluster.h"

namespace roamtree::sim {

class JointHolds {
 public:
  // The seats are new keys, among these.
  JointHolds(Cluster& cluster, const std::vector<std::string>& keys, uint64_t seed)
      : cluster_(cluster), keys_(keys), random_(seed * seed) {}

  void start() { keep_calling(); }
  // A call in flight carries on.
  void stop() { has_stopped_ = true; }
  bool idle() const { return call_.expired(); }
  // What went wrong, or "".
  const std::string& finding() const { return finding_; }

 private:
  void keep_calling();
  check::Call draw_holds();
  void returned(const check::Call& call);
  bool may_others_have_erased_a_seat() const;

  Cluster& cluster_;
  const std::vector<std::string>& keys_;
  Random random_;
  bool has_stopped_ = false;
  uint64_t seats_made_ = 0;
  // It expires when the call has ended, or its client has crashed.
  std::weak_ptr<bool> call_;

  // A `get` for each seat that is held. No hold ends before `ends_at_`.
  std::vector<check::CallStep> reads_;
  Instant held_at_{};
  Instant ends_at_{};
  // A read that found only some of those.
  std::string suspect_;
  std::string finding_;
};

}  // namespace roamtree::sim
