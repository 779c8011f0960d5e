// Logs all that keeps a group's time (group/group_time.h): its members' anchors, what their wall
// clocks say, each relabelling, and the steps by which the ends of its holds then move.
//
// While the group has holds, this also logs the time every second, or every minute on full disks.
// An outage that nobody vouches for would otherwise take with it all the time for which the group
// had been idle.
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
  // Whether every wall clock that it would go by is within some seconds of the operator's.
  bool are_wall_clocks_near(uint64_t operators_ms) const;

 private:
  // The home asks all members for their clocks, before it anchors any.
  struct Round {
    Instant began_at;
    raft::ReadTicket ticket;
    // See Anchoring::mend.
    int64_t least_before_ms = 0;
  };

  bool may_log(Instant now) const;
  void look_at_clocks(Instant now, bool follows_at_once);
  bool keep_only_answers(const Round& round, HeardMembers& heard, Instant now) const;
  void mend_anchors(HeardMembers& heard, pb::Timekeeping& wanted, Instant now);
  uint64_t first_time_ms(const SteadyTime& own) const;
  int64_t judge_wall_clocks(const Votes& votes, pb::Timekeeping& wanted) const;
  bool log_timekeeping(const pb::Timekeeping& wanted, int64_t relabel_ms);
  bool log(pb::Command& command);

  const Settings& settings_;
  Leadership& leadership_;
  const Clock& clock_;
  const net::Transport& transport_;

  // The latest entry. Only one is in the log at a time.
  replica::LogIndex logged_at_{};
  Instant look_at_{};
  Instant small_rise_at_{};
  // Since when the group has needed an anchor.
  Instant needy_since_ = kNever;
  std::optional<Round> round_;
};

// The median of what this server adds to its steady clock to get its votes in its groups. Empty if
// none of them has anchored it.
std::optional<int64_t> median_offset_ms(const replica::Host& replicas, PeerId self,
                                        const SteadyTime& own);

}  // namespace roamtree::home
