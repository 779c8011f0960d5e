#include "home/atomic/reservations.h"

#include <algorithm>
#include <utility>

namespace roamtree::home {
namespace {

using group::Access;

// Each new pin is compared with them all.
constexpr size_t kMostReservations = 32;
// Longer than a pin lasts while its deciding group is well, even between continents.
constexpr Duration kOldPinAge = 500ms;
// A write that has waited this long may soon be refused, and its caller will then pause and try
// again. Its reservation lasts through that.
constexpr Duration kLongWait = 40ms;
constexpr Duration kTimeToReturn = 250ms;

}  // namespace

void Reservations::reserve(const Waiter& waiter, absl::FunctionRef<Keys()> keys,
                           const group::Intents& intents, Instant now) {
  if (Reservation* own = find(waiter.name)) {
    // Writes that are alike may share a name. The earliest that still waits counts.
    if (!own->is_renewed || waiter.began_ms < own->waiter.began_ms) own->waiter = waiter;
    own->is_renewed = true;
    if (now - own->made_at >= kLongWait) own->kept_until = now + kTimeToReturn;
    if (meets_old_pin(own->keys, intents)) release(waiter.name);
    return;
  }
  const bool is_full = reservations_.size() == kMostReservations;
  const auto latest = std::ranges::max_element(
      reservations_, {}, [](const Reservation& other) { return other.waiter.began_ms; });
  if (is_full && latest->waiter.began_ms <= waiter.began_ms) return;
  Reservation made{waiter, keys(), now};
  if (meets_old_pin(made.keys, intents)) return;
  if (is_full) reservations_.erase(latest);
  reservations_.push_back(std::move(made));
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
           contains_key(access == Access::kWrite ? other.keys.all : other.keys.written, key);
  });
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

bool Reservations::meets_old_pin(const Keys& keys, const group::Intents& intents) const {
  const auto is_blocked = [&](const KeyRanges& ranges, Access access) {
    return std::ranges::any_of(ranges, [&](const KeyRange& range) {
      return intents.blocks(range.low, range.high, access, old_arrivals_);
    });
  };
  return is_blocked(keys.all, Access::kRead) || is_blocked(keys.written, Access::kWrite);
}

}  // namespace roamtree::home
