#include "raft/membership.h"

#include <algorithm>

namespace roamtree::raft {

bool Membership::is_voter(PeerId peer) const {
  return std::ranges::find(voters, peer) != voters.end();
}

bool Membership::is_learner(PeerId peer) const {
  return std::ranges::find(learners, peer) != learners.end();
}

bool Membership::is_demoted(PeerId peer) const {
  return std::ranges::find(demoted, peer) != demoted.end();
}

// The next change can only concern a learner, or put one in transit, and that takes both voters.
bool Membership::is_in_every_quorum(PeerId peer) const {
  return is_voter(peer) && voters.size() == kFewestVoters && in_transit() == kNobody;
}

bool Membership::is_quorum(absl::FunctionRef<bool(PeerId)> agrees) const {
  size_t votes = std::ranges::count_if(voters, agrees);
  if (shares_a_vote() && (agrees(outgoing) || agrees(incoming))) votes--;
  return votes >= quorum();
}

size_t Membership::fewest_copies() const {
  return raft::fewest_copies(voters.size() + (in_transit() != kNobody ? 1 : 0) -
                             (outgoing != kNobody ? 1 : 0));
}

bool Membership::contains(PeerId peer) const {
  return is_voter(peer) || is_learner(peer) || (peer != kNobody && peer == in_transit());
}

std::vector<PeerId> Membership::everybody() const {
  std::vector<PeerId> all = voters;
  all.insert(all.end(), learners.begin(), learners.end());
  if (in_transit() != kNobody) all.push_back(in_transit());
  return all;
}

pb::Membership to_proto(const Membership& membership) {
  pb::Membership message;
  for (PeerId voter : membership.voters) message.add_voters(raw(voter));
  for (PeerId learner : membership.learners) message.add_learners(raw(learner));
  message.set_joining(raw(membership.joining));
  message.set_leaving(raw(membership.leaving));
  for (PeerId peer : membership.demoted) message.add_demoted(raw(peer));
  message.set_outgoing(raw(membership.outgoing));
  message.set_incoming(raw(membership.incoming));
  // The founding entry has none, and must be the same bytes from a program of any level.
  if (!membership.generations.empty()) {
    *message.mutable_generations() = to_proto(membership.generations);
  }
  if (!membership.claims.empty()) *message.mutable_claims() = to_proto(membership.claims);
  return message;
}

std::optional<Membership> from_proto(const pb::Membership& message) {
  if (message.voters().empty()) return std::nullopt;
  if (message.joining() != 0 && message.leaving() != 0) return std::nullopt;

  Membership membership{.joining = PeerId{message.joining()}, .leaving = PeerId{message.leaving()}};
  for (uint64_t voter : message.voters()) membership.voters.push_back(PeerId{voter});
  for (uint64_t learner : message.learners()) membership.learners.push_back(PeerId{learner});
  std::optional<Generations> generations = from_proto(message.generations());
  std::optional<Generations> claims = from_proto(message.claims());
  if (!generations || !claims || claims->has_floor()) return std::nullopt;
  membership.generations = std::move(*generations);
  membership.claims = std::move(*claims);

  std::vector<PeerId> all = membership.everybody();
  std::ranges::sort(all);
  if (all.size() > kMaxMembers || all.front() == kNobody) return std::nullopt;
  if (std::ranges::adjacent_find(all) != all.end()) return std::nullopt;

  for (uint64_t number : message.demoted()) {
    const PeerId peer{number};
    const bool has_no_vote = membership.is_learner(peer) || peer == membership.leaving;
    if (peer == kNobody || !has_no_vote || membership.is_demoted(peer)) return std::nullopt;
    membership.demoted.push_back(peer);
  }

  membership.outgoing = PeerId{message.outgoing()};
  membership.incoming = PeerId{message.incoming()};
  if (membership.outgoing == kNobody && membership.incoming == kNobody) return membership;
  const bool is_pair =
      membership.outgoing != membership.incoming &&
      membership.voters.size() > kFewestVoters + (membership.shares_a_vote() ? 1 : 0) &&
      (membership.is_voter(membership.outgoing) || membership.outgoing == membership.leaving) &&
      (membership.is_voter(membership.incoming) || membership.incoming == membership.joining) &&
      membership.contains(membership.outgoing) && membership.contains(membership.incoming);
  if (!is_pair) return std::nullopt;
  return membership;
}

}  // namespace roamtree::raft
