#include "home/atomic/half_ended.h"

#include <algorithm>
#include <vector>

#include "group/given_ends.h"

namespace roamtree::home {
namespace {

// One reading of a hold, as in pb::HoldEnd.
struct Hold {
  // Unlike its end, this can be compared between groups.
  int64_t left_ms;
  int64_t end_ms;
  int64_t earliest_given_ms;
  int64_t latest_given_ms;
  int64_t length_ms;
};

struct Holds {
  std::vector<Hold> ended;
  std::vector<Hold> standing;
};

Holds holds_of(std::span<const PartView> parts) {
  Holds holds;
  for (const PartView& part : parts) {
    const auto hold_of = [&](const pb::HoldEnd& end) {
      using group::bounded_distance;
      return Hold{bounded_distance(static_cast<int64_t>(end.end_ms() - part.time_ms)),
                  bounded_distance(static_cast<int64_t>(end.end_ms())),
                  bounded_distance(end.earliest_given_ms()),
                  bounded_distance(end.latest_given_ms()),
                  bounded_distance(static_cast<int64_t>(end.length_ms()))};
    };
    for (const pb::HoldEnd& end : part.met->ended()) holds.ended.push_back(hold_of(end));
    for (const pb::HoldEnd& end : part.met->standing()) holds.standing.push_back(hold_of(end));
  }
  return holds;
}

bool must_end_with(const Hold& hold, const Hold& gone) {
  const int64_t apart_ms = hold.left_ms - gone.left_ms;
  if (apart_ms > group::kMostApartMs) return false;
  // This needs no notes, so it also serves below the level kGivenEnds, and for older parts.
  if (hold.end_ms <= gone.end_ms && apart_ms + gone.end_ms - hold.end_ms <= group::kMostApartMs) {
    return true;
  }
  // Of the holds that `gone` stands for, one with the same given end ended at least this much
  // before the last.
  const int64_t before_ms = gone.earliest_given_ms - hold.latest_given_ms;
  return hold.earliest_given_ms <= gone.latest_given_ms && before_ms <= gone.length_ms &&
         apart_ms + before_ms <= group::kMostApartMs;
}

}  // namespace

bool is_half_ended(std::span<const PartView> parts) {
  const Holds holds = holds_of(parts);
  return std::ranges::any_of(holds.ended, [&](const Hold& gone) {
    return std::ranges::any_of(holds.standing,
                               [&](const Hold& hold) { return must_end_with(hold, gone); });
  });
}

int64_t wait_for_ends_ms(std::span<const PartView> parts) {
  Holds holds = holds_of(parts);
  std::ranges::sort(holds.standing, {}, &Hold::left_ms);
  int64_t wait_ms = 0;
  const auto wait_for_those_with = [&](const Hold& gone) {
    for (const Hold& hold : holds.standing) {
      if (must_end_with(hold, gone)) wait_ms = std::max(wait_ms, hold.left_ms);
    }
  };
  std::ranges::for_each(holds.ended, wait_for_those_with);
  // Others end during the wait.
  for (const Hold& hold : holds.standing) {
    if (hold.left_ms <= wait_ms) wait_for_those_with(hold);
  }
  return wait_ms;
}

}  // namespace roamtree::home
