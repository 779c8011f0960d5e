#include "home/home.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"

namespace roamtree::home {
namespace {

// A home with more on its hands grants no lease, rather than look through them all.
const Bound kMostPendingInQuiet{"pending operations beside a new lease", 64, /*least=*/0};

void note_work(const pb::Continuation& continuation, Heat& heat) {
  if (continuation.has_check()) {
    // Spreading leaves whose checks are shared would only make each client send a check to every
    // new home as well.
    for (const pb::Check::Leaf& leaf : continuation.check().leaves()) {
      if (leaf.reads() + leaf.leased_reads() <= 1) heat.note(leaf.key(), kReadWork);
    }
  } else if (!walk::is_load(continuation)) {
    heat.note(continuation.key(), continuation.has_write() ? kWriteWork : kReadWork);
  }
}

}  // namespace

Home::Home(Context& context, replica::Replica& replica, const Group& group)
    : seat_(context, replica, group) {}

void Home::take(pb::Continuation& continuation) {
  if (seat_.group.id() != kTopGroup) note_work(continuation, seat_.heat);
  if (mover_.is_held(walk::position_of(continuation))) {
    held_due_ = std::min(held_due_, held_.add(continuation));
  } else if (!run(continuation)) {
    waiting_.add(continuation);
  }
}

bool Home::run(pb::Continuation& continuation) {
  if (!seat_.group.has_begun()) return false;
  const Instant now = seat_.context.clock.now();
  seat_.clocks.refresh(now);
  const Holding* holding = seat_.group.holdings().find(walk::position_of(continuation));
  // What the top branch says is only a hint, so its home needs no lease.
  if (seat_.group.id() == kTopGroup) {
    if (!continuation.fetch().top()) return reader_.route(continuation, *holding);
    return refuses_for_want_of_room(continuation) || reader_.fetch(continuation, *holding, now);
  }

  if (!seat_.replica.can_serve(now) || seat_.group.rescue().revived()) return false;
  if (holding == nullptr || (holding->sealed_for && mover_.is_adopted_by(*holding->sealed_for))) {
    back_up(continuation, now);
    return true;
  }
  if (holding->sealed_for) return false;
  if (!continuation.has_write() && refuses_for_want_of_room(continuation)) return true;

  switch (continuation.operation_case()) {
    case pb::Continuation::kWrite:
      return writer_.write(continuation, *holding, now);
    case pb::Continuation::kScan:
      return reader_.scan(continuation, *holding, now);
    case pb::Continuation::kFetch:
      return reader_.fetch(continuation, *holding, now);
    case pb::Continuation::kCheck:
      return copies_.check(
          continuation, *holding, [this](const KeyRange& range) { return is_quiet(range); }, now);
    case pb::Continuation::kInspect:
      return reader_.inspect(continuation, *holding);
    case pb::Continuation::OPERATION_NOT_SET:
      break;
  }
  return reader_.look_up(continuation, *holding, now);
}

// Refuses the read, and returns true, if this turn's answers have filled the mailroom.
bool Home::refuses_for_want_of_room(const pb::Continuation& read) {
  if (!seat_.context.mailroom.is_full()) return false;
  RT_REACHED("bound: a home's answers in a turn");
  seat_.context.turn_away(read, pb::Reply::OVERLOADED);
  return true;
}

// Backing up corrects this server's own route, unless the policy keeps none. So if continuations
// keep finding that the route leads here, it leads nowhere.
void Home::back_up(pb::Continuation& continuation, Instant now) {
  walk::Walker& walker = seat_.context.walker;
  const Position at = walk::position_of(continuation);
  const std::optional<walk::Owner> owner = walker.routes().find(at);
  if (owner && owner->group == id() && walk::policy_of(continuation) != Policy::kShip) {
    const auto route = walker.routes().all().find(std::string(walker.routes().start_of(at)));
    seat_.context.outages.note_dead_end(seat_.replica, continuation,
                                        {route->first, route->second.high}, now);
  }
  walker.back_up(continuation);
}

// Whether no write, move or expiry is under way in a range, so that it may be leased.
bool Home::is_quiet(const KeyRange& range) const {
  return !kMostPendingInQuiet.is_exceeded_by(writer_.logged_count() + waiting_.size()) &&
         !writer_.is_any_pending(range) && !mover_.is_any_leaving(range) &&
         !reaper_.is_erasing(range);
}

bool Home::prepare_to_hand_over() {
  if (seat_.leases.drain(seat_.context.clock.now())) return true;
  RT_REACHED("lease: a hand-over waited for a recall");
  return false;
}

void Home::reset_time() {
  const Instant now = seat_.context.clock.now();
  seat_.clocks.refresh(now);
  if (seat_.group.level() < kResettableTime || !seat_.replica.can_serve(now)) return;
  const std::chrono::milliseconds ahead = seat_.time_ahead();
  if (ahead == 0ms) return;
  pb::Command command;
  command.mutable_reset_time();
  if (!seat_.propose(command)) return;
  spdlog::warn("The operator is setting group {}'s time back by {} s.", raw(id()), ahead / 1s);
}

void Home::applied(replica::LogIndex index, replica::Term term, Ruling& ruling) {
  if (term == seat_.term) writer_.applied(index, ruling);
}

void Home::receive(PeerId from, pb::MoveMessage& message) {
  mover_.receive(message);
  receiver_.receive(from, message);
}

Instant Home::turn() {
  const Instant now = seat_.context.clock.now();
  seat_.clocks.refresh(now);
  writer_.end_turn();
  receiver_.turn();
  Instant wake = std::min(seat_.leases.turn(now), chores_.turn(now));
  if (seat_.group.id() != kTopGroup) wake = std::min(wake, balancer_.turn(now));
  wake = std::min(wake, mover_.turn(now));
  wake = std::min(wake, release_held(now));
  wake = std::min(wake, retry_waiting());
  wake = std::min(wake, reaper_.turn(now));
  // What was waiting may have been a check, and be the first lease.
  return std::min(wake, seat_.leases.turn(now));
}

Instant Home::release_held(Instant now) {
  if (!mover_.take_news() && now < held_due_) return held_due_;
  held_due_ = held_.retry([this](pb::Continuation& held) {
    if (mover_.is_held(walk::position_of(held))) return false;
    if (!run(held)) waiting_.add(held);
    return true;
  });
  return held_due_;
}

Instant Home::retry_waiting() {
  const uint64_t turned_away = seat_.context.counters.turned_away;
  const Instant wake = waiting_.retry([this](pb::Continuation& waiting) { return run(waiting); });
  if (seat_.context.counters.turned_away != turned_away) {
    seat_.replica.nodes().note_abandoned_wait();
  }
  return wake;
}

std::vector<pb::Continuation> Home::resign() {
  writer_.resign();
  std::vector<pb::Continuation> waiting = waiting_.take_all();
  std::ranges::move(held_.take_all(), std::back_inserter(waiting));
  return waiting;
}

}  // namespace roamtree::home
