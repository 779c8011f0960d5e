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

// What a row with a time to live takes.
constexpr size_t kHoldBytes = 64;
// A claim's holds are listed under this hash, since only applying it will tell their keys.
constexpr uint64_t kAnyKey = 0;
// Odd, so that no two sequence numbers of a session have the same product.
constexpr uint64_t kScatter = 0x9e3779b97f4a7c15;

// Calls `use` with the key's hash and the end of each row that the write gives a time to live.
template <typename Use>
void for_each_hold(const group::LoggedWrite& write, Use use) {
  if (write.ttl_ms == 0 && write.kind != pb::Write::LOAD) return;
  if (write.kind == pb::Write::CLAIM) return use(kAnyKey, write.ttl_from_ms + write.ttl_ms);
  if (const std::string_view packed = walk::steps_of(write.kind, write.value); !packed.empty()) {
    for (walk::StepReader steps(packed); const std::optional<walk::StepView> step = steps.next();) {
      if (step->ttl_ms != 0) use(group::hash_of(step->key), write.ttl_from_ms + step->ttl_ms);
    }
    return;
  }
  if (write.kind != pb::Write::LOAD) {
    return use(group::hash_of(write.key), write.ttl_from_ms + write.ttl_ms);
  }
  for (tree::RowReader reader(write.value); const auto row = reader.next();) {
    if (row->expiry != tree::kNoExpiry) use(group::hash_of(row->key), row->expiry);
  }
}

}  // namespace

uint64_t request_of(const group::LoggedWrite& write) {
  if (!write.has_caller_id())
    return write.session_id.session + write.session_id.sequence * kScatter;
  return group::hash_with_seed(write.key, group::hash_with_seed(write.caller_id, 0));
}

size_t most_result_bytes(const pb::Continuation& continuation) {
  const pb::Write& write = continuation.write();
  size_t values = 0;
  if (write.kind() == pb::Write::TAKE) {
    const auto take = walk::parse_travel(write.kind(), continuation.key(), write.value());
    // Any write may return one value, and is not charged for it.
    values = take ? take->count() - 1 : 0;
  } else if (write.kind() != pb::Write::RESOLVE) {
    for (walk::StepReader steps(walk::steps_of(continuation)); const auto step = steps.next();) {
      if (step->kind == walk::StepKind::kGet) values++;
    }
  }
  return std::min(values * kMaxValueBytes, kMaxResultBytes);
}

bool LoggedWrites::has_attempt_at(const group::LoggedWrite& write) {
  if (!write.has_caller_id()) {
    const auto session = sessions_.find(write.session_id.session);
    if (session == sessions_.end() || write.session_id.sequence > session->second.highest_sequence)
      return false;
  }
  for (; unlisted_ > 0; --unlisted_)
    requests_.insert(entries_[entries_.size() - unlisted_].request);
  return requests_.contains(request_of(write));
}

uint64_t LoggedWrites::first_end_on(std::string_view key) const {
  if (holds_.empty()) return tree::kNoExpiry;
  const auto end_on = [&](uint64_t hash) {
    const auto holds = holds_.find(hash);
    return holds != holds_.end() ? holds->second.first_end_ms : tree::kNoExpiry;
  };
  return tree::earlier_expiry(end_on(group::hash_of(key)), end_on(kAnyKey));
}

bool LoggedWrites::has_outlasted_a_hold(std::string_view key, const MemberClocks& clocks) const {
  const uint64_t end_ms = first_end_on(key);
  return end_ms != tree::kNoExpiry && clocks.latest_ms() >= end_ms;
}

LoggedWrites::Entry& LoggedWrites::add(replica::LogIndex index, const group::LoggedWrite& write,
                                       size_t kept_bytes, Instant now) {
  Entry& entry = entries_.emplace_back();
  entry.index = index;
  entry.at = now;
  entry.request = request_of(write);
  entry.session = write.session_id.session;
  Session& session = sessions_[entry.session];
  session.count++;
  session.highest_sequence = std::max(session.highest_sequence, write.session_id.sequence);
  for_each_hold(write, [&](uint64_t hash, uint64_t end_ms) {
    earliest_end_ms_ = tree::earlier_expiry(earliest_end_ms(), end_ms);
    Holds& holds = holds_[hash];
    holds.count++;
    holds.first_end_ms = std::min(holds.first_end_ms, end_ms);
    holds_in_order_.push_back(hash);
    entry.holds++;
  });
  entry.bytes = sizeof entry + kept_bytes + entry.holds * kHoldBytes;
  bytes_ += entry.bytes;
  unlisted_++;
  return entry;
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
    const auto holds = holds_.find(holds_in_order_.front());
    holds_in_order_.pop_front();
    if (--holds->second.count == 0) holds_.erase(holds);
  }
}

}  // namespace roamtree::home
