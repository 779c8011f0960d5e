#include "check/joint_moves.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "check/search.h"

namespace roamtree::check {
namespace {

// How far a cell is from what a part needs: zero if it will do.
constexpr uint64_t kFar = ~uint64_t{0};

uint64_t distance(const JointHistory& history, const Cell& cell, const Part& goal) {
  if (history.after(goal, cell)) return 0;
  const std::optional<int64_t> needed = goal.number_needed();
  if (!needed || !cell.content.is_number) return kFar;
  const auto [low, high] = std::minmax(*needed, cell.content.number);
  return std::max<uint64_t>(static_cast<uint64_t>(high) - static_cast<uint64_t>(low), 1);
}

// Parts with the same hash do the same from `horizon` on.
uint64_t hash_of(const Part& part, Instant horizon) {
  uint64_t hash = scramble(part.key);
  for (const Action& action : part.actions) {
    const auto& [delta, min, max] = action.increment;
    for (const int64_t field :
         {int64_t{action.kind}, int64_t{action.content.form}, int64_t{action.content.text},
          action.content.number,
          int64_t{std::max(action.expiry, horizon).time_since_epoch().count()}, delta, min, max}) {
      hash = scramble(hash ^ static_cast<uint64_t>(field));
    }
  }
  return hash;
}

}  // namespace

void add_to(KeySet& keys, KeyId key) {
  auto* const at = std::ranges::lower_bound(keys, key);
  if (at == keys.end() || *at != key) keys.insert(at, key);
}

MoveFinder::MoveFinder(const JointHistory& history, const PartialOrder& order)
    : history_(history),
      order_(order),
      goals_(history.keys.size()),
      blamed_in_(history.keys.size()),
      reached_in_(history.keys.size()),
      considered_in_(history.accesses.size()) {}

std::optional<Move> MoveFinder::next(Choice& choice) {
  const uint32_t due = order_.due();
  if (choice.tried.empty() && history_.accesses[due].sightings == 0 &&
      order_.obstacle_of(due) == nullptr) {
    return Move{due};
  }
  aim_at_due_access(choice.blamed);
  while (true) {
    gather(choice.blamed);
    std::optional<std::pair<Rank, Move>> best;
    for (const Candidate& candidate : candidates_) {
      if (std::ranges::find(choice.tried, candidate.move) != choice.tried.end()) continue;
      const Rank rank = rank_of(candidate.move);
      if (!best || rank < best->first) best = {rank, candidate.move};
    }
    if (!best) return std::nullopt;
    const Move move = best->second;
    const Part* obstacle = move.expires ? nullptr : order_.obstacle_of(move.index);
    if (obstacle == nullptr) return move;
    add_to(choice.blamed, obstacle->key);
    set_goal(*obstacle);
  }
}

void MoveFinder::set_goal(const Part& part) {
  goals_[part.key] = &part;
  keys_with_goals_.push_back(part.key);
}

void MoveFinder::aim_at_due_access(KeySet& blamed) {
  for (const KeyId key : keys_with_goals_) goals_[key] = nullptr;
  keys_with_goals_.clear();
  const JointAccess& due = history_.accesses[order_.due()];
  for (size_t i = 0; i < due.parts.size(); ++i) {
    const Part& part = due.parts[i];
    if (order_.is_sighted(order_.due(), i) || history_.after(part, order_.cell(part.key))) continue;
    set_goal(part);
    if (due.sightings != 0 || blamed.empty()) add_to(blamed, part.key);
  }
}

void MoveFinder::gather(const KeySet& blamed) {
  ++round_;
  candidates_.clear();
  for (const KeyId key : blamed) blamed_in_[key] = round_;
  const JointAccess& due = history_.accesses[order_.due()];
  if (due.sightings == 0) consider(order_.due());
  for (size_t i = 0; due.sightings != 0 && i < due.parts.size(); ++i) {
    if (!order_.is_sighted(order_.due(), i)) reach(due.parts[i].key);
  }
  while (!to_visit_.empty()) {
    const KeyId key = to_visit_.back();
    to_visit_.pop_back();
    order_.for_each_open(key, [&](uint32_t access, const Part& /*part*/) { consider(access); });
    if (order_.cell(key).expiry <= order_.horizon() && is_useful(key, Cell(), std::nullopt)) {
      candidates_.push_back({{key, true}});
    }
  }
  drop_repeats();
}

void MoveFinder::reach(KeyId key) {
  if (is_blamed(key) && std::exchange(reached_in_[key], round_) != round_) to_visit_.push_back(key);
}

// An access that can happen leads to all its keys. One that cannot leads to a key that must change.
void MoveFinder::consider(uint32_t index) {
  const JointAccess& access = history_.accesses[index];
  if (access.sightings != 0 || std::exchange(considered_in_[index], round_) == round_) return;
  ++work_;
  const auto writes_blamed_key = [&](const Part& part) {
    return is_blamed(part.key) && part.writes();
  };
  if (access.is_optional() && std::ranges::none_of(access.parts, writes_blamed_key)) return;
  if (access.stale_from < order_.horizon() && stale_is_void_) return;
  if (access.stale_from < order_.horizon() &&
      std::ranges::none_of(access.parts, [&](const Part& part) {
        return writes_blamed_key(part) && is_asked_for(part);
      })) {
    return;
  }
  const Part* obstacle = nullptr;
  for (const Part& part : access.parts) {
    if (!is_blamed(part.key) || history_.after(part, order_.cell(part.key))) continue;
    if (reached_in_[part.key] == round_ || order_.is_hopeless(part)) return;
    obstacle = &part;
  }
  if (obstacle != nullptr) return reach(obstacle->key);
  if (order_.holds(index)) return;
  const Part* only = only_blamed_part(access);
  if (access.is_optional() && only != nullptr) {
    const std::optional<Cell> next = history_.after(*only, order_.cell(only->key));
    if (!next || !is_useful(only->key, *next, index)) return;
  }
  candidates_.push_back({{index}, only});
  for (const Part& part : access.parts) reach(part.key);
}

const Part* MoveFinder::only_blamed_part(const JointAccess& access) const {
  const Part* only = nullptr;
  for (const Part& part : access.parts) {
    if (!is_blamed(part.key)) continue;
    if (std::exchange(only, &part) != nullptr) return nullptr;
  }
  return only;
}

// An optional change to one key can wait until just before the next access that it matters to.
bool MoveFinder::is_useful(KeyId key, const Cell& next, std::optional<uint32_t> maker) {
  const Cell& now = order_.cell(key);
  if (next == now) return false;
  if (next.expiry <= order_.horizon() && now.expiry > order_.horizon() &&
      is_useful(key, Cell(), maker)) {
    return true;
  }
  const bool empties = next.content.form == Content::kNoRow && !now.content.is_open();
  bool useful = false;
  order_.for_each_open(key, [&](uint32_t index, const Part& part) {
    if (useful || index == maker) return;
    ++work_;
    const std::optional<Cell> with = history_.after(part, next);
    if (!with) return;
    const std::optional<Cell> without = history_.after(part, now);
    if (without && (with == without || !part.writes())) return;
    const JointAccess& access = history_.accesses[index];
    // Two optional writes that together change nothing, or only hide a value, are of no use.
    const bool undoes = with == now || (empties && with->content.form == Content::kUnasked);
    useful = !access.is_optional() || only_blamed_part(access) == nullptr || !undoes;
  });
  return useful;
}

// Whether it would bring its key closer to what the due access, or another that is in its way,
// needs.
bool MoveFinder::is_asked_for(const Part& write) const {
  const Part* goal = goals_[write.key];
  const Cell& now = order_.cell(write.key);
  const std::optional<Cell> next = goal != nullptr ? history_.after(write, now) : std::nullopt;
  if (!next) return false;
  const Cell& soon = next->expiry <= order_.horizon() ? Cell() : *next;
  return std::min(distance(history_, *next, *goal), distance(history_, soon, *goal)) <
         distance(history_, now, *goal);
}

void MoveFinder::drop_repeats() {
  if (candidates_.size() < 2) return;
  // Of the accesses of one call, the first are the likeliest.
  const auto urgency = [&](const Candidate& candidate) {
    const uint32_t index = candidate.move.index;
    if (candidate.move.expires) return std::tuple(kNever, false, Duration(), index);
    const JointAccess& access = history_.accesses[index];
    return std::tuple(access.end, order_.obstacle_of(index) != nullptr,
                      order_.horizon() - access.start, index);
  };
  std::ranges::sort(candidates_, {}, urgency);
  absl::flat_hash_set<std::pair<uint64_t, bool>> seen;
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    return candidate.only_part != nullptr &&
           !seen.emplace(hash_of(*candidate.only_part, order_.horizon()),
                         history_.accesses[candidate.move.index].is_optional())
                .second;
  });
}

// Definite accesses come first, so that optional ones are kept in hand.
MoveFinder::Rank MoveFinder::rank_of(const Move& move) const {
  enum Tier { kDefiniteHelp, kHelpfulExpiry, kDefiniteOnGoal, kOptionalHelp, kDefinite, kOptional };
  if (move.expires) {
    const Part* goal = goals_[move.index];
    const bool helps = goal != nullptr && history_.after(*goal, Cell());
    // Holds are erased in about the order of their ends.
    if (helps) return {kHelpfulExpiry, 0, false, order_.cell(move.index).expiry, 0};
    return {kOptional, 0, false, kNever, 0};
  }
  const JointAccess& access = history_.accesses[move.index];
  bool on_goal = false;
  uint64_t left = kFar;
  for (const Part& part : access.parts) {
    const Part* goal = goals_[part.key];
    const Cell& now = order_.cell(part.key);
    const std::optional<Cell> next =
        goal != nullptr && part.writes() ? history_.after(part, now) : std::nullopt;
    if (!next) continue;
    on_goal = true;
    const uint64_t then = distance(history_, *next, *goal);
    if (then < distance(history_, now, *goal)) left = std::min(left, then);
  }
  const Tier if_definite = left == 0 ? kDefiniteHelp : (on_goal ? kDefiniteOnGoal : kDefinite);
  const Tier if_optional = left != kFar ? kOptionalHelp : kOptional;
  const bool blocked = order_.obstacle_of(move.index) != nullptr;
  if (!access.is_optional()) return {if_definite, 0, false, access.end, 0};
  // Most writes that take effect at all do so soon after their start.
  return {if_optional, left, blocked, Instant(order_.horizon() - access.start),
          access.parts.size()};
}

}  // namespace roamtree::check
