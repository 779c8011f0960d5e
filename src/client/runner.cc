#include "client/runner.h"

#include <sys/random.h>

#include <cerrno>
#include <system_error>

namespace roamtree::client {
namespace {

// Enough to find a new home after the loss of a server. A program must be able to end while the
// cluster is down, so it does not wait for ever.
constexpr Duration kLongestWaitForCancellations = 2s;

bool is_lack_of_descriptors(const std::string& problem) {
  const auto names = [&](int error) {
    return problem.find(std::generic_category().message(error)) != std::string::npos;
  };
  return names(EMFILE) || names(ENFILE);
}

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

}  // namespace

// The kernel of a cloned machine may repeat itself for a while, but its clock's last digits do not.
uint64_t draw_entropy() {
  uint64_t drawn = 0;
  getentropy(&drawn, sizeof drawn);
  return drawn ^ std::chrono::steady_clock::now().time_since_epoch().count();
}

Setup::Setup(ClientOptions options) : engine{.options = std::move(options)} {
  engine.entropy = draw_entropy;
  loop.links.resets_at_close = true;
  load_credentials();
}

bool Setup::load_credentials() {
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
  engine.prefixes = loop.links.tls->prefixes();
  // A leaf may hold the rows of other prefixes, so no server would send one.
  if (engine.prefixes) {
    engine.walker.copies_leaves = false;
    Policy& policy = engine.options.policy;
    if (policy != Policy::kShip && policy != Policy::kRoute) policy = Policy::kAdaptive;
  }
  return true;
}

Runner::Runner(Setup setup)
    : own_thread_(setup.engine.options.own_thread),
      uses_tls_(setup.loop.links.tls != nullptr),
      loop_(setup.loop),
      engine_(catching(std::move(setup.engine)), loop_.network(), loop_.clock(), random_) {}

const char* Runner::start() {
  if (!loop_.can_run()) return kNoDescriptor;
  if (!own_thread_) return nullptr;
  try {
    thread_ = std::thread([this] {
      run_until(kNever);
      shut_down();
      if (const auto last = last_.load()) last();
      if (uses_tls_) net::release_tls_of_thread();
    });
  } catch (const std::system_error&) {
    return "The client's thread could not be started; raise the limit on threads.";
  }
  return nullptr;
}

void Runner::close(Runner* runner) {
  RT_CHECK(!runner->is_in_callback());
  const net::ForkSuspension suspension;
  if (runner->own_thread_) {
    runner->loop_.stop();
    runner->thread_.join();
  } else {
    runner->shut_down();
  }
  const net::Busy busy;
  delete runner;
}

void Runner::give_up(GivingUp::Label label) {
  loop_.post([this, label] { engine_.give_up_labelled(label); });
}

void Runner::stop_then(void (*last)()) {
  last_ = last;
  loop_.stop();
}

void Runner::run_for_caller(std::chrono::steady_clock::time_point deadline, Until until) {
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

std::vector<CallTrace> Runner::take_traces() {
  if (!own_thread_ || is_in_callback()) return engine_.take_traces();
  return await<std::vector<CallTrace>>(
      [](Engine& engine, auto done) { done(engine.take_traces()); });
}

ClientCounters Runner::counters() {
  if (!own_thread_ || is_in_callback()) return engine_.counters();
  return await<ClientCounters>([](Engine& engine, auto done) { done(engine.counters()); });
}

EngineSettings Runner::catching(EngineSettings settings) {
  if (own_thread_) return settings;
  settings.on_throw = [this] {
    if (!thrown_) thrown_ = std::current_exception();
    if (stops_at_throw_) loop_.stop();
  };
  return settings;
}

void Runner::run_until_ready_to_send(Instant now, Instant deadline) {
  // What the caller has brought leaves first, and that sets the time of the next packet.
  run_until(now);
  if (thrown_) return;
  const Engine::Departure next = engine_.next_departure();
  // A relay sends one packet in a gap.
  if (next.latest > now) loop_.stop_pacing();
  YieldingProcess yielding(engine_, loop_, std::max(deadline, next.earliest));
  run(yielding, std::max({deadline, next.latest, loop_.resume_at()}));
}

void Runner::run(Process& process, Instant deadline) {
  running_on_ = std::this_thread::get_id();
  loop_.run_until(process, deadline);
  running_on_ = std::thread::id();
}

void Runner::abandon_all_calls() {
  const net::Busy busy;
  running_on_ = std::this_thread::get_id();
  is_closing_ = true;
  while (loop_.run_posted() > 0 || engine_.calls_in_flight() > 0) engine_.abandon_calls();
}

void Runner::shut_down() {
  abandon_all_calls();
  engine_.begin_closing();
  const Instant deadline = loop_.clock().now() + kLongestWaitForCancellations;
  while (engine_.has_abandoned_writes() && loop_.clock().now() < deadline) {
    run_until(loop_.clock().now() + 1ms);
  }
}

}  // namespace roamtree::client
