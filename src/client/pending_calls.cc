#include "client/pending_calls.h"

#include <algorithm>
#include <utility>

namespace roamtree::client {

PendingCall& PendingCalls::add(std::unique_ptr<Call> call) {
  if (++size_ * 2 > slots_.size()) double_slots();
  while (slot_of(next_serial_) != nullptr) next_serial_++;
  PendingCall& pending = *(slot_of(next_serial_) = std::make_unique<PendingCall>());
  pending.call = std::move(call);
  pending.serial = next_serial_++;
  return pending;
}

void PendingCalls::double_slots() {
  for (auto& pending : std::exchange(slots_, decltype(slots_)(2 * slots_.size()))) {
    if (pending != nullptr) slot_of(pending->serial).swap(pending);
  }
}

std::unique_ptr<Call> PendingCalls::remove(PendingCall& pending) {
  set_timer(pending, kNever);
  std::unique_ptr<Call> call = std::move(pending.call);
  slot_of(pending.serial).reset();
  size_--;
  return call;
}

std::vector<uint64_t> PendingCalls::serials() const {
  std::vector<uint64_t> serials;
  serials.reserve(size_);
  for (const auto& pending : slots_) {
    if (pending != nullptr) serials.push_back(pending->serial);
  }
  std::ranges::sort(serials);
  return serials;
}

void PendingCalls::set_timer(PendingCall& pending, Instant at) {
  if (pending.timer < horizon_) timers_.erase({pending.timer, pending.serial});
  pending.timer = at;
  if (at < horizon_) timers_.insert({at, pending.serial});
}

PendingCall* PendingCalls::due(Instant now) {
  if (now >= horizon_) {
    horizon_ = now + lookahead_;
    if (size_ == 0 && slots_.size() > kFewestSlots) slots_ = decltype(slots_)(kFewestSlots);
    for (const auto& pending : slots_) {
      if (pending && pending->timer < horizon_) timers_.insert({pending->timer, pending->serial});
    }
  }
  if (timers_.empty() || timers_.begin()->first > now) return nullptr;
  return find(timers_.begin()->second);
}

Instant PendingCalls::next_due() const {
  if (size_ == 0) return kNever;
  return timers_.empty() ? horizon_ : timers_.begin()->first;
}

}  // namespace roamtree::client
