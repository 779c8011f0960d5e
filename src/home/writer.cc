#include "home/writer.h"

#include <algorithm>

#include "base/probes.h"
#include "base/work.h"
#include "tree/rows.h"

namespace roamtree::home {
namespace {

// What LoggedWrites spends on a row with a time to live, besides its key.
constexpr size_t kHoldBytes = 96;

// A load may reach to the end of its branch, wherever that is by the time it is applied.
KeyRange keys_written_by(const pb::Continuation& write) {
  return {write.key(), walk::is_load(write) ? "" : write.key() + '\0'};
}

// Whether the write's retry record needs no more room than any other caller's would, so that a
// refusal is an outage and not the caller's own doing. The request ID table's room is shared, but a
// session is also charged for the records that it holds already.
bool needs_only_usual_room(const pb::Continuation& continuation, const group::Group& group) {
  const pb::Write& write = continuation.write();
  return write.has_caller_id() ||
         group.sessions().bytes_needed(write.session_id(), continuation.key()) ==
             group.sessions().bytes_needed({}, continuation.key());
}

// Calls `use` with the key and the end of each row that the write gives a time to live.
template <typename Use>
void for_each_hold(const pb::Continuation& continuation, uint64_t ttl_from_ms, Use use) {
  const pb::Write& write = continuation.write();
  if (write.kind() != pb::Write::LOAD) {
    if (write.ttl_ms() != 0) use(continuation.key(), ttl_from_ms + write.ttl_ms());
    return;
  }
  for (tree::RowReader reader(write.value()); const auto row = reader.next();) {
    if (row->expiry != tree::kNoExpiry) use(row->key, row->expiry);
  }
}

}  // namespace

bool Writer::write(pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now) {
  if (!may_log(continuation, owned, now)) return false;

  // A node that is missing now loads while the entry is being replicated.
  const Position at = walk::position_of(continuation);
  const tree::Node* leaf = tree::descend(leadership_.nodes(), owned.branch, at);
  if (expirer_.is_about_to_end(leaf, continuation.key())) {
    RT_REACHED("expiry: a write waited for the group's time to reach its row's");
    return false;
  }
  if (leaf != nullptr) {
    if (is_sure_to_conflict(continuation, *leaf)) {
      group::ApplyResult apply_result{.status = pb::Reply::LEAF_CHANGED};
      answer(continuation, apply_result);
      return true;
    }
    if (continuation.write().has_leaf() && contention_.follows_own_write(continuation)) {
      RT_REACHED("home: a versioned write followed its caller's own");
      continuation.mutable_write()->clear_leaf();
    }
    copies_.note_write(*leaf, now);
  }
  log(continuation, now);
  return true;
}

bool Writer::may_log(const pb::Continuation& continuation, const group::OwnedBranch& owned,
                     Instant now) {
  if (!leadership_.takes_proposals()) return false;
  if (logged_.bytes() >= max_logged_bytes_) {
    RT_REACHED("bound: logged writes");
    return false;
  }
  // An earlier attempt at this write is about to be answered. A slow home that logged every retry
  // would only get slower.
  if (logged_.has_attempt_at(continuation)) return false;
  // A logged hold on this key may have ended. The expirer can tell whether to wait for the group's
  // time only once that hold has been applied to its leaf.
  if (logged_.has_outlasted_a_hold(continuation.key(), clock_)) return false;
  if (continuation.write().ttl_ms() != 0 && !leadership_.clocks().are_fresh()) return false;
  // A load's rows may have expiry times, and a group whose time is wrong would erase them at once.
  const bool may_hold = continuation.write().ttl_ms() != 0 || walk::is_load(continuation);
  if (may_hold && leadership_.refuses_holds()) return false;
  if (walk::is_load(continuation) && !spreader_.admits(continuation, owned)) return false;

  if (!leases_.empty() && !leases_.recall(keys_written_by(continuation), now)) {
    RT_REACHED("lease: a write waited for a recall");
    return false;
  }
  return true;
}

// A versioned write that is sure to conflict is not worth logging. A conflict is not a result, so
// the caller will try again, and will meet any retry record then.
bool Writer::is_sure_to_conflict(const pb::Continuation& continuation,
                                 const tree::Node& leaf) const {
  const pb::Write& write = continuation.write();
  return write.has_leaf() && !walk::is_version(write.leaf(), leaf) && write.has_session_id() &&
         !leadership_.group().sessions().find(continuation.key(), write);
}

void Writer::log(pb::Continuation& continuation, Instant now) {
  note_work(Work::kProposal);
  pb::Command::KeyWrite& logged = *command_.mutable_write();
  logged.set_key(continuation.key());
  const bool is_dated = continuation.write().ttl_ms() != 0 && !planted(Bug::kCountTtlFromGroupTime);
  logged.set_ttl_from_ms(is_dated ? leadership_.clocks().median_ms() : 0);
  // The write is swapped into the command and back, so that its value is not copied.
  logged.mutable_write()->Swap(continuation.mutable_write());
  const std::optional<replica::LogIndex> index = leadership_.propose(command_);
  logged.mutable_write()->Swap(continuation.mutable_write());
  if (!index) {
    outages_.note_refusal(leadership_.replica(), continuation, pb::Outage::LOG_FULL, now);
    return responder_.reject(continuation, pb::Reply::OVERLOADED);
  }
  logged.clear_conflicts();
  counters_.writes++;
  leases_.note_write(now);
  if (continuation.write().has_leaf()) contention_.logged(continuation);
  if (walk::is_load(continuation)) spreader_.logged(continuation);
  logged_.add({*index, std::move(continuation), now}, logged.ttl_from_ms());
}

void Writer::applied(replica::LogIndex index, group::ApplyResult& apply_result) {
  if (apply_result.status == pb::Reply::LEAF_CHANGED) {
    command_.mutable_write()->add_conflicts(raw(index));
  }
  logged_.take(index, [&](LoggedWrites::Entry& logged) { finish(logged, apply_result); });
}

void Writer::finish(LoggedWrites::Entry& logged, group::ApplyResult& apply_result) {
  pb::Continuation& continuation = logged.continuation;
  recorder_.note_commit(clock_.now() - logged.at);
  if (continuation.write().has_leaf()) contention_.applied(continuation);
  if (walk::is_load(continuation)) spreader_.applied(continuation);
  if (apply_result.status == pb::Reply::OVERLOADED &&
      needs_only_usual_room(continuation, leadership_.group())) {
    outages_.note_refusal(leadership_.replica(), continuation, pb::Outage::RETRY_RECORDS_FULL,
                          logged.at);
  }
  if (!apply_result.owned) {
    waiting_.add(continuation);
  } else {
    answer(continuation, apply_result);
  }
}

void Writer::answer(const pb::Continuation& continuation, group::ApplyResult& apply_result) {
  const Position at = walk::position_of(continuation);
  const group::OwnedBranch& owned = *leadership_.group().owned_branches().find(at);
  pb::Reply& reply = responder_.answer(leadership_, continuation, owned);
  reply.set_status(apply_result.status);
  if (apply_result.status == pb::Reply::DONE || apply_result.status == pb::Reply::NO) {
    outages_.note_served(continuation);
  } else {
    outages_.explain(continuation, reply);
  }
  reply.set_acknowledged(apply_result.acknowledged);
  if (apply_result.status == pb::Reply::ID_TOO_OLD ||
      apply_result.status == pb::Reply::ID_FROM_FUTURE) {
    reply.set_time_ms(leadership_.group().time().date_for_new_id(continuation.key()));
  }
  if (apply_result.result.has_value()) {
    reply.mutable_value()->swap(*apply_result.result.mutable_value());
  }
  reply.set_expiry_ms(apply_result.result.expiry_ms());
  if (apply_result.status != pb::Reply::LEAF_CHANGED) return;
  RT_REACHED("home: a write met a newer leaf than its caller had read");
  const tree::Node* leaf = tree::descend(leadership_.nodes(), owned.branch, at);
  if (leaf != nullptr && contention_.needs_copy(continuation, *leaf)) {
    reply.mutable_node()->assign(leaf->bytes());
  }
}

bool Writer::is_any_pending(const KeyRange& range) const {
  const auto writes_there = [&](const pb::Continuation& pending) {
    return pending.has_write() && keys_written_by(pending).overlaps(range);
  };
  return std::ranges::any_of(logged_.all(), writes_there, &LoggedWrites::Entry::continuation) ||
         waiting_.contains(writes_there);
}

void Writer::step_down() {
  for (const LoggedWrites::Entry& logged : logged_.all()) {
    RT_REACHED("home: deposed with a write in its log");
    responder_.report_in_doubt(logged.continuation);
  }
}

bool LoggedWrites::has_attempt_at(const pb::Continuation& write) const {
  return requests_.contains(request_of(write));
}

bool LoggedWrites::has_outlasted_a_hold(const std::string& key, const Clock& clock) const {
  if (holds_.empty()) return false;
  const auto holds = holds_.find(key);
  return holds != holds_.end() && to_unix_ms(clock.wall()) >= holds->second.first_end_ms;
}

void LoggedWrites::add(Entry entry, uint64_t ttl_from_ms) {
  entry.bytes = walk::footprint(entry.continuation);
  for_each_hold(entry.continuation, ttl_from_ms, [&](std::string_view key, uint64_t end_ms) {
    KeyHolds& of_key = *holds_.try_emplace(std::string(key)).first;
    Holds& holds = of_key.second;
    holds.count++;
    holds.first_end_ms = std::min(holds.first_end_ms, end_ms);
    holds_in_order_.push_back({entry.index, &of_key});
    entry.bytes += kHoldBytes + key.size();
  });
  bytes_ += entry.bytes;
  entries_.push_back(std::move(entry));
  requests_.insert(request_of(entries_.back().continuation));
}

template <typename Use>
void LoggedWrites::take(replica::LogIndex index, Use use) {
  if (entries_.empty() || entries_.front().index != index) return;
  requests_.erase(request_of(entries_.front().continuation));
  forget_holds_at(index);
  bytes_ -= entries_.front().bytes;
  use(entries_.front());
  entries_.pop_front();
}

void LoggedWrites::forget_holds_at(replica::LogIndex index) {
  while (!holds_in_order_.empty() && holds_in_order_.front().index == index) {
    auto& [key, holds] = *holds_in_order_.front().of_key;
    holds_in_order_.pop_front();
    if (--holds.count == 0) holds_.erase(key);
  }
}

LoggedWrites::Request LoggedWrites::request_of(const pb::Continuation& continuation) {
  const pb::Write& write = continuation.write();
  if (write.has_caller_id()) return {0, 0, write.caller_id(), continuation.key()};
  return {write.session_id().session(), write.session_id().sequence(), {}, {}};
}

}  // namespace roamtree::home
