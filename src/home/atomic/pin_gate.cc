#include "home/atomic/pin_gate.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {
namespace {

using group::Access;

// Longer than a commit takes.
constexpr Duration kContentionMemory = 100ms;

bool is_earlier(const pb::Attempt& a, const pb::Attempt& b) {
  return std::pair(a.began_ms(), a.id()) < std::pair(b.began_ms(), b.id());
}

}  // namespace

PinGate::Passage PinGate::admit(const pb::Continuation& write, const pb::Attempt* holder,
                                Instant now) {
  if (!is_in_use()) return Passage::kGo;
  const pb::Write::Kind kind = write.write().kind();
  // A range is cleared only as far as its first pin, so only its own key can hold it up.
  if (kind <= pb::Write::DELETE || kind == pb::Write::TAKE || kind == pb::Write::DELETE_RANGE) {
    return admit_step({.kind = walk::StepKind::kPut, .key = write.key()}, false, holder, now);
  }
  const group::Group& group = leadership_.group();
  const auto logged = group::LoggedWrite::of(write.key(), write.write());
  Passage passage = group.intents().blocks(logged) ? Passage::kWait : Passage::kGo;
  if (kind == pb::Write::CLAIM && group.intents().has_pins() &&
      group.plan_visit(logged, leadership_.time_ms()).verdict == group::Verdict::kHeldUp) {
    passage = holder != nullptr ? Passage::kGiveWay : Passage::kWait;
  }
  for (walk::StepReader steps(walk::steps_of(write)); const auto step = steps.next();) {
    if (group.owned_branches().find_served(step->key) == nullptr) continue;
    passage = std::max(passage, admit_step(*step, kind == pb::Write::PREPARE, holder, now));
  }
  return passage;
}

PinGate::Passage PinGate::admit_step(const walk::StepView& step, bool makes_pin,
                                     const pb::Attempt* holder, Instant now) {
  const group::Intents& intents = leadership_.group().intents();
  Passage passage = Passage::kGo;
  bool writes = step.writes();
  if (intents.blocks(step.key, Access::kWrite)) {
    writes = writes || has_expired_row(step.key);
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
    Contended& contended = contended_[std::string(step.key)];
    contended.forget_at = now + kContentionMemory;
    if (writes) contended.is_wanted_until_turn = turns_ + 2;
    return passage;
  }

  const auto found = contended_.find(step.key);
  if (found == contended_.end()) return passage;
  const Contended& contended = found->second;
  if (!leadership_.has_applied(contended.pinned_at)) return Passage::kWait;
  if (writes || !makes_pin || turns_ >= contended.is_wanted_until_turn) return passage;
  RT_REACHED("atomic: a waiting writer kept out a shared pin");
  return holder != nullptr ? Passage::kGiveWay : Passage::kWait;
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

void PinGate::turn(Instant now) {
  turns_++;
  if (contended_.empty() || now < next_sweep_) return;
  next_sweep_ = now + kContentionMemory / 2;
  absl::erase_if(contended_, [&](const auto& entry) { return entry.second.forget_at <= now; });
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
