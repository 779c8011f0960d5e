#include "gateway/sequencer.h"

#include <algorithm>

namespace roamtree::gateway {
namespace {

// Far longer than a write takes without a fault. Otherwise the writes to a hot key would queue.
constexpr Duration kLateAfter = 1s;
// The write of a client that has hung up is tried for this long in all. That is enough for a script
// which sends a command and closes its side, and is shorter than a client's usual read timeout.
constexpr Duration kTimeForDeparted = 500ms;
// These take a few MiB.
constexpr size_t kMostUsedKeys = 100'000;
constexpr size_t kMostUsedRanges = 1024;

Result refusal(std::string message) {
  return {.outcome = Outcome::kRefused, .message = std::move(message)};
}

}  // namespace

void KeyUses::note(const Origin& origin, const Call& call) {
  if (keys_.size() >= kMostUsedKeys || scans_.size() >= kMostUsedRanges) {
    *this = {};
    latest_forgotten_ = origin.number;
  }
  of_any_key_.note(origin);
  for (KeyRange& range : call.ranges()) scans_.emplace_back(std::move(range), origin);
  for (const std::string& key : call.keys()) keys_[absl::HashOf(key)].note(origin);
}

void KeyUses::Use::note(const Origin& origin) {
  latest_by_another = latest_not_by(origin.connection);
  connection = origin.connection;
  latest = origin.number;
}

bool KeyUses::by_another_since(uint64_t number, uint64_t connection, const Call& call) const {
  if (latest_forgotten_ > number) return true;
  // Hashes do not tell which keys are in a range.
  if (call.on_ranges) return of_any_key_.latest_not_by(connection) > number;
  return std::ranges::any_of(call.keys(), [&](const std::string& key) {
    const auto found = keys_.find(absl::HashOf(key));
    if (found != keys_.end() && found->second.latest_not_by(connection) > number) return true;
    return std::ranges::any_of(scans_, [&](const auto& scan) {
      const auto& [range, origin] = scan;
      return origin.number > number && origin.connection != connection && range.contains(key);
    });
  });
}

void Sequencer::add(uint64_t connection, Ticket ticket, Call call) {
  added_.push_back({.origin = {connection, ticket}, .call = std::move(call)});
}

void Sequencer::start_added() {
  if (added_.empty()) return;
  const Instant now = clock_.now();
  note_slow_writes(now);
  for (Waiting& waiting : std::exchange(added_, {})) {
    waiting.origin.number = ++last_number_;
    waiting.since = now;
    judge(std::move(waiting));
  }
}

void Sequencer::note_slow_writes(Instant now) {
  for (auto write = writes_.lower_bound(first_recent_);
       write != writes_.end() && now - write->second.since >= kLateAfter; ++write) {
    note_late(write->first, write->second);
    first_recent_ = write->first + 1;
  }
}

void Sequencer::note_late(uint64_t number, const Write& write) {
  for (const std::string& key : write.keys) late_.emplace(key, number);
  if (!write.ranges.empty()) late_in_ranges_.insert(number);
}

void Sequencer::judge(Waiting waiting) {
  if (waiting.call.is_write()) {
    if (may_mislead(waiting)) {
      return refuse_(waiting.origin, refusal("Not run, because this connection had been closed, "
                                             "and another may have used the key since."));
    }
    add_write(waiting);
  }
  if (needs_uses()) uses_.note(waiting.origin, waiting.call);
  start_or_wait(std::move(waiting), std::nullopt);
}

bool Sequencer::may_mislead(const Waiting& write) const {
  const auto departed = departed_.find(write.origin.connection);
  if (departed == departed_.end()) return false;
  return departed->second.how == Departure::kGone ||
         uses_.by_another_since(departed->second.after, write.origin.connection, write.call);
}

void Sequencer::add_write(Waiting& waiting) {
  const Origin& origin = waiting.origin;
  const auto has_departed =
      std::make_shared<std::atomic<bool>>(departed_.contains(origin.connection));
  const std::span<const std::string> keys = waiting.call.keys();
  Write write{.connection = origin.connection,
              .ranges = waiting.call.ranges(),
              .since = waiting.since,
              .has_departed = has_departed};
  write.keys.assign(keys.begin(), keys.end());
  if (*has_departed) note_late(origin.number, write);
  writes_.emplace_hint(writes_.end(), origin.number, std::move(write));
  waiting.call.write.should_give_up = [has_departed, &clock = clock_, since = waiting.since] {
    return *has_departed && clock.now() - since >= kTimeForDeparted;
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

Sequencer::Write* Sequencer::late_write_before(const Waiting& waiting) {
  if (late_.empty() && late_in_ranges_.empty()) return nullptr;
  for (const std::string& key : waiting.call.keys()) {
    if (Write* write = late_write_in({key, successor_of(key)}, waiting.origin.number)) return write;
  }
  for (const KeyRange& range : waiting.call.ranges()) {
    if (Write* write = late_write_in(range, waiting.origin.number)) return write;
  }
  return nullptr;
}

// Of several writes to a key it finds the last, which is the likeliest to end last.
Sequencer::Write* Sequencer::late_write_in(const KeyRange& range, uint64_t before) {
  for (auto first = late_.lower_bound({range.low, 0});
       first != late_.end() && range.contains(first->first);
       first = late_.upper_bound({first->first, UINT64_MAX})) {
    if (first->second >= before) continue;
    return &writes_.at(std::prev(late_.lower_bound({first->first, before}))->second);
  }
  for (auto number = late_in_ranges_.lower_bound(before); number != late_in_ranges_.begin();) {
    Write& write = writes_.at(*--number);
    const auto next = std::ranges::partition_point(
        write.ranges, [&](const KeyRange& each) { return !is_below(range.low, each.high); });
    if (next != write.ranges.end() && is_below(next->low, range.high)) return &write;
  }
  return nullptr;
}

void Sequencer::note_end(const Origin& origin) {
  const auto found = writes_.find(origin.number);
  if (found == writes_.end()) return;
  Write ended = std::move(found->second);
  writes_.erase(found);
  for (std::string& key : ended.keys) late_.erase({std::move(key), origin.number});
  late_in_ranges_.erase(origin.number);
  for (Waiting& waiting : ended.followers) {
    const Duration left = timeout_ - (clock_.now() - waiting.since);
    start_or_wait(std::move(waiting), std::chrono::floor<std::chrono::milliseconds>(left));
  }
}

void Sequencer::note_backlog(bool has_backlog) {
  if (has_backlog == backlog_after_.has_value()) return;
  backlog_after_ = has_backlog ? std::optional(last_number_) : std::nullopt;
  if (!needs_uses()) uses_ = {};
}

void Sequencer::note_departure(uint64_t connection, Departure departure) {
  const auto [departed, is_new] =
      departed_.try_emplace(connection, Departed{.after = backlog_after_.value_or(last_number_)});
  departed->second.how = departure;
  if (!is_new) return;
  for (const auto& [number, write] : writes_) {
    if (write.connection != connection) continue;
    *write.has_departed = true;
    note_late(number, write);
  }
}

void Sequencer::forget(uint64_t connection) {
  departed_.erase(connection);
  if (!needs_uses()) uses_ = {};
}

}  // namespace roamtree::gateway
