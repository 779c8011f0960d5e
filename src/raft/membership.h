// Who is in a group. A membership takes effect as soon as it is in a log, committed or not.
//
// The voters change by one server at a time, and that server spends one committed entry in transit:
// not a voter, but somebody whom a recovering replica must ask. So whoever could be counting on a
// forgotten vote is named by the memberships on both sides of a change (journal/old-disks.md).
//
// Two voters on one machine, or in one zone, could be a quorum by themselves, or take one down with
// them. So when a replica moves within such a failure domain, the two servers *share* one vote,
// which counts only if both cast it. This is the paper's joint consensus, for a change of one
// server. The incoming server joins, both are voters for one committed entry, and the outgoing one
// leaves.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/probes.h"
#include "proto/raft.pb.h"
#include "raft/generations.h"

namespace roamtree::raft {

// Keeps every per-member structure small, whatever a message claims.
inline constexpr size_t kMaxMembers = 16;

// No removal leaves fewer voters than this. A lone voter's writes are on one disk, and it has
// nobody to recover from.
inline constexpr size_t kFewestVoters = 2;

// On how many disks an entry must be, if it is committed while a group has this many votes, or
// after it has lost one. That is two for three or four votes, and three for five or six.
constexpr size_t fewest_copies(size_t votes) { return std::max(kFewestVoters, (votes + 1) / 2); }

// Nobody has two roles, and at most one server is in transit.
struct Membership {
  // The first voter is the quickest to campaign after a start.
  std::vector<PeerId> voters;
  std::vector<PeerId> learners;
  // A server that was a learner, and will be a voter in the next membership.
  PeerId joining = kNobody;
  // A server that was a voter, and will be gone from the next membership, or be a learner there if
  // it is demoted.
  PeerId leaving = kNobody;
  // The learners, or the leaving server, that lost their votes by being silent. Each is promoted
  // again when it is back.
  std::vector<PeerId> demoted;
  // The generations that the leader knew when it made this change. So a new voter, which no earlier
  // start had to ask, cannot learn of its promotion without learning which processes are
  // superseded.
  Generations generations;
  // Likewise the claims, which a voter must know if it is to be a witness (raft/recovery.h).
  Generations claims;
  // The servers that share a vote, from when the one is joining until the other has left.
  PeerId outgoing = kNobody;
  PeerId incoming = kNobody;

  bool is_voter(PeerId peer) const;
  bool is_learner(PeerId peer) const;
  bool is_demoted(PeerId peer) const;
  bool contains(PeerId peer) const;
  // Whether nothing can be committed without this voter, nor any later membership take effect.
  bool is_in_every_quorum(PeerId peer) const;
  // Whoever is joining or leaving, or kNobody.
  PeerId in_transit() const { return joining != kNobody ? joining : leaving; }
  std::vector<PeerId> everybody() const;
  // Whether both `outgoing` and `incoming` are voters.
  bool shares_a_vote() const { return outgoing != kNobody && in_transit() == kNobody; }
  // Whether the leader has a further entry to append, to finish a change.
  bool is_changing() const { return in_transit() != kNobody || shares_a_vote(); }
  // How many votes decide.
  size_t quorum() const {
    const size_t majority = (voters.size() - (shares_a_vote() ? 1 : 0)) / 2 + 1;
    return planted(Bug::kTakeTwoForAMajority) ? std::min<size_t>(majority, 2) : majority;
  }
  // Whether the voters for which `agrees` holds have that many.
  bool is_quorum(absl::FunctionRef<bool(PeerId)> agrees) const;
  // The fewest members that could commit anything after this membership without the others. That
  // may be fewer than its quorum, since a removal takes effect before it is committed.
  size_t fewest_copies() const;

  bool operator==(const Membership&) const = default;
};

pb::Membership to_proto(const Membership& membership);
// Empty if it has no voter, or breaks the rules above.
std::optional<Membership> from_proto(const pb::Membership& message);

}  // namespace roamtree::raft
