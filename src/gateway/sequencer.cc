#include "gateway/sequencer.h"

#include <algorithm>
#include <iterator>

#include "gateway/batch.h"
#include "walk/steps.h"

namespace roamtree::gateway {
namespace {

// The library asks about a slow write far more often than the kernel need be asked.
constexpr Duration kTimeBetweenChecks = 50ms;
// No event tells of an acknowledgement.
constexpr Duration kTimeBetweenJudgements = 1ms;
// Each search for overdue calls looks at every write.
constexpr Duration kTimeBetweenSearches = 50ms;

constexpr char kTooLong[] = "An earlier write to the key took too long.";
constexpr char kClosed[] =
    "Not run, because this connection had been closed, and the key may have been used since; read "
    "the replies before you close.";

Result refusal(std::string message) {
  return {.outcome = Outcome::kRefused, .message = std::move(message)};
}

// The write has run, but one that was given up may have replaced it.
Result uncovered() {
  return {.outcome = Outcome::kUnknown,
          .message = "The key was so busy that an earlier write may have taken effect afterwards."};
}

// Whether it replaces any value, and tells nothing of that. A repeat of a request ID might not run.
bool is_plain_put(const Call& call) {
  const WriteOptions& write = call.write;
  return call.kind == Call::Kind::kPut && !write.if_value && !write.if_present &&
         !write.return_previous && !write.request_id;
}

// The part of a scan that comes before it reaches the keys, if there is any.
std::optional<Call> shorten(const Call& call, const KeyRange& keys) {
  if (call.kind != Call::Kind::kScan || call.scan.limit == 0) return std::nullopt;
  // The library must see a bound that is too long, to refuse it.
  if (std::max(call.scan.from.size(), call.scan.to.size()) > kMaxKeyBytes + 1) return std::nullopt;
  Call part = call;
  if (call.scan.reverse && !keys.high.empty()) {
    part.scan.from = keys.high;
  } else if (!call.scan.reverse && keys.low > call.scan.from) {
    part.scan.to = keys.low;
  } else {
    return std::nullopt;
  }
  if (!part.range()) return std::nullopt;
  return part;
}

}  // namespace

void Sequencer::add(Caller& caller, Ticket ticket, Call call) {
  const uint64_t number = claim_place(caller, ticket);
  added_.push_back({.origin = {caller.connection, ticket, number},
                    .call = std::move(call),
                    .caller = &caller,
                    .date = number == 0 ? CallDate{} : writes_.at(number).entry.member().date,
                    .has_taken_place = number != 0});
}

void Sequencer::take_place(Caller& caller, Ticket ticket, const Call& call) {
  const Instant now = clock_.now();
  CallDate date = caller.presence.date_call(now);
  // No reply leaves while it waits, so the one before it is no evidence against later calls.
  date.earliest = std::min(date.earliest, caller.presence.busy_since());
  Write& write = add_write(caller, ++last_number_, call, date);
  write.is_overtaken = is_overtaken(caller.connection, call, date);
  write.taken_by = &caller;
  write.entry.set_unawaited(true);
  if (ticket.call >= kMaxRows) write.entry.note_later_wave();
  places_.emplace(std::tuple(caller.connection, ticket.job, ticket.call), last_number_);
  uses_.note(now, date.latest, caller.connection, call);
}

void Sequencer::give_up_place(const Caller& caller, Ticket ticket) {
  note_end({caller.connection, ticket, claim_place(caller, ticket)});
}

uint64_t Sequencer::claim_place(const Caller& caller, Ticket ticket) {
  const auto place = places_.extract({caller.connection, ticket.job, ticket.call});
  if (!place) return 0;
  Write& write = writes_.at(place.mapped());
  write.taken_by = nullptr;
  write.entry.set_unawaited(false);
  return place.mapped();
}

void Sequencer::release_held() {
  if (next_due() == kNever) return;
  const Instant now = clock_.now();
  if (now >= reservation_.ends_at()) {
    reservation_.end(now);
    std::ranges::move(added_, std::back_inserter(deferred_));
    added_ = std::exchange(deferred_, {});
  }
  while (!held_.empty() && held_.begin()->first <= now) {
    added_.push_back(std::move(held_.extract(held_.begin()).mapped()));
  }
}

void Sequencer::refuse_overdue() {
  const Instant now = clock_.now();
  if (now < next_timeout_) return;
  Instant next = kNever;
  for (auto& [number, write] : writes_) {
    std::erase_if(write.followers, [&](const Waiting& waiting) {
      const Instant due = waiting.since + timeout_;
      if (due > now) {
        next = std::min(next, due);
        return false;
      }
      refuse_(waiting.origin, refusal(kTooLong));
      return true;
    });
    std::erase_if(write.held_answers, [&](const Answer& answer) {
      if (answer.due > now) {
        next = std::min(next, answer.due);
        return false;
      }
      refuse_(answer.origin, uncovered());
      return true;
    });
  }
  next_timeout_ = std::max(next, now + kTimeBetweenSearches);
}

void Sequencer::start_added() {
  if (added_.empty()) return;
  const Instant now = clock_.now();
  if (now >= next_placing_) place_old_writes(now);
  for (Waiting& waiting : added_) {
    if (waiting.date.latest != kNever) continue;
    waiting.date = waiting.caller->presence.date_call(clock_.now());
    waiting.is_read_late = now - waiting.date.earliest >= kLateAfter;
  }
  if (std::ranges::any_of(added_, &Waiting::is_read_late)) {
    std::ranges::stable_sort(added_, {}, [](const Waiting& each) { return each.date.latest; });
  }
  for (Waiting& waiting : std::exchange(added_, {})) {
    // A write that waited until it was late would be refused.
    if (waiting.held_since == kNever &&
        (!waiting.call.is_write() || waiting.date.latest + kLateAfter > reservation_.ends_at()) &&
        reservation_.defers(waiting.origin.connection, waiting.call)) {
      deferred_.push_back(std::move(waiting));
      continue;
    }
    if (!has_its_place(waiting)) {
      waiting.origin.number = ++last_number_;
      stop_short_of_crowds(waiting.call);
    }
    waiting.held_since = std::min(waiting.held_since, now);
    waiting.since = now;
    judge(std::move(waiting));
  }
}

void Sequencer::place_old_writes(Instant now) {
  next_placing_ = kNever;
  const auto place_if_old = [&](Waiting& waiting) {
    if (waiting.held_since == kNever || has_its_place(waiting)) return;
    if (const Instant old_at = waiting.date.earliest + kLateAfter; now < old_at) {
      next_placing_ = std::min(next_placing_, old_at);
      return;
    }
    waiting.origin.number = ++last_number_;
    add_write(*waiting.caller, last_number_, waiting.call, waiting.date);
    note_use(now, waiting);
  };
  for (Waiting& waiting : added_) place_if_old(waiting);
  for (auto& [due, waiting] : held_) place_if_old(waiting);
}

void Sequencer::stop_short_of_crowds(Call& call) const {
  if (call.kind != Call::Kind::kBatch) return;
  const Operation& batch = *call.operation;
  const auto crowded = std::ranges::find_if(batch.steps, [this](const AtomicStep& step) {
    return walk::StepView{.kind = step.kind}.writes() && queues_.is_crowded(step.key);
  });
  call = first_parts(call, part_of_step(batch, crowded - batch.steps.begin()));
}

void Sequencer::judge(Waiting waiting) {
  if (waiting.call.is_write() && !admit_write(waiting)) return;
  note_use(waiting.since, waiting);
  const uint64_t number = waiting.origin.number;
  if (is_plain_put(waiting.call)) writes_.at(number).entry.offer_cover();
  if (start_or_wait(std::move(waiting), std::nullopt)) note_running(number);
}

void Sequencer::note_use(Instant now, const Waiting& waiting) {
  uses_.note(now, waiting.date.latest, waiting.origin.connection, waiting.call);
}

bool Sequencer::admit_write(Waiting& waiting) {
  using enum Presence::Verdict;
  Presence& presence = waiting.caller->presence;
  const Instant now = waiting.since;
  const Duration held_for = now - waiting.held_since;
  const auto is_used_since = [&](Instant time) {
    return uses_.by_another_since(time, waiting.origin.connection, waiting.call);
  };
  const Instant safe_from = waiting.has_taken_place ? waiting.date.latest - kLateAfter : kNever;
  // Once it has its place, later calls wait for it.
  const bool is_too_late =
      has_its_place(waiting) ? writes_.at(waiting.origin.number).is_overtaken
                             : is_overtaken(waiting.origin.connection, waiting.call, waiting.date);
  const Presence::Verdict verdict =
      is_too_late ? kRefuse : presence.judge_write(now, held_for, safe_from, is_used_since);
  if (verdict == kBegin || verdict == kRefuse)
    reservation_.note_write(now, waiting.origin.connection, waiting.call);
  if (verdict == kRefuse || (verdict != kBegin && held_for >= timeout_)) {
    refuse_(waiting.origin,
            refusal(presence.has_departed()
                        ? kClosed
                        : "Not run, because it waited so long that it may have been given up, and "
                          "the key may have been used since."));
    return false;
  }
  // A close that is stuck can be older than the evidence, so later calls wait for a held write too.
  const bool may_have_left = presence.may_have_left(now);
  if (verdict == kBegin || may_have_left || waiting.is_read_late) {
    const uint64_t number = waiting.origin.number;
    const CallDate date = waiting.is_read_late ? waiting.date : CallDate{now, now};
    if (!has_its_place(waiting)) {
      add_write(*waiting.caller, number, waiting.call, date);
      if (verdict != kBegin) note_use(now, waiting);
    }
    if (may_have_left) writes_.at(number).entry.note_blocking();
    if (!waiting.call.write.should_give_up) stop_retries_if_departed(waiting);
  }
  if (verdict == kBegin) return true;
  if (verdict == kHoldAndReadAhead) waiting.caller->wake();
  // One acknowledgement serves a whole batch, so that needs no reservation.
  if (verdict == kAwaitAcknowledgement && held_for == 0ms &&
      waiting.call.kind != Call::Kind::kBatch && reservation_.may_begin(now)) {
    reservation_.begin(now, waiting.origin.connection, waiting.caller->keys_to_write());
  }
  if (!has_its_place(waiting))
    next_placing_ = std::min(next_placing_, waiting.date.earliest + kLateAfter);
  held_.emplace(now + kTimeBetweenJudgements, std::move(waiting));
  return false;
}

bool Sequencer::is_overtaken(uint64_t connection, const Call& write, CallDate date) const {
  const Instant far_later = date.latest + kLateAfter;
  return far_later <= clock_.now() && uses_.by_a_call_from(far_later, connection, write);
}

Sequencer::Write& Sequencer::add_write(const Caller& caller, uint64_t number, const Call& call,
                                       CallDate date) {
  const WriteQueue::Member member{number, caller.connection, date, call.operation == nullptr};
  Write write{.entry = queues_.add(member, call),
              .has_departed = std::make_shared<std::atomic<bool>>(caller.presence.has_departed())};
  return writes_.emplace_hint(writes_.end(), number, std::move(write))->second;
}

void Sequencer::stop_retries_if_departed(Waiting& waiting) {
  const auto has_departed = writes_.at(waiting.origin.number).has_departed;
  const Instant old_at = waiting.since + kTimeForDeparted;
  waiting.call.write.should_give_up = [has_departed, has_closed = waiting.caller->has_closed,
                                       &clock = clock_, old_at, check_at = old_at]() mutable {
    const Instant now = clock.now();
    if (now >= check_at) {
      check_at = now + kTimeBetweenChecks;
      if (has_closed()) *has_departed = true;
    }
    return now >= old_at && *has_departed;
  };
}

bool Sequencer::start_or_wait(Waiting waiting, Timeout timeout) {
  // Such writes would run one at a time, and keep others waiting until those gave up too.
  if (waiting.call.is_write() && waiting.caller->presence.has_given_up(clock_.now())) {
    refuse_(waiting.origin, refusal(kClosed));
    return false;
  }
  const auto [conflict, needs_cover] = judge_in_queues(waiting);
  std::optional<Call> shortened;
  if (conflict && waiting.shortened_at != conflict->keys) {
    shortened = shorten(waiting.call, conflict->keys);
  }
  if (conflict && !shortened) {
    next_timeout_ = std::min(next_timeout_, waiting.since + timeout_);
    // All at once, or each would start only when the one before it had ended.
    for (const uint64_t number : WriteQueues::take_unawaited(*conflict, waiting.origin.number)) {
      writes_.at(number).taken_by->note_place_awaited();
    }
    writes_.at(conflict->write).followers.push_back(std::move(waiting));
    return false;
  }
  if (timeout && *timeout <= 0ms) {
    refuse_(waiting.origin, refusal(kTooLong));
    return false;
  }
  const Origin origin = waiting.origin;
  if (shortened) {
    waiting.shortened_at = conflict->keys;
    shortened_.emplace(origin.number, std::move(waiting));
    start_(origin, std::move(*shortened), timeout);
  } else {
    if (waiting.call.is_write()) {
      Write& write = writes_.at(origin.number);
      write.entry.note_start();
      write.needs_cover = needs_cover;
      write.answer_due = waiting.since + timeout_;
    }
    start_(origin, std::move(waiting.call), timeout);
  }
  return true;
}

void Sequencer::await_cover(Answer answer) {
  const std::optional<uint64_t> cover = queues_.cover_for(*answer.key, answer.origin.number);
  if (!cover) return refuse_(answer.origin, uncovered());
  hold(std::move(answer), *cover);
}

void Sequencer::await_peers(Answer answer) {
  std::vector<uint64_t>& peers = answer.peers;
  while (!peers.empty() && !writes_.contains(peers.back())) peers.pop_back();
  if (peers.empty()) return refuse_(answer.origin, std::move(answer.result));
  const uint64_t last = peers.back();
  hold(std::move(answer), last);
}

void Sequencer::hold(Answer answer, uint64_t until_write) {
  next_timeout_ = std::min(next_timeout_, answer.due);
  writes_.at(until_write).held_answers.push_back(std::move(answer));
}

Timeout Sequencer::time_left(const Waiting& waiting) const {
  return std::chrono::floor<std::chrono::milliseconds>(timeout_ - (clock_.now() - waiting.since));
}

void Sequencer::note_running(uint64_t number) {
  if (const auto write = writes_.find(number); write != writes_.end()) {
    write->second.started_at = clock_.now();
    write->second.entry.note_blocking();
  }
}

WriteQueues::Verdict Sequencer::judge_in_queues(const Waiting& waiting) {
  if (writes_.empty()) return {};
  const Origin& origin = waiting.origin;
  WriteQueue::Member member{origin.number, origin.connection, {waiting.since, waiting.since}};
  if (const auto own = writes_.find(origin.number); own != writes_.end()) {
    member = own->second.entry.member();
  }
  return queues_.judge(member, waiting.call, clock_.now());
}

bool Sequencer::note_result(const Origin& origin, const Result& result) {
  const auto write = writes_.find(origin.number);
  if (write != writes_.end() && (result.ok() || result.outcome == Outcome::kNo)) {
    Write& answered = write->second;
    answered.entry.note_answer(answered.started_at, clock_.now());
    std::vector<uint64_t> peers = answered.entry.running_peers();
    const bool is_answer = !answered.needs_cover && peers.empty();
    if (answered.needs_cover) {
      await_cover({origin, result, answered.answer_due, answered.entry.key()});
    } else if (!is_answer) {
      await_peers({origin, result, answered.answer_due, std::nullopt, std::move(peers)});
    }
    note_end(origin, result.ok());
    return is_answer;
  }
  note_end(origin);
  auto scan = shortened_.extract(origin.number);
  if (!scan) return true;
  Waiting& waiting = scan.mapped();
  // A write's key need not be fit for a bound, so only the whole scan can be called bad input.
  const bool is_answer = result.ok() ? result.rows.size() == waiting.call.scan.limit
                                     : result.outcome != Outcome::kBadInput;
  if (is_answer) return true;
  const Timeout left = time_left(waiting);
  start_or_wait(std::move(waiting), left);
  return false;
}

void Sequencer::note_end(const Origin& origin, bool has_covered) {
  const auto found = writes_.find(origin.number);
  if (found == writes_.end()) return;
  Write ended = std::move(found->second);
  writes_.erase(found);
  queues_.erase(ended.entry);
  for (Answer& answer : ended.held_answers) {
    if (!answer.key) {
      await_peers(std::move(answer));
    } else if (has_covered) {
      refuse_(answer.origin, std::move(answer.result));
    } else {
      await_cover(std::move(answer));
    }
  }
  // A peer joins only those that have started.
  std::ranges::sort(ended.followers, {}, [](const Waiting& each) { return each.origin.number; });
  std::vector<uint64_t> started;
  for (Waiting& waiting : ended.followers) {
    const Timeout left = time_left(waiting);
    const uint64_t number = waiting.origin.number;
    if (start_or_wait(std::move(waiting), left)) {
      started.push_back(number);
    }
  }
  for (const uint64_t number : started) note_running(number);
}

void Sequencer::note_departure(Caller& caller, Departure departure) {
  if (!caller.presence.note_departure(clock_.now(), departure)) return;
  for (auto& [number, write] : writes_) {
    if (write.entry.member().connection != caller.connection) continue;
    *write.has_departed = true;
    write.entry.note_blocking();
  }
}

}  // namespace roamtree::gateway
