// The Redis protocol in front of the client library. See docs/gateway.md.
//
// One thread serves every connection, and the library's own thread hands results back to it. Each
// turn takes what has come from both sides, and writes once to each connection that has news. Only
// `stop` may be called from another thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "gateway/connection.h"
#include "net/poller.h"
#include "net/system_clock.h"
#include "roamtree/client.h"

namespace roamtree::gateway {

class Gateway {
 public:
  Gateway(Settings settings, ClientOptions cluster);

  // Empty on success; otherwise a sentence that says what is wrong and what to do.
  [[nodiscard]] std::optional<std::string> listen();
  // Returns after `stop`, once the commands that were running have been answered.
  void run();
  // Safe in a signal handler.
  void stop();

 private:
  struct Completion {
    uint64_t connection = 0;
    Ticket ticket;
    Result result;
  };

  void wait();
  void accept_waiting();
  bool has_room_for(const std::string& host) const;
  void admit(net::Descriptor socket, std::string host);
  void start(uint64_t connection, Ticket ticket, Call call);
  void hand_back(Completion completion);
  void take_completions();
  void serve_due();
  void serve(uint64_t id, Instant now);
  void count_buffers(Connection& connection);
  void drop_fullest();
  void drop_overdue();
  void wind_down();

  SharedState shared_state_;
  TlsContext tls_;
  net::SystemClock clock_;
  net::Poller poller_;
  net::Descriptor listener_;
  bool may_accept_ = false;
  std::atomic<bool> stopping_ = false;
  // When connections are next looked at for lateness, and when a stop waits for them no longer.
  Instant sweep_at_{};
  Instant abandon_at_ = kNever;

  absl::flat_hash_map<uint64_t, std::unique_ptr<Connection>> connections_;
  absl::flat_hash_map<std::string, size_t> connections_by_host_;
  // Those with something to do. It may name some twice.
  std::vector<uint64_t> due_;
  // Those that wait for the budget of rows, in the order in which they are to have it.
  std::deque<uint64_t> queued_;
  size_t buffered_bytes_ = 0;
  std::vector<char> read_buffer_;

  // No longer than the calls in flight, which each connection bounds.
  std::mutex mutex_;
  std::vector<Completion> completions_;
  bool asleep_ = false;

  const Duration call_timeout_;
  // Last, so that its callbacks fall silent before the rest is destroyed.
  Client client_;
};

}  // namespace roamtree::gateway
