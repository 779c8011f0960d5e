#include "home/batch_runner.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "home/eras.h"
#include "walk/flat_calls.h"

namespace roamtree::home {
namespace {

// Only the simulator reaches this, which thus inflates calls at every stage of their way.
const Bound kMostFlatInARow{"flat calls in a row at a home", SIZE_MAX, /*least=*/0};
// The room for answers is looked at again after this many bytes of them.
const Bound kBytesBetweenLooks{"bytes of flat answers in a run", 16 << 10, /*least=*/1};
// The calls of a queue are run in batches of this size, with a look at the clock after each.
const Bound kMostReleased{"waiting flat calls in a batch", 256, /*least=*/1};
// An offer needs a reply of its own, which costs as much as ten flat answers. So after one, a home
// passes over this many reads before it looks for the next, unless a millisecond goes by first.
constexpr size_t kReadsPerOffer = 128;
constexpr Duration kLongestOfferPause = 1ms;
// A call waits for a node as it is for one part in this many of its time. It is then inflated, and
// is rejected in time if it must be (wait_queue.h).
constexpr int kColdWaitDivisor = 8;
// How often a home whose calls wait for a majority looks whether it is still followed.
constexpr Duration kFollowedCheckInterval = 10ms;

// A guess, for a scan that has only a bound.
size_t rows_of(const net::FlatCall& call) {
  constexpr size_t kUsualRows = 16;
  if (!call.is_scan()) return 1;
  return call.limit != 0 ? call.limit : kUsualRows;
}

// A continuation waits for half of its timeout, so the time that it has waited counts twice.
pb::Continuation inflated(const ArrivedCalls& from, std::string_view bytes, Instant now) {
  pb::Continuation continuation;
  inflate(from, bytes, continuation);
  continuation.set_timeout_ms(timeout_left_ms(from, 2 * (now - from.at)));
  return continuation;
}

}  // namespace

void BatchRunner::begin(Instant now) {
  now_ = now;
  parts_.leadership.refresh_clocks(now);
  parts_.leadership.share_clock_readings(true);
  open_ = parts_.gates.ask_for_batch(now);
  ticket_.reset();
  if (now >= offered_at_ + kLongestOfferPause) reads_to_pass_ = 0;
}

void BatchRunner::find_branches(std::span<BatchedCall> calls, tree::Descent* descents) {
  std::array<Position, tree::kMostDescents> positions;
  std::array<const group::OwnedBranch*, tree::kMostDescents> branches;
  std::ranges::transform(calls, positions.begin(), [](auto& call) { return call.flat.position(); });
  parts_.leadership.group().owned_branches().find_all({positions.data(), calls.size()},
                                                      branches.data());
  for (size_t index = 0; index < calls.size(); index++) {
    BatchedCall& call = calls[index];
    call.owned = branches[index];
    if (!may_pass(call)) [[unlikely]] {
      call.owned = nullptr;
      descents[index] = {};
      continue;
    }
    descents[index] = {.source = positions[index].before ? nullptr : &parts_.leadership.nodes(),
                       .root = call.owned->branch.root,
                       .key = call.flat.key,
                       .rows = rows_of(call.flat),
                       .may_borrow = !call.flat.is_write()};
  }
}

bool BatchRunner::may_pass(const BatchedCall& call) {
  const Era least = std::max(call.from->section.header.era, parts_.transport.era());
  const bool is_sealed = call.owned != nullptr && call.owned->sealed_for;
  const uint64_t move =
      open_.to_all_keys
          ? 0
          : parts_.mover.holder_of(call.flat.position(), is_sealed || call.flat.is_write());
  const bool may_stay_flat = !holds_keys_from_before(least, parts_.leadership.group()) &&
                             !kMostFlatInARow.is_reached_by(flat_in_a_row_++);
  if (may_stay_flat) [[likely]] {
    if (!open_.may_serve || move != 0) {
      hold(call, open_.may_serve ? move : kCannotServe);
      return false;
    }
    if (call.owned != nullptr && !is_sealed) {
      if (call.flat.is_write() ? open_.to_writes : open_.to_reads) return true;
    } else if (parts_.forwarder.to_new_owner(*call.from, call.bytes, now_)) {
      return false;
    }
  }
  flat_in_a_row_ = 0;
  to_inflate_.push_back({call.from, call.bytes});
  return false;
}

// A home that is shedding load holds a call for as long as a continuation would wait, and refuses
// it as it is. Any other long wait may be an outage, so half of it is spent as a continuation.
void BatchRunner::hold(const BatchedCall& call, uint64_t holder) {
  const bool is_shedding = holder != kCannotServe && parts_.mover.is_shedding_load(now_);
  const Duration timeout = std::chrono::milliseconds(call.from->section.header.timeout_ms);
  const Duration longest = std::min(timeout / 2, settings_.max_wait) / (is_shedding ? 1 : 2);
  // Those whose time is nearly up leave together, so that the queue is seldom run again.
  if (now_ >= call.from->at + longest * 3 / 4 || !has_room()) {
    if (is_shedding) return refuse(call);
    return to_inflate_.push_back({call.from, call.bytes});
  }
  RT_REACHED_IF("home: a flat call waited for a move", holder != kCannotServe);
  RT_REACHED_IF("home: a flat call waited until its home could serve", holder == kCannotServe);
  trace(call, net::Stage::kGate);
  ArrivedCalls waiting = *call.from;
  // Its sender remembers its witnesses' answers only briefly.
  waiting.witnessed_flush = 0;
  Held& held = held_[holder];
  held.due = std::min(held.due, waiting.at + longest);
  held.calls.push(waiting, call.bytes);
}

void BatchRunner::refuse(const BatchedCall& call) {
  RT_REACHED("home: a flat call was refused");
  parts_.responder.counters().rejected++;
  parts_.responder.answer_flat(parts_.leadership, call.from->section, flow::Urgency::kAtOnce)
      .add({.call = call.flat.call, .status = pb::Reply::OVERLOADED});
}

// A read that is inflated is timed again as a continuation, and a write is not.
bool BatchRunner::run(const BatchedCall& call, tree::Place located) {
  const tree::Place place = place_of(call, located);
  const Progress progress = call.flat.is_write() ? write(call, place) : read(call, place);
  if (progress == Progress::kDone) [[likely]] {
    return true;
  }
  put_off(call, progress);
  return call.flat.is_write() && progress == Progress::kNeedsContinuation;
}

void BatchRunner::end() {
  parts_.leadership.share_clock_readings(false);
  end_provisional_answers();
  parts_.responder.send_flat_answers();
  parts_.forwarder.send();
  count_bytes();
}

// A reverse scan needs a descent of its own. The place is unknown while a node is being loaded.
tree::Place BatchRunner::place_of(const BatchedCall& call, tree::Place located) const {
  if (located.leaf != nullptr) [[likely]] {
    return located;
  }
  const Position at = call.flat.position();
  if (!at.before) return {};
  const tree::Node* leaf = tree::descend(parts_.leadership.nodes(), call.owned->branch, at);
  return leaf == nullptr ? tree::Place{} : tree::Place{leaf, leaf->lower_bound(at.key)};
}

Progress BatchRunner::read(const BatchedCall& call, tree::Place place) {
  if (place.leaf == nullptr) return Progress::kNeedsNode;
  const net::CallSection& section = call.from->section;
  if (open_.confirms_all && !is_confirmed(*call.from)) return Progress::kNeedsTime;
  if (!call.from->is_confirmed && !call.flat.wants_stamp() && is_due_offer(section, *place.leaf)) {
    return Progress::kNeedsOffer;
  }
  net::AnswerWriter* answers = nullptr;
  if (is_confirmed(*call.from)) {
    end_provisional_answers();
    if (!has_room_for_answers(section)) return Progress::kOverloaded;
    answers = &parts_.responder.answer_flat(parts_.leadership, section, flow::Urgency::kAtOnce);
  } else if (answers = provisional_answers_to(*call.from); answers == nullptr) {
    return has_room_for_answers(section) ? Progress::kNeedsTime : Progress::kOverloaded;
  }
  const uint32_t age_ms = section.header.age_ms;
  const Progress progress =
      call.flat.is_scan() ? parts_.reader.scan(call.flat, age_ms, *call.owned, place, *answers)
                          : parts_.reader.look_up(call.flat, age_ms, place, *answers);
  if (progress != Progress::kDone) return progress;
  parts_.responder.note_served(section, call.flat);
  const bool is_kept = !is_confirmed(*call.from) && call.from->witnessed_flush == 0;
  trace(call, is_kept ? net::Stage::kMajority : net::Stage::kAnswerPacket);
  return progress;
}

bool BatchRunner::is_due_offer(const net::CallSection& section, const tree::Node& leaf) {
  const auto policy = static_cast<Policy>(section.header.policy);
  const PeerId holder = policy == Policy::kRepeat ? section.caller() : section.sender;
  if (reads_to_pass_ > 0 && policy != Policy::kRepeat) {
    reads_to_pass_--;
    return false;
  }
  if (!parts_.mirror_service.repeats(policy, holder, leaf) ||
      !parts_.mirror_service.chooses_to_offer(policy)) {
    return false;
  }
  reads_to_pass_ = kReadsPerOffer;
  offered_at_ = now_;
  return true;
}

Progress BatchRunner::write(const BatchedCall& call, tree::Place place) {
  group::LoggedWrite write = write_of(call.from->section.header, call.flat);
  if (!is_confirmed(*call.from) &&
      (open_.confirms_all || parts_.writer.depends_on_time(write, place))) {
    return Progress::kNeedsTime;
  }
  const Progress progress =
      parts_.atomic_writes.write(write, place.leaf, *call.from, call.bytes, now_);
  if (progress == Progress::kDone) trace(call, net::Stage::kLog);
  return progress;
}

bool BatchRunner::is_confirmed(const ArrivedCalls& from) const {
  return from.is_confirmed || open_.without_majority;
}

bool BatchRunner::has_room_for_answers(const net::CallSection& section) const {
  return !parts_.transport.is_full(section.owners_priority) &&
         !parts_.transport.would_clog(section.sender, section);
}

// Null if there is no room for more.
net::AnswerWriter* BatchRunner::provisional_answers_to(const ArrivedCalls& from) {
  const bool has_room = answering_ != nullptr && fields_->size() < fields_full_at_;
  if (has_room && answering_ == &from) [[likely]] {
    return &*answers_;
  }
  const net::CallSection& section = from.section;
  if (!has_room || answering_->section.sender != section.sender ||
      answering_->witnessed_flush != from.witnessed_flush ||
      answering_->section.owners_priority != section.owners_priority) {
    end_provisional_answers();
    if (!has_room_for_answers(section)) return nullptr;
    fields_ = parts_.provisional.begin(section.sender, from.witnessed_flush);
    if (fields_ == nullptr) return nullptr;
    fields_full_at_ = fields_->size() + kBytesBetweenLooks.value();
  }
  if (answering_ == nullptr ||
      net::AnswerHeader::of(answering_->section) != net::AnswerHeader::of(section)) {
    answers_.emplace(*fields_, parts_.responder.header_for(parts_.leadership, section));
  }
  answering_ = &from;
  return &*answers_;
}

void BatchRunner::end_provisional_answers() {
  if (std::exchange(answering_, nullptr) == nullptr) return;
  answers_.reset();
  kBytesBetweenLooks.note_use(fields_->size() + kBytesBetweenLooks.value() - fields_full_at_);
  parts_.provisional.end();
}

void BatchRunner::put_off(const BatchedCall& call, Progress progress) {
  if (progress == Progress::kOverloaded) return refuse(call);
  const ArrivedCalls& from = *call.from;
  if (progress == Progress::kNeedsTime && !is_confirmed(from) && has_room_in(unconfirmed_)) {
    RT_REACHED("home: a flat call waited for a majority");
    if (!ticket_) ticket_ = parts_.leadership.take_read_ticket();
    ArrivedCalls waiting = from;
    waiting.ticket = *ticket_;
    trace(call, net::Stage::kMajority);
    return unconfirmed_.push(waiting, call.bytes);
  }
  const Duration timeout = std::chrono::milliseconds(from.section.header.timeout_ms);
  const Instant due = from.at + std::min(timeout, settings_.max_wait) / kColdWaitDivisor;
  if (progress == Progress::kNeedsNode && now_ < due && has_room_in(cold_)) {
    RT_REACHED("home: a flat call waited for a node");
    if (cold_.empty()) loads_seen_ = parts_.leadership.nodes().loads_completed();
    cold_due_ = std::min(cold_due_, due);
    trace(call, net::Stage::kNode);
    return cold_.push(from, call.bytes);
  }
  to_inflate_.push_back({&from, call.bytes, progress == Progress::kNeedsOffer});
}

bool BatchRunner::has_room_in(const CallQueue& queue) const {
  return queue.size() < settings_.max_waiting && has_room();
}

// Half of the memory is left to continuations, some of which end the waits of others.
bool BatchRunner::has_room() const {
  return budget_->bytes - counted_bytes_ + queued_bytes() < settings_.max_waiting_bytes / 2;
}

size_t BatchRunner::queued_bytes() const {
  size_t bytes = unconfirmed_.bytes() + cold_.bytes() + thawing_.bytes();
  for (const auto& [holder, held] : held_) bytes += held.calls.bytes();
  for (const CallQueue& queue : freed_) bytes += queue.bytes();
  return bytes;
}

void BatchRunner::count_bytes() {
  const size_t bytes = queued_bytes();
  budget_->bytes += bytes - std::exchange(counted_bytes_, bytes);
}

void BatchRunner::inflate_others() {
  for (const ToInflate& call : to_inflate_) {
    RT_REACHED("home: a flat call was inflated");
    pb::Continuation continuation = inflated(*call.from, call.bytes, now_);
    parts_.mirror_service.decide_next_offer(call.offers);
    take_(continuation, *call.from);
    parts_.mirror_service.decide_next_offer(std::nullopt);
  }
  to_inflate_.clear();
}

Instant BatchRunner::turn(Instant now) {
  const Instant confirmed_wake = release_confirmed(now);
  const Instant cold_wake = release_cold(now);
  const Instant held_wake = release_held(now);
  count_bytes();
  for (CallQueue* queue : {&unconfirmed_, &cold_, &thawing_}) queue->trim();
  // Calls that were held may have gone on to wait for nodes.
  const Instant wake = std::min({confirmed_wake, cold_wake, cold_due_, held_wake});
  if (unconfirmed_.empty()) return wake;
  // A lone voter's round ends with this turn, and no packet will say so.
  const bool is_alone = parts_.leadership.replica().members().size() == 1;
  return is_alone ? now : std::min(wake, now + kFollowedCheckInterval);
}

// While a majority answers, it may just be far away, and the calls wait on. If it falls silent they
// are all run, and so held, since the gates are then closed.
Instant BatchRunner::release_confirmed(Instant now) {
  if (unconfirmed_.empty()) return kNever;
  const raft::ReadTicket confirmed = parts_.leadership.confirmed_reads();
  const bool is_followed = parts_.leadership.is_followed(now);
  if (is_followed && unconfirmed_.front().ticket > confirmed) return kNever;
  parts_.leadership.reread_clocks();
  const bool is_done = run_from(unconfirmed_, now, [&](ArrivedCalls& call) {
    call.is_confirmed = call.ticket <= confirmed;
    return call.is_confirmed || !is_followed;
  });
  return is_done ? kNever : now;
}

// All are run after each load, since the pager may have dropped what some of them asked for.
Instant BatchRunner::release_cold(Instant now) {
  if (thawing_.empty() && !cold_.empty() &&
      (parts_.leadership.nodes().loads_completed() != loads_seen_ || now >= cold_due_)) {
    std::swap(cold_, thawing_);
    cold_due_ = kNever;
  }
  return run_from(thawing_, now, [](ArrivedCalls&) { return true; }) ? cold_due_ : now;
}

Instant BatchRunner::release_held(Instant now) {
  for (auto held = held_.begin(); held != held_.end();) {
    const bool goes_on = held->first == kCannotServe ? !parts_.leadership.may_serve(now)
                                                     : parts_.mover.may_hold(held->first);
    if (goes_on && now < held->second.due) {
      ++held;
      continue;
    }
    freed_.push_back(std::move(held->second.calls));
    held = held_.erase(held);
  }
  for (; !freed_.empty(); freed_.pop_front()) {
    if (!run_from(freed_.front(), now, [](ArrivedCalls&) { return true; })) return now;
  }
  Instant wake = kNever;
  for (const auto& [holder, held] : held_) wake = std::min(wake, held.due);
  return wake;
}

bool BatchRunner::run_from(CallQueue& queue, Instant now,
                           absl::FunctionRef<bool(ArrivedCalls&)> is_due) {
  while (!queue.empty()) {
    released_.clear();
    for (; !queue.empty() && !kMostReleased.is_reached_by(released_.size()); queue.pop()) {
      ArrivedCalls call = queue.front();
      if (!is_due(call)) break;
      released_.push_back(call);
    }
    if (released_.empty()) break;
    parts_.batch.add(*this, released_, now);
    parts_.batch.finish();
    if (!queue.empty() && parts_.clock.now() >= budget_->retry_until) return false;
  }
  return true;
}

void BatchRunner::step_down(std::vector<pb::Continuation>& waiting) {
  const Instant now = parts_.clock.now();
  const auto take_all = [&](CallQueue& queue) {
    for (; !queue.empty(); queue.pop()) {
      const ArrivedCalls call = queue.front();
      waiting.push_back(inflated(call, call.section.calls, now));
    }
  };
  for (CallQueue& queue : freed_) take_all(queue);
  for (auto& [holder, held] : held_) take_all(held.calls);
  for (CallQueue* queue : {&thawing_, &cold_, &unconfirmed_}) take_all(*queue);
}

}  // namespace roamtree::home
