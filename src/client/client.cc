// The public face of the library: an Engine on an event loop, reached by posting tasks to it.
#include "roamtree/client.h"

#include <absl/cleanup/cleanup.h>
#include <sys/random.h>

#include <atomic>
#include <cerrno>
#include <deque>
#include <exception>
#include <future>
#include <system_error>
#include <thread>
#include <utility>

#include "base/check.h"
#include "client/engine.h"
#include "client/request_dates.h"
#include "net/event_loop.h"
#include "net/fork_gate.h"

namespace roamtree {

using client::Engine;
using net::count_forks;

namespace {

// The kernel of a cloned machine may repeat itself for a while, but its clock's last digits do not.
uint64_t draw_entropy() {
  uint64_t drawn = 0;
  getentropy(&drawn, sizeof drawn);
  return drawn ^ std::chrono::steady_clock::now().time_since_epoch().count();
}

constexpr const char* kNoDescriptor =
    "This process has no file descriptor left for the client; raise ulimit -n.";

bool is_lack_of_descriptors(const std::string& problem) {
  const auto names = [&](int error) {
    return problem.find(std::generic_category().message(error)) != std::string::npos;
  };
  return names(EMFILE) || names(ENFILE);
}

struct Setup {
  explicit Setup(ClientOptions options) : engine{.options = std::move(options)} {
    engine.entropy = draw_entropy;
    load_credentials();
  }

  // Returns false if that must be tried again, when the process has a descriptor to spare.
  bool load_credentials() {
    if (engine.options.credentials.empty() || loop.links.tls != nullptr) return true;
    if (!engine.input_error.empty()) return true;
    auto loaded = net::TlsContext::load(engine.options.credentials);
    if (auto* problem = std::get_if<std::string>(&loaded)) {
      if (is_lack_of_descriptors(*problem)) return false;
      engine.input_error = std::move(*problem);
      // Otherwise the client would ask for the directory without TLS.
      engine.options.cluster.clear();
      return true;
    }
    loop.links.tls = std::get<0>(loaded);
    engine.may_write = loop.links.tls->role() >= Role::kReadWrite;
    return true;
  }

  client::EngineSettings engine;
  net::LoopSettings loop;
};

enum class Until { kDeadline, kReadyToSend };

Result& result_of(Result& result) { return result; }
Result& result_of(Explanation& explanation) { return explanation.result; }

// Passes everything on to an engine. But from a given time it ends the loop's run instead of taking
// a turn, so that the caller can add its calls to the packet which that turn would have sent.
class YieldingProcess final : public Process {
 public:
  YieldingProcess(Engine& engine, net::EventLoop& loop, Instant from)
      : engine_(engine), loop_(loop), from_(from) {}

  void receive(LinkId from, std::string_view packet) override { engine_.receive(from, packet); }
  void link_closed(LinkId link, bool ever_connected) override {
    engine_.link_closed(link, ever_connected);
  }
  Instant turn() override {
    const Instant now = loop_.clock().now();
    if (now < from_) return engine_.turn();
    // The turn is owed, so the next run must not begin with a pause.
    loop_.note_task();
    loop_.stop();
    return now;
  }

 private:
  Engine& engine_;
  net::EventLoop& loop_;
  const Instant from_;
};

// An engine and its loop, which belong to the process that made them.
class Runner {
 public:
  explicit Runner(Setup setup)
      : own_thread_(setup.engine.options.own_thread),
        uses_tls_(setup.loop.links.tls != nullptr),
        loop_(setup.loop),
        engine_(catching(std::move(setup.engine)), loop_.network(), loop_.clock(), random_) {}

  // Returns null, or else a sentence on what the process is short of.
  const char* start() {
    if (!loop_.can_run()) return kNoDescriptor;
    if (!own_thread_) return nullptr;
    try {
      thread_ = std::thread([this] {
        run_until(kNever);
        abandon_all_calls();
        if (uses_tls_) net::release_tls_of_thread();
      });
    } catch (const std::system_error&) {
      return "The client's thread could not be started; raise the limit on threads.";
    }
    return nullptr;
  }

  // Ends all calls, and destroys a runner that has started.
  static void close(Runner* runner) {
    RT_CHECK(!runner->is_in_callback());
    const net::ForkSuspension suspension;
    if (runner->own_thread_) {
      runner->loop_.stop();
      runner->thread_.join();
    } else {
      runner->abandon_all_calls();
    }
    const net::Busy busy;
    delete runner;
  }

  bool is_inherited() const { return forks_ != count_forks(); }
  // A child may call this, since the fork came between turns or in a callback.
  void pass_on_contacts(Setup& setup) const { engine_.pass_on_contacts(setup.engine); }

  // Calls a method of the engine, on the engine's thread, with `done` as the last argument.
  template <typename Answer, typename Method, typename... Arguments>
  void post(std::function<void(Answer)> done, Method method, Arguments... arguments) {
    if (own_thread_ && !is_in_callback()) {
      return loop_.post(
          [this, method, ... arguments = std::move(arguments), done = std::move(done)]() mutable {
            std::invoke(method, engine_, std::move(arguments)..., std::move(done));
          });
    }
    if constexpr (!std::is_same_v<Answer, ClientCounters>) {
      if (is_closing_) done = as_closed(std::move(done));
    }
    const net::Busy busy;
    loop_.note_task();
    std::invoke(method, engine_, std::move(arguments)..., std::move(done));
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

  void run_for_caller(std::chrono::steady_clock::time_point deadline, Until until) {
    RT_CHECK(!own_thread_ && !is_in_callback());
    const auto now = std::chrono::steady_clock::now();
    const Instant start = loop_.clock().now();
    if (!thrown_) {
      stops_at_throw_ = true;
      const Instant end = start + std::min(std::max(deadline, now) - now, kNever - start);
      until == Until::kDeadline ? run_until(end) : run_until_ready_to_send(start, end);
      stops_at_throw_ = false;
    }
    if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
  }

  ClientCounters counters() {
    if (!own_thread_ || is_in_callback()) return engine_.counters();
    return await<ClientCounters>([](Engine& engine, auto done) { done(engine.counters()); });
  }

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
  client::EngineSettings catching(client::EngineSettings settings) {
    if (own_thread_) return settings;
    settings.on_throw = [this] {
      if (!thrown_) thrown_ = std::current_exception();
      if (stops_at_throw_) loop_.stop();
    };
    return settings;
  }

  void run_until_ready_to_send(Instant now, Instant deadline) {
    // What the caller has brought leaves first, and that sets the time of the next packet.
    run_until(now);
    if (thrown_) return;
    const Engine::Departure next = engine_.next_departure();
    // A relay sends one packet in a gap.
    if (next.latest > now) loop_.stop_pacing();
    YieldingProcess yielding(engine_, loop_, std::max(deadline, next.earliest));
    run(yielding, std::max({deadline, next.latest, loop_.resume_at()}));
  }

  void run_until(Instant deadline) { run(engine_, deadline); }

  void run(Process& process, Instant deadline) {
    running_on_ = std::this_thread::get_id();
    loop_.run_until(process, deadline);
    running_on_ = std::thread::id();
  }

  // Callbacks may start further calls, which must get their answers too.
  void abandon_all_calls() {
    const net::Busy busy;
    running_on_ = std::this_thread::get_id();
    is_closing_ = true;
    while (loop_.run_posted() > 0 || engine_.calls_in_flight() > 0) engine_.abandon_calls();
  }

  const uint64_t forks_ = count_forks();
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
  std::thread thread_;
};

// Set while this thread is in `run_in_order`.
thread_local std::deque<std::function<void()>>* waiting = nullptr;

// Runs a task on this thread: at once, or else after the one that is running here. So a callback
// that begins its call again does not nest.
void run_in_order(std::function<void()> task) {
  if (waiting != nullptr) return waiting->push_back(std::move(task));
  std::deque<std::function<void()>> tasks = {std::move(task)};
  waiting = &tasks;
  const absl::Cleanup reset = [] { waiting = nullptr; };
  for (; !tasks.empty(); tasks.pop_front()) tasks.front()();
}

}  // namespace

// Gives each process a runner of its own, when it first uses a client that it has inherited.
//
// An inherited runner is only read, and not even destroyed. Its thread does not exist in this
// process, its locks may be held, and its sockets and its session still belong to the process that
// made it.
//
// If the process is too short of descriptors or threads for a runner, a call is refused at once,
// and the next tries again.
class Client::Impl {
 public:
  explicit Impl(Setup setup) : setup_(std::move(setup)) { runner(); }
  ~Impl() {
    if (Runner* runner = runner_; runner != nullptr && !runner->is_inherited())
      Runner::close(runner);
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

  template <typename Answer, typename Method, typename... Arguments>
  void post(std::function<void(Answer)> done, Method method, Arguments... arguments) {
    if (Runner* own = runner()) return own->post(std::move(done), method, std::move(arguments)...);
    Answer answer = refusal<Answer>();
    // A callback would repeat a call that was refused, and so for ever.
    if (waiting != nullptr) {
      result_of(answer).outcome = Outcome::kBadInput;
      result_of(answer).message += " Begin the next call later, and not from a callback.";
    }
    run_in_order([done = std::move(done), answer = std::move(answer)] { done(answer); });
  }

  void run_for_caller(std::chrono::steady_clock::time_point deadline, Until until) {
    if (Runner* own = runner()) return own->run_for_caller(deadline, until);
    // No call is in flight. The caller may well loop, and should not spin.
    std::this_thread::sleep_until(std::min(deadline, std::chrono::steady_clock::now() + 100ms));
  }

 private:
  std::unique_ptr<Runner> start_runner(const Runner* inherited) {
    const net::Busy busy;
    Setup setup = setup_;
    if (inherited != nullptr) inherited->pass_on_contacts(setup);
    if (!setup.load_credentials()) {
      shortage_ = kNoDescriptor;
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
    result_of(answer) = {.outcome = Outcome::kRefused, .message = shortage_.load()};
    return answer;
  }

  const Setup setup_;
  std::atomic<Runner*> runner_ = nullptr;
  std::atomic<const char*> shortage_ = "";
};

Client::Client(ClientOptions options) : impl_(std::make_unique<Impl>(Setup(std::move(options)))) {}
Client::~Client() = default;
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;

Result Client::get(std::string key, ReadOptions options) {
  return impl_->await(&Engine::get, std::move(key), options);
}

Result Client::insert(std::string key, std::string value, WriteOptions options) {
  return impl_->await(&Engine::insert, std::move(key), std::move(value), std::move(options));
}

Result Client::put(std::string key, std::string value, WriteOptions options) {
  return impl_->await(&Engine::put, std::move(key), std::move(value), std::move(options));
}

Result Client::erase(std::string key, WriteOptions options) {
  return impl_->await(&Engine::erase, std::move(key), std::move(options));
}

Result Client::atomic(std::vector<AtomicStep> steps, AtomicOptions options) {
  return impl_->await(&Engine::atomic, std::move(steps), options);
}

Result Client::add(std::string key, int64_t delta, AddOptions options) {
  return impl_->await(&Engine::add, std::move(key), delta, options);
}

Result Client::touch(std::string key, Ttl ttl, TouchOptions options) {
  return impl_->await(&Engine::touch, std::move(key), ttl, std::move(options));
}

Result Client::scan(ScanOptions options) { return impl_->await(&Engine::scan, std::move(options)); }

Result Client::load(std::vector<Row> rows, Timeout timeout) {
  // Here, since the client's thread keeps the deadlines of all other calls.
  client::sort_for_load(rows);
  return impl_->await(&Engine::load, std::move(rows), timeout);
}

Result Client::claim(std::vector<Span> spans, uint32_t count, std::string value,
                     ClaimOptions options) {
  return impl_->await(&Engine::claim, std::move(spans), count, std::move(value),
                      std::move(options));
}

Result Client::take(std::string from, std::string to, TakeOptions options) {
  return impl_->await(&Engine::take, std::move(from), std::move(to), options);
}

Result Client::count(std::string from, std::string to, ReadOptions options) {
  return impl_->await(&Engine::count, std::move(from), std::move(to), options);
}

Result Client::erase_range(std::string from, std::string to, EraseRangeOptions options) {
  return impl_->await(&Engine::erase_range, std::move(from), std::move(to), options);
}

Explanation Client::explain_get(std::string key, ReadOptions options) {
  return impl_->await<Explanation>(&Engine::explain_get, std::move(key), options);
}

Result Client::ping(Timeout timeout) { return impl_->await(&Engine::ping, timeout); }

void Client::get(std::string key, ReadOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::get, std::move(key), options);
}

void Client::insert(std::string key, std::string value, WriteOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::insert, std::move(key), std::move(value),
              std::move(options));
}

void Client::put(std::string key, std::string value, WriteOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::put, std::move(key), std::move(value), std::move(options));
}

void Client::erase(std::string key, WriteOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::erase, std::move(key), std::move(options));
}

void Client::atomic(std::vector<AtomicStep> steps, AtomicOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::atomic, std::move(steps), options);
}

void Client::add(std::string key, int64_t delta, AddOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::add, std::move(key), delta, options);
}

void Client::touch(std::string key, Ttl ttl, TouchOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::touch, std::move(key), ttl, std::move(options));
}

void Client::scan(ScanOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::scan, std::move(options));
}

void Client::load(std::vector<Row> rows, Timeout timeout, Callback done) {
  client::sort_for_load(rows);
  impl_->post(std::move(done), &Engine::load, std::move(rows), timeout);
}

void Client::claim(std::vector<Span> spans, uint32_t count, std::string value, ClaimOptions options,
                   Callback done) {
  impl_->post(std::move(done), &Engine::claim, std::move(spans), count, std::move(value),
              std::move(options));
}

void Client::take(std::string from, std::string to, TakeOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::take, std::move(from), std::move(to), options);
}

void Client::count(std::string from, std::string to, ReadOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::count, std::move(from), std::move(to), options);
}

void Client::erase_range(std::string from, std::string to, EraseRangeOptions options,
                         Callback done) {
  impl_->post(std::move(done), &Engine::erase_range, std::move(from), std::move(to), options);
}

void Client::explain_get(std::string key, ReadOptions options,
                         std::function<void(Explanation)> done) {
  impl_->post(std::move(done), &Engine::explain_get, std::move(key), options);
}

void Client::ping(Timeout timeout, Callback done) {
  impl_->post(std::move(done), &Engine::ping, timeout);
}

void Client::run_until(std::chrono::steady_clock::time_point deadline) {
  impl_->run_for_caller(deadline, Until::kDeadline);
}

void Client::run_until_ready_to_send(std::chrono::steady_clock::time_point deadline) {
  impl_->run_for_caller(deadline, Until::kReadyToSend);
}

ClientCounters Client::counters() const {
  Runner* runner = impl_->runner();
  return runner != nullptr ? runner->counters() : ClientCounters{};
}

Result RequestDates::find_used(Client& client) {
  return client.impl_->await(&Engine::find_used_dates);
}

void RequestDates::load_absent(Client& client, std::vector<Row> rows, Client::Callback done) {
  client.impl_->post(std::move(done), &Engine::load_absent, std::move(rows));
}

Result RequestDates::bar(Client& client, std::string dates) {
  return client.impl_->await(&Engine::bar_dates, std::move(dates));
}

}  // namespace roamtree
