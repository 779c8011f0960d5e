// Runs an Engine on an event loop, with a thread of its own or on its caller's, and lets any thread
// reach it by posting tasks.
#pragma once

#include <atomic>
#include <exception>
#include <future>
#include <thread>
#include <utility>

#include "base/check.h"
#include "client/engine.h"
#include "net/event_loop.h"
#include "net/fork_gate.h"

namespace roamtree::client {

inline constexpr const char* kNoDescriptor =
    "This process has no file descriptor left for the client; raise ulimit -n.";

uint64_t draw_entropy();

struct Setup {
  explicit Setup(ClientOptions options);

  // Returns false if that must be tried again, when the process has a descriptor to spare.
  bool load_credentials();

  client::EngineSettings engine;
  net::LoopSettings loop;
};

// What a method of the engine may lock. A fork need not wait for one that only allocates, and that
// saves two atomic instructions (net/fork_gate.h).
enum class Locks { kAny, kOnlyTheAllocator };

enum class Until { kDeadline, kReadyToSend };

// Every answer is a Result, or holds one.
inline Result& result_of(Result& result) { return result; }
Result& result_of(auto& answer) { return answer.result; }

// An engine and its loop, which belong to the process that made them.
class Runner {
 public:
  explicit Runner(Setup setup);

  // Returns null, or else a sentence on what the process is short of.
  const char* start();

  // Ends all calls, waits a little for the cancellations of abandoned writes, and destroys a runner
  // that has started.
  static void close(Runner* runner);
  // These two are as in GivingUp, and need a runner with its own thread.
  void give_up(GivingUp::Label label);
  void stop_then(void (*last)());

  bool is_inherited() const { return forks_ != net::count_forks(); }
  // A child may call this, since the fork came between turns or in a callback.
  void pass_on_contacts(Setup& setup) const { engine_.pass_on_contacts(setup.engine); }

  // Calls a method of the engine, on the engine's thread, with `done` as the last argument.
  template <typename Answer, Locks kLocks = Locks::kAny, typename Method, typename... Arguments>
  void post(std::function<void(Answer)>&& done, Method method, Arguments&&... arguments) {
    if (own_thread_ && !is_in_callback()) {
      return loop_.post([this, method, label = GivingUp::label(),
                         ... arguments = std::forward<Arguments>(arguments),
                         done = std::move(done)]() mutable {
        engine_.label_next_call(label);
        std::invoke(method, engine_, std::move(arguments)..., std::move(done));
      });
    }
    if constexpr (!std::is_same_v<Answer, ClientCounters> &&
                  !std::is_same_v<Answer, std::vector<CallTrace>>) {
      if (is_closing_) done = as_closed(std::move(done));
    }
    std::optional<net::Busy> busy;
    if (kLocks == Locks::kAny) busy.emplace();
    loop_.note_task();
    std::invoke(method, engine_, std::forward<Arguments>(arguments)..., std::move(done));
  }

  // Like `post`, but blocks, and returns the answer.
  template <typename Answer, typename Method, typename... Arguments>
  Answer await(Method method, Arguments... arguments) {
    // A callback that blocked would wait for itself.
    RT_CHECK(!is_in_callback());
    const net::ForkSuspension suspension;
    // Shared, since the caller may be gone before set_value has returned.
    const auto promise = std::make_shared<std::promise<Answer>>();
    std::future<Answer> future = promise->get_future();
    const auto done = [this, promise](Answer answer) {
      promise->set_value(std::move(answer));
      if (!own_thread_) loop_.stop();
    };
    post<Answer>(done, method, std::move(arguments)...);
    if (!own_thread_) run_until(kNever);
    return future.get();
  }

  void run_for_caller(std::chrono::steady_clock::time_point deadline, Until until);

  ClientCounters counters();
  std::vector<CallTrace> take_traces();

 private:
  bool is_in_callback() const { return running_on_ == std::this_thread::get_id(); }

  // A callback would repeat a call that was refused, and so for ever.
  template <typename Answer>
  static std::function<void(Answer)> as_closed(std::function<void(Answer)> done) {
    return [done = std::move(done)](Answer answer) {
      result_of(answer) = {.outcome = Outcome::kBadInput,
                           .message = "The client is being destroyed; begin no more calls."};
      done(std::move(answer));
    };
  }

  // The engine cannot be left in the middle of a turn, so an exception waits for the turn's end.
  EngineSettings catching(EngineSettings settings);

  void run_until_ready_to_send(Instant now, Instant deadline);

  void run_until(Instant deadline) { run(engine_, deadline); }

  void run(Process& process, Instant deadline);

  // Callbacks may start further calls, which must get their answers too.
  void abandon_all_calls();
  void shut_down();

  const uint64_t forks_ = net::count_forks();
  const bool own_thread_;
  const bool uses_tls_;
  net::EventLoop loop_;
  Random random_{draw_entropy()};
  Engine engine_;
  bool is_closing_ = false;
  // The first exception from a callback that run_for_caller has yet to pass on.
  std::exception_ptr thrown_;
  bool stops_at_throw_ = false;
  std::atomic<std::thread::id> running_on_;
  std::atomic<void (*)()> last_ = nullptr;
  std::thread thread_;
};

}  // namespace roamtree::client
