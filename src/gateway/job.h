// A job is a planned command: the calls that it makes to the client library, and how their results
// become its reply.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/keys.h"
#include "gateway/call.h"
#include "gateway/row_budget.h"

namespace roamtree::gateway {

// The most rows that a scan may return, and that a connection may have in flight.
inline constexpr size_t kMaxRows = 1024;
// That many of the longest keys and values. A reply is sent whole or not at all, since some clients
// carry half of one over to their next connection, so it must fit in memory.
inline constexpr size_t kMaxReplyBytes = kMaxRows * (kMaxKeyBytes + kMaxValueBytes);

// Names one call of one of a connection's jobs.
struct Ticket {
  uint64_t job = 0;
  size_t call = 0;
};

using Results = std::span<const Result>;

struct Job {
  // The calls are made in waves of kMaxRows, and those of a wave take effect in any order.
  std::vector<Call> calls;
  // Builds the reply. It is called only if every outcome is kDone or kNo.
  std::function<std::string(Results)> render;
  // If not, the values in the results are dropped after each wave.
  bool needs_values = true;
  // Whether `render` looks at when a key expires.
  bool needs_expiry = false;
  // Whether `render` is also called for a step that has failed with kBadInput.
  bool renders_bad_steps = false;
  // Whether it can run on a View, as part of a transaction (record_job.h).
  bool fits_view = false;
  // Whether its command is roamtree's own, so that bad input is not what Redis would accept.
  bool is_own = false;
  // The reply of a job that has no calls.
  std::string reply;
  // Whether the job waits for the jobs before it, and those after it wait for it.
  bool runs_alone = false;
  // Whether it may be a part of a batch (batch.h), if its call can be.
  bool may_join = false;
  // Whether an error must end the connection instead, since the client might take it for an answer.
  bool fails_by_closing = false;

  bool is_write() const { return !calls.empty() && calls.front().is_write(); }
};

// The job of one of roamtree's own commands, whose one call is of the kind kOther.
inline Job job_of(Operation operation, std::function<std::string(Results)> render) {
  return {.calls = {Call::of(Call::Kind::kOther, std::move(operation))},
          .render = std::move(render),
          .is_own = true};
}

}  // namespace roamtree::gateway
