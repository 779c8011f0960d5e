#include "check/hints.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace roamtree::check {
namespace {

// Those of all its calls.
std::optional<std::vector<Effect>> effects_of(const History& history, const Request& request) {
  std::optional<std::vector<Effect>> all = history.calls[request.call].effects;
  for (const uint32_t repeat : request.repeats) {
    const auto& more = history.calls[repeat].effects;
    if (!all || !more) return std::nullopt;
    all->insert(all->end(), more->begin(), more->end());
  }
  return all;
}

// When all that the access writes had been carried out, or kNever.
Instant time_of(const JointAccess& access, const std::vector<Effect>& effects,
                const JointHistory& keys) {
  Instant latest = access.start;
  for (const Part& part : access.parts) {
    const std::string_view key = keys.keys[part.key];
    if (key == kBudgetKey || !part.writes()) continue;
    const auto effect =
        std::ranges::find_if(effects, [&](const Effect& each) { return each.keys.contains(key); });
    if (effect == effects.end()) return kNever;
    latest = std::max(latest, effect->at);
  }
  return latest;
}

}  // namespace

std::optional<JointHistory> narrowed_by_hints(const History& history,
                                              std::span<const Request> requests,
                                              const JointHistory& keys, Duration delay) {
  absl::flat_hash_map<uint32_t, std::vector<Effect>> by_call;
  for (const Request& request : requests) {
    if (request.end != kNever) continue;
    if (auto effects = effects_of(history, request)) by_call[request.call] = std::move(*effects);
  }
  if (by_call.empty()) return std::nullopt;
  JointHistory narrowed = keys;
  narrowed.accesses.clear();
  for (JointAccess access : keys.accesses) {
    if (const auto effects = by_call.find(access.call);
        access.is_optional() && effects != by_call.end()) {
      const Instant at = time_of(access, effects->second, keys);
      if (at == kNever) continue;
      access.end = at + delay;
      // Spans that overlap list a run twice.
      if (history.calls[access.call].kind == Kind::kClaim) effects->second.clear();
    }
    narrowed.accesses.push_back(std::move(access));
  }
  return narrowed;
}

std::optional<JointHistory> with_bulk_writes_dated(const History& history,
                                                   std::span<const Request> requests,
                                                   JointHistory keys, Duration delay) {
  absl::flat_hash_map<uint32_t, std::vector<Effect>> by_call;
  for (const Request& request : requests) {
    const Kind kind = history.calls[request.call].kind;
    if (request.end == kNever || (kind != Kind::kLoad && kind != Kind::kDeleteRange)) continue;
    if (auto effects = effects_of(history, request)) by_call[request.call] = std::move(*effects);
  }
  if (by_call.empty()) return std::nullopt;
  for (JointAccess& access : keys.accesses) {
    const auto effects = by_call.find(access.call);
    if (effects == by_call.end() || access.is_optional() || access.is_read()) continue;
    const Instant at = time_of(access, effects->second, keys);
    if (at > access.end) continue;
    access.start = at;
    access.end = std::min(access.end, at + delay);
  }
  return keys;
}

}  // namespace roamtree::check
