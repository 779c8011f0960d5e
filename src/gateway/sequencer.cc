#include "gateway/sequencer.h"

#include <algorithm>
#include <iterator>

namespace roamtree::gateway {
namespace {

// Shorter than a client's read timeout, and far longer than a write takes without a fault.
// Otherwise the writes to a hot key would queue.
constexpr Duration kLateAfter = 100ms;
// The library asks about a slow write far more often than the kernel need be asked.
constexpr Duration kTimeBetweenChecks = 50ms;
// No event tells of an acknowledgement.
constexpr Duration kTimeBetweenJudgements = 1ms;

Result refusal(std::string message) {
  return {.outcome = Outcome::kRefused, .message = std::move(message)};
}

}  // namespace

void Sequencer::add(Caller& caller, Ticket ticket, Call call) {
  added_.push_back(
      {.origin = {caller.connection, ticket}, .call = std::move(call), .caller = &caller});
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

void Sequencer::start_added() {
  if (added_.empty()) return;
  const Instant now = clock_.now();
  note_slow_writes(now);
  for (Waiting& waiting : std::exchange(added_, {})) {
    if (waiting.held_since == kNever &&
        reservation_.defers(waiting.origin.connection, waiting.call)) {
      deferred_.push_back(std::move(waiting));
      continue;
    }
    if (!has_its_place(waiting)) waiting.origin.number = ++last_number_;
    waiting.held_since = std::min(waiting.held_since, now);
    waiting.since = now;
    judge(std::move(waiting));
  }
}

void Sequencer::note_slow_writes(Instant now) {
  for (auto write = writes_.lower_bound(first_recent_);
       write != writes_.end() && now - write->second.since >= kLateAfter; ++write) {
    late_.emplace(write->second.key, write->first);
    first_recent_ = write->first + 1;
  }
}

void Sequencer::judge(Waiting waiting) {
  if (waiting.call.is_write() && !admit_write(waiting)) return;
  uses_.note(waiting.since, waiting.origin.connection, waiting.call);
  start_or_wait(std::move(waiting), std::nullopt);
}

bool Sequencer::admit_write(Waiting& waiting) {
  using enum Presence::Verdict;
  Presence& presence = waiting.caller->presence;
  const Instant now = waiting.since;
  const Duration held_for = now - waiting.held_since;
  const Presence::Verdict verdict = presence.judge_write(now, held_for, [&](Instant time) {
    return uses_.by_another_since(time, waiting.origin.connection, waiting.call.key);
  });
  if (verdict == kBegin || verdict == kRefuse)
    reservation_.note_write(now, waiting.origin.connection);
  if (verdict == kRefuse || (verdict != kBegin && held_for >= timeout_)) {
    refuse_(waiting.origin,
            refusal(presence.has_departed()
                        ? "Not run, because this connection had been closed, and the key may have "
                          "been used since; read the replies before you close."
                        : "Not run, because it waited so long that it may have been given up, and "
                          "the key may have been used since."));
    return false;
  }
  // A close that is stuck can be older than the evidence, so later calls wait for a held write too.
  if ((verdict == kBegin || presence.may_have_left(now)) && !has_its_place(waiting)) {
    add_write(waiting);
  }
  if (verdict == kBegin) return true;
  if (verdict == kHoldAndReadAhead) waiting.caller->wake();
  if (verdict == kAwaitAcknowledgement && held_for == 0ms && reservation_.may_begin(now)) {
    reservation_.begin(now, waiting.origin.connection, waiting.caller->keys_to_write());
  }
  held_.emplace(now + kTimeBetweenJudgements, std::move(waiting));
  return false;
}

void Sequencer::add_write(Waiting& waiting) {
  const Origin& origin = waiting.origin;
  const Presence& presence = waiting.caller->presence;
  const auto has_departed = std::make_shared<std::atomic<bool>>(presence.has_departed());
  if (presence.may_have_left(waiting.since)) late_.emplace(waiting.call.key, origin.number);
  writes_.emplace_hint(writes_.end(), origin.number,
                       Write{origin.connection, waiting.call.key, waiting.since, has_departed, {}});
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

void Sequencer::start_or_wait(Waiting waiting, Timeout timeout) {
  if (Write* write = late_write_before(waiting))
    return write->followers.push_back(std::move(waiting));
  if (timeout && *timeout <= 0ms) {
    return refuse_(waiting.origin, refusal("An earlier write to the key took too long."));
  }
  start_(waiting.origin, std::move(waiting.call), timeout);
}

// Of several writes it finds the last, which is the likeliest to end last.
Sequencer::Write* Sequencer::late_write_before(const Waiting& waiting) {
  if (late_.empty()) return nullptr;
  const std::optional<KeyRange> range = waiting.call.range();
  if (!range) return nullptr;
  for (auto first = late_.lower_bound({range->low, 0});
       first != late_.end() && range->contains(first->first);
       first = late_.upper_bound({first->first, UINT64_MAX})) {
    if (first->second >= waiting.origin.number) continue;
    return &writes_.at(std::prev(late_.lower_bound({first->first, waiting.origin.number}))->second);
  }
  return nullptr;
}

void Sequencer::note_end(const Origin& origin) {
  const auto found = writes_.find(origin.number);
  if (found == writes_.end()) return;
  Write ended = std::move(found->second);
  writes_.erase(found);
  if (!late_.empty()) late_.erase({ended.key, origin.number});
  for (Waiting& waiting : ended.followers) {
    const Duration left = timeout_ - (clock_.now() - waiting.since);
    start_or_wait(std::move(waiting), std::chrono::floor<std::chrono::milliseconds>(left));
  }
}

void Sequencer::note_departure(Caller& caller, Departure departure) {
  if (!caller.presence.note_departure(clock_.now(), departure)) return;
  for (const auto& [number, write] : writes_) {
    if (write.connection != caller.connection) continue;
    *write.has_departed = true;
    late_.emplace(write.key, number);
  }
}

}  // namespace roamtree::gateway
