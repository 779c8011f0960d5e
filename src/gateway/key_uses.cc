#include "gateway/key_uses.h"

#include <ranges>
#include <utility>

namespace roamtree::gateway {
namespace {

// Each of the two generations then takes 8 MiB.
constexpr size_t kKeysPerGeneration = 200'000;
// A search looks at each, and their bounds may come to 8 MiB.
constexpr size_t kMostScans = 4096;

}  // namespace

void KeyUses::Use::note(Instant now, uint64_t user) {
  if (std::exchange(connection, user) != user) latest_by_another = latest;
  latest = now;
}

void KeyUses::note(Instant now, uint64_t connection, const Call& call) {
  if (call.kind == Call::Kind::kScan) {
    if (auto range = call.range()) scans_.push_back({std::move(*range), connection, now});
    if (scans_.size() <= kMostScans) return;
    forgotten_scans_.note(scans_.front().at, scans_.front().connection);
    return scans_.pop_front();
  }
  if (newer_.keys.size() >= kKeysPerGeneration) {
    forgotten_keys_ = std::exchange(older_.any, newer_.any);
    older_.keys = std::exchange(newer_.keys, {});
    newer_.keys.reserve(kKeysPerGeneration);
  }
  newer_.keys[absl::HashOf(call.key)].note(now, connection);
  newer_.any.note(now, connection);
}

bool KeyUses::by_another_since(Instant time, uint64_t connection, const std::string& key) const {
  const auto counts = [&](const Use& use) { return use.latest_not_by(connection) >= time; };
  if (counts(forgotten_keys_) || counts(forgotten_scans_)) return true;
  for (const Generation* generation : {&newer_, &older_}) {
    const auto found = generation->keys.find(absl::HashOf(key));
    if (found != generation->keys.end() && counts(found->second)) return true;
  }
  for (const Scan& scan : std::views::reverse(scans_)) {
    if (scan.at < time) break;
    if (scan.connection != connection && scan.range.contains(key)) return true;
  }
  return false;
}

}  // namespace roamtree::gateway
