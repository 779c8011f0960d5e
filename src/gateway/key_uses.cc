#include "gateway/key_uses.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace roamtree::gateway {
namespace {

// Each of the two generations then takes 10 MiB.
constexpr size_t kKeysPerGeneration = 200'000;
// A search looks at each, and their bounds may come to 8 MiB.
constexpr size_t kMostScans = 4096;

}  // namespace

void KeyUses::Use::note(Instant now, Instant came_at, uint64_t user) {
  if (std::exchange(connection, user) != user) {
    latest_by_another = latest;
    latest_arrival_by_another = latest_arrival;
  }
  latest = now;
  latest_arrival = std::max(latest_arrival, came_at);
}

void KeyUses::note(Instant now, Instant came_at, uint64_t connection, const Call& call) {
  if (call.kind == Call::Kind::kScan) {
    if (auto range = call.range()) {
      scans_.push_back({std::move(*range), {}});
      scans_.back().use.note(now, came_at, connection);
    }
    if (scans_.size() <= kMostScans) return;
    const Use& oldest = scans_.front().use;
    forgotten_scans_.note(oldest.latest, oldest.latest_arrival, oldest.connection);
    return scans_.pop_front();
  }
  if (newer_.keys.size() >= kKeysPerGeneration) {
    forgotten_keys_ = std::exchange(older_.any, newer_.any);
    older_.keys = std::exchange(newer_.keys, {});
    newer_.keys.reserve(kKeysPerGeneration);
  }
  newer_.keys[absl::HashOf(call.key)].note(now, came_at, connection);
  newer_.any.note(now, came_at, connection);
}

bool KeyUses::by_another_since(Instant time, uint64_t connection, const std::string& key) const {
  return has_use(time, key, [&](const Use& use) { return use.latest_not_by(connection) >= time; });
}

bool KeyUses::by_a_call_from(Instant time, uint64_t connection, const std::string& key) const {
  return has_use(time, key,
                 [&](const Use& use) { return use.latest_arrival_not_by(connection) >= time; });
}

bool KeyUses::has_use(Instant time, const std::string& key,
                      absl::FunctionRef<bool(const Use&)> counts) const {
  if (counts(forgotten_keys_) || counts(forgotten_scans_)) return true;
  for (const Generation* generation : {&newer_, &older_}) {
    const auto found = generation->keys.find(absl::HashOf(key));
    if (found != generation->keys.end() && counts(found->second)) return true;
  }
  for (const Scan& scan : std::views::reverse(scans_)) {
    if (scan.use.latest < time) break;
    if (counts(scan.use) && scan.range.contains(key)) return true;
  }
  return false;
}

}  // namespace roamtree::gateway
