// Chooses the anchors that give a group's members their votes: steps 3 and 4 of group/group_time.h.
//
// All times here are relative to the home's steady clock, and so do not change as time passes.
#pragma once

#include "home/time/votes.h"

namespace roamtree::home {

class Anchoring {
 public:
  // `logged_ms` is the group's latest stamp, and `own` the home's steady clock. A member is
  // anchored only if a round trip has bounded its clock. This changes `timekeeping`.
  Anchoring(const raft::Membership& members, const HeardMembers& heard, uint64_t logged_ms,
            const SteadyTime& own, pb::Timekeeping& timekeeping);

  // Whether `mend` has anything to do, if it has no patience.
  bool is_needed() const;
  // For a group in which most members have no vote. If most wall clocks are trusted, and `lead_ms`
  // ahead of the group's time, they become the votes. Otherwise this only drops the old anchors,
  // and returns false.
  bool begin_anew(std::optional<int64_t> lead_ms, bool trusts_any_clock);
  // Anchors the members that have no vote or have strayed. With `is_patient`, a vote that is a
  // little ahead and is not outvoted stays, since to move it would make holds late.
  //
  // If the home's machine is paused, its steady clock falls behind all others. So nobody is
  // anchored later than `least_before_ms`, which `least_ms` said before the members' round trips
  // began.
  void mend(bool is_patient, int64_t least_before_ms);
  // The group's time is no earlier than this.
  int64_t least_ms() const { return bounds().least_ms; }
  void set_anchor(const HeardMember& member, int64_t offset_ms);

 private:
  // The group's time is between these.
  struct Bounds {
    int64_t least_ms;
    int64_t most_ms;
    // How far wall clocks are ahead of it, and whether those are synchronised.
    int64_t wall_lead_ms;
    bool is_synchronised;
  };

  Votes votes() const { return {members_, heard_, &timekeeping_}; }
  Bounds bounds() const;
  bool must_anchor_all() const;
  bool is_backed_by_most_members() const;
  Bounds vouched_for(const Votes& cast, const Bounds& time) const;
  bool needs_anchor(const HeardMember& member, const Bounds& time, int64_t most_ahead_ms) const;
  bool is_voter(const pb::Timekeeping::Anchor& anchor) const;

  const raft::Membership& members_;
  const HeardMembers& heard_;
  const int64_t logged_ms_;
  const SteadyTime own_;
  pb::Timekeeping& timekeeping_;
};

}  // namespace roamtree::home
