// The public face of the library: an Engine on an event loop, reached by posting tasks to it.
#include "roamtree/client.h"

#include <sys/random.h>

#include <atomic>
#include <future>
#include <thread>
#include <utility>

#include "base/check.h"
#include "client/engine.h"
#include "client/forks.h"
#include "net/event_loop.h"

namespace roamtree {

using client::count_forks;
using client::Engine;

namespace {

// The kernel of a cloned machine may repeat itself for a while, but its clock's last digits do not.
uint64_t draw_entropy() {
  uint64_t drawn = 0;
  getentropy(&drawn, sizeof drawn);
  return drawn ^ std::chrono::steady_clock::now().time_since_epoch().count();
}

struct Setup {
  explicit Setup(ClientOptions options) : engine{.options = std::move(options)} {
    engine.entropy = draw_entropy;
    if (engine.options.credentials.empty()) return;
    auto loaded = net::TlsContext::load(engine.options.credentials);
    if (auto* problem = std::get_if<std::string>(&loaded)) {
      engine.input_error = std::move(*problem);
      // Otherwise the client would ask for the directory without TLS.
      engine.options.cluster.clear();
      return;
    }
    loop.links.tls = std::get<0>(loaded);
    engine.may_write = loop.links.tls->role() >= Role::kReadWrite;
  }

  client::EngineSettings engine;
  net::LoopSettings loop;
};

// An engine and its loop, which belong to the process that made them.
class Runner {
 public:
  explicit Runner(Setup setup)
      : own_thread_(setup.engine.options.own_thread),
        loop_(setup.loop),
        engine_(std::move(setup.engine), loop_.network(), loop_.clock(), random_) {
    if (!own_thread_) return;
    thread_ = std::thread([this] {
      run_until(kNever);
      abandon_all_calls();
    });
  }

  ~Runner() {
    RT_CHECK(!is_in_callback());
    if (!own_thread_) {
      abandon_all_calls();
      return;
    }
    loop_.stop();
    thread_.join();
  }

  bool is_inherited() const { return forks_ != count_forks(); }

  // Calls a method of the engine, on the engine's thread.
  template <typename Method, typename... Arguments>
  void post(Method method, Arguments... arguments) {
    if (!own_thread_ || is_in_callback()) {
      loop_.note_task();
      return std::invoke(method, engine_, std::move(arguments)...);
    }
    loop_.post([this, method, ... arguments = std::move(arguments)]() mutable {
      std::invoke(method, engine_, std::move(arguments)...);
    });
  }

  // Like `post`, with a callback added as the last argument. Blocks, and returns what the callback
  // is given.
  template <typename Answer = Result, typename Method, typename... Arguments>
  Answer await(Method method, Arguments... arguments) {
    // A callback that blocked would wait for itself.
    RT_CHECK(!is_in_callback());
    // Shared, since the caller may be gone before set_value has returned.
    const auto promise = std::make_shared<std::promise<Answer>>();
    std::future<Answer> future = promise->get_future();
    post(method, std::move(arguments)..., [this, promise](Answer answer) {
      promise->set_value(std::move(answer));
      if (!own_thread_) loop_.stop();
    });
    if (!own_thread_) run_until(kNever);
    return future.get();
  }

  void run_for_caller(std::chrono::steady_clock::time_point deadline) {
    RT_CHECK(!own_thread_ && !is_in_callback());
    const auto now = std::chrono::steady_clock::now();
    const Instant start = loop_.clock().now();
    run_until(start + std::min(std::max(deadline, now) - now, kNever - start));
  }

  ClientCounters counters() {
    if (!own_thread_ || is_in_callback()) return engine_.counters();
    return await<ClientCounters>([](Engine& engine, auto done) { done(engine.counters()); });
  }

 private:
  bool is_in_callback() const { return running_on_ == std::this_thread::get_id(); }

  void run_until(Instant deadline) {
    running_on_ = std::this_thread::get_id();
    loop_.run_until(engine_, deadline);
    running_on_ = std::thread::id();
  }

  // Callbacks may start further calls, which must get their answers too.
  void abandon_all_calls() {
    running_on_ = std::this_thread::get_id();
    while (loop_.run_posted() > 0 || engine_.calls_in_flight() > 0) engine_.abandon_calls();
  }

  const uint64_t forks_ = count_forks();
  const bool own_thread_;
  net::EventLoop loop_;
  Random random_ = Random::from_entropy();
  Engine engine_;
  std::atomic<std::thread::id> running_on_;
  std::thread thread_;
};

}  // namespace

// Gives each process a runner of its own, when it first uses a client that it has inherited.
//
// An inherited runner is never touched, not even to destroy it. Its thread does not exist in this
// process, its locks may be held, and its sockets and its session still belong to the process that
// made it.
class Client::Impl {
 public:
  explicit Impl(Setup setup) : setup_(std::move(setup)), runner_(new Runner(setup_)) {}
  ~Impl() {
    if (Runner* runner = runner_; !runner->is_inherited()) delete runner;
  }

  Runner& runner() {
    Runner* runner = runner_;
    if (!runner->is_inherited()) return *runner;
    // This takes no lock, because a fork could happen while one was held. If threads race here, the
    // first wins.
    auto own = std::make_unique<Runner>(setup_);
    return runner_.compare_exchange_strong(runner, own.get()) ? *own.release() : *runner;
  }

 private:
  const Setup setup_;
  std::atomic<Runner*> runner_;
};

Client::Client(ClientOptions options) : impl_(std::make_unique<Impl>(Setup(std::move(options)))) {}
Client::~Client() = default;
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;

Result Client::get(std::string key, ReadOptions options) {
  return impl_->runner().await(&Engine::get, std::move(key), options);
}

Result Client::insert(std::string key, std::string value, WriteOptions options) {
  return impl_->runner().await(&Engine::insert, std::move(key), std::move(value),
                               std::move(options));
}

Result Client::put(std::string key, std::string value, WriteOptions options) {
  return impl_->runner().await(&Engine::put, std::move(key), std::move(value), std::move(options));
}

Result Client::erase(std::string key, WriteOptions options) {
  return impl_->runner().await(&Engine::erase, std::move(key), std::move(options));
}

Result Client::scan(ScanOptions options) {
  return impl_->runner().await(&Engine::scan, std::move(options));
}

Result Client::load(std::vector<Row> rows, Timeout timeout) {
  return impl_->runner().await(&Engine::load, std::move(rows), timeout);
}

Explanation Client::explain_get(std::string key, ReadOptions options) {
  return impl_->runner().await<Explanation>(&Engine::explain_get, std::move(key), options);
}

Result Client::ping(Timeout timeout) { return impl_->runner().await(&Engine::ping, timeout); }

void Client::get(std::string key, ReadOptions options, Callback done) {
  impl_->runner().post(&Engine::get, std::move(key), options, std::move(done));
}

void Client::insert(std::string key, std::string value, WriteOptions options, Callback done) {
  impl_->runner().post(&Engine::insert, std::move(key), std::move(value), std::move(options),
                       std::move(done));
}

void Client::put(std::string key, std::string value, WriteOptions options, Callback done) {
  impl_->runner().post(&Engine::put, std::move(key), std::move(value), std::move(options),
                       std::move(done));
}

void Client::erase(std::string key, WriteOptions options, Callback done) {
  impl_->runner().post(&Engine::erase, std::move(key), std::move(options), std::move(done));
}

void Client::scan(ScanOptions options, Callback done) {
  impl_->runner().post(&Engine::scan, std::move(options), std::move(done));
}

void Client::load(std::vector<Row> rows, Timeout timeout, Callback done) {
  impl_->runner().post(&Engine::load, std::move(rows), timeout, std::move(done));
}

void Client::explain_get(std::string key, ReadOptions options,
                         std::function<void(Explanation)> done) {
  impl_->runner().post(&Engine::explain_get, std::move(key), options, std::move(done));
}

void Client::ping(Timeout timeout, Callback done) {
  impl_->runner().post(&Engine::ping, timeout, std::move(done));
}

void Client::run_until(std::chrono::steady_clock::time_point deadline) {
  impl_->runner().run_for_caller(deadline);
}

ClientCounters Client::counters() const { return impl_->runner().counters(); }

}  // namespace roamtree
