#include "home/logged_writes.h"

#include <algorithm>

#include "group/fingerprint.h"
#include "home/time/member_clocks.h"
#include "tree/rows.h"
#include "walk/continuation.h"
#include "walk/steps.h"
#include "walk/travel.h"

namespace roamtree::home {
namespace {

// What a row with a time to live takes, besides its key.
constexpr size_t kHoldBytes = 96;
// Odd, so that no two sequence numbers of a session have the same product.
constexpr uint64_t kScatter = 0x9e3779b97f4a7c15;

// Calls `use` with the key and the end of each row that the write gives a time to live.
template <typename Use>
void for_each_hold(const pb::Continuation& continuation, uint64_t ttl_from_ms, Use use) {
  const pb::Write& write = continuation.write();
  if (write.kind() == pb::Write::CLAIM) {
    if (write.ttl_ms() != 0) use(LoggedWrites::kAnyKey, ttl_from_ms + write.ttl_ms());
    return;
  }
  if (const std::string_view packed = walk::steps_of(continuation); !packed.empty()) {
    for (walk::StepReader steps(packed); const std::optional<walk::StepView> step = steps.next();) {
      if (step->ttl_ms != 0) use(step->key, ttl_from_ms + step->ttl_ms);
    }
    return;
  }
  if (write.kind() != pb::Write::LOAD) {
    if (write.ttl_ms() != 0) use(continuation.key(), ttl_from_ms + write.ttl_ms());
    return;
  }
  for (tree::RowReader reader(write.value()); const auto row = reader.next();) {
    if (row->expiry != tree::kNoExpiry) use(row->key, row->expiry);
  }
}

}  // namespace

uint64_t request_of(const pb::Continuation& continuation) {
  const pb::Write& write = continuation.write();
  if (!write.has_caller_id()) {
    return write.session_id().session() + write.session_id().sequence() * kScatter;
  }
  return group::hash_with_seed(continuation.key(), group::hash_with_seed(write.caller_id(), 0));
}

size_t most_result_bytes(const pb::Continuation& continuation) {
  const pb::Write& write = continuation.write();
  size_t values = 0;
  if (write.kind() == pb::Write::TAKE) {
    const auto take = walk::parse_travel(write.kind(), continuation.key(), write.value());
    values = take ? take->count() : 0;
  } else if (write.kind() != pb::Write::RESOLVE) {
    for (walk::StepReader steps(walk::steps_of(continuation)); const auto step = steps.next();) {
      if (step->kind == walk::StepKind::kGet) values++;
    }
  }
  return std::min(values * kMaxValueBytes, kMaxResultBytes);
}

bool LoggedWrites::has_attempt_at(const pb::Continuation& write) {
  if (write.write().has_session_id()) {
    const pb::SessionId& id = write.write().session_id();
    const auto session = sessions_.find(id.session());
    if (session == sessions_.end() || id.sequence() > session->second.highest_sequence)
      return false;
  }
  for (; unlisted_ > 0; --unlisted_)
    requests_.insert(entries_[entries_.size() - unlisted_].request);
  return requests_.contains(request_of(write));
}

uint64_t LoggedWrites::first_end_on(std::string_view key) const {
  if (holds_.empty()) return tree::kNoExpiry;
  const auto end_on = [&](std::string_view held) {
    const auto holds = holds_.find(absl::string_view(held.data(), held.size()));
    return holds != holds_.end() ? holds->second.first_end_ms : tree::kNoExpiry;
  };
  return tree::earlier_expiry(end_on(key), end_on(kAnyKey));
}

bool LoggedWrites::has_outlasted_a_hold(std::string_view key, const MemberClocks& clocks) const {
  const uint64_t end_ms = first_end_on(key);
  return end_ms != tree::kNoExpiry && clocks.latest_ms() >= end_ms;
}

void LoggedWrites::add(replica::LogIndex index, pb::Continuation& continuation, Instant now,
                       uint64_t ttl_from_ms) {
  Entry& entry = entries_.emplace_back();
  entry.index = index;
  entry.at = now;
  entry.request = request_of(continuation);
  const pb::SessionId& id = continuation.write().session_id();
  entry.session = id.session();
  Session& session = sessions_[entry.session];
  session.count++;
  session.highest_sequence = std::max(session.highest_sequence, id.sequence());
  entry.bytes = walk::footprint(continuation) + most_result_bytes(continuation);
  for_each_hold(continuation, ttl_from_ms, [&](std::string_view key, uint64_t end_ms) {
    earliest_end_ms_ = tree::earlier_expiry(earliest_end_ms(), end_ms);
    KeyHolds& of_key = *holds_.try_emplace(std::string(key)).first;
    Holds& holds = of_key.second;
    holds.count++;
    holds.first_end_ms = std::min(holds.first_end_ms, end_ms);
    holds_in_order_.push_back(&of_key);
    entry.holds++;
    entry.bytes += kHoldBytes + key.size();
  });
  entry.continuation = std::move(continuation);
  bytes_ += entry.bytes;
  unlisted_++;
}

// A write has left the processor's cache by the time that it commits, and its parts are scattered.
void LoggedWrites::prefetch_next() const {
  constexpr size_t kAhead = 2;
  constexpr size_t kCacheLineBytes = 64;
  if (entries_.size() <= 2 * kAhead) return;
  const auto* later = reinterpret_cast<const char*>(&entries_[2 * kAhead]);
  for (size_t at = 0; at < sizeof(Entry); at += kCacheLineBytes) __builtin_prefetch(later + at);
  const pb::Continuation& soon = entries_[kAhead].continuation;
  __builtin_prefetch(&soon.key());
  __builtin_prefetch(&soon.write());
  __builtin_prefetch(soon.path().data());
  const pb::Continuation& next = entries_[1].continuation;
  __builtin_prefetch(next.key().data());
  __builtin_prefetch(&next.write().value());
  __builtin_prefetch(&next.write().session_id());
}

void LoggedWrites::forget(const Entry& oldest) {
  if (unlisted_ == entries_.size()) {
    unlisted_--;
  } else {
    requests_.erase(oldest.request);
  }
  const auto session = sessions_.find(oldest.session);
  if (--session->second.count == 0) sessions_.erase(session);
  bytes_ -= oldest.bytes;
  for (size_t count = 0; count < oldest.holds; ++count) {
    auto& [key, holds] = *holds_in_order_.front();
    holds_in_order_.pop_front();
    if (--holds.count == 0) holds_.erase(key);
  }
}

}  // namespace roamtree::home
