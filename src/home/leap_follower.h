// Logs each leap and lead of the members' clocks (member_clocks.h), and the steps by which the
// group then moves the ends of its holds (group/hold_shift.h).
//
// While a group's time may soon go back or stand still, this also logs the time twice a second.
// Otherwise the time for which the group had been idle would not count towards its holds.
#pragma once

#include "home/leadership.h"

namespace roamtree::home {

class LeapFollower {
 public:
  explicit LeapFollower(Leadership& leadership) : leadership_(leadership) {}

  // Heartbeats bring turns often enough, so this asks for none.
  void turn(Instant now);

 private:
  void look_at_clocks(Instant now);
  void look_at_leads(Instant now);
  bool is_time_due() const;
  bool log(pb::Command& command);

  Leadership& leadership_;
  // The latest entry. Only one is in the log at a time.
  replica::LogIndex logged_at_{};
  Instant look_at_{};
  // Since when there has been a leap at every look, and a change of the leads.
  Instant leap_seen_at_ = kNever;
  Instant leads_seen_at_ = kNever;
};

}  // namespace roamtree::home
