#include "home/atomic/atomic_writes.h"

#include <algorithm>

#include "base/serialize.h"
#include "home/atomic/older_parts.h"

namespace roamtree::home {

bool AtomicWrites::write(pb::Continuation& continuation, const group::OwnedBranch& owned,
                         Instant now) {
  const pb::Write& write = continuation.write();
  if (write.kind() == pb::Write::PREPARE) return prepare(continuation, owned, now);
  if (write.kind() == pb::Write::RESOLVE) {
    // The holds that a pin would write have been shifted already, and must not be again.
    return !leadership_.is_shifting_holds() &&
           writer_.write(continuation, owned, now, write.coordination());
  }
  if (!gate_.is_in_use()) return begin_or_log(continuation, owned, now);
  const Reservations::Waiter waiter = gate_.identify(continuation, nullptr);
  if (gate_.admit(continuation, waiter, nullptr, now) != PinGate::Passage::kGo ||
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
  if (!walk::steps_of(continuation).empty()) {
    if (coordinator_.needs_attempt(continuation))
      return coordinator_.begin(continuation, owned, now);
    const HoldEnds::Doubt doubt = hold_ends_.doubt_about(continuation);
    if (doubt == HoldEnds::Doubt::kPassing) return false;
    if (doubt == HoldEnds::Doubt::kRecurring && coordinator_.would_run_steps(continuation)) {
      return coordinator_.begin(continuation, owned, now);
    }
  }
  const uint64_t end_ms = hold_ends_.first_end_under(continuation, writer_.logged());
  if (hold_ends_.may_be_overtaken(continuation, end_ms, now)) return false;
  const std::deque<LoggedWrites::Entry>& logged = writer_.logged().all();
  const size_t logged_before = logged.size();
  if (!writer_.write(continuation, owned, now)) return false;
  if (logged.size() > logged_before) hold_ends_.note_logged(logged.back(), end_ms);
  return true;
}

bool AtomicWrites::prepare(pb::Continuation& continuation, const group::OwnedBranch& owned,
                           Instant now) {
  prepare_.ParseFromString(continuation.write().coordination());
  const pb::Attempt* holder = prepare_.has_other_intents() ? &prepare_.attempt() : nullptr;
  const Reservations::Waiter waiter = gate_.identify(continuation, &prepare_.attempt());
  const bool is_second_run = prepare_.replaced_intent() != 0;
  const PinGate::Passage passage =
      gate_.admit(continuation, waiter, holder, now, /*makes_pins=*/!is_second_run);
  if (passage == PinGate::Passage::kWait) return false;
  if (passage == PinGate::Passage::kGiveWay) {
    pb::PartResult result;
    result.set_must_give_way(true);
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
    gate_.note_logged(*logged.back().continuation, logged.back().index);
  }
  return true;
}

Instant AtomicWrites::turn(Instant now) {
  Instant wake = coordinator_.turn(now);
  wake = std::min(wake, hold_ends_.end_turn(now));
  if (gate_.turn(now)) wake = now;
  wake = std::min(wake, resolver_.turn(now));
  resolver_.flush();
  requests_.flush();
  return requests_.has_unsent() ? now : wake;
}

}  // namespace roamtree::home
