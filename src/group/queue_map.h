// An ordered map that costs no more than a queue while keys arrive in order and leave from the
// front.
//
// Those keys are kept in an array. Any other goes to a B-tree, so that no order of arrival makes
// the map slow.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace roamtree::group {

template <typename Key, typename Value>
class QueueMap {
 public:
  // The least key that is not below `key`, and its value. Both are null if there is none.
  std::pair<const Key*, const Value*> lower_bound(const Key& key) const {
    std::pair<const Key*, const Value*> least;
    if (const auto stray = strays_.lower_bound(key); stray != strays_.end()) {
      least = {&stray->first, &stray->second};
    }
    if (is_after_queue(key)) return least;
    const Item& item = *std::ranges::lower_bound(queue(), key, {}, &Item::first);
    if (least.first == nullptr || item.first < *least.first) least = {&item.first, &item.second};
    return least;
  }

  const Value* find(const Key& key) const {
    const auto [found, value] = lower_bound(key);
    return found != nullptr && *found == key ? value : nullptr;
  }

  // Returns the new value, or null if the key has one already.
  template <typename... Arguments>
  const Value* add(const Key& key, const Arguments&... arguments) {
    const bool is_in_order = is_after_queue(key);
    if ((!is_in_order || !strays_.empty()) && find(key) != nullptr) return nullptr;
    if (!is_in_order) return &strays_.try_emplace(key, arguments...).first->second;
    return &items_.emplace_back(std::piecewise_construct, std::tie(key), std::tie(arguments...))
                .second;
  }

  // Shows each value to `leaving` first.
  void erase_below(const Key& key, auto leaving) {
    while (!strays_.empty() && strays_.begin()->first < key) {
      leaving(strays_.begin()->second);
      strays_.erase(strays_.begin());
    }
    for (; front_ < items_.size() && items_[front_].first < key; ++front_) {
      leaving(Value(std::move(items_[front_].second)));
    }
    if (2 * front_ >= items_.size()) compact();
  }

  void erase_if(auto is_unwanted) {
    const auto of_item = [&](const auto& item) { return is_unwanted(item.second); };
    absl::erase_if(strays_, of_item);
    items_.erase(std::remove_if(items_.begin() + front_, items_.end(), of_item), items_.end());
    compact();
  }

  // Calls `use(key, value)`, in order.
  void for_each(auto use) const {
    auto stray = strays_.begin();
    for (const auto& [key, value] : queue()) {
      for (; stray != strays_.end() && stray->first < key; ++stray)
        use(stray->first, stray->second);
      use(key, value);
    }
    for (; stray != strays_.end(); ++stray) use(stray->first, stray->second);
  }

  // Has the processor fetch both ends of the queue.
  void prefetch() const {
    roamtree::prefetch<2 * sizeof(Item)>(items_.data() + front_);
    roamtree::prefetch<3 * sizeof(Item)>(items_.data() + items_.size() - (items_.empty() ? 0 : 1));
  }

 private:
  using Item = std::pair<Key, Value>;
  static constexpr size_t kSpareItems = 8;

  std::span<const Item> queue() const { return std::span(items_).subspan(front_); }
  bool is_after_queue(const Key& key) const { return queue().empty() || items_.back().first < key; }

  void compact() {
    items_.erase(items_.begin(), items_.begin() + std::exchange(front_, 0));
    if (items_.capacity() > 4 * items_.size() + kSpareItems) items_.shrink_to_fit();
  }

  // Those before `front_` have been erased.
  std::vector<Item> items_;
  size_t front_ = 0;
  absl::btree_map<Key, Value> strays_;
};

}  // namespace roamtree::group
