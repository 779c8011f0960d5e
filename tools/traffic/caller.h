// One client's share of a workload: when its operations are due, what they ask, whether the answers
// are right, and how long they took. Its owner sends the requests and tells it the time.
//
//   caller.begin(stage);
//   while (caller.next_due() <= now) {
//     if (auto call = caller.take(now)) send(call->request);  // Later: caller.answered(call->slot)
//   }
//   Tally tally = caller.finish();
//
// The loop is open: operations fall due whether or not answers have come, and each is timed from
// when it was due. So a stall shows in full, also one of the client's own.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "traffic/answers.h"
#include "traffic/live_counts.h"
#include "traffic/purchases.h"
#include "traffic/recorder.h"
#include "traffic/request.h"
#include "traffic/stage.h"
#include "traffic/tally.h"

namespace roamtree::traffic {

struct CallerSettings {
  WorkloadSettings workload;
  Duration timeout = 10s;
  Duration p99_limit = 10ms;
  // Whether this client may be one of the auditors, who must all read the same clock.
  bool may_audit = true;
  // The share of all keys whose every operation is recorded, besides the audit keys.
  double sample = 0;
  // Makes the values. A run that repeats a seed must not repeat the values already in the index.
  uint64_t first_nonce = 0;
  // Added to an Instant, gives the time since 1970. It must come to a date after 2000.
  Duration unix_offset{};
};

class Caller {
 public:
  struct Call {
    uint32_t slot;
    Request request;
  };

  // Clients are numbered from zero, over all machines.
  Caller(const CallerSettings& settings, uint32_t client, LiveCounts& live);

  // Every call of the stage before must have been answered.
  void begin(const Stage& stage);
  // kNever once the stage has no more operations.
  Instant next_due() const { return next_due_; }
  // The operation that is due next. Empty if the client has fallen so far behind that it counts
  // the operation as an error instead.
  std::optional<Call> take(Instant now);
  void answered(uint32_t slot, const Result& result, Instant now);
  // Asks for the memory that `answered` will need.
  void prefetch(uint32_t slot) const { roamtree::prefetch<sizeof(Flight)>(&flights_[slot]); }
  size_t in_flight() const { return flights_.size() - free_slots_.size(); }

  // Adds the client library's totals to the timeline. Call it at least once in each kTickLength.
  void note(const ClientCounters& counters, Instant now);
  // The calls for the audit, since this was last asked.
  std::vector<check::Call> take_recorded() { return recorder_.take(); }
  Tally finish();

 private:
  struct Flight {
    Operation operation;
    uint64_t nonce;
    Instant due;
    Instant sent;
  };

  void draw_next_due();
  Operation draw_operation();
  Request request_for(const Flight& flight, Duration timeout) const;
  void count(const Flight& flight, const Result& result, Instant at);
  void count_latency(const Flight& flight, Duration latency, bool failed);
  uint32_t writer_for(const Operation& operation) const {
    return (client_ + 1) | (operation.is_hold ? kHoldWriter : 0);
  }
  Tick* tick_at(Instant at);

  const CallerSettings settings_;
  const uint32_t client_;
  const bool is_auditor_;
  const OpeningRule rule_;
  const Records records_;
  AnswerChecker checker_;
  const std::unique_ptr<Workload> workload_;
  // The same workload, or null if it is not one of purchases.
  Purchases* const purchases_;
  Recorder recorder_;
  LiveCounts& live_;
  Random random_;
  uint64_t next_nonce_;

  Stage stage_;
  Tally tally_;
  ClientCounters noted_;
  Instant next_due_ = kNever;
  Instant next_audit_;
  std::vector<Flight> flights_;
  std::vector<uint32_t> free_slots_;
};

}  // namespace roamtree::traffic
