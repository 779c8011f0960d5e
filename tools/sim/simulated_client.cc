#include "sim/simulated_client.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "sim/joint_calls.h"

namespace roamtree::sim {
namespace {

using check::Call;
using check::Kind;

// Far beyond any deadline: a call that takes this long has been forgotten.
constexpr Duration kLongestCall = 10min;

}  // namespace

SimulatedClient::SimulatedClient(World& world, check::History& history, WriteTrace& trace,
                                 uint64_t number, client::EngineSettings initial_settings)
    : settings(std::move(initial_settings)),
      scheduler_(world.scheduler),
      history_(history),
      trace_(trace),
      number_(number),
      host_(world.fabric.add_host(fmt::format("client{}", number))),
      random_(world.random.next()) {
  restart();
}

void SimulatedClient::restart() {
  host_.kill();
  in_flight_.clear();
  engine_.emplace(settings, host_, host_.clock(), random_);
  host_.start(*engine_);
}

void SimulatedClient::begin(Call call, Done done, Timeout timeout) {
  call.client = number_;
  call.start = scheduler_.now();
  call.end = kNever;
  record_result({.outcome = Outcome::kUnknown}, call);
  const size_t index = history_.calls.size();
  history_.calls.push_back(std::move(call));
  in_flight_.insert(index);

  auto returned = [this, index, done = std::move(done)](Result result) {
    if (in_flight_.erase(index) == 0) return;
    Call& finished = history_.calls[index];
    finished.end = scheduler_.now();
    record_result(std::move(result), finished);
    if (spdlog::should_log(spdlog::level::trace)) spdlog::trace("{}", describe(finished));
    // A copy, because `done` may add to the history.
    done(Call(finished));
  };
  host_.post([this, index, timeout, returned = std::move(returned)]() mutable {
    submit_after(callbacks_before_call, index, timeout, std::move(returned));
  });
}

const std::optional<Result>& SimulatedClient::begin(Call call) {
  std::optional<Result>& result = results_.emplace_back();
  begin(std::move(call), [&result](const Call& ended) { result = ended.result; });
  return result;
}

void SimulatedClient::submit_after(size_t callbacks, size_t index, Timeout timeout,
                                   client::Engine::Callback done) {
  if (callbacks == 0) {
    return trace_.follow(index, [&] { submit(history_.calls[index], timeout, std::move(done)); });
  }
  engine_->get("", {}, [=, this, done = std::move(done)](const Result& result) mutable {
    // The process has crashed.
    if (!in_flight_.contains(index)) return;
    RT_CHECK(result.outcome == Outcome::kBadInput);
    submit_after(callbacks - 1, index, timeout, std::move(done));
  });
}

void SimulatedClient::submit(const Call& call, Timeout timeout, client::Engine::Callback done) {
  const WriteOptions options{.if_value = call.if_value,
                             .request_id = RequestId::parse(call.request_id),
                             .timeout = timeout,
                             .ttl = call.ttl,
                             .if_present = call.if_present,
                             .return_previous = call.return_previous};
  switch (call.kind) {
    case Kind::kGet:
      return engine_->get(call.key, {timeout}, std::move(done));
    case Kind::kInsert:
      return engine_->insert(call.key, call.value, options, std::move(done));
    case Kind::kPut:
      return engine_->put(call.key, call.value, options, std::move(done));
    case Kind::kDelete:
      return engine_->erase(call.key, options, std::move(done));
    case Kind::kLoad:
      return engine_->load(call.rows, timeout, std::move(done));
    case Kind::kScan:
      return engine_->scan(call.scan, std::move(done));
    default:
      return submit_joint_call(*engine_, call, timeout, std::move(done));
  }
}

Result SimulatedClient::get(std::string key) {
  return call({.kind = Kind::kGet, .key = std::move(key)});
}

Result SimulatedClient::insert(std::string key, std::string value, const WriteOptions& options) {
  return write(Kind::kInsert, std::move(key), std::move(value), options);
}

Result SimulatedClient::put(std::string key, std::string value, const WriteOptions& options) {
  return write(Kind::kPut, std::move(key), std::move(value), options);
}

Result SimulatedClient::erase(std::string key, const WriteOptions& options) {
  return write(Kind::kDelete, std::move(key), "", options);
}

Result SimulatedClient::scan(ScanOptions options) {
  return call({.kind = Kind::kScan, .scan = std::move(options)});
}

Result SimulatedClient::load(std::vector<Row> rows) {
  return call({.kind = Kind::kLoad, .rows = std::move(rows)});
}

Explanation SimulatedClient::explain_get(std::string key) {
  Explanation explanation;
  bool done = false;
  host_.post([&] {
    engine_->explain_get(key, {}, [&](Explanation found) {
      explanation = std::move(found);
      done = true;
    });
  });
  wait_for(done);
  return explanation;
}

Result SimulatedClient::write(Kind kind, std::string key, std::string value,
                              const WriteOptions& options) {
  return call({.kind = kind,
               .key = std::move(key),
               .value = std::move(value),
               .if_value = options.if_value,
               .if_present = options.if_present,
               .return_previous = options.return_previous,
               .ttl = options.ttl,
               .request_id = options.request_id ? options.request_id->to_string() : ""},
              options.timeout);
}

Result SimulatedClient::call(Call call, Timeout timeout) {
  const size_t index = history_.calls.size();
  bool done = false;
  const auto returned = [&](const Call& /*call*/) { done = true; };
  begin(std::move(call), returned, timeout);
  wait_for(done);
  return history_.calls[index].result;
}

void SimulatedClient::wait_for(const bool& done) {
  const bool call_returned = scheduler_.run_until([&] { return done; }, kLongestCall);
  RT_CHECK(call_returned);
}

}  // namespace roamtree::sim
