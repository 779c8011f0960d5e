// Finds heat that runs through the keys, as an appended tail's does, and keeps it out of all plans.
//
// Such heat has left a slice by the time that the slice has moved, so a move only holds its calls
// up. One round does not show that once the home is behind: the calls that wait at the callers are
// spread over the keys of a second or more, and look like a hot range that stays. So this remembers
// the middle of each group's heat, and notes when nearly all of the heat has passed it. Heat that
// has done so three times running, quickly and in one direction, is *moving* for as long as it goes
// on. See journal/moving-heat.md.
#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "balance/plan.h"

namespace roamtree::balance {

class MovingHeat {
 public:
  // Call this once for each round.
  void note(const Situation& situation, Instant now);
  // Removes the pieces of the branches whose heat is moving. Their work still counts as load.
  void leave_out(Situation& situation) const;

 private:
  // Of the heat in a group's busiest branch.
  struct Track {
    // Where its middle was, and when.
    std::string middle;
    Instant since{};
    // How many times running it has passed its middle: upwards if positive, or else downwards.
    int passes = 0;
    // Its middle before the first of those. Calls that are late fall between the two.
    std::string start;

    void follow(const Heat& heat, const KeyRange& range, Instant now);
    bool is_moving() const;
  };

  absl::btree_map<GroupId, Track> tracks_;
};

}  // namespace roamtree::balance
