#include "home/atomic/pin_gate.h"

#include <algorithm>

#include "base/probes.h"
#include "group/fingerprint.h"
#include "home/logged_writes.h"
#include "tree/rows.h"
#include "walk/operation.h"

namespace roamtree::home {
namespace {

using group::Access;

// Longer than a commit takes.
constexpr Duration kContentionMemory = 100ms;
// A caller's ID may have been made long before its write, or by a wrong clock. It puts the write no
// further than this ahead of others, or behind them.
constexpr uint64_t kMostHeadStartMs = 250;

bool is_earlier(const pb::Attempt& a, const pb::Attempt& b) {
  return std::pair(a.began_ms(), a.id()) < std::pair(b.began_ms(), b.id());
}

}  // namespace

Reservations::Waiter PinGate::identify(const pb::Continuation& write,
                                       const pb::Attempt* attempt) const {
  if (attempt != nullptr && write.write().kind() == pb::Write::PREPARE) {
    return {group::hash_with_seed(write.write().value(), group::hash_of(attempt->deciding_key())),
            attempt->began_ms()};
  }
  const uint64_t name = write.write().nonce() != 0 ? write.write().nonce() : request_of(write);
  if (attempt != nullptr) return {name, attempt->began_ms()};
  const uint64_t now_ms = std::max(leadership_.present_ms(), kMostHeadStartMs);
  const uint64_t date_ms =
      std::clamp(group::request_date_ms(group::LoggedWrite::of(write.key(), write.write())),
                 now_ms - kMostHeadStartMs, now_ms + kMostHeadStartMs);
  return {name, date_ms - std::min<uint64_t>(date_ms, write.age_ms())};
}

PinGate::Passage PinGate::admit(const pb::Continuation& write, const Reservations::Waiter& waiter,
                                const pb::Attempt* holder, Instant now, bool makes_pins) {
  if (!is_in_use()) return Passage::kGo;
  Passage passage = pass_pins(write, makes_pins, holder, now);
  if (makes_pins && passage == Passage::kGo &&
      RT_REACHED_IF("atomic: a reservation kept out a pin", is_kept_out(write, waiter))) {
    passage = holder != nullptr ? Passage::kGiveWay : Passage::kWait;
  }
  if (passage == Passage::kWait) {
    reservations_.reserve(
        waiter, [&] { return keys_of(write); }, leadership_.group().intents(), now);
  } else {
    reservations_.renew(waiter.name);
  }
  return passage;
}

bool PinGate::is_kept_out(const pb::Continuation& prepare,
                          const Reservations::Waiter& waiter) const {
  if (reservations_.empty()) return false;
  for (walk::StepReader steps(walk::steps_of(prepare)); const auto step = steps.next();) {
    const Access access = step->writes() ? Access::kWrite : Access::kRead;
    if (reservations_.keeps_out(waiter, step->key, access)) return true;
  }
  return false;
}

Reservations::Keys PinGate::keys_of(const pb::Continuation& write) const {
  const pb::Write::Kind kind = write.write().kind();
  const std::string& value = write.write().value();
  KeyRanges all;
  if (kind == pb::Write::LOAD) {
    for (tree::RowReader rows(value); const auto row = rows.next();) {
      append(all, {std::string(row->key), successor_of(row->key)});
    }
  } else {
    all = walk::keys_touched(kind, write.key(), value);
  }
  if (kind != pb::Write::ATOMIC && kind != pb::Write::PREPARE) return {all, all};
  std::string writing;
  for (walk::StepReader steps(value); const auto step = steps.next();) {
    if (leadership_.group().owned_branches().find_served(step->key) == nullptr) continue;
    if (step->writes() || has_expired_row(step->key))
      walk::append_step({.key = step->key}, writing);
  }
  return {std::move(all), walk::keys_of_steps(writing)};
}

// Any pin among its spans may be the next to hold the claim up.
PinGate::Passage PinGate::pass_claim(const pb::Continuation& claim,
                                     const pb::Attempt* holder) const {
  const group::Group& group = leadership_.group();
  const auto logged = group::LoggedWrite::of(claim.key(), claim.write());
  if (!group.intents().has_pins() ||
      group.plan_visit(logged, leadership_.time_ms()).verdict != group::Verdict::kHeldUp) {
    return Passage::kGo;
  }
  Passage passage = Passage::kWait;
  if (holder == nullptr) return passage;
  for (const KeyRange& range : keys_of(claim).all) {
    group.intents().visit_pins(range.low, range.high, Access::kWrite,
                               [&](const pb::Pin& pin, uint64_t /*arrival*/) {
                                 if (is_earlier(pin.attempt(), *holder))
                                   passage = Passage::kGiveWay;
                               });
  }
  return passage;
}

PinGate::Passage PinGate::pass_pins(const pb::Continuation& write, bool makes_pins,
                                    const pb::Attempt* holder, Instant now) {
  const pb::Write::Kind kind = write.write().kind();
  // A range is cleared only as far as its first pin, so only its own key can hold it up.
  if (kind <= pb::Write::DELETE || kind == pb::Write::TAKE || kind == pb::Write::DELETE_RANGE) {
    return admit_step({.kind = walk::StepKind::kPut, .key = write.key()}, false, holder, now);
  }
  const group::Group& group = leadership_.group();
  const auto logged = group::LoggedWrite::of(write.key(), write.write());
  Passage passage = group.intents().blocks(logged) ? Passage::kWait : Passage::kGo;
  if (kind == pb::Write::CLAIM) passage = pass_claim(write, holder);
  for (walk::StepReader steps(walk::steps_of(write)); const auto step = steps.next();) {
    if (group.owned_branches().find_served(step->key) == nullptr) continue;
    passage = std::max(passage, admit_step(*step, makes_pins, holder, now));
  }
  return passage;
}

PinGate::Passage PinGate::admit_step(const walk::StepView& step, bool makes_pin,
                                     const pb::Attempt* holder, Instant now) {
  const group::Intents& intents = leadership_.group().intents();
  Passage passage = Passage::kGo;
  if (intents.blocks(step.key, Access::kWrite)) {
    const bool writes = step.writes() || has_expired_row(step.key);
    intents.visit_pins(step.key, successor_of(step.key), writes ? Access::kWrite : Access::kRead,
                       [&](const pb::Pin& pin, uint64_t /*arrival*/) {
                         const pb::Attempt& other = pin.attempt();
                         if (holder != nullptr && !makes_pin && other.id() == holder->id()) return;
                         const bool yields = holder != nullptr && !is_earlier(*holder, other);
                         passage = std::max(passage, yields ? Passage::kGiveWay : Passage::kWait);
                       });
  }
  if (passage != Passage::kGo) {
    RT_REACHED("atomic: a write met a pin");
    contended_[std::string(step.key)].forget_at = now + kContentionMemory;
    return passage;
  }

  const auto found = contended_.find(step.key);
  if (found == contended_.end()) return passage;
  return leadership_.has_applied(found->second.pinned_at) ? passage : Passage::kWait;
}

// A step that finds an expired row erases it, and so is a write.
bool PinGate::has_expired_row(std::string_view key) const {
  const group::OwnedBranch& owned = *leadership_.group().owned_branches().find(Position{key});
  if (!owned.branch.summary.has_expired_rows(leadership_.time_ms())) return false;
  const tree::Node* leaf = tree::descend(leadership_.nodes(), owned.branch, Position{key});
  const std::optional<tree::Row> row = leaf != nullptr ? leaf->find(key) : std::nullopt;
  return row && tree::has_expired(row->expiry, leadership_.time_ms());
}

void PinGate::note_logged(const pb::Continuation& prepare, replica::LogIndex index) {
  if (contended_.empty()) return;
  for (walk::StepReader steps(walk::steps_of(prepare)); const auto step = steps.next();) {
    const auto found = contended_.find(step->key);
    if (found != contended_.end() && step->writes()) found->second.pinned_at = index;
  }
}

bool PinGate::turn(Instant now) {
  if (!contended_.empty() && now >= next_sweep_) {
    next_sweep_ = now + kContentionMemory / 2;
    absl::erase_if(contended_, [&](const auto& entry) { return entry.second.forget_at <= now; });
  }
  return reservations_.turn(leadership_.group().intents(), now);
}

bool awaits_intents(pb::Continuation& read, std::string_view low, std::string_view high,
                    const group::Intents& intents) {
  const uint64_t last_arrival = read.has_pins_seen() ? read.pins_seen() : intents.arrivals();
  if (planted(Bug::kReadPastIntents) || !intents.blocks(low, high, Access::kRead, last_arrival)) {
    return false;
  }
  RT_REACHED("atomic: a read waited for an intent");
  read.set_pins_seen(last_arrival);
  return true;
}

}  // namespace roamtree::home
