#include "home/gates.h"

#include <algorithm>
#include <span>

#include "base/probes.h"
#include "home/disk_admission.h"
#include "walk/operation.h"

namespace roamtree::home {

bool is_for_whole_group(const pb::Continuation& continuation) {
  return continuation.has_check() || continuation.has_record_query() ||
         (continuation.has_read_changes() && StreamService::has_cursor(continuation));
}

flow::Work work_of(const pb::Continuation& continuation) {
  if (walk::changes_state(continuation)) return flow::Work::kWrite;
  if (continuation.has_check()) return flow::Work::kCheck;
  return continuation.has_fetch() ? flow::Work::kLeaf : flow::Work::kRead;
}

Gates::Gates(const Parts& parts, const WaitSettings& settings,
             const std::shared_ptr<WaitBudget>& budget, OutageTracker& outages, Run run)
    : parts_(parts), run_(std::move(run)) {
  while (queues_.size() < kGates.size()) {
    queues_.emplace_back(settings, budget, parts.clock, parts.responder, outages,
                         &parts.leadership.replica());
  }
}

Gates::Openings Gates::ask_for_batch(Instant now) const {
  if (!parts_.leadership.may_serve(now)) return {};
  return {.may_serve = true,
          .to_reads = is_open(Gate::kHoldEnds) || !stops_reads(parts_.clock.now()),
          .to_writes = is_open(Gate::kMark) && has_room_on_disks(parts_.leadership) &&
                       is_open(Gate::kRestore),
          .without_majority = is_open(Gate::kMajority),
          .to_all_keys = !parts_.mover.may_hold_any(),
          .confirms_all = parts_.atomic_writes.is_near_an_end()};
}

bool Gates::is_open(Gate gate) const {
  switch (gate) {
    case Gate::kHoldEnds:
      return parts_.hold_ends.reads_wait_from() == kNever;
    case Gate::kMajority:
      // What the top branch says is only a hint.
      return parts_.leadership.group().id() == kTopGroup || planted(Bug::kTrustLease) ||
             planted(Bug::kIgnoreLeaseEnd);
    case Gate::kMark:
      return !parts_.mark_gate.is_closed() || planted(Bug::kLogMarkLate);
    case Gate::kMove:
      return !parts_.mover.holds_operations();
    case Gate::kRestore:
      return !parts_.leadership.group().fences().may_have_old_feeder();
    case Gate::kRun:
      break;
  }
  return false;
}

bool Gates::is_being_moved(const pb::Continuation& call) const {
  return !is_for_whole_group(call) && parts_.mover.is_held(walk::position_of(call));
}

// All that a write is told without being logged is only a hint: its caller tries again.
bool Gates::needs_majority(const pb::Continuation& call) const {
  if (is_open(Gate::kMajority) || (planted(Bug::kVouchWithoutLease) && call.has_check())) {
    return false;
  }
  if (call.has_read_changes()) return parts_.stream_service.needs_confirmation(call);
  return !walk::changes_state(call) || parts_.writer.depends_on_time(call) ||
         parts_.atomic_writes.is_near_an_end();
}

bool Gates::stop(Gate gate, pb::Continuation& call) {
  if (is_open(gate)) return false;
  switch (gate) {
    case Gate::kHoldEnds: {
      if (walk::changes_state(call)) return false;
      const Instant now = parts_.clock.now();
      if (!stops_reads(now)) return false;
      queue(gate).add(call, now);
      return true;
    }
    case Gate::kMajority: {
      if (!needs_majority(call)) return false;
      const uint64_t number = call.call();
      queue(gate).add(call, parts_.leadership.take_read_ticket());
      parts_.responder.tracer().note(number, net::Stage::kMajority);
      return true;
    }
    case Gate::kMark:
      if (!call.has_write()) return false;
      queue(gate).add(call, parts_.mark_gate.take_ticket());
      return true;
    case Gate::kMove:
      if (!is_being_moved(call)) return false;
      move_due_ = std::min(move_due_, queue(gate).add(call));
      return true;
    case Gate::kRestore:
      if (!parts_.standby_gate.may_exclude(call)) return false;
      queue(gate).add(call, parts_.standby_gate.take_ticket());
      return true;
    case Gate::kRun:
      break;
  }
  const std::optional<Wait> wait = run(call);
  if (wait) queue(gate).add(call, {}, *wait);
  return wait.has_value();
}

// Empty if the call need not wait.
std::optional<Wait> Gates::run(pb::Continuation& call) {
  parts_.wait = {};
  return run_(call) ? std::nullopt : std::optional(parts_.wait);
}

void Gates::pass(Gate first, pb::Continuation& call) {
  for (const Gate gate : std::span(kGates).subspan(static_cast<size_t>(first))) {
    if (stop(gate, call) || gate == Gate::kRun) return;
  }
}

Instant Gates::turn(Instant now) {
  parts_.hold_ends.begin_turn();
  Instant wake = kNever;
  for (const Gate gate : kGates) wake = std::min(wake, release(gate, now));
  return wake;
}

Instant Gates::release(Gate gate, Instant now) {
  WaitQueue& waiting = queue(gate);
  switch (gate) {
    case Gate::kHoldEnds:
      return waiting.run_confirmed(parts_.hold_ends.reads_wait_from() - 1ns,
                                   [this](pb::Continuation& read) { pass(Gate::kMajority, read); });
    case Gate::kMajority:
      if (waiting.size() == 0) return kNever;
      parts_.leadership.reread_clocks();
      return waiting.run_confirmed(
          parts_.leadership.confirmed_reads(), [this](pb::Continuation& call) {
            const int count = walk::is_load(call) ? 0 : std::max(call.check().items_size(), 1);
            const flow::Timing timing(parts_.meter, work_of(call), count);
            pass(Gate::kMark, call);
          });
    case Gate::kMark:
      return waiting.run_confirmed(parts_.mark_gate.cleared(), [this](pb::Continuation& write) {
        const flow::Timing timing(parts_.meter, flow::Work::kWrite, 0);
        pass(Gate::kMove, write);
      });
    case Gate::kMove:
      return release_moved(now);
    case Gate::kRestore:
      return release_restored();
    case Gate::kRun:
      break;
  }
  return run_again();
}

Instant Gates::release_moved(Instant now) {
  Mover& mover = parts_.mover;
  if (!mover.take_unblocked() && now < move_due_) return move_due_;
  const auto run_if_free = [this](pb::Continuation& call) {
    if (is_being_moved(call)) return false;
    pass(Gate::kRun, call);
    return true;
  };
  // A caller that hears "unavailable" looks for another leader, and takes its other calls along.
  const auto rejection =
      mover.is_shedding_load(now) ? pb::Reply::OVERLOADED : pb::Reply::UNAVAILABLE;
  return move_due_ = queue(Gate::kMove).retry(run_if_free, rejection);
}

Instant Gates::run_again() {
  const uint64_t rejected = parts_.responder.rejections();
  AwaitedCounts counts;
  counts[Awaited::kLoads] = parts_.leadership.nodes().loads_completed();
  counts[Awaited::kErasures] = parts_.expirer.finished_leaves();
  counts[Awaited::kRoomInLog] = parts_.writer.logged().called();
  counts[Awaited::kAppliedWrites] = parts_.writer.logged().taken();
  counts[Awaited::kUnpinnings] = parts_.leadership.group().intents().unpinnings();
  const Instant wake = queue(Gate::kRun).wake(counts, std::bind_front(&Gates::run, this));
  if (parts_.responder.rejections() != rejected) parts_.leadership.nodes().note_abandoned_wait();
  return wake;
}

Instant Gates::release_restored() {
  WaitQueue& waiting = queue(Gate::kRestore);
  if (waiting.size() == 0) return kNever;
  StandbyGate& standby = parts_.standby_gate;
  bool has_released = false;
  const Instant wake = waiting.run_confirmed(standby.cleared(), [&](pb::Continuation& write) {
    if (standby.excludes(write)) return parts_.responder.reject(write, pb::Reply::STANDBY);
    pass(Gate::kMove, write);
    has_released = true;
  });
  // A write that goes on may have joined a queue whose turn is over.
  return has_released ? parts_.clock.now() : std::min(wake, standby.turn(parts_.clock.now()));
}

std::vector<pb::Continuation> Gates::take_all() {
  static_assert(kGates.size() == 6, "List the new gate below.");
  std::vector<pb::Continuation> waiting;
  using enum Gate;
  for (const Gate gate : {kRun, kMove, kMark, kHoldEnds, kMajority, kRestore}) {
    std::ranges::move(queue(gate).take_all(), std::back_inserter(waiting));
  }
  return waiting;
}

}  // namespace roamtree::home
