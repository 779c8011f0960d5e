#include "home/atomic/atomic_writes.h"

#include <algorithm>

#include "base/probes.h"
#include "base/serialize.h"
#include "group/fingerprint.h"

namespace roamtree::home {
namespace {

// Between two rounds of asking attempts to give up their pins.
constexpr Duration kRevocationInterval = 5ms;

std::string decision_only_to_fail() {
  pb::Decision decision;
  decision.set_is_only_to_fail(true);
  return serialize(decision);
}

}  // namespace

bool AtomicWrites::write(pb::Continuation& continuation, const group::OwnedBranch& owned,
                         Instant now) {
  const FeatureLevel level = leadership_.group().level();
  if (level < kNewestFeatureLevel && level < walk::level_of(continuation)) return false;
  const pb::Write::Kind kind = continuation.write().kind();
  if (kind == pb::Write::PREPARE) return prepare(continuation, owned, now);
  if (kind == pb::Write::RESOLVE) return resolve(continuation, owned, now);
  // A joint attempt waits for its members' own keys too.
  if (!gate_.is_in_use() || coordinator_.names_contended_key(continuation)) {
    return begin_or_log(continuation, owned, now);
  }
  const Reservations::Waiter waiter = gate_.identify(continuation);
  if (gate_.admit(continuation, waiter, {}, now) != PinGate::Passage::kGo ||
      !begin_or_log(continuation, owned, now)) {
    return false;
  }
  gate_.release(waiter);
  return true;
}

Progress AtomicWrites::write(group::LoggedWrite& write, const tree::Node* leaf,
                             const ArrivedCalls& from, std::string_view call, Instant now) {
  if (gate_.is_in_use() && gate_.may_hold_up(write.key)) return Progress::kNeedsContinuation;
  const uint64_t end_ms = HoldEnds::first_end_under(write, writer_.logged());
  const Progress progress = writer_.write(write, leaf, from, call, now);
  if (progress == Progress::kDone) hold_ends_.note_logged(writer_.logged().all().back(), end_ms);
  return progress;
}

bool AtomicWrites::begin_or_log(pb::Continuation& continuation, const group::OwnedBranch& owned,
                                Instant now) {
  std::string coordination;
  if (const std::string_view steps = walk::steps_of(continuation); !steps.empty()) {
    if (coordinator_.needs_attempt(continuation)) {
      if (!is_bound_to_fail(steps)) return coordinator_.begin(continuation, owned);
      RT_REACHED("atomic: a write was to fail in its own group, and pinned nothing");
      coordination = decision_only_to_fail();
    }
    const HoldEnds::Doubt doubt = hold_ends_.doubt_about(continuation);
    if (doubt == HoldEnds::Doubt::kPassing) return false;
    if (doubt == HoldEnds::Doubt::kRecurring && coordinator_.would_run_steps(continuation)) {
      return coordinator_.begin(continuation, owned);
    }
  }
  const uint64_t end_ms = hold_ends_.first_end_under(continuation, writer_.logged());
  if (hold_ends_.may_be_overtaken(continuation, end_ms, now)) return false;
  const std::deque<LoggedWrites::Entry>& logged = writer_.logged().all();
  const size_t logged_before = logged.size();
  if (!writer_.write(continuation, owned, now, coordination)) return false;
  if (logged.size() == logged_before) return true;
  hold_ends_.note_logged(logged.back(), end_ms);
  if (coordination.empty()) last_write_to(logged.back().continuation->key()) = logged.back().index;
  return true;
}

// Only a guess, which costs a commit if it is wrong. So none is made if a key is seen to be
// changing.
bool AtomicWrites::is_bound_to_fail(std::string_view steps) {
  const group::Group& group = leadership_.group();
  const auto is_changing = [&](std::string_view key) {
    return !leadership_.has_applied(last_write_to(key));
  };
  return group.level() >= kJointAttempts && group.would_fail(steps, leadership_.time_ms()) &&
         !walk::any_key_of(walk::first_key_of(steps), steps, is_changing);
}

replica::LogIndex& AtomicWrites::last_write_to(std::string_view key) {
  return last_writes_.at(group::hash_of(key) % last_writes_.size());
}

bool AtomicWrites::prepare(pb::Continuation& continuation, const group::OwnedBranch& owned,
                           Instant now) {
  prepare_.ParseFromString(continuation.write().coordination());
  if ((prepare_.fetches() || !prepare_.further().empty()) &&
      leadership_.group().level() < kJointAttempts) {
    return false;
  }
  const Reservations::Waiter waiter = PinGate::identify(continuation, prepare_);
  const bool is_second_run = prepare_.replaced_intent() != 0;
  const PinGate::Asker asker{prepare_.has_other_intents() ? &prepare_.attempt() : nullptr,
                             prepare_.waiting(), /*makes_pins=*/!is_second_run};
  const PinGate::Passage passage = gate_.admit(continuation, waiter, asker, now);
  if (passage == PinGate::Passage::kWait) return false;
  if (passage == PinGate::Passage::kGiveWay) {
    pb::PartResult result;
    result.set_must_give_way(true);
    if (prepare_.waiting() == pb::Prepare::NEVER) {
      result.mutable_busy_steps()->Add(gate_.busy_steps().begin(), gate_.busy_steps().end());
    }
    pb::Reply& reply = responder_.answer(leadership_, continuation, owned);
    reply.set_status(pb::Reply::NO);
    reply.set_value(serialize(result));
    return true;
  }
  // If the doubt recurs in a first run, the answer shows that, and a second run follows.
  if (is_second_run ? hold_ends_.awaits_time(continuation, prepare_.as_of_ms())
                    : hold_ends_.doubt_about(continuation) == HoldEnds::Doubt::kPassing) {
    return false;
  }
  prepare_.set_intent(random_.nonzero());
  const std::deque<LoggedWrites::Entry>& logged = writer_.logged().all();
  const size_t logged_before = logged.size();
  if (!writer_.write(continuation, owned, now, serialize(prepare_))) return false;
  gate_.release(waiter);
  if (logged.size() > logged_before) {
    gate_.note_prepare(*logged.back().continuation, prepare_.fetches(), logged.back().index, now);
  }
  return true;
}

bool AtomicWrites::resolve(pb::Continuation& continuation, const group::OwnedBranch& owned,
                           Instant now) {
  // The holds that a pin would write have been shifted already, and must not be again.
  if (leadership_.is_shifting_holds()) return false;
  const std::string& coordination = continuation.write().coordination();
  resolution_.ParseFromString(coordination);
  if (!resolution_.rows().empty() && leadership_.group().level() < kJointAttempts) return false;
  const std::deque<LoggedWrites::Entry>& logged = writer_.logged().all();
  const size_t logged_before = logged.size();
  if (!writer_.write(continuation, owned, now, coordination)) return false;
  if (logged.size() > logged_before) gate_.note_resolution(resolution_, logged.back().index);
  return true;
}

Instant AtomicWrites::turn(Instant now) {
  std::optional<flow::FurtherWork> further_work;
  if (coordinator_.has_attempts()) further_work.emplace(responder_.meter(), flow::Work::kWrite);
  Instant wake = coordinator_.turn(now);
  wake = std::min(wake, hold_ends_.end_turn(now));
  if (gate_.turn(now)) wake = now;
  if (gate_.awaits_revocable_pins() && now >= next_revocation_) {
    next_revocation_ = now + kRevocationInterval;
    for (const auto& [intent, pin] : gate_.take_awaited_pins()) resolver_.ask_to_give_up(pin);
  }
  if (gate_.awaits_revocable_pins()) wake = std::min(wake, next_revocation_);
  wake = std::min(wake, resolver_.turn(now));
  coordinator_.flush();
  resolver_.flush();
  requests_.flush();
  return requests_.has_unsent() ? now : wake;
}

}  // namespace roamtree::home
