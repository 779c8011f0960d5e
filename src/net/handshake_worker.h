// Does the computing of a port's TLS handshakes on one thread of its own. So strangers can take at
// most one core, and none of the time of the thread that serves. net/fair_queue.h sets the order.
//
// The owner of a connection keeps its socket. It reads a piece, and lends the session to the worker
// for one step. When it is told that the step is done, it takes the session back and sends what
// that has to say. Everything here may be called from any thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "net/fair_queue.h"
#include "net/tls.h"

namespace roamtree::net {

class HandshakeWorker {
 public:
  class Step;
  // The most to read from a socket for one step.
  static constexpr size_t kStepBytes = 8 << 10;

  // `wake` is called on the worker's thread when `take_done` has news. Without it, there is none.
  explicit HandshakeWorker(std::function<void()> wake = nullptr);
  // No Step may be left.
  ~HandshakeWorker();

  // The tags of the steps that have been done since the last call.
  std::vector<uint64_t> take_done();

 private:
  struct Job {
    std::unique_ptr<TlsSession> session;
    // What was read from the socket, and afterwards the data that followed the handshake in it.
    std::string bytes;
    uint64_t tag = 0;
    bool is_done = false;
  };

  void run();

  const std::function<void()> wake_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_done_;
  FairQueue queue_;
  // Those that are queued. They are shared, since a Step may be destroyed while its job runs.
  absl::flat_hash_map<uint64_t, std::shared_ptr<Job>> jobs_;
  uint64_t last_job_ = 0;
  std::vector<uint64_t> done_;
  bool stopping_ = false;
  std::thread thread_;
};

// One piece of input on its way through the worker. Destroying it cancels the work, and never waits
// for it.
class HandshakeWorker::Step {
 public:
  Step(HandshakeWorker& worker, std::string host, uint64_t tag, std::unique_ptr<TlsSession> session,
       std::string_view input);
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;
  ~Step();

  bool is_done() const;
  // Waits until the step is done, and gives the session back. Returns what TlsSession::decrypt
  // returned, in `buffer`, which must hold kStepBytes and a record.
  std::string_view finish(std::unique_ptr<TlsSession>& session, std::span<char> buffer);

 private:
  HandshakeWorker& worker_;
  FairQueue::Item item_;
  const std::shared_ptr<Job> job_;
};

}  // namespace roamtree::net
