#include "client/pending_calls.h"

#include <algorithm>
#include <utility>

#include "balance/latencies.h"
#include "base/prefetch.h"
#include "client/sections.h"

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
// A slot is asked for this many calls before it is filled.
constexpr uint64_t kSlotsPrefetched = 4;
// The ring is halved once it has so many places for each call.
constexpr size_t kSparseness = 16;

}  // namespace

void CallReport::note(Kind kind, Outcome outcome, Duration took) {
  if (kind == Kind::kOther) return;
  note_results(kind, took, 1);
  if (outcome == Outcome::kRefused) calls_.set_refused(calls_.refused() + 1);
  if (outcome == Outcome::kUnknown) calls_.set_unknown(calls_.unknown() + 1);
}

void CallReport::note_results(Kind kind, Duration took, uint32_t count) {
  if (count == 0) return;
  took = std::max(took, Duration{});
  has_news_ = true;
  if (kind == Kind::kLookup) balance::note(*calls_.mutable_lookups(), took, count);
  if (kind == Kind::kScan) balance::note(*calls_.mutable_scans(), took, count);
  if (kind == Kind::kWrite) balance::note(*calls_.mutable_writes(), took, count);
}

void CallReport::send_if_due(net::Transport& transport, Instant now) {
  if (!has_news_ || now < due_) return;
  pb::Packet* packet = transport.any_outgoing(now - kLongestSilence);
  if (packet == nullptr) return;
  *packet->mutable_calls() = std::exchange(calls_, {});
  has_news_ = false;
  due_ = now + kReportPeriod;
}

uint64_t PendingCalls::take_serial() {
  if (++size_ * 2 > slots_.size()) resize(2 * slots_.size());
  const size_t mask = slots_.size() - 1;
  while (is_taken_[next_serial_ & mask] != 0) next_serial_++;
  is_taken_[next_serial_ & mask] = true;
  return next_serial_++;
}

PendingCall& PendingCalls::add(std::unique_ptr<Call> call) {
  return add_object(take_serial(), std::move(call));
}

PendingCall& PendingCalls::add_object(uint64_t serial, std::unique_ptr<Call> call) {
  PendingCall& pending = *(slot_of(serial) = take_spare());
  pending.call = std::move(call);
  pending.serial = serial;
  objects_++;
  return pending;
}

FlatSlot& PendingCalls::add_flat(GivingUp::Label label) {
  const uint64_t serial = take_serial();
  const uint64_t unnamed = (serial & PendingCall::kSerialMask) << PendingCall::kAttemptBits;
  prefetch_flat(unnamed + (kSlotsPrefetched << PendingCall::kAttemptBits));
  FlatSlot& slot = flat_slot_of(unnamed);
  slot.on_wire = unnamed;
  slot.makes_request_id = false;
  slot.has_label = label != GivingUp::Label{};
  if (slot.has_label) note_of(slot).label = label;
  return slot;
}

FlatSlot* PendingCalls::find_held(uint64_t serial) {
  FlatSlot* slot = find_open(serial);
  return slot != nullptr && slot->section != nullptr && slot->section->is_holding ? slot : nullptr;
}

PendingCall& PendingCalls::inflate(FlatSlot& slot, std::unique_ptr<Call> call) {
  PendingCall& pending = add_object(serial_of(slot.on_wire), std::move(call));
  pending.timeout = slot.timeout;
  if (slot.has_label) pending.label = note_of(slot).label;
  slot = {};
  return pending;
}

void PendingCalls::for_each_flat(absl::FunctionRef<void(FlatSlot&, GivingUp::Label)> use) {
  if (size_ == objects_) return;
  for (FlatSlot& slot : flat_slots_) {
    if (slot.is_open()) use(slot, slot.has_label ? note_of(slot).label : GivingUp::Label{});
  }
}

std::unique_ptr<PendingCall> PendingCalls::take_spare() {
  if (spares_.empty()) return std::make_unique<PendingCall>();
  std::unique_ptr<PendingCall> spare = std::move(spares_.back());
  spares_.pop_back();
  // Calls begin in batches, by when the spares may have left the processor's cache.
  if (!spares_.empty()) prefetch<sizeof(PendingCall)>(spares_.back().get());
  return spare;
}

// A ring that is much larger than it need be is seldom in the processor's cache.
bool PendingCalls::can_halve() const {
  const size_t half = slots_.size() / 2;
  if (half < kFewestSlots || size_ * kSparseness > slots_.size()) return false;
  for (size_t at = 0; at < half; at++) {
    if (is_taken_[at] != 0 && is_taken_[at + half] != 0) return false;
  }
  return true;
}

void PendingCalls::resize(size_t places) {
  auto objects = std::exchange(slots_, decltype(slots_)(places));
  auto flat_slots = std::exchange(flat_slots_, decltype(flat_slots_)(places));
  auto notes = std::exchange(flat_notes_, {});
  is_taken_ = decltype(is_taken_)(places);
  for (size_t old = 0; old < objects.size(); old++) {
    FlatSlot& slot = flat_slots[old];
    if (objects[old] == nullptr && !slot.is_open()) continue;
    const size_t at =
        (slot.is_open() ? serial_of(slot.on_wire) : objects[old]->serial) & (places - 1);
    is_taken_[at] = true;
    slots_[at] = std::move(objects[old]);
    if (slot.has_label || slot.is_polled || slot.has_waited) {
      note_of(flat_slots_[at]) = std::move(notes[old]);
    }
    flat_slots_[at] = std::move(slot);
  }
}

std::unique_ptr<Call> PendingCalls::remove(PendingCall& pending) {
  set_timer(pending, kNever);
  std::unique_ptr<Call> call = std::move(pending.call);
  is_taken_[pending.serial & (slots_.size() - 1)] = false;
  objects_--;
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
  const FlatSlot& slot = flat_slot_of(on_wire);
  if (slot.is_open() && (serial_of(slot.on_wire) & kMask) == serial) {
    // It may be the name of an attempt that has been refused.
    return (slot.on_wire ^ on_wire) > PendingCall::kAttemptMask || !slot.has_waited;
  }
  return is_yet_to_come || (pending != nullptr && (pending->serial & kMask) == serial);
}

std::vector<uint64_t> PendingCalls::serials() const {
  std::vector<uint64_t> serials;
  serials.reserve(objects_);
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
    while (can_halve()) resize(size_ == 0 ? kFewestSlots : slots_.size() / 2);
    if (objects_ == 0) return nullptr;
    for (const auto& pending : slots_) {
      if (pending && pending->timer < horizon_) timers_.insert({pending->timer, pending->serial});
    }
  }
  if (timers_.empty() || timers_.begin()->first > now) return nullptr;
  return find(timers_.begin()->second);
}

Instant PendingCalls::next_due() const {
  if (objects_ == 0) return kNever;
  return timers_.empty() ? horizon_ : timers_.begin()->first;
}

}  // namespace roamtree::client
