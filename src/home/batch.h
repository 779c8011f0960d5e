// The flat calls (net/section.h) of one packet, for any of a server's homes.
//
// A descent mostly waits for memory, so the places of sixteen calls are found together
// (tree/locate.h). A small packet has only a call or two for each group, so those sixteen may be
// for different homes. Each home's BatchRunner then runs its own.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>

#include "flow/meter.h"
#include "group/owned_branches.h"
#include "home/call_queue.h"
#include "tree/locate.h"

namespace roamtree::home {

class BatchRunner;

struct BatchedCall {
  net::FlatCall flat;
  std::string_view bytes;
  const ArrivedCalls* from = nullptr;
  BatchRunner* runner = nullptr;
  // Null unless the gates let it pass, and the group serves its key.
  const group::OwnedBranch* owned = nullptr;
};

class Batch {
 public:
  explicit Batch(flow::Meter& meter) : meter_(meter) {}

  // Call this at most once for each home. The calls must last until `finish`, which runs the last
  // of them.
  void add(BatchRunner& runner, std::span<const ArrivedCalls> calls, Instant now);
  void finish();

 private:
  void run_calls();
  void locate();

  flow::Meter& meter_;
  absl::InlinedVector<BatchRunner*, 16> runners_;
  std::array<BatchedCall, tree::kMostDescents> calls_;
  std::array<tree::Descent, tree::kMostDescents> descents_;
  size_t count_ = 0;
  size_t writes_ = 0;
};

}  // namespace roamtree::home
