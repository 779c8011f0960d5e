// A flat copy of the routes (routes.h), in which the owner of nearly any key is found by comparing
// integers. Every operation looks up its route, and in an ordered map of strings that takes several
// times the instructions and the cache misses.
//
// A key's head is the 16 bytes that follow the prefix which all boundaries share. Keys with
// different heads are ordered as their heads are. A key with the head of a boundary is not found.
#pragma once

#include <absl/numeric/int128.h>

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "tree/encoding.h"

namespace roamtree::routing {

template <typename Value>
class RouteIndex {
 public:
  // In ascending order: a key, and what holds from there to the next one.
  using Boundaries = std::vector<std::pair<std::string_view, std::optional<Value>>>;

  // `first` holds below all the boundaries, none of which is the empty key.
  RouteIndex(std::optional<Value> first, const Boundaries& boundaries) : values_{first} {
    if (boundaries.empty()) return;
    const std::string_view least = boundaries.front().first;
    prefix_ = least.substr(0, tree::shared_prefix_size(least, boundaries.back().first));
    heads_.reserve(boundaries.size());
    values_.reserve(boundaries.size() + 1);
    for (const auto& [key, value] : boundaries) {
      heads_.push_back(head_of(key));
      values_.push_back(value);
    }
  }

  // What holds at `key` and just before it. Empty if nothing does, or if the index cannot tell.
  std::optional<Value> find(std::string_view key) const {
    std::optional<Value> value;
    find_all<1>({&key, 1}, &value);
    return value;
  }

  // The same for up to kMost keys. Their searches go in step, so that they wait for memory
  // together.
  template <size_t kMost>
  void find_all(std::span<const std::string_view> keys, std::optional<Value>* values) const {
    std::array<absl::uint128, kMost> heads;
    std::array<size_t, kMost> places{};
    std::array<bool, kMost> has_head;
    const size_t count = std::min(keys.size(), kMost);
    for (size_t each = 0; each < count; each++) {
      has_head[each] =
          !keys[each].empty() && (prefix_.empty() || tree::begins_with(keys[each], prefix_));
      heads[each] = has_head[each] ? head_of(keys[each]) : 0;
    }
    // A binary search without branches, which would be mispredicted.
    for (size_t left = heads_.size(); left > 1; left -= left / 2) {
      for (size_t each = 0; each < count; each++) {
        size_t& at = places[each];
        at += left / 2 * static_cast<size_t>(heads_[at + left / 2] <= heads[each]);
      }
    }
    for (size_t each = 0; each < count && !heads_.empty(); each++) {
      has_head[each] &= heads_[places[each]] != heads[each];
      places[each] += static_cast<size_t>(heads_[places[each]] < heads[each]);
    }
    for (size_t each = 0; each < count; each++) {
      values[each] = values_[places[each]];
      if (!has_head[each]) values[each].reset();
    }
  }

  // Makes `first` hold from `low`, and then `boundaries` up to `high`. Returns false, with nothing
  // changed, if one of those keys lacks the shared prefix. A boundary stays at either end, so
  // `size` may grow though the routes do not.
  bool replace(std::string_view low, std::string_view high, std::optional<Value> first,
               const Boundaries& boundaries) {
    const auto fits = [&](std::string_view key) { return key.empty() || key.starts_with(prefix_); };
    if (!fits(low) || !fits(high) ||
        !std::ranges::all_of(boundaries, fits, &Boundaries::value_type::first)) {
      return false;
    }
    std::vector<absl::uint128> heads;
    std::vector<std::optional<Value>> values;
    const auto add = [&](std::string_view key, const std::optional<Value>& value) {
      heads.push_back(head_of(key));
      values.push_back(value);
    };
    if (!low.empty()) add(low, first);
    for (const auto& [key, value] : boundaries) add(key, value);
    const ptrdiff_t begin =
        low.empty() ? 0 : std::ranges::lower_bound(heads_, head_of(low)) - heads_.begin();
    ptrdiff_t end = std::ssize(heads_);
    if (!high.empty()) {
      end = std::ranges::upper_bound(heads_, head_of(high)) - heads_.begin();
      add(high, values_[end]);
    }
    if (low.empty()) values_.front() = first;
    splice(heads_, begin, end, heads);
    splice(values_, begin + 1, end + 1, values);
    return true;
  }
  size_t size() const { return heads_.size(); }

 private:
  // What follows is moved at most once.
  template <typename Item>
  static void splice(std::vector<Item>& items, ptrdiff_t begin, ptrdiff_t end,
                     const std::vector<Item>& others) {
    const ptrdiff_t shared = std::min(end - begin, std::ssize(others));
    std::copy_n(others.begin(), shared, items.begin() + begin);
    items.erase(items.begin() + begin + shared, items.begin() + end);
    items.insert(items.begin() + begin + shared, others.begin() + shared, others.end());
  }

  absl::uint128 head_of(std::string_view key) const {
    return absl::MakeUint128(tree::word_at(key, prefix_.size()),
                             tree::word_at(key, prefix_.size() + sizeof(uint64_t)));
  }

  std::string prefix_;
  std::vector<absl::uint128> heads_;
  // One more than there are heads.
  std::vector<std::optional<Value>> values_;
};

}  // namespace roamtree::routing
