// The public face of the library. Each method passes its arguments to the engine (client_impl.h).
#include "roamtree/client.h"

#include <utility>

#include "client/client_impl.h"
#include "client/request_dates.h"

namespace roamtree {

using client::Engine;
using client::Setup;
using client::Until;
using enum client::Locks;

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

Result Client::prepare(std::string from, std::string to, std::chrono::milliseconds length,
                       ReadOptions options) {
  return impl_->await(&Engine::prepare, std::move(from), std::move(to), length, options);
}

Result Client::prepare_spans(std::vector<Span> spans, std::chrono::milliseconds length,
                             ReadOptions options) {
  return impl_->await(&Engine::prepare_spans, std::move(spans), length, options);
}

Result Client::erase_range(std::string from, std::string to, EraseRangeOptions options) {
  return impl_->await(&Engine::erase_range, std::move(from), std::move(to), options);
}

Watched Client::watch(WatchOptions options) {
  return impl_->await<Watched>(&Engine::watch, std::move(options));
}

Explanation Client::explain_get(std::string key, ReadOptions options) {
  return impl_->await<Explanation>(&Engine::explain_get, std::move(key), options);
}

Result Client::ping(Timeout timeout) { return impl_->await(&Engine::ping, timeout); }

void Client::get(std::string key, ReadOptions options, Callback done) {
  impl_->post<kOnlyTheAllocator>(std::move(done), &Engine::get, std::move(key), options);
}

void Client::insert(std::string key, std::string value, WriteOptions options, Callback done) {
  impl_->post<kOnlyTheAllocator>(std::move(done), &Engine::insert, std::move(key), std::move(value),
                                 std::move(options));
}

void Client::put(std::string key, std::string value, WriteOptions options, Callback done) {
  impl_->post<kOnlyTheAllocator>(std::move(done), &Engine::put, std::move(key), std::move(value),
                                 std::move(options));
}

void Client::erase(std::string key, WriteOptions options, Callback done) {
  impl_->post<kOnlyTheAllocator>(std::move(done), &Engine::erase, std::move(key),
                                 std::move(options));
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
  impl_->post<kOnlyTheAllocator>(std::move(done), &Engine::scan, std::move(options));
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

void Client::prepare(std::string from, std::string to, std::chrono::milliseconds length,
                     ReadOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::prepare, std::move(from), std::move(to), length, options);
}

void Client::prepare_spans(std::vector<Span> spans, std::chrono::milliseconds length,
                           ReadOptions options, Callback done) {
  impl_->post(std::move(done), &Engine::prepare_spans, std::move(spans), length, options);
}

void Client::erase_range(std::string from, std::string to, EraseRangeOptions options,
                         Callback done) {
  impl_->post(std::move(done), &Engine::erase_range, std::move(from), std::move(to), options);
}

void Client::watch(WatchOptions options, std::function<void(Watched)> done) {
  impl_->post(std::move(done), &Engine::watch, std::move(options));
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
  client::Runner* runner = impl_->runner();
  return runner != nullptr ? runner->counters() : ClientCounters{};
}

std::vector<CallTrace> Client::take_traces() {
  client::Runner* runner = impl_->runner();
  return runner != nullptr ? runner->take_traces() : std::vector<CallTrace>{};
}

Result RequestDates::on_engine(Client& client, EngineCall call) {
  return client.impl_->await(std::move(call));
}

void RequestDates::start_on_engine(Client& client, EngineCall call, Client::Callback done) {
  client.impl_->post(std::move(done), std::move(call));
}

}  // namespace roamtree
