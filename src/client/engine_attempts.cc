// How the engine starts calls, and makes and sends their attempts.
#include "client/engine.h"

#include <xxhash.h>
#include <algorithm>
#include "base/prefixes.h"
#include "base/probes.h"
#include "base/write_observer.h"
#include "walk/distance.h"
#include "walk/operation.h"

namespace roamtree::client {
namespace {

// The first few unanswered attempts span an election, whose winner should be found at once. After
// those, the timeout doubles with each unanswered attempt, at most kMostDoublings times.
constexpr int kTimeoutsBeforeDoubling = 5;
constexpr int kMostDoublings = 2;
// A write that has waited in vain for a key allows more time, or its repeats would slow the queue.
constexpr int kDoublingsInAQueue = 2;
// A chunk of a load is thousands of rows, and may queue behind many others.
constexpr int kLoadTimeoutFactor = 5;
// A call fetches its route again after any unanswered attempt, and once in this many refusals.
constexpr int kRefusalsPerRouteCheck = 6;
// Of the writes that have fetched one version of a leaf only one wins, and nothing gives a loser
// its turn. So after this many conflicts a write names no version.
constexpr int kMostConflicts = 3;
// Under the ship policy every call passes through the leader of group 0, which may be gone, or cut
// off from the home. So once calls fail, they go straight to their homes for this long.
constexpr Duration kTopSkipLength = 5s;
// It would take hundreds of thousands of writes this small to fill a link.
constexpr size_t kSmallWriteBytes = 256;
// So many calls are launched in some microseconds, and share one reading of the clock.
constexpr size_t kLaunchesPerReading = 32;

Windows::Ticket ticket_of(const PendingCall& pending, const pb::Continuation& attempt) {
  const bool is_cancellation = attempt.write().kind() == pb::Write::CANCEL;
  return {.rank = is_cancellation
                      ? Windows::Ticket::kCancellation
                      : pending.write.held_sequence().value_or(Windows::Ticket::kOrdinary),
          .serial = pending.serial,
          .attempt = pending.attempt,
          .timeout = pending.timeout,
          .began_at = pending.began_at()};
}

}  // namespace

void Engine::draw_names() {
  const uint64_t entropy = settings_.entropy();
  drawn_ = XXH3_64bits_withSeed(&entropy, sizeof entropy, drawn_);
  sessions_.skip_numbers(drawn_);
  walker_.renumber_fetches(drawn_);
}

void Engine::start(std::unique_ptr<Call> call, Timeout timeout) {
  PendingCall& pending = pending_calls_.add(std::move(call));
  if (write_observer != nullptr) write_observer->note_call({this, pending.serial});
  pending.timeout = timeout_of(timeout);
  pending.started_at = clock_.now();
  pending.deadline = pending.started_at + pending.timeout;
  pending.label = std::exchange(next_label_, {});
  if (pending.call->may_be_given_up()) polled_.push_back(pending.serial);
  starting_.push_back(pending.serial);
}

void Engine::launch_waiting() {
  const bool is_launching = has_calls_to_launch();
  if (is_launching) draw_names();
  launching_.clear();
  launching_.swap(starting_);
  // Callbacks may start calls from here on, and those wait for the next round.
  const size_t flat_bytes = flat_calls_.unlaunched_bytes();
  give_up_unwanted(is_launching);
  flat_calls_.launch(flat_bytes);
  for (size_t index = 0; index < launching_.size(); index++) {
    if (index % kLaunchesPerReading == 0) clock_.begin_batch();
    PendingCall* pending = pending_calls_.find(launching_[index]);
    if (pending == nullptr) continue;
    // A load takes long to launch.
    if (pending->call->is_bulk()) clock_.end_batch();
    launch(*pending);
  }
  clock_.end_batch();
}

void Engine::launch(PendingCall& pending) {
  if (!settings_.input_error.empty())
    return finish(pending, Outcome::kBadInput, settings_.input_error);
  if (std::string input_error = pending.call->input_error(); !input_error.empty()) {
    return finish(pending, Outcome::kBadInput, std::move(input_error));
  }
  if (const Prefixes* prefixes = settings_.prefixes.get()) {
    if (const auto key = pending.call->find_key_outside(prefixes->writable()); !key.empty()) {
      return finish(pending, Outcome::kBadInput,
                    prefixes->explain_refusal("write '" + escape(key) + "'"));
    }
  }
  if (directory_.known()) pending.call->drop_ended_rows(discovery_.cluster_time());
  if (pending.call->is_empty()) return finish(pending, Outcome::kDone, "");
  if (!directory_.known()) {
    if (!discovery_.finds_two_clusters())
      return pending_calls_.set_timer(pending, pending.deadline);
    return finish(pending, Outcome::kRefused, discovery_.failure_message());
  }
  discovery_.keep_fresh();
  pending.name_by(drawn_);
  pending.nonce = PendingCall::nonce_of(pending.serial, drawn_);
  begin_request(pending);
}

void Engine::begin_request(PendingCall& pending) {
  sessions_.close(pending.write);
  pending.timeouts = 0;
  pending.refusals = 0;
  pending.first_attempt = pending.attempt + 1;
  attempt(pending);
}

// The attempt has only passed some homes, and has ended. Replies to the others still count.
void Engine::resume(PendingCall& pending, uint64_t answered_attempt) {
  pending.write.rule_out(&OpenWrite::Doubt::attempt, answered_attempt);
  pending.timeouts = 0;
  pending.refusals = 0;
  if (is_too_late(pending, clock_.now())) return back_off(pending);
  // The next attempt is then not counted as a retry.
  pending.queued = true;
  attempt(pending);
}

void Engine::attempt(PendingCall& pending) {
  if (++pending.attempt > pending.first_attempt && !pending.queued) retries_++;
  pending.queued = false;
  leave_window(pending);
  pending.backing_off = false;
  pending.is_passed_on = false;
  if (pending.call->should_give_up()) return give_up(pending);
  if (pending.write.in_doubt.empty()) pending.too_old_since = kNever;
  if (pending.call->wants_request_id() && pending.may_be_redated() &&
      (!pending.call->keeps_request_id() || pending.write.home_time)) {
    if (!discovery_.is_sure_of_time()) return back_off(pending);
    pending.call->set_request_id(make_request_id(
        pending.write.home_time.value_or(discovery_.cluster_time()), random_, drawn_));
  }
  continuation_.Clear();
  pending.call->describe(continuation_);
  const walk::Traits traits = walk::traits_of(continuation_);
  pending.kind = traits.heading;
  // A cancellation has the request ID and the nonce of another call.
  const bool is_cancellation = continuation_.write().nonce() != 0;
  if (is_closing_ && !is_cancellation) return give_up(pending);
  const FeatureLevel level = walk::level_of(continuation_);
  if (directory_.highest_level() < level && pending.write.in_doubt.empty()) {
    return finish_below_level(pending, level);
  }
  if (!settings_.may_write && (traits.changes_state || continuation_.has_forecast())) {
    return finish(pending, Outcome::kBadInput,
                  "These credentials are read-only; use some with the role read-write.");
  }
  // The scan may be about to be shortened.
  if (continuation_.has_scan() && !abandoned_writes_.empty()) {
    pending.whole_from = pending.attempt + 1;
  }
  if (abandoned_writes_.holds_up(continuation_, *pending.call)) return back_off(pending);
  const bool is_new_write = traits.changes_state && !is_cancellation;
  if (is_new_write) continuation_.mutable_write()->set_nonce(pending.nonce);
  if (fence_ != 0 && is_new_write) continuation_.mutable_write()->set_fence(fence_);
  // The fault may lie with any home on the way. Going to each in turn shows the client which.
  if (pending.timeouts + pending.refusals > 0 || pending.write.home_time ||
      abandoned_writes_.is_following_any()) {
    continuation_.clear_onward();
  }
  continuation_.set_call(pending.on_wire());
  continuation_.set_policy(
      raw(pending.conflicts < kMostConflicts ? settings_.options.policy : Policy::kRoute));
  const Instant now = clock_.now();
  const auto destination = [&] {
    const std::optional<routing::Owner> owner =
        walker_.routes().find(Position{continuation_.key()});
    return owner ? std::optional(owner->group) : std::nullopt;
  };
  if (is_new_write && !continuation_.write().has_caller_id() &&
      !sessions_.identify(pending.write, destination, now, *continuation_.mutable_write())) {
    return back_off(pending);
  }
  if (write_observer != nullptr && is_new_write) {
    const pb::Write& write = continuation_.write();
    write_observer->note_attempt({this, pending.serial},
                                 {write.caller_id(), write.session_id().session(),
                                  write.session_id().sequence(), write.nonce()});
  }

  const int doublings =
      std::clamp(pending.timeouts - kTimeoutsBeforeDoubling,
                 pending.contended_key.empty() ? 0 : kDoublingsInAQueue, kMostDoublings);
  Duration attempt_timeout = settings_.attempt_timeout * (1 << doublings);
  if (walk::is_load(continuation_)) attempt_timeout *= kLoadTimeoutFactor;
  pending.awaited_since = now;
  pending.attempt_timeout = attempt_timeout;
  attempt_timeout = std::clamp(pending.deadline - now, Duration(0), attempt_timeout);
  continuation_.set_timeout_ms(
      std::chrono::ceil<std::chrono::milliseconds>(attempt_timeout).count());
  if (pending.attempt > 1) {
    continuation_.set_age_ms(least_age_ms(now - pending.started_at));
  }
  pending_calls_.set_timer(pending, now + attempt_timeout);
  // Only the key's home corrects a route, and a wrong route may never lead there.
  const bool ships = settings_.options.policy == Policy::kShip;
  const bool doubts_route =
      pending.timeouts > (ships ? 1 : 0) || (pending.refusals + 1) % kRefusalsPerRouteCheck == 0;
  if (doubts_route && !pending.overloaded) doubt_route_of(pending);
  if (now < skips_top_until_ && walk::is_in_top(continuation_)) skip_top();
  walker_.walk(continuation_);
}

// The call must have described itself in `continuation_`.
void Engine::doubt_route_of(const PendingCall& pending) {
  const Position at = walk::position_of(continuation_);
  if (settings_.options.policy != Policy::kShip) return walker_.doubt_route_at(at);
  // A refusal from beyond the top branch shows that the way through it is open.
  const bool has_crossed_top = pending.refusals > 0 && pending.timeouts == 0 && !pending.lacks_top;
  const Instant now = clock_.now();
  if (!has_crossed_top) skips_top_until_ = now + kTopSkipLength;
  if (now < skips_top_until_) locator_.want(at);
}

void Engine::skip_top() {
  const std::optional<routing::Owner> owner =
      walker_.routes().find(walk::position_of(continuation_));
  if (!owner) return;
  continuation_.set_group(raw(owner->group));
  continuation_.set_epoch(owner->epoch);
}

bool Engine::may_ship(pb::Continuation& continuation, PeerId server) {
  PendingCall* pending = pending_calls_.find_on_wire(continuation.call());
  if (pending == nullptr || pending->attempt_of(continuation.call()) != pending->attempt) {
    return false;
  }
  // A call that is backing off has given up this attempt, and a write perhaps its sequence number.
  if (pending->backing_off) return false;
  // A scan that is partly read from copies may be shipped twice in one attempt.
  leave_window(*pending);
  const GroupId group{continuation.group()};
  const Instant now = clock_.now();
  Windows::Window& window = windows_.window_of({group, walk::changes_state(continuation)});
  const bool is_new = pending->attempt == pending->first_attempt;
  if (!windows_.has_room_for(window, pending->serial)) {
    windows_.queue(window, ticket_of(*pending, continuation), is_new, now);
    pending->queued = true;
    sessions_.release_if_unused(pending->write);
    pending_calls_.set_timer(*pending, pending->deadline);
    return false;
  }
  Windows::enter(window, is_new);
  const uint32_t demand = windows_.take_demand(window, 1);
  pending->sent_to = {group,
                      server,
                      transport_.connect(server),
                      now,
                      walk::changes_state(continuation),
                      continuation.relay_to() != 0};
  pending->sent_to->home = pending->sent_to->is_relay ? PeerId{continuation.relay_to()} : server;
  // An attempt that timed out sooner would be repeated, at a server that is not the home.
  if (const Duration far = walk::time_between_servers(transport_, server); far > 0ns) {
    pending->attempt_timeout += far;
    const Instant due = std::min(now + pending->attempt_timeout, pending->deadline);
    continuation.set_timeout_ms(
        std::chrono::ceil<std::chrono::milliseconds>(std::max(due - now, Duration{})).count());
    pending_calls_.set_timer(*pending, due);
  }
  if (demand != 1) continuation.set_demand(demand);
  if (!walk::changes_state(continuation)) return true;

  if (abandoned_writes_.are_too_many_for(continuation, group) && !pending->call->seeks_record()) {
    back_off(*pending);
    return false;
  }
  const size_t bytes = continuation.write().value().size() + continuation.write().if_value().size();
  if (!take_room_for_write(bytes, server)) {
    pending->overloaded = true;
    back_off(*pending);
    return false;
  }
  pending->write.note_sent(group,
                           {pending->attempt, pending->sent_to->link, continuation.onward() > 0});
  return true;
}

bool Engine::take_room_for_write(size_t bytes, PeerId server) {
  if (bytes <= kSmallWriteBytes) return true;
  if (large_bytes_this_turn_ + transport_.backlog(server) > settings_.max_unsent_bytes) {
    RT_REACHED("bound: a client's unsent bytes");
    return false;
  }
  large_bytes_this_turn_ += bytes;
  return true;
}

bool Engine::is_retry(uint64_t call) {
  const PendingCall* pending = pending_calls_.find_on_wire(call);
  if (pending == nullptr || pending->timeouts > 0) return true;
  // Overload is no reason to leave a mirror, unless it is the relay's own, which only a try can
  // tell.
  return pending->refusals > 0 &&
         (!pending->overloaded || way_of(call) != routing::Way::kUsualRelay);
}

routing::Way Engine::way_of(uint64_t call) {
  const PendingCall* pending = pending_calls_.find_on_wire(call);
  if (pending == nullptr || pending->is_long_scan) return routing::Way::kDirect;
  return routing::way_after(pending->timeouts, pending->refusals, pending->overloaded);
}

// A call whose keys have moved need not wait behind those that are still for their old group.
void Engine::reroute_queued_calls() {
  for (const GroupId group : walker_.routes().take_shrunken_groups()) {
    const auto has_moved = [&](const Windows::Ticket& ticket) {
      if (const auto window = flat_calls_.window_for(ticket.serial)) return window->group != group;
      const PendingCall* pending = find_queued(ticket);
      if (pending == nullptr) return false;
      continuation_.Clear();
      pending->call->describe(continuation_);
      const auto owner = walker_.routes().find(walk::position_of(continuation_));
      return owner && owner->group != group;
    };
    for (const Windows::Ticket& ticket : windows_.recall(group, has_moved)) {
      RT_REACHED("client: a queued call followed its keys");
      if (const auto window = flat_calls_.window_for(ticket.serial)) {
        windows_.queue(windows_.window_of(*window), ticket, /*is_new=*/false, clock_.now());
        continue;
      }
      PendingCall* pending = find_queued(ticket);
      if (pending == nullptr || is_too_late(*pending, clock_.now())) continue;
      attempt(*pending);
    }
  }
}

PendingCall* Engine::find_queued(const Windows::Ticket& ticket) {
  PendingCall* pending = pending_calls_.find(ticket.serial);
  return pending != nullptr && pending->queued && pending->attempt == ticket.attempt ? pending
                                                                                     : nullptr;
}

void Engine::attempt_queued_calls() {
  const Instant now = clock_.now();
  for (size_t count = 0; const std::optional<Windows::Called> called = windows_.next(now);
       count++) {
    if (count % kLaunchesPerReading == 0) clock_.begin_batch();
    if (flat_calls_.take_turn(*called, now)) continue;
    PendingCall* pending = find_queued(called->ticket);
    if (pending == nullptr) continue;
    clock_.end_batch();
    if (!called->is_refused) {
      if (!is_too_late(*pending, now)) attempt(*pending);
    } else if (pending->write.in_doubt.empty() && !pending->call->is_bulk()) {
      pending->overloaded = true;
      give_up(*pending);
    } else {
      pending->overloaded = true;
      back_off(*pending);
    }
  }
  clock_.end_batch();
  flat_calls_.end_turns(now);
}

void Engine::leave_window(PendingCall& pending) {
  if (pending.sent_to) windows_.leave({pending.sent_to->group, pending.sent_to->is_write});
  pending.sent_to.reset();
}

// An attempt with no time left for its answer could turn a clean refusal into "unknown".
bool Engine::is_too_late(Duration time_left, Duration timeout) const {
  return time_left < std::min(settings_.attempt_timeout, timeout / 4);
}

void Engine::back_off(PendingCall& pending) {
  const Duration longest = std::min(settings_.min_backoff * (1 << std::min(pending.refusals++, 16)),
                                    settings_.max_backoff);
  const Instant again = clock_.now() + random_.between(longest / 2, longest);
  leave_window(pending);
  sessions_.release_if_unused(pending.write);
  pending.backing_off = true;
  pending_calls_.set_timer(pending, is_too_late(pending, again) ? pending.deadline : again);
}

}  // namespace roamtree::client
