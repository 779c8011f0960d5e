// Notes which holds may end late because nobody vouched for their group's outage.
//
// Only most of a group's members vouch for an outage. If so many have been demoted that a quorum is
// fewer, the outage may count as nothing, and the group's time then stays behind (docs/time.md).
// That excuses the keys that the group has while it logs such a lag, and no others.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "base/key_ranges.h"
#include "replica/replica.h"

namespace roamtree::sim {

class UnvouchedLags {
 public:
  void look_at(const replica::Replica& replica, Instant now);
  // The most that a group with this key had been behind by `end`.
  Duration of(std::string_view key, Instant end) const;

 private:
  struct Lag {
    Instant since;
    Duration length;
    KeyRanges keys;
  };

  // Each is later than the one before, and has grown in length or in keys.
  std::map<GroupId, std::vector<Lag>> by_group_;
};

}  // namespace roamtree::sim
