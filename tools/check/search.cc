// Depth-first search over partial orders, remembering those already tried (Wing and Gong; Lowe).
// Four things keep it close to linear, and journal/checker.md says why each loses nothing:
//  - A read is placed as soon as it can be, so reads are never choices.
//  - Of interchangeable writes, only the most urgent is tried.
//  - A value that is still needed is not overwritten unless something can write it again.
//  - A state that has spent more unknown writes than one already tried is no better than it.
#include "check/search.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "check/simplify.h"

namespace roamtree::check {
namespace {

// The unknown writes that pile up in a long history: puts and inserts never seen, and deletes.
constexpr std::array<std::pair<Value, Value>, 3> kPools = {
    {{kAnything, kUnseen}, {kAbsent, kUnseen}, {kPresent, kAbsent}}};
using Spent = std::array<uint32_t, kPools.size()>;

// Interchangeable accesses, taken in the order of their starts: the reads of one value, or the
// optional writes with one need and one effect.
struct Lane {
  std::vector<uint32_t> members;
  uint32_t taken = 0;
};
constexpr uint32_t kNoLane = ~0u;

// The cheap part of a partial order, which is restored by copying.
struct State {
  Value value = kAbsent;
  uint64_t hash = 0;
  // Everything before these places in by_end_ and writes_ has been placed.
  uint32_t first_due = 0;
  uint32_t first_write = 0;
  uint32_t placed = 0;
  // The last step was an optional write, and nothing has yet made use of it.
  bool unused_option = false;
};

class Search {
 public:
  explicit Search(const KeyHistory& key);
  SearchResult run(uint64_t steps);

 private:
  // A state, and the choices not yet tried from it, which are choices_[first_choice...].
  struct Frame {
    State state;
    size_t first_choice;
  };

  uint32_t lane_for(const Access& access);
  Instant horizon() const { return accesses_[by_end_[state_.first_due]].end; }
  bool complete() const { return state_.first_due == by_end_.size(); }
  const Access* first_without_a_source() const;
  bool allowed(const Access& access) const;

  void place(uint32_t index);
  void rewind(const State& to);
  bool write(uint32_t index);
  void place_reads();
  bool is_new_state();
  void branch();
  void add_optional_choices(Value needs);
  void add_definite_choices();

  const KeyHistory& key_;
  const std::vector<Access>& accesses_;
  // The definite accesses by end, and the definite writes by start.
  std::vector<uint32_t> by_end_;
  std::vector<uint32_t> writes_;
  // The pools come first.
  std::vector<Lane> lanes_;
  std::vector<uint32_t> lane_of_;
  absl::btree_map<std::tuple<Value, Value, uint32_t>, uint32_t> optional_lanes_;
  std::vector<uint32_t> read_lanes_;

  State state_;
  std::vector<uint32_t> order_;
  std::vector<bool> is_placed_;
  std::vector<bool> rivalry_settled_;
  // For each value, among accesses not yet placed: the definite ones that need it, and all that
  // write it.
  std::vector<uint32_t> needers_;
  std::vector<uint32_t> writers_;

  std::vector<Frame> frames_;
  std::vector<uint32_t> choices_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Spent, 1>> tried_;
  Instant furthest_ = Instant::min();
};

Search::Search(const KeyHistory& key)
    : key_(key),
      accesses_(key.accesses),
      lanes_(kPools.size()),
      read_lanes_(key.value_count, kNoLane),
      is_placed_(accesses_.size()),
      rivalry_settled_(key.rivalry_count),
      needers_(key.value_count),
      writers_(key.value_count) {
  for (uint32_t pool = 0; pool < kPools.size(); ++pool) {
    optional_lanes_[{kPools[pool].first, kPools[pool].second, 0}] = pool;
  }
  for (uint32_t index = 0; index < accesses_.size(); ++index) {
    const Access& access = accesses_[index];
    lane_of_.push_back(lane_for(access));
    (lane_of_.back() == kNoLane ? writes_ : lanes_[lane_of_.back()].members).push_back(index);
    if (!access.is_read()) ++writers_[access.leaves];
    if (access.is_optional()) continue;
    by_end_.push_back(index);
    if (is_exact(access.needs)) ++needers_[access.needs];
  }
  std::ranges::stable_sort(by_end_, {}, [&](uint32_t index) { return accesses_[index].end; });
}

uint32_t Search::lane_for(const Access& access) {
  if (!access.is_read() && !access.is_optional()) return kNoLane;
  uint32_t& lane =
      access.is_read()
          ? read_lanes_[access.needs]
          : optional_lanes_.try_emplace({access.needs, access.leaves, access.rivalry}, kNoLane)
                .first->second;
  if (lane == kNoLane) {
    lane = lanes_.size();
    lanes_.emplace_back();
  }
  return lane;
}

SearchResult Search::run(uint64_t steps) {
  for (const Value initial : key_.initial) {
    rewind(State{.value = initial});
    if (const Access* access = first_without_a_source()) {
      furthest_ = std::max(furthest_, access->end);
      continue;
    }
    place_reads();
    if (!complete()) branch();
    while (!complete() && !frames_.empty()) {
      if (choices_.size() == frames_.back().first_choice) {
        frames_.pop_back();
        continue;
      }
      if (steps-- == 0) return {Answer::kGaveUp, furthest_};
      rewind(frames_.back().state);
      const uint32_t choice = choices_.back();
      choices_.pop_back();
      if (write(choice) && !complete()) branch();
    }
    if (complete()) return {Answer::kPossible, kNever};
  }
  return {Answer::kImpossible, furthest_};
}

// Without this, a wrong guess at the first value is refuted only by trying every order of the
// writes that overlap the first read, and during an outage those are hundreds.
const Access* Search::first_without_a_source() const {
  const auto found = std::ranges::find_if(by_end_, [&](uint32_t index) {
    const Value needs = accesses_[index].needs;
    return is_exact(needs) && needs != state_.value && writers_[needs] == 0;
  });
  return found == by_end_.end() ? nullptr : &accesses_[*found];
}

void Search::place(uint32_t index) {
  const Access& access = accesses_[index];
  order_.push_back(index);
  ++state_.placed;
  is_placed_[index] = true;
  if (lane_of_[index] != kNoLane) ++lanes_[lane_of_[index]].taken;
  if (access.rivalry != 0) rivalry_settled_[access.rivalry] = true;
  if (!access.is_read()) --writers_[access.leaves];
  if (!access.is_optional() && is_exact(access.needs)) --needers_[access.needs];
  while (!complete() && is_placed_[by_end_[state_.first_due]]) ++state_.first_due;

  // Whether an optional write was used stops mattering once the value that it needs is gone for
  // good. The pools are left out too, because they are compared by count.
  const bool moot = access.is_optional() && access.rivalry == 0 && is_exact(access.needs) &&
                    writers_[access.needs] == 0;
  if (!moot && lane_of_[index] >= kPools.size()) state_.hash ^= scramble(index);
}

void Search::rewind(const State& to) {
  for (; order_.size() > to.placed; order_.pop_back()) {
    const uint32_t index = order_.back();
    const Access& access = accesses_[index];
    is_placed_[index] = false;
    if (lane_of_[index] != kNoLane) --lanes_[lane_of_[index]].taken;
    if (access.rivalry != 0) rivalry_settled_[access.rivalry] = false;
    if (!access.is_read()) ++writers_[access.leaves];
    if (!access.is_optional() && is_exact(access.needs)) ++needers_[access.needs];
  }
  state_ = to;
}

// Returns false at a dead end.
bool Search::write(uint32_t index) {
  const Value old = std::exchange(state_.value, accesses_[index].leaves);
  place(index);
  if (old != state_.value && needers_[old] > 0 && writers_[old] == 0) return false;
  state_.unused_option = accesses_[index].is_optional();
  place_reads();
  return true;
}

void Search::place_reads() {
  if (read_lanes_[state_.value] == kNoLane) return;
  const Lane& lane = lanes_[read_lanes_[state_.value]];
  while (lane.taken < lane.members.size() &&
         accesses_[lane.members[lane.taken]].start <= horizon()) {
    place(lane.members[lane.taken]);
    state_.unused_option = false;
  }
}

bool Search::is_new_state() {
  Spent spent;
  for (size_t pool = 0; pool < spent.size(); ++pool) spent[pool] = lanes_[pool].taken;
  const auto at_most = [](const Spent& a, const Spent& b) {
    return std::ranges::equal(a, b, std::less_equal{});
  };
  auto& tried = tried_[state_.hash ^ scramble(~uint64_t{state_.value})];
  if (std::ranges::any_of(tried, [&](const Spent& old) { return at_most(old, spent); })) {
    return false;
  }
  tried.erase(std::remove_if(tried.begin(), tried.end(),
                             [&](const Spent& old) { return at_most(spent, old); }),
              tried.end());
  tried.push_back(spent);
  return true;
}

// Choices are tried from the back: definite writes first, so that optional ones are kept in hand.
void Search::branch() {
  furthest_ = std::max(furthest_, horizon());
  if (!is_new_state()) return;
  while (state_.first_write < writes_.size() && is_placed_[writes_[state_.first_write]]) {
    ++state_.first_write;
  }
  frames_.push_back({state_, choices_.size()});
  for (const Value needs : {kAnything, kPresent, state_.value}) add_optional_choices(needs);
  add_definite_choices();
}

bool Search::allowed(const Access& access) const {
  // Overwriting an optional write that nobody saw is the same as leaving it out.
  if (state_.unused_option && access.needs == kAnything) return false;
  return satisfies(state_.value, access.needs) && !rivalry_settled_[access.rivalry];
}

void Search::add_optional_choices(Value needs) {
  for (auto it = optional_lanes_.lower_bound({needs, 0, 0});
       it != optional_lanes_.end() && std::get<0>(it->first) == needs; ++it) {
    const Lane& lane = lanes_[it->second];
    if (lane.taken == lane.members.size()) continue;
    const Access& access = accesses_[lane.members[lane.taken]];
    if (access.start <= horizon() && access.leaves != state_.value && allowed(access)) {
      choices_.push_back(lane.members[lane.taken]);
    }
  }
}

void Search::add_definite_choices() {
  const size_t first = choices_.size();
  for (size_t i = state_.first_write;
       i < writes_.size() && accesses_[writes_[i]].start <= horizon(); ++i) {
    if (!is_placed_[writes_[i]] && allowed(accesses_[writes_[i]])) choices_.push_back(writes_[i]);
  }
  const auto likeness = [&](uint32_t i) {
    return std::pair(accesses_[i].needs, accesses_[i].leaves);
  };
  std::ranges::sort(choices_.begin() + first, choices_.end(), {},
                    [&](uint32_t i) { return std::tuple(likeness(i), accesses_[i].end, i); });
  const auto repeats = std::ranges::unique(choices_.begin() + first, choices_.end(), {}, likeness);
  choices_.erase(repeats.begin(), repeats.end());

  // Best is the access that is due, then a write that would let it happen, then the most urgent.
  const uint32_t due = by_end_[state_.first_due];
  std::ranges::sort(choices_.begin() + first, choices_.end(), std::greater{}, [&](uint32_t i) {
    const bool helps = satisfies(accesses_[i].leaves, accesses_[due].needs);
    return std::tuple(i != due, !helps, accesses_[i].end, i);
  });
}

}  // namespace

SearchResult find_order(KeyHistory key, uint64_t spare_steps) {
  simplify(key);
  return Search(key).run(kStepsPerAccess * key.accesses.size() + spare_steps);
}

}  // namespace roamtree::check
