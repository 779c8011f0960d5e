#include "home/waiting_room.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// Tried between two looks at the clock, so every room gets on however long the others took.
constexpr size_t kBatch = 32;
// One home that is stuck must not leave the others with no room at all.
constexpr size_t kAssuredShares = 16;

}  // namespace

Instant WaitingRoom::add(pb::Continuation& continuation) {
  if (is_full()) {
    context_.turn_away(continuation, pb::Reply::OVERLOADED);
    return kNever;
  }
  const Instant give_up_at = context_.clock.now() + longest_wait(continuation);
  const size_t bytes = walk::footprint(continuation);
  bytes_ += bytes;
  *bytes_in_all_rooms_ += bytes;
  waiting_.push_back(
      {std::make_unique<pb::Continuation>(std::move(continuation)), give_up_at, bytes});
  return give_up_at;
}

Duration WaitingRoom::longest_wait(const pb::Continuation& continuation) const {
  const Duration patience = std::chrono::milliseconds(continuation.patience_ms());
  return std::min(patience / 2, context_.settings.max_wait);
}

bool WaitingRoom::is_full() const {
  const Settings& settings = context_.settings;
  return RT_REACHED_IF("bound: operations in a waiting room",
                       waiting_.size() >= settings.max_waiting) ||
         (*bytes_in_all_rooms_ >= settings.max_waiting_bytes &&
          RT_REACHED_IF("bound: bytes in waiting rooms",
                        bytes_ >= settings.max_waiting_bytes / kAssuredShares));
}

void WaitingRoom::release(size_t bytes) {
  bytes_ -= bytes;
  *bytes_in_all_rooms_ -= bytes;
}

Instant WaitingRoom::retry(absl::FunctionRef<bool(pb::Continuation&)> run) {
  if (waiting_.empty()) return kNever;
  const Instant now = context_.clock.now();
  const size_t count = waiting_.size();
  for (size_t tried = 1; tried <= count; tried++) {
    Waiting waiting = std::move(waiting_.front());
    waiting_.pop_front();
    if (run(*waiting.continuation)) {
      release(waiting.bytes);
    } else {
      keep_or_turn_away(std::move(waiting), now);
    }
    if (tried % kBatch == 0 && context_.clock.now() >= context_.retry_until) {
      RT_REACHED("bound: time for waiting operations in a turn");
      return now;
    }
  }
  Instant wake = kNever;
  for (const Waiting& waiting : waiting_) wake = std::min(wake, waiting.give_up_at);
  return wake;
}

void WaitingRoom::keep_or_turn_away(Waiting&& waiting, Instant now) {
  if (now < waiting.give_up_at) {
    waiting_.push_back(std::move(waiting));
  } else {
    release(waiting.bytes);
    const pb::Continuation& continuation = *waiting.continuation;
    if (led_ != nullptr) {
      context_.outages.note_timeout(*led_, continuation, longest_wait(continuation), now);
    }
    context_.turn_away(continuation, pb::Reply::UNAVAILABLE);
  }
}

bool WaitingRoom::holds(absl::FunctionRef<bool(const pb::Continuation&)> wanted) const {
  return std::ranges::any_of(waiting_,
                             [&](const Waiting& waiting) { return wanted(*waiting.continuation); });
}

std::vector<pb::Continuation> WaitingRoom::take_all() {
  std::vector<pb::Continuation> continuations;
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    release(waiting.bytes);
    continuations.push_back(std::move(*waiting.continuation));
  }
  return continuations;
}

}  // namespace roamtree::home
