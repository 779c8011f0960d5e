// Gives each process a runner of its own, when it first uses a client that it has inherited.
//
// An inherited runner is only read, and not even destroyed. Its thread does not exist in this
// process, its locks may be held, and its sockets and its session still belong to the process that
// made it.
//
// If the process is too short of descriptors or threads for a runner, a call is refused at once,
// and the next tries again.
#pragma once

#include "client/runner.h"

namespace roamtree {

class Client::Impl {
 public:
  using Runner = client::Runner;
  using Setup = client::Setup;
  using Until = client::Until;

  explicit Impl(Setup setup) : setup_(std::move(setup)) { runner(); }
  ~Impl() {
    if (Runner* runner = started_runner()) Runner::close(runner);
  }

  // Returns null if this process has none yet.
  Runner* started_runner() const {
    Runner* runner = runner_;
    return runner != nullptr && !runner->is_inherited() ? runner : nullptr;
  }

  // Returns null if there can be none now.
  Runner* runner() {
    Runner* runner = runner_;
    if (runner != nullptr && !runner->is_inherited()) return runner;
    std::unique_ptr<Runner> own = start_runner(runner);
    if (own == nullptr) return nullptr;
    // This takes no lock, because a fork could happen while one was held. If threads race here, the
    // first wins.
    if (runner_.compare_exchange_strong(runner, own.get())) return own.release();
    Runner::close(own.release());
    return runner;
  }

  template <typename Answer = Result, typename Method, typename... Arguments>
  Answer await(Method method, Arguments... arguments) {
    Runner* own = runner();
    return own != nullptr ? own->await<Answer>(method, std::move(arguments)...) : refusal<Answer>();
  }

  template <client::Locks kLocks = client::Locks::kAny, typename Answer, typename Method,
            typename... Arguments>
  void post(std::function<void(Answer)>&& done, Method method, Arguments&&... arguments) {
    if (Runner* own = runner()) {
      return own->post<Answer, kLocks>(std::move(done), method,
                                       std::forward<Arguments>(arguments)...);
    }
    Answer answer = refusal<Answer>();
    // A callback would repeat a call that was refused, and so for ever.
    if (is_running_in_order()) {
      client::result_of(answer).outcome = Outcome::kBadInput;
      client::result_of(answer).message += " Begin the next call later, and not from a callback.";
    }
    run_in_order([done = std::move(done), answer = std::move(answer)] { done(answer); });
  }

  void run_for_caller(std::chrono::steady_clock::time_point deadline, Until until) {
    if (Runner* own = runner()) return own->run_for_caller(deadline, until);
    // No call is in flight. The caller may well loop, and should not spin.
    std::this_thread::sleep_until(std::min(deadline, std::chrono::steady_clock::now() + 100ms));
  }

 private:
  // Runs a task on this thread: at once, or else after the one that is running here. So a callback
  // that begins its call again does not nest.
  static void run_in_order(std::function<void()> task);
  static bool is_running_in_order();

  std::unique_ptr<Runner> start_runner(const Runner* inherited) {
    const net::Busy busy;
    Setup setup = setup_;
    if (inherited != nullptr) inherited->pass_on_contacts(setup);
    if (!setup.load_credentials()) {
      shortage_ = client::kNoDescriptor;
      return nullptr;
    }
    auto own = std::make_unique<Runner>(std::move(setup));
    const char* shortage = own->start();
    if (shortage == nullptr) return own;
    shortage_ = shortage;
    return nullptr;
  }

  template <typename Answer>
  Answer refusal() const {
    Answer answer;
    client::result_of(answer) = {.outcome = Outcome::kRefused, .message = shortage_.load()};
    return answer;
  }

  const Setup setup_;
  std::atomic<Runner*> runner_ = nullptr;
  std::atomic<const char*> shortage_ = "";
};

}  // namespace roamtree
