#include "client/abandoned_writes.h"

#include <algorithm>

#include "base/probes.h"
#include "proto/stream.pb.h"
#include "tree/rows.h"
#include "walk/operation.h"
#include "walk/travel.h"

namespace roamtree::client {
namespace {

// Few, because writes are abandoned when the cluster is in trouble.
constexpr size_t kFewInBackground = 8;
// Each that succeeds makes room for one more, up to this, since the trouble is then over.
constexpr size_t kMostInBackground = 512;
// A cancellation may also fail at once, as when the client's queue for its group is full.
constexpr Duration kPauseAfterFailure = 100ms;
// How long a write's first try lasts, and how long any try keeps the others waiting.
constexpr std::chrono::milliseconds kTurn = 2s;
// The longest try takes about two minutes.
constexpr int kMostTryDoublings = 6;
// Bounds the memory that a long outage takes.
constexpr size_t kMostPerGroup = 16'384;

// The keys whose rows the write may read or change.
KeyRanges rows_touched(const pb::Continuation& attempt) {
  const pb::Write& write = attempt.write();
  if (write.kind() == pb::Write::CANCEL || write.kind() == pb::Write::BAR_DATES) return {};
  if (write.kind() != pb::Write::LOAD) {
    return walk::keys_touched(write.kind(), attempt.key(), write.value());
  }
  std::string last;
  for (tree::RowReader rows(write.value()); const auto row = rows.next();) last = row->key;
  return {{attempt.key(), successor_of(last)}};
}

bool is_one_key(const KeyRange& range) { return range.high == successor_of(range.low); }

pb::Write cancellation_of(const pb::Write& write) {
  pb::Write cancellation;
  cancellation.set_kind(pb::Write::CANCEL);
  cancellation.set_nonce(write.nonce());
  if (write.has_caller_id()) {
    cancellation.set_caller_id(write.caller_id());
  } else {
    *cancellation.mutable_session_id() = write.session_id();
  }
  return cancellation;
}

// Makes a cancelled visit the next one, if its record shows that a home may have sent it there.
bool follow(const pb::Reply& record, pb::Continuation& visit) {
  return record.status() == pb::Reply::DONE && walk::go_to_next(record.value(), visit);
}

}  // namespace

class AbandonedWrites::Cancellation final : public Call {
 public:
  Cancellation(AbandonedWrites& owner, uint64_t number) : owner_(owner), number_(number) {}

  std::string input_error() const override { return ""; }
  void describe(pb::Continuation& continuation) const override {
    const pb::Continuation& attempt = owner_.writes_.at(number_).attempt;
    continuation.set_key(attempt.key());
    pb::Write& write = *continuation.mutable_write();
    write = seeks_record_ ? attempt.write() : cancellation_of(attempt.write());
    if (write.has_session_id()) owner_.sessions_.acknowledge_in(*write.mutable_session_id());
  }
  bool seeks_record() const override { return seeks_record_; }
  // It needs no right that the write did not, so no attempt at that can be allowed either.
  Outcome outcome_if_forbidden() const override { return Outcome::kDone; }
  Next take(pb::Reply& reply) override {
    Write& write = owner_.writes_.at(number_);
    if (write.open == nullptr || (seeks_record_ && !follow(reply, write.attempt))) {
      reply.set_status(pb::Reply::DONE);
      return Next::kFinish;
    }
    seeks_record_ = !seeks_record_;
    return Next::kRequest;
  }
  void finish(Outcome outcome, std::string /*message*/) override {
    owner_.note_outcome(number_, outcome);
  }

 private:
  AbandonedWrites& owner_;
  const uint64_t number_;
  bool seeks_record_ = false;
};

void AbandonedWrites::add(pb::Continuation attempt, OpenWrite& open) {
  const GroupId group = open.sent_to;
  Write write{.changes = rows_touched(attempt), .group = group};
  if (write.changes.empty()) return;
  if (std::ranges::any_of(open.in_doubt, &OpenWrite::Doubt::may_go_onward)) {
    write.attempt = std::move(attempt);
    write.open = Sessions::keep_open(open);
    followed_++;
  } else {
    write.attempt.set_key(attempt.key());
    *write.attempt.mutable_write() = cancellation_of(attempt.write());
  }
  const uint64_t number = next_number_++;
  for (const KeyRange& range : write.changes) {
    if (is_one_key(range)) {
      by_key_.emplace(range.low, number);
    } else {
      by_range_[{range.low, range.high}].insert(number);
    }
  }
  count_by_group_[group]++;
  writes_.emplace(number, std::move(write));
}

bool AbandonedWrites::are_too_many_at(GroupId group) const {
  if (writes_.size() < kMostPerGroup) return false;
  const auto count = count_by_group_.find(group);
  return count != count_by_group_.end() && count->second >= kMostPerGroup;
}

bool AbandonedWrites::touches(const net::FlatCall& call) const {
  KeyRange keys{std::string(call.key),
                call.is_scan() ? std::string(call.bound()) : successor_of(call.key)};
  if (call.position().before) std::swap(keys.low, keys.high);
  return nearest_in(keys, /*reverse=*/false).has_value();
}

bool AbandonedWrites::meets(pb::Continuation& attempt) {
  if (attempt.has_scan()) return !shorten_scan(attempt);
  const walk::Traits traits = walk::traits_of(attempt);
  KeyRanges keys;
  if (traits.changes_state) {
    keys = rows_touched(attempt);
  } else if (attempt.has_count()) {
    keys = {{attempt.key(), attempt.count().bound()}};
  } else if (attempt.has_read_changes()) {
    pb::ChangeRequest request;
    request.ParseFromString(attempt.read_changes());
    if (request.with_rows()) keys = {{attempt.key(), request.bound()}};
  } else if (traits.heading != walk::Heading::kOther) {
    const bool has_one_key = traits.reach == walk::Reach::kOneKey;
    keys = {{attempt.key(), has_one_key ? successor_of(attempt.key()) : ""}};
  }
  return std::ranges::any_of(keys, [&](const KeyRange& range) {
    const std::optional<Overlap> overlap = nearest_in(range, /*reverse=*/false);
    if (overlap) hurry(overlap->write);
    return overlap.has_value();
  });
}

// Returns false if nothing would be left of the scan.
bool AbandonedWrites::shorten_scan(pb::Continuation& attempt) {
  const bool reverse = attempt.before();
  const std::string& bound = attempt.scan().bound();
  const KeyRange range = reverse ? KeyRange{bound, attempt.key()} : KeyRange{attempt.key(), bound};
  const std::optional<Overlap> overlap = nearest_in(range, reverse);
  if (!overlap) return true;
  const std::string& edge = reverse ? overlap->keys.high : overlap->keys.low;
  if (edge == attempt.key()) {
    hurry(overlap->write);
    return false;
  }
  attempt.mutable_scan()->set_bound(edge);
  return true;
}

std::optional<AbandonedWrites::Overlap> AbandonedWrites::nearest_in(const KeyRange& range,
                                                                    bool reverse) const {
  std::optional<Overlap> nearest;
  const auto consider = [&](uint64_t number) {
    for (KeyRange& keys : intersection_of(writes_.at(number).changes, {range})) {
      const bool is_nearer =
          !nearest || (reverse ? lower_high(keys.high, nearest->keys.high) != keys.high
                               : keys.low < nearest->keys.low);
      if (is_nearer) nearest = {number, std::move(keys)};
    }
  };
  if (reverse) {
    const auto after = range.high.empty() ? by_key_.end() : by_key_.lower_bound({range.high, 0});
    if (after != by_key_.begin()) consider(std::prev(after)->second);
  } else if (const auto first = by_key_.lower_bound({range.low, 0}); first != by_key_.end()) {
    consider(first->second);
  }
  for (const auto& [bounds, numbers] : by_range_) {
    if (!is_below(bounds.first, range.high)) break;
    if (is_below(range.low, bounds.second)) consider(*numbers.begin());
  }
  return nearest;
}

void AbandonedWrites::hurry(uint64_t write) {
  RT_REACHED("client: a call waited for an abandoned write's cancellation");
  if (std::exchange(writes_.at(write).is_being_cancelled, true)) return;
  being_cancelled_++;
  urgent_.push_back(write);
}

AbandonedWrites::Try AbandonedWrites::begin_try(uint64_t write) {
  Write& tried = writes_.at(write);
  tried.turn_ends = clock_.now() + kTurn;
  turns_.emplace(tried.turn_ends, write);
  return {std::make_unique<Cancellation>(*this, write), kTurn * (1 << tried.failed_tries)};
}

std::optional<AbandonedWrites::Try> AbandonedWrites::next_cancellation() {
  if (!urgent_.empty()) {
    const uint64_t write = urgent_.back();
    urgent_.pop_back();
    return begin_try(write);
  }
  while (!turns_.empty() && turns_.begin()->first <= clock_.now()) turns_.erase(turns_.begin());
  if (const Instant due = next_due(); due == kNever || due > clock_.now()) return std::nullopt;
  for (auto next = writes_.lower_bound(cursor_);; ++next) {
    if (next == writes_.end()) next = writes_.begin();
    if (std::exchange(next->second.is_being_cancelled, true)) continue;
    being_cancelled_++;
    cursor_ = next->first + 1;
    return begin_try(next->first);
  }
}

Instant AbandonedWrites::next_due() const {
  if (being_cancelled_ == writes_.size()) return kNever;
  const size_t most = std::min(kFewInBackground + successes_, kMostInBackground);
  return turns_.size() < most ? paused_until_ : std::max(paused_until_, turns_.begin()->first);
}

void AbandonedWrites::note_outcome(uint64_t write, Outcome outcome) {
  being_cancelled_--;
  Write& ended = writes_.at(write);
  turns_.erase({ended.turn_ends, write});
  if (outcome != Outcome::kDone) {
    ended.failed_tries = std::min(ended.failed_tries + 1, kMostTryDoublings);
    ended.is_being_cancelled = false;
    paused_until_ = clock_.now() + kPauseAfterFailure;
    successes_ = 0;
    return;
  }
  for (const KeyRange& range : ended.changes) {
    if (is_one_key(range)) {
      by_key_.erase({range.low, write});
      continue;
    }
    const auto sharers = by_range_.find({range.low, range.high});
    sharers->second.erase(write);
    if (sharers->second.empty()) by_range_.erase(sharers);
  }
  if (--count_by_group_[ended.group] == 0) count_by_group_.erase(ended.group);
  if (ended.open != nullptr) {
    sessions_.close(*ended.open);
    followed_--;
  }
  writes_.erase(write);
  successes_ = writes_.empty() ? 0 : successes_ + 1;
}

}  // namespace roamtree::client
