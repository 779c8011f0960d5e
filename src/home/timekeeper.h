// Logs all that keeps a group's time (group/group_time.h): its members' anchors, what their wall
// clocks say, each relabelling, and the steps by which the ends of its holds then move.
//
// While the group has holds, this also logs the time every second. An outage that nobody vouches
// for would otherwise take with it all the time for which the group had been idle.
#pragma once

#include <optional>

#include "home/leadership.h"
#include "home/settings.h"
#include "replica/host.h"

namespace roamtree::home {

class Timekeeper {
 public:
  Timekeeper(const Settings& settings, Leadership& leadership, const Clock& clock,
             const net::Transport& transport)
      : settings_(settings), leadership_(leadership), clock_(clock), transport_(transport) {}

  // Heartbeats bring turns often enough, so this asks for none.
  void turn(Instant now);
  // For the operator: relabels the time at once, if most wall clocks are ahead of it or behind.
  void follow_wall_clocks(Instant now);

 private:
  // When anchors were first seen to be needed, by this server's monotonic and steady clocks.
  struct Need {
    Instant since;
    int64_t since_ms = 0;
  };

  bool may_log(Instant now) const;
  void look_at_clocks(Instant now, bool follows_at_once);
  bool keep_only_new_round_trips(HeardMembers& heard, Instant now);
  void mend_anchors(HeardMembers& heard, pb::Timekeeping& wanted, Instant now);
  uint64_t first_time_ms(const SteadyTime& own) const;
  int64_t judge_wall_clocks(const Votes& votes, pb::Timekeeping& wanted) const;
  bool log(pb::Command& command);

  const Settings& settings_;
  Leadership& leadership_;
  const Clock& clock_;
  const net::Transport& transport_;

  // The latest entry. Only one is in the log at a time.
  replica::LogIndex logged_at_{};
  Instant look_at_{};
  std::optional<Need> need_;
};

// The median of what this server adds to its steady clock to get its votes in its groups. Empty if
// none of them has anchored it.
std::optional<int64_t> median_offset_ms(const replica::Host& replicas, PeerId self,
                                        const SteadyTime& own);

}  // namespace roamtree::home
