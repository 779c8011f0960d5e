#include "gateway/call.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/check.h"

namespace roamtree::gateway {

Call Call::atomic(std::vector<AtomicStep> steps) {
  Call call{.kind = Kind::kAtomic, .may_write = true, .steps = std::move(steps)};
  for (const AtomicStep& step : call.steps) call.several_keys.push_back(step.key);
  return call;
}

Call Call::transaction(std::vector<std::string> keys, bool may_write, std::vector<Body> bodies) {
  Call call{.kind = Kind::kTransaction, .may_write = may_write, .bodies = std::move(bodies)};
  absl::flat_hash_set<std::string> seen;
  for (std::string& key : keys) {
    if (seen.insert(key).second) call.several_keys.push_back(std::move(key));
  }
  return call;
}

bool Call::is_for_impossible_row() const {
  if (kind == Kind::kAtomic) return !is_key(steps.front().key);
  if (kind != Kind::kGet && kind != Kind::kErase) return false;
  return !is_key(key) || (write.if_value && write.if_value->size() > kMaxValueBytes);
}

std::span<const std::string> Call::keys() const {
  const bool has_one =
      kind == Kind::kGet || kind == Kind::kInsert || kind == Kind::kPut || kind == Kind::kErase;
  return has_one ? std::span(&key, 1) : several_keys;
}

KeyRanges Call::ranges() const {
  if (kind == Kind::kScan) return keys_between(scan.from, scan.to);
  return on_ranges ? on_ranges->ranges : KeyRanges{};
}

size_t Call::rows() const {
  if (kind == Kind::kScan) return scan.limit;
  return on_ranges ? on_ranges->rows : std::max<size_t>(several_keys.size(), 1);
}

KeyRanges keys_between(const std::string& from, const std::string& to) {
  return is_below(from, to) ? KeyRanges{KeyRange{from, to}} : KeyRanges{};
}

void make_call(Client& client, Call call, Timeout timeout, Client::Callback done) {
  RT_CHECK(call.kind != Call::Kind::kTransaction);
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
      return client.atomic(std::move(call.steps),
                           {.request_id = write.request_id,
                            .timeout = timeout,
                            .should_give_up = std::move(write.should_give_up)},
                           std::move(done));
    case Call::Kind::kRanges:
      return call.on_ranges->make(client, write, std::move(done));
    case Call::Kind::kTransaction:
      break;
  }
}

}  // namespace roamtree::gateway
