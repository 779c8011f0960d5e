#include "check/split.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "base/keys.h"
#include "check/call_rules.h"

namespace roamtree::check {
namespace {

// Builds one key's history, numbering its values.
class KeyBuilder {
 public:
  Value number(std::string_view value) {
    const auto [it, added] = numbers_.try_emplace(value, key_.value_count);
    if (added) {
      ++key_.value_count;
      offered_.push_back(false);
      texts_.push_back(value);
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
  void add(const Access& access) {
    key_.accesses.push_back(access);
    key_.rivalry_count = std::max(key_.rivalry_count, access.rivalry + 1);
  }

  SplitKey finish(bool preloaded) && {
    for (Value value = kAbsent; value < (preloaded ? key_.value_count : kAbsent + 1); ++value) {
      if (!offered_[value]) key_.initial.push_back(value);
    }
    return {std::move(key_), std::move(texts_)};
  }

 private:
  KeyHistory key_;
  absl::flat_hash_map<std::string_view, Value> numbers_;
  std::vector<bool> offered_ = std::vector<bool>(kFirstValue);
  std::vector<std::string_view> texts_ = std::vector<std::string_view>(kFirstValue);
};

Access access_of(const Request& request) {
  return {.start = request.start,
          .end = request.end,
          .first_call = request.first_call,
          .call = request.call,
          .retried = request.retried,
          .rivalry = request.rivalry};
}

class Splitter {
 public:
  explicit Splitter(const History& history) : history_(history) {}

  KeyHistories split(std::span<const uint32_t> calls, std::span<const Request> requests,
                     const KeyNames& more_keys) && {
    for (const std::string& key : more_keys) builders_.try_emplace(key);
    for (const uint32_t index : calls) add_call(index);
    for (const Request& request : requests) add_request(request);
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

  void add_read(KeyBuilder& key, uint32_t index, Value seen) const {
    const Call& call = at(index);
    // Rows of a scan that never returned were read at no known time, and prove nothing.
    if (call.end == kNever) return;
    key.add({call.start, call.end, seen, kUnchanged, index, index});
  }

  Access write_of(const Request& request) {
    const Call& call = at(request.call);
    KeyBuilder& key = builders_[call.key];
    Access access = access_of(request);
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
    key.add({.start = earliest_expiry(history_, write.start, ttl),
             .end = kNever,
             .needs = write.leaves,
             .leaves = kAbsent,
             .first_call = write.first_call,
             .call = write.call,
             .is_expiry = true});
  }

  // All that a call tells, but for what it may have written and what a scan did not find.
  void add_call(uint32_t index) {
    const Call& call = at(index);
    if (is_joint(call)) return;
    for (const Row& row : call.rows) builders_[row.key].offer(row.value);
    for (const RowView row : call.result.rows) builders_.try_emplace(row.key);
    if (!has_key(call)) return;
    KeyBuilder& key = builders_[call.key];
    if (call.kind == Kind::kInsert || call.kind == Kind::kPut) key.offer(call.value);
    if (call.kind == Kind::kGet && is_answered(call)) {
      add_read(key, index, key.number_or_absent(call.result.value));
    }
  }

  void add_request(const Request& request) {
    const Call& call = at(request.call);
    if (is_joint(call)) return;
    if (call.kind != Kind::kLoad) return add_write(builders_[call.key], write_of(request));
    // Of two rows with one key, only the later may ever be seen.
    absl::btree_map<std::string_view, std::string_view> rows;
    for (const Row& row : call.rows) rows[row.key] = row.value;
    for (const auto& [key, value] : rows) {
      Access put = access_of(request);
      put.leaves = builders_[key].number(value);
      add_write(builders_[key], put);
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
  std::map<std::string_view, KeyBuilder> builders_;
};

}  // namespace

KeyHistories split_by_key(const History& history, std::span<const uint32_t> calls,
                          std::span<const Request> requests, const KeyNames& more_keys) {
  return Splitter(history).split(calls, requests, more_keys);
}

}  // namespace roamtree::check
