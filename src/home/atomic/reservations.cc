#include "home/atomic/reservations.h"

#include <algorithm>
#include <utility>

namespace roamtree::home {
namespace {

using group::Access;

// For each kind of waiter. Each new pin is compared with them all.
constexpr size_t kMostReservations = 16;
// Longer than a pin lasts while its deciding group is well, even between continents.
constexpr Duration kOldPinAge = 500ms;
// A write that has waited this long may soon be refused, and its caller will then pause and try
// again. Its reservation lasts through that.
constexpr Duration kLongWait = 40ms;
constexpr Duration kTimeToReturn = 250ms;

}  // namespace

void Reservations::reserve(const Waiter& waiter, std::string_view stopped_at,
                           absl::FunctionRef<Keys()> keys, const group::Intents& intents,
                           Instant now) {
  Reservation* own = find(waiter.name);
  if (own == nullptr) {
    if (!make_room_for(waiter)) return;
    own = &reservations_.emplace_back(Reservation{waiter, keys(), {}, now});
  }
  // Writes that are alike may share a name. The earliest that still waits counts.
  if (!own->is_renewed || waiter.began_ms < own->waiter.began_ms) own->waiter = waiter;
  own->is_renewed = true;
  if (waiter.may_return && now - own->made_at >= kLongWait) own->kept_until = now + kTimeToReturn;
  own->within.high = successor_of(stopped_at);
  const bool meets_old_pin =
      intents.blocks(stopped_at, own->within.high, Access::kWrite, old_arrivals_);
  own->within.low = meets_old_pin ? stopped_at : "";
}

bool Reservations::make_room_for(const Waiter& waiter) {
  size_t count = 0;
  auto latest = reservations_.end();
  for (auto other = reservations_.begin(); other != reservations_.end(); ++other) {
    if (other->waiter.kind != waiter.kind) continue;
    if (count++ == 0 || other->waiter.began_ms > latest->waiter.began_ms) latest = other;
  }
  if (count < kMostReservations) return true;
  if (latest->waiter.began_ms <= waiter.began_ms) return false;
  reservations_.erase(latest);
  return true;
}

void Reservations::renew(uint64_t name) {
  if (Reservation* own = find(name)) own->is_renewed = true;
}

void Reservations::release(uint64_t name) {
  std::erase_if(reservations_, [&](const Reservation& one) { return one.waiter.name == name; });
}

bool Reservations::keeps_out(const Waiter& pinner, std::string_view key, Access access) const {
  return std::ranges::any_of(reservations_, [&](const Reservation& other) {
    return other.waiter.began_ms < pinner.began_ms && other.waiter.name != pinner.name &&
           other.within.contains(key) &&
           contains_key(access == Access::kWrite ? other.wanted.all : other.wanted.written, key);
  });
}

std::optional<std::string> Reservations::first_to_be_pinned(const Waiter& keeper,
                                                            const KeyRange& keys) const {
  std::optional<std::string> first;
  for (const Reservation& other : reservations_) {
    if (other.waiter.kind != Waiter::Kind::kPin || other.waiter.began_ms >= keeper.began_ms)
      continue;
    const KeyRanges both =
        intersection_of(intersection_of({keys}, {other.within}), other.wanted.all);
    if (!both.empty() && (!first || both.front().low < *first)) first = both.front().low;
  }
  return first;
}

bool Reservations::turn(const group::Intents& intents, Instant now) {
  if (now >= next_sample_) {
    old_arrivals_ = std::exchange(sampled_arrivals_, intents.arrivals());
    next_sample_ = now + kOldPinAge;
  }
  const size_t dropped = std::erase_if(reservations_, [&](const Reservation& one) {
    return !one.is_renewed && now >= one.kept_until;
  });
  for (Reservation& reservation : reservations_) reservation.is_renewed = false;
  return dropped > 0;
}

Reservations::Reservation* Reservations::find(uint64_t name) {
  const auto found = std::ranges::find(reservations_, name,
                                       [](const Reservation& one) { return one.waiter.name; });
  return found != reservations_.end() ? &*found : nullptr;
}

}  // namespace roamtree::home
