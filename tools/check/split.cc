#include "check/split.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "base/keys.h"
#include "check/call_rules.h"

namespace roamtree::check {
namespace {

// Servers keep time in whole milliseconds.
constexpr Duration kClockTick = 1ms;

// Builds one key's history, numbering its values.
class KeyBuilder {
 public:
  Value number(std::string_view value) {
    const auto [it, added] = numbers_.try_emplace(value, key_.value_count);
    if (added) {
      ++key_.value_count;
      offered_.push_back(false);
    }
    return it->second;
  }
  Value number_or_absent(const std::optional<std::string>& value) {
    return value ? number(*value) : kAbsent;
  }
  // Some call tried to write this value, so the key did not start with it.
  void offer(std::string_view value) {
    const Value offered = number(value);
    offered_[offered] = true;
  }
  uint32_t new_rivalry() { return key_.rivalry_count++; }
  void add(const Access& access) { key_.accesses.push_back(access); }

  KeyHistory finish(bool preloaded) && {
    for (Value value = kAbsent; value < (preloaded ? key_.value_count : kAbsent + 1); ++value) {
      if (!offered_[value]) key_.initial.push_back(value);
    }
    return std::move(key_);
  }

 private:
  KeyHistory key_;
  absl::flat_hash_map<std::string_view, Value> numbers_;
  std::vector<bool> offered_ = std::vector<bool>(kFirstValue);
};

bool may_have_run(const Call& call) {
  return is_answered(call) || call.result.outcome == Outcome::kUnknown;
}

bool same_request(const Call& a, const Call& b) {
  return a.kind == b.kind && a.value == b.value && a.if_value == b.if_value &&
         a.if_present == b.if_present && a.return_previous == b.return_previous && a.ttl == b.ttl;
}

bool same_result(const Call& a, const Call& b) {
  return a.result.outcome == b.result.outcome && a.result.value == b.result.value;
}

class Splitter {
 public:
  Splitter(const History& history, std::vector<Violation>& violations)
      : history_(history), violations_(violations) {}

  KeyHistories split(std::span<const uint32_t> calls) && {
    for (const uint32_t index : calls) add_call(index);
    for (auto& [id, attempts] : attempts_) add_attempts(attempts);
    // Last, because a scan also reads every key that it does not return.
    for (const uint32_t index : calls) {
      if (at(index).kind == Kind::kScan) add_scan(index);
    }
    KeyHistories keys;
    for (auto& [key, builder] : builders_) {
      keys[key] = std::move(builder).finish(history_.preloaded);
    }
    return keys;
  }

 private:
  const Call& at(uint32_t index) const { return history_.calls[index]; }

  Access interval_of(uint32_t index) const {
    const Call& call = at(index);
    const Instant end = call.result.outcome == Outcome::kUnknown ? kNever : call.end;
    return {.start = call.start, .end = end, .first_call = index, .call = index};
  }

  void add_read(KeyBuilder& key, uint32_t index, Value seen) const {
    const Call& call = at(index);
    // Rows of a scan that never returned were read at no known time, and prove nothing.
    if (call.end == kNever) return;
    key.add({call.start, call.end, seen, kUnchanged, index, index});
  }

  Access write_of(uint32_t index) {
    const Call& call = at(index);
    KeyBuilder& key = builders_[call.key];
    Access access = interval_of(index);
    if (call.result.outcome == Outcome::kNo) {
      access.needs = key.number_or_absent(call.result.value);
      return access;
    }
    access.leaves = call.kind == Kind::kDelete ? kAbsent : key.number(call.value);
    if (call.return_previous && call.result.ok()) {
      access.needs = key.number_or_absent(call.result.value);
    } else if (call.kind == Kind::kInsert) {
      access.needs = kAbsent;
    } else if (call.if_value) {
      access.needs = key.number(*call.if_value);
    } else if (call.kind == Kind::kDelete || call.if_present) {
      access.needs = kPresent;
    }
    return access;
  }

  void add_write(KeyBuilder& key, const Access& write) const {
    key.add(write);
    const std::optional<std::chrono::milliseconds> ttl = at(write.call).ttl;
    if (!ttl || write.is_read()) return;
    const Instant due = std::min(write.start + *ttl - kClockTick, history_.clocks_wrong_from);
    key.add({.start = std::max(write.start, due),
             .end = kNever,
             .needs = write.leaves,
             .leaves = kAbsent,
             .first_call = write.first_call,
             .call = write.call,
             .is_expiry = true});
  }

  void add_call(uint32_t index) {
    const Call& call = at(index);
    if (call.kind == Kind::kLoad) return add_load(index);
    if (call.kind == Kind::kScan) {
      for (const RowView row : call.result.rows) builders_.try_emplace(row.key);
      return;
    }
    KeyBuilder& key = builders_[call.key];
    if (call.kind == Kind::kInsert || call.kind == Kind::kPut) key.offer(call.value);
    if (call.kind == Kind::kGet) {
      if (is_answered(call)) add_read(key, index, key.number_or_absent(call.result.value));
    } else if (may_have_run(call) && call.request_id.empty()) {
      add_write(key, write_of(index));
    } else if (may_have_run(call)) {
      attempts_[{call.key, call.request_id}].push_back(index);
    }
  }

  // Of two rows with one key, only the later may ever be seen.
  void add_load(uint32_t index) {
    absl::btree_map<std::string_view, std::string_view> rows;
    for (const Row& row : at(index).rows) {
      rows[row.key] = row.value;
      builders_[row.key].offer(row.value);
    }
    if (!may_have_run(at(index))) return;
    for (const auto& [key, value] : rows) {
      Access put = interval_of(index);
      put.leaves = builders_[key].number(value);
      add_write(builders_[key], put);
    }
  }

  // The request takes effect between the first attempt's start and the first answer.
  void add_attempts(std::vector<uint32_t>& attempts) {
    std::ranges::stable_sort(attempts, {}, [&](uint32_t index) { return at(index).start; });
    KeyBuilder& key = builders_[at(attempts.front()).key];
    const uint32_t told =
        std::ranges::min(attempts, {}, [&](uint32_t index) { return interval_of(index).end; });
    if (!is_answered(at(told))) return add_unanswered_attempts(key, attempts);

    Access access = write_of(told);
    for (const uint32_t index : attempts) {
      const Call& call = at(index);
      if (is_answered(call)) require_agreement(told, index);
      if (index == told || !same_request(call, at(told))) continue;
      access.retried = true;
      if (call.start < access.start) {
        access.start = call.start;
        access.first_call = index;
      }
    }
    add_write(key, access);
  }

  // If the ID was used for different requests, nobody knows which of them came first.
  void add_unanswered_attempts(KeyBuilder& key, std::vector<uint32_t>& attempts) {
    std::vector<Access> requests;
    while (!attempts.empty()) {
      const uint32_t first = attempts.front();
      requests.push_back(write_of(first));
      const auto repeats = [&](uint32_t index) { return same_request(at(index), at(first)); };
      requests.back().retried = std::erase_if(attempts, repeats) > 1;
    }
    const uint32_t rivalry = requests.size() > 1 ? key.new_rivalry() : 0;
    for (Access& request : requests) {
      request.rivalry = rivalry;
      add_write(key, request);
    }
  }

  void require_agreement(uint32_t first, uint32_t second) {
    if (!same_request(at(first), at(second))) {
      violations_.push_back({Rule::kAtMostOnce,
                             "one request ID was accepted for two different requests",
                             {first, second}});
    } else if (!same_result(at(first), at(second))) {
      violations_.push_back(
          {Rule::kAtMostOnce, "a retry did not get the first attempt's result", {first, second}});
    }
  }

  // A scan that failed or reached its limit speaks only for the keys up to its last row.
  void add_scan(uint32_t index) {
    const ScanOptions& scan = at(index).scan;
    const Rows& rows = at(index).result.rows;
    const bool whole = at(index).result.ok() && (scan.limit == 0 || rows.size() < scan.limit);
    if (!whole && rows.empty()) return;
    KeyRange covered{scan.from, scan.to};
    if (!whole && scan.reverse) covered.low = rows.back().key;
    if (!whole && !scan.reverse) covered.high = successor_of(rows.back().key);

    size_t matched = 0;
    for (auto it = builders_.lower_bound(covered.low);
         it != builders_.end() && is_below(it->first, covered.high); ++it) {
      auto& [key, builder] = *it;
      Value seen = kAbsent;
      if (matched < rows.size()) {
        const RowView next = rows[scan.reverse ? rows.size() - 1 - matched : matched];
        if (next.key == key) {
          seen = builder.number(next.value);
          ++matched;
        }
      }
      add_read(builder, index, seen);
    }
  }

  const History& history_;
  std::vector<Violation>& violations_;
  std::map<std::string_view, KeyBuilder> builders_;
  // By key and request ID.
  std::map<std::pair<std::string_view, std::string_view>, std::vector<uint32_t>> attempts_;
};

}  // namespace

KeyHistories split_by_key(const History& history, std::span<const uint32_t> calls,
                          std::vector<Violation>& violations) {
  return Splitter(history, violations).split(calls);
}

}  // namespace roamtree::check
