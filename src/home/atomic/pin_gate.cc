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
// A write that pins nothing takes no turn from anybody, so it goes before attempts of about its
// age.
constexpr uint64_t kHeadStartOfWritesMs = 2 * kMostHeadStartMs;

bool is_earlier(const pb::Attempt& a, const pb::Attempt& b) {
  return std::pair(a.began_ms(), a.id()) < std::pair(b.began_ms(), b.id());
}

}  // namespace

uint64_t PinGate::began_ms(const pb::Continuation& write) const {
  const uint64_t now_ms = std::max(leadership_.present_ms(), kMostHeadStartMs);
  const uint64_t date_ms =
      std::clamp(group::request_date_ms(group::LoggedWrite::of(write.key(), write.write())),
                 now_ms - kMostHeadStartMs, now_ms + kMostHeadStartMs);
  return date_ms - std::min<uint64_t>(date_ms, write.age_ms());
}

Reservations::Waiter PinGate::identify(const pb::Continuation& write, uint64_t began_ms) const {
  if (began_ms == 0) began_ms = this->began_ms(write);
  return {write.write().nonce() != 0 ? write.write().nonce() : request_of(write),
          began_ms - std::min(began_ms, kHeadStartOfWritesMs)};
}

Reservations::Waiter PinGate::identify(const pb::Continuation& write, const pb::Prepare& prepare) {
  const pb::Attempt& attempt = prepare.attempt();
  // No attempt gets ahead by sharing a PREPARE with an earlier one.
  uint64_t began_ms = attempt.began_ms();
  for (const auto& further : prepare.further()) {
    began_ms = std::max(began_ms, further.attempt().began_ms());
  }
  return {
      .name = group::hash_with_seed(write.write().value(), group::hash_of(attempt.deciding_key())),
      .began_ms = began_ms,
      .kind = Reservations::Waiter::Kind::kPin,
      .may_return = prepare.waiting() == pb::Prepare::FOR_LATER_ATTEMPTS};
}

void PinGate::Obstacles::add(std::string_view key, Passage its_passage) {
  if (its_passage == Passage::kGo) return;
  if (passage == Passage::kGo || key < first_key) first_key = key;
  passage = std::max(passage, its_passage);
}

PinGate::Passage PinGate::admit(pb::Continuation& write, const Reservations::Waiter& waiter,
                                const Asker& asker, Instant now) {
  if (!is_in_use()) return Passage::kGo;
  busy_steps_.clear();
  Obstacles obstacles;
  const pb::Write::Kind kind = write.write().kind();
  // A range is cleared only as far as its first pin, so only its own key can hold it up.
  if (kind <= pb::Write::DELETE || kind == pb::Write::TAKE || kind == pb::Write::DELETE_RANGE) {
    const walk::StepView put{.kind = walk::StepKind::kPut, .key = write.key()};
    obstacles.add(write.key(), pass_step(put, waiter, asker, now));
  }
  if (kind == pb::Write::LOAD) pass_load(write, obstacles);
  if (kind == pb::Write::CLAIM) pass_claim(write, asker, obstacles);
  for (walk::StepReader steps(walk::steps_of(write)); const auto step = steps.next();) {
    const Passage passage = pass_step(*step, waiter, asker, now);
    if (passage != Passage::kGo) busy_steps_.push_back(steps.index());
    obstacles.add(step->key, passage);
  }
  if (obstacles.passage != Passage::kWait) {
    write.clear_contended_key();
    reservations_.renew(waiter.name);
    return obstacles.passage;
  }
  reservations_.reserve(
      waiter, obstacles.first_key, [&] { return keys_of(write); }, leadership_.group().intents(),
      now);
  const auto is_reserved_too = [&](std::string_view key) { return key < obstacles.first_key; };
  if (asker.holder != nullptr || kind == pb::Write::CLAIM ||
      walk::any_key_of(write, is_reserved_too)) {
    note_awaited(obstacles.first_key);
  }
  write.set_contended_key(std::move(obstacles.first_key));
  return Passage::kWait;
}

void PinGate::note_awaited(std::string_view key) {
  leadership_.group().intents().visit_pins(key, successor_of(key), Access::kWrite,
                                           [&](const pb::Pin& pin, uint64_t /*arrival*/) {
                                             if (pin.attempt().is_revocable() && !is_ending(pin))
                                               awaited_.try_emplace(pin.intent(), pin);
                                           });
}

void PinGate::note_contended(std::string_view key, Instant now) {
  auto found = contended_.find(key);
  if (found == contended_.end()) found = contended_.emplace(key, Contended()).first;
  found->second.forget_at = now + kContentionMemory;
}

std::optional<std::string> PinGate::keep(const pb::Attempt& joint, const KeyRange& keys,
                                         Instant now) {
  const Reservations::Waiter waiter{joint.id(), joint.began_ms(), Reservations::Waiter::Kind::kKeep,
                                    /*may_return=*/false};
  const group::Intents& intents = leadership_.group().intents();
  Obstacles obstacles;
  if (const auto key = intents.first_pinned(keys)) obstacles.add(*key, Passage::kWait);
  if (const auto key = reservations_.first_to_be_pinned(waiter, keys)) {
    obstacles.add(*key, Passage::kWait);
  }
  for (auto key = contended_.lower_bound(keys.low);
       key != contended_.end() && keys.contains(key->first); ++key) {
    if (!leadership_.has_applied(key->second.pinned_at)) obstacles.add(key->first, Passage::kWait);
  }
  reservations_.release(waiter.name);
  if (obstacles.passage == Passage::kGo) {
    kept_.emplace(joint.id(), keys);
    return std::nullopt;
  }
  RT_REACHED("atomic: a joint attempt waited for a key of its own group");
  const auto wanted = [&] { return Reservations::Keys{{keys}, {keys}}; };
  reservations_.reserve(waiter, obstacles.first_key, wanted, intents, now);
  note_contended(obstacles.first_key, now);
  note_awaited(obstacles.first_key);
  return obstacles.first_key;
}

void PinGate::let_go(const pb::Attempt& joint) { has_let_go_ |= kept_.erase(joint.id()) > 0; }

bool PinGate::is_kept(std::string_view key) const {
  return std::ranges::any_of(kept_, [&](const auto& kept) { return kept.second.contains(key); });
}

bool PinGate::is_ending(const pb::Pin& pin) const {
  return std::ranges::any_of(ending_, [&](const auto& one) {
    return one.second == pin.intent() && !leadership_.has_applied(one.first);
  });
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
    if (step->writes() || has_expired_row(step->key)) walk::append_key(step->key, writing);
  }
  return {std::move(all), walk::keys_of_steps(writing)};
}

// Any pin among its spans may be the next to hold the claim up.
void PinGate::pass_claim(const pb::Continuation& claim, const Asker& asker,
                         Obstacles& obstacles) const {
  const group::Group& group = leadership_.group();
  const auto logged = group::LoggedWrite::of(claim.key(), claim.write());
  if (!group.intents().has_pins() ||
      group.plan_visit(logged, leadership_.time_ms()).verdict != group::Verdict::kHeldUp) {
    return;
  }
  for (const KeyRange& range : keys_of(claim).all) {
    group.intents().visit_pins(range.low, range.high, Access::kWrite,
                               [&](const pb::Pin& pin, uint64_t /*arrival*/) {
                                 obstacles.add(pin.key(), pass_pin(pin, asker));
                               });
  }
}

void PinGate::pass_load(const pb::Continuation& load, Obstacles& obstacles) const {
  for (tree::RowReader rows(load.write().value()); const auto row = rows.next();) {
    if (leadership_.group().intents().blocks(row->key, Access::kWrite)) {
      return obstacles.add(row->key, Passage::kWait);
    }
  }
}

PinGate::Passage PinGate::pass_pin(const pb::Pin& pin, const Asker& asker) {
  if (asker.holder != nullptr && !asker.makes_pins && pin.attempt().id() == asker.holder->id()) {
    return Passage::kGo;
  }
  const bool yields = asker.waiting == pb::Prepare::FOR_LATER_ATTEMPTS && asker.holder != nullptr &&
                      !is_earlier(*asker.holder, pin.attempt());
  return yields ? Passage::kGiveWay : Passage::kWait;
}

PinGate::Passage PinGate::pass_step(const walk::StepView& step, const Reservations::Waiter& waiter,
                                    const Asker& asker, Instant now) {
  const group::Intents& intents = leadership_.group().intents();
  const bool is_pinned = intents.blocks(step.key, Access::kWrite);
  const auto contended = contended_.find(step.key);
  const bool will_be_pinned =
      contended != contended_.end() && !leadership_.has_applied(contended->second.pinned_at);
  const bool is_kept_out =
      asker.makes_pins &&
      (is_kept(step.key) ||
       reservations_.keeps_out(waiter, step.key, step.writes() ? Access::kWrite : Access::kRead));
  if ((!is_pinned && !will_be_pinned && !is_kept_out) ||
      leadership_.group().owned_branches().find_served(step.key) == nullptr) {
    return Passage::kGo;
  }

  Passage passage = will_be_pinned ? Passage::kWait : Passage::kGo;
  if (is_pinned) {
    const bool writes = step.writes() || has_expired_row(step.key);
    intents.visit_pins(step.key, successor_of(step.key), writes ? Access::kWrite : Access::kRead,
                       [&](const pb::Pin& pin, uint64_t /*arrival*/) {
                         if (asker.makes_pins && is_ending(pin)) return;
                         RT_REACHED("atomic: a write met a pin");
                         passage = std::max(passage, pass_pin(pin, asker));
                       });
  }
  if (passage == Passage::kGo &&
      RT_REACHED_IF("atomic: a reservation kept out a pin", is_kept_out)) {
    const bool yields = asker.waiting == pb::Prepare::FOR_LATER_ATTEMPTS && asker.holder != nullptr;
    passage = yields ? Passage::kGiveWay : Passage::kWait;
  }
  if (passage == Passage::kGo) return passage;
  note_contended(step.key, now);
  return asker.waiting == pb::Prepare::NEVER ? Passage::kGiveWay : passage;
}

// A step that finds an expired row erases it, and so is a write.
bool PinGate::has_expired_row(std::string_view key) const {
  const group::OwnedBranch& owned = *leadership_.group().owned_branches().find(Position{key});
  if (!owned.branch.summary.has_expired_rows(leadership_.time_ms())) return false;
  const tree::Node* leaf = tree::descend(leadership_.nodes(), owned.branch, Position{key});
  const std::optional<tree::Row> row = leaf != nullptr ? leaf->find(key) : std::nullopt;
  return row && tree::has_expired(row->expiry, leadership_.time_ms());
}

void PinGate::note_prepare(const pb::Continuation& write, bool fetches, replica::LogIndex index,
                           Instant now) {
  if (contended_.empty() && !fetches) return;
  for (walk::StepReader steps(walk::steps_of(write)); const auto step = steps.next();) {
    if (fetches) note_contended(step->key, now);
    const auto found = contended_.find(step->key);
    if (found != contended_.end() && step->writes()) found->second.pinned_at = index;
  }
}

void PinGate::note_resolution(const pb::Resolution& resolution, replica::LogIndex index) {
  ending_.emplace_back(index, resolution.intent());
  for (const auto& further : resolution.further()) ending_.emplace_back(index, further.intent());
}

bool PinGate::turn(Instant now) {
  if (!contended_.empty() && now >= next_sweep_) {
    next_sweep_ = now + kContentionMemory / 2;
    absl::erase_if(contended_, [&](const auto& entry) {
      return entry.second.forget_at <= now && leadership_.has_applied(entry.second.pinned_at);
    });
  }
  while (!ending_.empty() && leadership_.has_applied(ending_.front().first)) ending_.pop_front();
  const bool has_dropped = reservations_.turn(leadership_.group().intents(), now);
  return std::exchange(has_let_go_, false) || has_dropped;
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
