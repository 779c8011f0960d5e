#include "gateway/key_uses.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/prefetch.h"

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
  for (const auto keys : {call.written_keys(), call.read_keys()}) {
    // The table is far larger than the caches, and a batch has many keys.
    for (const std::string& key : keys) prefetch_key(newer_.keys, absl::HashOf(key));
    for (const std::string& key : keys) note_key(now, came_at, connection, key);
  }
  if (auto range = call.range()) {
    scans_.push_back({std::move(*range), {}});
    scans_.back().use.note(now, came_at, connection);
  }
  if (scans_.size() <= kMostScans) return;
  const Use& oldest = scans_.front().use;
  forgotten_scans_.note(oldest.latest, oldest.latest_arrival, oldest.connection);
  scans_.pop_front();
}

void KeyUses::note_key(Instant now, Instant came_at, uint64_t connection, const std::string& key) {
  if (newer_.keys.size() >= kKeysPerGeneration) {
    forgotten_keys_ = std::exchange(older_.any, newer_.any);
    older_.keys = std::exchange(newer_.keys, {});
    newer_.keys.reserve(kKeysPerGeneration);
  }
  newer_.keys[absl::HashOf(key)].note(now, came_at, connection);
  newer_.any.note(now, came_at, connection);
}

bool KeyUses::by_another_since(Instant time, uint64_t connection, const Call& write) const {
  return has_use(time, write,
                 [&](const Use& use) { return use.latest_not_by(connection) >= time; });
}

bool KeyUses::by_a_call_from(Instant time, uint64_t connection, const Call& write) const {
  return has_use(time, write,
                 [&](const Use& use) { return use.latest_arrival_not_by(connection) >= time; });
}

bool KeyUses::has_use(Instant time, const Call& write,
                      absl::FunctionRef<bool(const Use&)> counts) const {
  if (counts(forgotten_keys_) || counts(forgotten_scans_)) return true;
  if (write.writes_range() && counts(newer_.any)) return true;
  const std::span<const std::string> keys = write.written_keys();
  for (const std::string& key : keys) {
    for (const Generation* generation : {&newer_, &older_}) {
      const auto found = generation->keys.find(absl::HashOf(key));
      if (found != generation->keys.end() && counts(found->second)) return true;
    }
  }
  for (const Scan& scan : std::views::reverse(scans_)) {
    if (scan.use.latest < time) break;
    if (!counts(scan.use)) continue;
    const auto is_in_scan = [&](const std::string& key) { return scan.range.contains(key); };
    if (write.writes_range() || std::ranges::any_of(keys, is_in_scan)) return true;
  }
  return false;
}

}  // namespace roamtree::gateway
