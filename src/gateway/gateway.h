// The Redis protocol in front of the client library. See docs/gateway.md.
//
// A command comes in through a Stream (stream.h), is parsed (resp.h) and planned as a job
// (commands.h), and waits in its connection's Pipeline (pipeline.h) until its calls to the library
// may start. A Conversation (conversation.h) ties those last three together, with no I/O. On
// their way to the library, the calls of all connections pass the Sequencer (sequencer.h).
//
// One thread serves every connection, and the library's own thread hands results back to it. Each
// turn takes what has come from both sides, and writes once to each connection that has new
// replies. Only `stop`, `snapshot` and `ping` may be called from another thread.
//
// Time, the budget of rows and memory are shared between the connections' owners, so that a client
// gains nothing by having many. An owner is a host, with the holder of a certificate if it has one.
//
// A stranger is a client that has not yet proved who it is. TLS handshakes are computed on a third
// thread, and all else that strangers need gets a small part of each turn, shared between hosts.
// Their passwords wait in a LoginQueue (login_queue.h), and they make way when room runs short
// (strangers.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "gateway/batch_runner.h"
#include "gateway/connection.h"
#include "gateway/login_queue.h"
#include "gateway/sequencer.h"
#include "gateway/strangers.h"
#include "gateway/stream.h"
#include "gateway/transactor.h"
#include "net/clock_watch.h"
#include "net/fair_queue.h"
#include "net/poller.h"
#include "net/system_clock.h"
#include "roamtree/client.h"

namespace roamtree::gateway {

class Gateway {
 public:
  struct Snapshot {
    std::chrono::steady_clock::time_point taken_at = std::chrono::steady_clock::now();
    Counters counters;
    size_t rows_in_flight = 0;
    size_t buffered_bytes = 0;
  };

  Gateway(Settings settings, ClientOptions cluster);

  // Empty on success; otherwise a sentence that says what is wrong and what to do.
  [[nodiscard]] std::optional<std::string> listen();
  // Returns after `stop`, once the commands that were running have been answered.
  void run();
  // Safe in a signal handler.
  void stop();

  // The gateway's thread takes one twice a second, for as long as it runs.
  Snapshot snapshot();
  // Blocks, and returns what the command PING would find. It is refused after `stop`.
  Result ping();

 private:
  struct Completion {
    Origin origin;
    Result result;
    // If set, this takes the result, which is then for a part of a call.
    Client::Callback then;
    // Of the call. It is kNever if that says nothing of the cluster's speed.
    Instant started_at = kNever;
    size_t rows = 0;
    bool is_write = false;
  };

  Duration ping_timeout() const;
  void take_snapshot();
  void wait();
  // Polls once, and returns how many events there were.
  size_t take_events(Duration timeout);
  // Returns whether it has begun to catch up.
  bool look_for_pause();
  void accept_waiting();
  bool has_room_for(const std::string& host) const;
  bool make_room(net::Descriptor& socket, const std::string& host);
  void admit(net::Descriptor socket, std::string host);
  void start(Origin origin, Call call, Timeout timeout);
  void make_part(Call call, Timeout timeout, Client::Callback done);
  void note_departure(Connection& connection);
  void hand_back(Completion completion);
  void take_completions();
  void serve_due();
  void check_passwords(Instant now);
  void share_budget();
  void serve_fairly(net::FairQueue& queue, Duration time, Instant now);
  void serve(uint64_t id, Instant now);
  void count(uint64_t id, Connection& connection, Instant now);
  void limit_memory();
  void drop(uint64_t id);
  void drop_fullest();
  void drop_overdue();
  void wind_down();

  SharedState shared_state_;
  TlsContext tls_;
  net::SystemClock clock_;
  net::Poller poller_;
  // Null without TLS. It outlives the connections, which may have steps in it.
  std::unique_ptr<net::HandshakeWorker> handshakes_;
  net::Descriptor listener_;
  bool may_accept_ = false;
  // No connection that waits to be accepted had come by this time.
  Instant none_waited_at_ = clock_.now();
  // The poller has reported all input that had come by this time.
  Instant polled_at_ = clock_.now();
  Instant awake_at_ = clock_.now();
  // After a pause, no call is judged until every connection has been read, so that the calls which
  // gathered can be put in the order in which they came. This counts down the turns for that.
  int turns_to_catch_up_ = 0;
  std::atomic<bool> stopping_ = false;
  // When connections are next checked for timeouts, and when a stop gives up waiting for them.
  Instant sweep_at_{};
  net::ClockWatch clock_watch_;
  Instant abandon_at_ = kNever;

  absl::flat_hash_map<uint64_t, std::unique_ptr<Connection>> connections_;
  absl::flat_hash_map<std::string, size_t> connections_by_host_;
  // The connections that have something to do. One may be listed twice.
  std::vector<uint64_t> due_;
  net::FairQueue due_users_;
  net::FairQueue due_strangers_;
  Strangers strangers_;
  LoginQueue logins_;
  // The connections that wait for the budget of rows.
  net::FairQueue queued_;
  // The connections that are to end at a set time, the earliest first.
  std::deque<std::pair<Instant, uint64_t>> ending_;
  size_t buffered_bytes_ = 0;
  std::vector<char> read_buffer_;

  // Results from the library's thread. There are never more than the calls in flight, which each
  // connection bounds.
  std::mutex mutex_;
  std::vector<Completion> completions_;
  bool asleep_ = false;
  // The same mutex guards this.
  Snapshot snapshot_;

  const Duration call_timeout_;
  Sequencer sequencer_;
  Transactor transactor_;
  BatchRunner batches_;
  // The client is declared last, so that its callbacks have stopped before the other members are
  // destroyed.
  Client client_;
};

}  // namespace roamtree::gateway
