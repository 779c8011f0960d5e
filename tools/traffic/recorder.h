// One client's part of the audit. It keeps the calls that touch the watched keys, which are the
// audit keys and any sampled ones, in the form that check/checker.h reads.
#pragma once

#include <utility>
#include <vector>

#include "check/history.h"
#include "traffic/workload.h"

namespace roamtree::traffic {

class Recorder {
 public:
  // `sample` is the share of all keys that are watched besides the audit keys.
  Recorder(const WorkloadSettings& settings, double sample, uint32_t client);

  bool is_watched(Key key) const {
    return seating_.role_of(key) == Role::kAudit || is_sampled(key);
  }
  // A write sent make_value(key, writer, nonce).
  void record(const Operation& operation, uint32_t writer, uint64_t nonce, Instant sent,
              Instant answered, const Result& result);
  std::vector<check::Call> take() { return std::exchange(calls_, {}); }

 private:
  bool is_sampled(Key key) const {
    return sample_ > 0 && mix(key.hash(), seed_) * 0x1p-64 < sample_;
  }
  bool meets_sample(const Operation& scan, const Result& result) const;
  void narrow_scan(const Operation& scan, check::Call& call) const;

  const Records records_;
  const Seating seating_;
  const uint64_t seed_;
  const double sample_;
  const uint32_t client_;
  std::vector<check::Call> calls_;
};

}  // namespace roamtree::traffic
