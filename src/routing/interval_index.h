// Speeds up the search of a map of intervals (base/intervals.h) that is searched far more often
// than it changes. A flat index (route_index.h) leads to the only interval that can hold a key. It
// is made after as many searches as the map has entries.
#pragma once

#include <optional>

#include "base/intervals.h"
#include "routing/route_index.h"

namespace roamtree::routing {

template <typename Map>
class IntervalIndex {
 public:
  using Value = typename Map::mapped_type;

  IntervalIndex() = default;
  // It points into one map, so a copy begins empty.
  IntervalIndex(const IntervalIndex& /*other*/) {}
  IntervalIndex& operator=(IntervalIndex /*other*/) {
    drop();
    return *this;
  }

  // Call this whenever the map gains or loses an entry.
  void drop() {
    flat_.reset();
    searches_without_ = 0;
  }

  // The value whose interval holds `at`, or null.
  const Value* find(const Map& map, Position at, auto high_of) {
    if (!flat_ && ++searches_without_ > map.size()) make(map);
    if (const auto value = flat_ ? flat_->find(at.key) : std::nullopt) {
      return *value != nullptr && is_up_to(at, high_of(**value)) ? *value : nullptr;
    }
    const auto found = find_interval(map, at, high_of);
    return found == map.end() ? nullptr : &found->second;
  }

 private:
  using Flat = RouteIndex<const Value*>;

  // The key is not empty.
  static bool is_up_to(Position at, std::string_view high) {
    return at.before ? at.within({}, high) : is_below(at.key, high);
  }

  void make(const Map& map) {
    std::optional<const Value*> first = nullptr;
    typename Flat::Boundaries boundaries;
    for (const auto& [low, value] : map) {
      (low.empty() ? first : boundaries.emplace_back(low, std::nullopt).second) = &value;
    }
    flat_.emplace(first, boundaries);
  }

  std::optional<Flat> flat_;
  size_t searches_without_ = 0;
};

}  // namespace roamtree::routing
