// The client's logic: calls, their attempts and their deadlines.
//
// An Engine belongs to one thread and does no I/O of its own, so the library and the simulator run
// the same code. Every callback is called exactly once, never from the call that starts it, and may
// start other calls.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/network.h"
#include "base/random.h"
#include "client/call.h"
#include "client/discovery.h"
#include "client/lanes.h"
#include "client/pending_calls.h"
#include "client/recent_outages.h"
#include "client/session.h"
#include "client/sleep_detector.h"
#include "net/transport.h"
#include "roamtree/client.h"
#include "walk/walker.h"

namespace roamtree::client {

struct EngineSettings {
  ClientOptions options;
  // What the credentials allow. A server would only hang up, so the engine says no itself.
  bool may_write = true;
  // If not empty, every call ends in kBadInput with this sentence.
  std::string objection;
  // How long a first attempt may go unanswered. Far above the p99 of a busy cluster, and short
  // enough that a retry finds a new home within a second of the old one's loss.
  Duration attempt_timeout = 200ms;
  // The pause after a refusal doubles from the first to the second.
  Duration min_backoff = 4ms;
  Duration max_backoff = 100ms;
  // A load goes in writes of about this size.
  size_t load_chunk_bytes = 128 << 10;
  // Large writes wait while this much has yet to leave, so that no link's backlog overflows.
  size_t max_unsent_bytes = 8 << 20;
  // Differs between the copies of a process, unlike the next number from a Random.
  std::function<uint64_t()> entropy = [] { return uint64_t{0}; };
  LaneSettings lanes;
  walk::WalkerSettings walker;
};

class Engine final : public Process, private walk::Caller {
 public:
  using Callback = Client::Callback;

  Engine(EngineSettings settings, Network& network, const Clock& clock, Random& random);
  ~Engine() override;

  void get(std::string key, ReadOptions options, Callback done);
  void insert(std::string key, std::string value, WriteOptions options, Callback done);
  void put(std::string key, std::string value, WriteOptions options, Callback done);
  void erase(std::string key, WriteOptions options, Callback done);
  void scan(ScanOptions options, Callback done);
  void load(std::vector<Row> rows, Timeout timeout, Callback done);
  void explain_get(std::string key, ReadOptions options, std::function<void(Explanation)> done);
  // Has a home check the tree's invariants over a stretch that begins at `from`.
  void inspect(std::string from, ReadOptions options,
               std::function<void(Result, pb::Inspection)> done);

  // Ends every call as if its deadline had come.
  void abandon_calls();
  PeerId id() const { return transport_.self(); }
  size_t calls_in_flight() const { return pending_calls_.size(); }
  ClientCounters counters() const;

  void receive(LinkId from, std::string_view packet) override;
  void link_closed(LinkId link, bool ever_connected) override;
  Instant turn() override;

 private:
  void write(pb::Write::Kind kind, std::string key, std::string value, WriteOptions options,
             Callback done);
  void start(std::unique_ptr<Call> call, Timeout timeout);
  void take_new_identity();
  void launch_waiting();
  void launch(PendingCall& pending);
  void begin_request(PendingCall& pending);
  void attempt(PendingCall& pending);
  void take_home_time(PendingCall& pending, const pb::Reply& reply);
  bool may_ship(const pb::Continuation& continuation, PeerId server) override;
  void deliver(pb::Reply& reply) override;
  bool is_retry(uint64_t call) override;
  bool read(uint64_t call, walk::LeafAt leaf_at, const pb::Trace* trace) override;
  bool restate(uint64_t call, pb::Continuation& continuation) override;
  void answered(PendingCall& pending, pb::Reply& reply);
  void rejected(PendingCall& pending, const pb::Reply& reply);
  void call_from_queues();
  void leave_lane(PendingCall& pending);
  bool is_too_late(const PendingCall& pending, Instant at) const;
  void back_off(PendingCall& pending);
  void timer_fired(PendingCall& pending);
  void give_up(PendingCall& pending);
  // Ends a call that has no result, and tells of the outage that it met, if any.
  void fail(PendingCall& pending, Outcome outcome, std::string message);
  void finish(PendingCall& pending, Outcome outcome, std::string message);

  const EngineSettings settings_;
  const Clock& clock_;
  Random& random_;
  net::Transport transport_;
  routing::Directory directory_;
  Discovery discovery_;
  walk::Walker walker_;
  Lanes lanes_{settings_.lanes};
  PendingCalls pending_calls_{settings_.attempt_timeout / 2};
  Sessions sessions_;
  SleepDetector sleep_detector_;
  CallReport report_;
  RecentOutages outages_;

  // Calls whose present request has had no attempt yet.
  std::vector<uint64_t> starting_;
  // What the servers ask for, on average, and when calls were last started.
  Duration pace_{};
  Instant started_at_{};
  // Reused, so that an attempt allocates little.
  pb::Continuation continuation_;
  uint64_t retries_ = 0;
  Instant heard_at_{};
  size_t large_bytes_this_turn_ = 0;
};

}  // namespace roamtree::client
