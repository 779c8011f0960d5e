#include "gateway/call.h"

#include "base/check.h"
#include "client/atomic_call.h"
#include "walk/spans.h"
#include "walk/steps.h"

namespace roamtree::gateway {

void Operation::add_key(const std::string& key, bool may_write) {
  (may_write ? written_keys : read_keys).push_back(key);
  keys_in_order.push_back(key);
}

void Operation::add_keys_of(std::span<const AtomicStep> some_steps) {
  for (const AtomicStep& step : some_steps) {
    if (!is_insert_any(step)) {
      (walk::StepView{.kind = step.kind}.writes() ? written_keys : read_keys).push_back(step.key);
      continue;
    }
    const pb::Span span = client::to_message(step.span);
    for (uint32_t offset = 0; offset < walk::size_of(span); offset++) {
      written_keys.push_back(walk::key_of(span, offset));
    }
  }
}

Call Call::of(Kind kind, Operation operation) {
  return {.kind = kind, .operation = std::make_shared<Operation>(std::move(operation))};
}

Call Call::atomic(std::vector<AtomicStep> steps) {
  Operation operation{.steps = std::move(steps)};
  operation.add_keys_of(operation.steps);
  operation.rows = operation.read_keys.size() + operation.written_keys.size();
  return of(Kind::kAtomic, std::move(operation));
}

bool Call::is_for_impossible_row() const {
  if (kind != Kind::kGet && kind != Kind::kErase) return false;
  return !is_key(key) || (write.if_value && write.if_value->size() > kMaxValueBytes);
}

std::span<const std::string> Call::read_keys() const {
  if (operation) return operation->read_keys;
  return {&key, kind == Kind::kGet ? 1U : 0U};
}

std::span<const std::string> Call::written_keys() const {
  if (operation) return operation->written_keys;
  const bool writes = kind == Kind::kInsert || kind == Kind::kPut || kind == Kind::kErase;
  return {&key, writes ? 1U : 0U};
}

std::optional<KeyRange> Call::range() const {
  if (operation) return operation->range;
  return kind == Kind::kScan ? keys_between(scan.from, scan.to) : std::nullopt;
}

size_t Call::rows() const {
  if (operation) return operation->rows;
  return kind == Kind::kScan ? scan.limit : 1;
}

std::optional<KeyRange> keys_between(const std::string& from, const std::string& to) {
  if (!is_below(from, to)) return std::nullopt;
  return KeyRange{from, to};
}

Result refusal_to_read() {
  return {.outcome = Outcome::kRefused, .message = "The keys could not be read in time."};
}

void make_call(Client& client, Call call, Timeout timeout, Client::Callback done) {
  RT_CHECK(call.kind != Call::Kind::kBatch && call.kind != Call::Kind::kTransaction);
  WriteOptions& write = call.write;
  write.timeout = timeout;
  call.scan.timeout = timeout;
  switch (call.kind) {
    case Call::Kind::kGet:
      return client.get(std::move(call.key), {.timeout = timeout}, std::move(done));
    case Call::Kind::kScan:
      return client.scan(std::move(call.scan), std::move(done));
    case Call::Kind::kInsert:
      return client.insert(std::move(call.key), std::move(call.value), std::move(write),
                           std::move(done));
    case Call::Kind::kPut:
      return client.put(std::move(call.key), std::move(call.value), std::move(write),
                        std::move(done));
    case Call::Kind::kErase:
      return client.erase(std::move(call.key), std::move(write), std::move(done));
    case Call::Kind::kPing:
      return client.ping(timeout, std::move(done));
    case Call::Kind::kAtomic:
      return client.atomic(call.operation->steps, options_like<AtomicOptions>(write),
                           std::move(done));
    case Call::Kind::kLookups:
      // The callback keeps them alive.
      return call.operation->lookups->start(
          client, timeout, [operation = call.operation, done = std::move(done)](Result result) {
            done(std::move(result));
          });
    case Call::Kind::kBatch:
    case Call::Kind::kTransaction:
    case Call::Kind::kOther:
      return call.operation->make(client, write, std::move(done));
  }
}

}  // namespace roamtree::gateway
