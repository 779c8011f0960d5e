#include "raft/survey.h"

#include <algorithm>

#include "raft/entries.h"

namespace roamtree::raft {
namespace {

// Room for former members, hinted ones, and those that they refer to. Only malformed messages could
// fill it.
constexpr size_t kMaxAnswers = 4 * kMaxMembers;

void add_all(const std::vector<PeerId>& more, std::vector<PeerId>& peers) {
  for (PeerId peer : more) {
    if (peer != kNobody && std::ranges::count(peers, peer) == 0) peers.push_back(peer);
  }
}

std::vector<PeerId> voters_and(PeerId other, const Membership& membership) {
  std::vector<PeerId> peers = membership.voters;
  add_all({other}, peers);
  return peers;
}

}  // namespace

void Survey::ask(const std::vector<PeerId>& hinted) {
  const Membership membership = best().membership;
  std::vector<PeerId> peers = voters_and(membership.in_transit(), membership);
  add_all(referrals_of(peers), peers);
  add_all(hinted, peers);
  for (PeerId peer : peers) {
    if (peer == state_->self || std::ranges::count(asked_, peer) > 0) continue;
    asked_.push_back(peer);
    pb::RaftMessage::Question& question = *state_->send(peer).mutable_question();
    question.set_nonce(nonce_);
    question.set_incarnation(state_->incarnation);
  }
}

void Survey::receive(PeerId from, Generation generation, const pb::RaftMessage::Answer& message) {
  if (message.nonce() != nonce_ || message.referrals().size() > int{kMaxMembers}) return;
  if (answers_.size() >= kMaxAnswers && !answers_.contains(from)) return;

  Answer answer{.from = from,
                .last = from_proto(message.last()),
                .generation = generation,
                .leads = message.leads(),
                .in_every_quorum = message.in_every_quorum()};
  if (answer.last.term > state_->term()) return;
  if (answer.is_empty()) {
    answer.last = {};
  } else if (std::optional<Membership> membership = from_proto(message.membership())) {
    answer.membership = std::move(*membership);
  } else {
    return;
  }
  for (uint64_t peer : message.referrals()) answer.referrals.push_back(PeerId{peer});
  answers_[from] = std::move(answer);
}

void Survey::forget_superseded() {
  std::erase_if(answers_, [&](const auto& pair) {
    return state_->is_superseded(pair.first, pair.second.generation);
  });
}

Survey::Answer Survey::best() const {
  Answer best{state_->self, state_->log.last(), state_->log.membership()};
  for (const auto& [peer, answer] : answers_) {
    if (answer.last > best.last) best = answer;
  }
  return best;
}

bool Survey::found_leader() const {
  return std::ranges::any_of(answers_, [](const auto& pair) { return pair.second.leads; });
}

bool Survey::others_hold_all_entries() const {
  const std::vector<PeerId> voters = best().membership.voters;
  return voters != std::vector{state_->self} && referrals_of(voters).empty();
}

// Returns the demoted member, if any, whose answer is not needed. A voter that is in every quorum
// has missed no change of membership, so the member that it says is demoted has nothing to add.
// Only that one member is excused, because the voter may be a superseded process that has only now
// woken, and then any two members include one that knows better.
PeerId Survey::excused() const {
  for (const auto& [peer, answer] : answers_) {
    const std::vector<PeerId>& demoted = answer.membership.demoted;
    if (answer.in_every_quorum && demoted.size() == 1) return demoted.front();
  }
  return kNobody;
}

std::vector<PeerId> Survey::missing(const std::vector<PeerId>& referrals) const {
  const Membership membership = best().membership;
  if (membership.voters.empty()) return silent_among(referrals);

  const std::vector<PeerId> deciding = voters_and(membership.in_transit(), membership);
  std::vector<PeerId> silent;
  if (std::ranges::count(deciding, state_->self) > 0) {
    silent = silent_among(deciding);
  } else {
    // A removal may yet be undone, so it takes a majority both with and without the leaver.
    silent = short_of_majority(membership.voters);
    add_all(short_of_majority(voters_and(membership.leaving, membership)), silent);
  }
  // A new replica may be at the address of a member that was deleted long ago. The new replica
  // cannot say that this membership is obsolete, as that member could have, but its referrals can.
  // A leader settles the matter too.
  if (!found_leader()) {
    std::vector<PeerId> referred = referrals;
    add_all(referrals_of(deciding), referred);
    std::erase(referred, excused());
    add_all(silent_among(referred), silent);
  }
  return silent;
}

bool Survey::all_agree_to_found(const std::vector<PeerId>& founders) const {
  if (!best().is_empty() || std::ranges::count(founders, state_->self) == 0) return false;
  return std::ranges::all_of(founders, [&](PeerId peer) {
    const auto found = answers_.find(peer);
    return peer == state_->self || (found != answers_.end() && found->second.referrals == founders);
  });
}

std::vector<PeerId> Survey::referrals_of(const std::vector<PeerId>& peers) const {
  std::vector<PeerId> referrals;
  for (PeerId peer : peers) {
    const auto found = answers_.find(peer);
    if (found != answers_.end()) add_all(found->second.referrals, referrals);
  }
  return referrals;
}

std::vector<PeerId> Survey::silent_among(std::vector<PeerId> peers) const {
  std::erase_if(peers,
                [&](PeerId peer) { return peer == state_->self || answers_.contains(peer); });
  return peers;
}

std::vector<PeerId> Survey::short_of_majority(const std::vector<PeerId>& peers) const {
  std::vector<PeerId> unhelpful = peers;
  std::erase_if(unhelpful, [&](PeerId peer) {
    const auto found = answers_.find(peer);
    return found != answers_.end() && !found->second.is_empty();
  });
  if (2 * unhelpful.size() < peers.size()) unhelpful.clear();
  return unhelpful;
}

}  // namespace roamtree::raft
