#include "client/pending_calls.h"

#include <algorithm>
#include <utility>

#include "balance/latencies.h"
#include "base/prefetch.h"

namespace roamtree::client {
namespace {

// The period is short against the one-second interval under which a server files a report. A report
// is under a hundred bytes.
constexpr Duration kReportPeriod = 100ms;
// A report goes only to a server that has been heard from within this time. The reports that matter
// most are made while some server is dead, and must not go to that one.
constexpr Duration kLongestSilence = 1s;
// More calls than a busy client ends in a turn. They take a third of a megabyte.
constexpr size_t kMostSpares = 1024;

}  // namespace

void CallReport::note(Kind kind, Outcome outcome, Duration took) {
  if (kind == Kind::kOther) return;
  has_news_ = true;
  if (kind == Kind::kLookup) balance::note(*calls_.mutable_lookups(), took);
  if (kind == Kind::kScan) balance::note(*calls_.mutable_scans(), took);
  if (kind == Kind::kWrite) balance::note(*calls_.mutable_writes(), took);
  if (outcome == Outcome::kRefused) calls_.set_refused(calls_.refused() + 1);
  if (outcome == Outcome::kUnknown) calls_.set_unknown(calls_.unknown() + 1);
}

void CallReport::send_if_due(net::Transport& transport, Instant now) {
  if (!has_news_ || now < due_) return;
  pb::Packet* packet = transport.any_outgoing(now - kLongestSilence);
  if (packet == nullptr) return;
  *packet->mutable_calls() = std::exchange(calls_, {});
  has_news_ = false;
  due_ = now + kReportPeriod;
}

PendingCall& PendingCalls::add(std::unique_ptr<Call> call) {
  if (++size_ * 2 > slots_.size()) double_slots();
  while (slot_of(next_serial_) != nullptr) next_serial_++;
  PendingCall& pending = *(slot_of(next_serial_) = take_spare());
  pending.call = std::move(call);
  pending.serial = next_serial_++;
  return pending;
}

std::unique_ptr<PendingCall> PendingCalls::take_spare() {
  if (spares_.empty()) return std::make_unique<PendingCall>();
  std::unique_ptr<PendingCall> spare = std::move(spares_.back());
  spares_.pop_back();
  // Calls begin in batches, by when the spares may have left the processor's cache.
  if (!spares_.empty()) prefetch<sizeof(PendingCall)>(spares_.back().get());
  return spare;
}

void PendingCalls::double_slots() {
  for (auto& pending : std::exchange(slots_, decltype(slots_)(2 * slots_.size()))) {
    if (pending != nullptr) slot_of(pending->serial).swap(pending);
  }
}

std::unique_ptr<Call> PendingCalls::remove(PendingCall& pending) {
  set_timer(pending, kNever);
  std::unique_ptr<Call> call = std::move(pending.call);
  std::unique_ptr<PendingCall> ended = std::move(slot_of(pending.serial));
  if (spares_.size() < kMostSpares) {
    std::destroy_at(ended.get());
    new (ended.get()) PendingCall;
    spares_.push_back(std::move(ended));
  }
  size_--;
  return call;
}

bool PendingCalls::is_foreign(uint64_t on_wire) {
  constexpr uint64_t kMask = PendingCall::kSerialMask;
  const uint64_t serial = on_wire >> PendingCall::kAttemptBits & kMask;
  const PendingCall* pending = slot_of(serial).get();
  const bool is_yet_to_come = ((serial - next_serial_) & kMask) < kMask / 2;
  return is_yet_to_come || (pending != nullptr && (pending->serial & kMask) == serial);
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
