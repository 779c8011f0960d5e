// Speeds up the search of a map of intervals (base/intervals.h) that is searched far more often
// than it changes. A flat index (route_index.h) of their ends tells which interval holds a key, if
// any, without reading one. It is made after as many searches as the map has entries.
#pragma once

#include <array>
#include <optional>
#include <span>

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

  // Call this whenever the map gains or loses an entry. No entry's interval may change.
  void drop() {
    flat_.reset();
    searches_without_ = 0;
  }

  // The value whose interval holds `at`, or null.
  const Value* find(const Map& map, Position at, auto high_of) {
    if (!flat_ && ++searches_without_ > map.size()) make(map, high_of);
    return settle(map, at, flat_ ? flat_->find(at.key) : std::nullopt, high_of);
  }

  // The same for up to kMost positions, which is quicker than one by one.
  template <size_t kMost>
  void find_all(const Map& map, std::span<const Position> positions, const Value** values,
                auto high_of) {
    if (!flat_ && (searches_without_ += positions.size()) > map.size()) make(map, high_of);
    std::array<std::optional<const Value*>, kMost> candidates;
    if (flat_) {
      std::array<std::string_view, kMost> keys;
      std::ranges::transform(positions, keys.begin(), &Position::key);
      flat_->template find_all<kMost>({keys.data(), positions.size()}, candidates.data());
    }
    for (size_t each = 0; each < positions.size(); each++) {
      values[each] = settle(map, positions[each], candidates[each], high_of);
    }
  }

 private:
  using Flat = RouteIndex<const Value*>;

  // `candidate` is what the flat index has said, if anything.
  static const Value* settle(const Map& map, Position at, std::optional<const Value*> candidate,
                             auto high_of) {
    if (candidate) [[likely]] {
      return *candidate;
    }
    const auto found = find_interval(map, at, high_of);
    return found == map.end() ? nullptr : &found->second;
  }

  void make(const Map& map, auto high_of) {
    std::optional<const Value*> first = nullptr;
    typename Flat::Boundaries boundaries;
    for (const auto& [low, value] : map) {
      if (!boundaries.empty() && boundaries.back().first == low) boundaries.pop_back();
      (low.empty() ? first : boundaries.emplace_back(low, std::nullopt).second) = &value;
      const std::string_view high = high_of(value);
      if (!high.empty()) boundaries.emplace_back(high, static_cast<const Value*>(nullptr));
    }
    flat_.emplace(first, boundaries);
  }

  std::optional<Flat> flat_;
  size_t searches_without_ = 0;
};

}  // namespace roamtree::routing
