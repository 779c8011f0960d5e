// The members' votes on their group's time, which group/group_time.h explains.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "base/ids.h"
#include "net/peer_clock.h"
#include "proto/group.pb.h"
#include "raft/membership.h"

namespace roamtree::home {

// Clocks that differ by no more than this are taken to agree, since right ones differ a little.
inline constexpr int64_t kClockToleranceMs = 20;

// Null if the member has none.
const pb::Timekeeping::Anchor* find_anchor(PeerId member, const pb::Timekeeping& timekeeping);

// What a member adds to its steady clock to get its vote. Empty if it has no vote. `timekeeping` is
// null for a group that has logged none, in which only the clocks of release 0.4.0 have votes.
std::optional<int64_t> offset_of(PeerId member, const SteadyTime& steady,
                                 const pb::Timekeeping* timekeeping);

// Whether a group that is going from five voters to three must first be anchored anew. With five
// anchors it would need the votes of all three, and one of them may be dead.
bool must_shed_an_anchor(const raft::Membership& members, const pb::Timekeeping& timekeeping);

// A member that the home has heard lately, or the home itself.
struct HeardMember {
  PeerId id;
  net::HeardClock clock;
};
using HeardMembers = absl::InlinedVector<HeardMember, 4>;

class Votes {
 public:
  struct Vote {
    PeerId member;
    const net::HeardClock* clock;
    int64_t offset_ms;

    // How far the member's wall clock is ahead of its vote. No delay of a packet blurs that.
    int64_t wall_lead_ms() const { return clock->stamp.wall_lead_ms - offset_ms; }
    // The vote is between these two ahead of the home's steady clock.
    int64_t least_ahead_ms() const { return clock->least_ahead_ms + offset_ms; }
    int64_t most_ahead_ms() const { return clock->most_ahead_ms + offset_ms; }
  };

  // `heard` must outlive this.
  Votes(const raft::Membership& members, const HeardMembers& heard,
        const pb::Timekeeping* timekeeping);

  std::span<const Vote> all() const { return votes_; }
  size_t majority() const { return majority_; }
  bool has_majority() const { return votes_.size() >= majority_; }
  // Whether the majority is larger than the voters alone would need, until they are anchored anew.
  bool counts_former_voters() const { return counts_former_voters_; }
  // Whether most of the voters are not most of the members, since others have been demoted.
  bool counts_demoted() const { return counts_demoted_; }
  // The highest value that a majority reaches. There must be a majority of votes.
  int64_t reached_by_most(absl::FunctionRef<int64_t(const Vote&)> value_of) const;

  // Most wall clocks are no further ahead than this of the time that most votes have reached. There
  // must be a majority of votes.
  int64_t wall_lead_ms() const;
  // The same for synchronised clocks. Empty unless most members have one, and a vote.
  std::optional<int64_t> synchronised_lead_ms() const;
  // How far most wall clocks are ahead of the votes, or behind if negative. Zero unless most are
  // further off than `least`, and on one side.
  int64_t plain_wall_lead_ms(Duration least) const;

 private:
  // Wall clocks need not be heeded, so fewer than most members' never are.
  bool has_most_walls() const { return has_majority() && votes_.size() >= half_of_members_; }

  absl::InlinedVector<Vote, 4> votes_;
  // Of the voters and the demoted, rounded up.
  size_t half_of_members_;
  size_t majority_;
  bool counts_former_voters_;
  bool counts_demoted_;
};

}  // namespace roamtree::home
