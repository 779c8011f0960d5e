#include "raft/survey.h"

#include <algorithm>

#include "raft/entries.h"

namespace roamtree::raft {
namespace {

// Room for former members, hinted ones, and those that they refer to. Only malformed messages could
// fill it.
constexpr size_t kMaxAnswers = 4 * kMaxMembers;

// Beyond the end of any log.
constexpr LogPosition kAnything{Term{UINT64_MAX}, Index{UINT64_MAX}};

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
  add_all(membership.demoted, peers);
  add_all(hinted, peers);
  add_all(referrals_of(peers), peers);
  for (PeerId peer : peers) {
    if (peer == state_->self || std::ranges::count(asked_, peer) > 0) continue;
    asked_.push_back(peer);
    send_question(peer, kNobody);
  }
}

void Survey::ask_indirectly(const std::vector<PeerId>& silent) {
  for (const PeerId peer : silent) {
    for (const auto& [via, answer] : answers_) {
      if (via != peer && peer != state_->self) send_question(peer, via);
    }
  }
}

void Survey::send_question(PeerId to, PeerId via) {
  pb::RaftMessage::Question& question = *state_->send(to, via).mutable_question();
  question.set_nonce(nonce_);
  question.set_incarnation(state_->incarnation);
  question.set_takes_unsynced(true);
}

void Survey::receive(PeerId from, const pb::RaftMessage& envelope) {
  const pb::RaftMessage::Answer& message = envelope.answer();
  if (message.nonce() != nonce_ || message.referrals().size() > int{kMaxMembers}) return;
  if (answers_.size() >= kMaxAnswers && !answers_.contains(from)) return;

  Answer answer{.from = from,
                .last = from_proto(message.last()),
                .generation = Generation{envelope.generation()},
                .leads = message.leads(),
                .recovering = message.recovering(),
                .has_token = message.has_token(),
                .unsynced = message.unsynced()};
  const std::optional<Generations> claims = from_proto(envelope.claims());
  if (answer.last.term > state_->term() || !claims) return;
  if (answer.is_empty()) {
    answer.last = {};
  } else if (std::optional<Membership> membership = from_proto(message.membership())) {
    answer.membership = std::move(*membership);
  } else {
    return;
  }
  for (uint64_t peer : message.referrals()) answer.referrals.push_back(PeerId{peer});
  if (message.has_lost_end()) answer.lost_end = from_proto(message.lost_end());
  answer.claim = claims->of(from);
  answers_[from] = std::move(answer);
}

void Survey::forget_superseded() {
  std::erase_if(answers_, [&](const auto& pair) {
    return state_->is_superseded(pair.first, pair.second.generation);
  });
}

Survey Survey::without_doubtful_members() const {
  Survey rest = *this;
  std::erase_if(rest.answers_,
                [](const auto& pair) { return pair.second.recovering && !pair.second.has_token; });
  return rest;
}

Survey::Answer Survey::own_answer() const {
  Answer own{state_->self, state_->log.last(), state_->log.membership()};
  own.recovering = true;
  own.lost_end = state_->lost_log_end;
  if (!state_->is_established()) own.referrals = {state_->self};
  return own;
}

Survey::Answer Survey::best() const {
  Answer best = own_answer();
  for (const auto& [peer, answer] : answers_) {
    if (answer.last > best.last) best = answer;
  }
  return best;
}

bool Survey::found_leader() const {
  return std::ranges::any_of(answers_, [](const auto& pair) { return pair.second.leads; });
}

// How far the member may have acknowledged entries that its disk is known to have lost.
LogPosition Survey::forgotten_by(const Answer& answer) const {
  // The member itself may not have heard yet that its disk is old.
  const Generation latest = state_->claims().of(answer.from);
  const bool is_old = answer.recovering && answer.claim != kNoGeneration && answer.claim < latest &&
                      latest != answer.generation;
  if (is_old) return kAnything;
  if (answer.referrals.empty()) return {};
  const bool is_bounded =
      answer.lost_end && era_of(raw(answer.lost_end->term)) == era_of(raw(state_->term()));
  return is_bounded ? *answer.lost_end : kAnything;
}

// A committed entry is in the best log unless all who held it have lost it. A leader's
// word is no exception: its lease rests on its clock, and it soon has no quorum anyway.
bool Survey::may_lack_commits() const {
  const Answer best = this->best();
  const Membership& membership = best.membership;
  const std::vector<PeerId> deciding = voters_and(membership.in_transit(), membership);
  std::map<PeerId, LogPosition> by_vote;
  for (const PeerId peer : deciding) {
    const auto found = answers_.find(peer);
    if (peer != state_->self && found == answers_.end()) continue;
    const Answer answer = peer == state_->self ? own_answer() : found->second;
    // A lone voter commits on one disk, and if it has restarted nobody can vouch for that one.
    if (membership.voters == std::vector{peer}) return answer.recovering;
    LogPosition& forgotten = by_vote[peer == membership.incoming ? membership.outgoing : peer];
    forgotten = std::max(forgotten, forgotten_by(answer));
  }
  const size_t ahead =
      std::ranges::count_if(by_vote, [&](const auto& pair) { return pair.second > best.last; });
  return ahead >= membership.fewest_copies();
}

// A member whose disk has stalled answers from memory. That is enough if it is the only such
// member, and another has the asker's generation on its disk: the stalled one can forget it only by
// restarting, and then learns it again from that other.
bool Survey::has_answered(PeerId peer) const {
  const auto found = answers_.find(peer);
  if (found == answers_.end()) return false;
  if (!found->second.unsynced) return true;
  const Membership membership = best().membership;
  const auto is_unsynced = [](const auto& pair) { return pair.second.unsynced; };
  const auto will_remember = [&](const auto& pair) {
    const Answer& other = pair.second;
    return !other.unsynced && other.referrals.empty() && membership.is_voter(other.from);
  };
  return std::ranges::count_if(answers_, is_unsynced) == 1 &&
         std::ranges::any_of(answers_, will_remember);
}

// Whether one of the servers that are referred to need not answer, such as a dead member that the
// group has demoted or is replacing. Nothing is decided without both of two voters, nor later
// without one of them or the joiner. So if those have recovered, the best membership is not
// obsolete. Only one server is excused, because the voter may be a superseded process that has only
// now woken, and then any two members include one that knows better.
bool Survey::excuses_a_referral(const Membership& best) const {
  const auto is_witness = [&](PeerId peer) {
    const auto found = answers_.find(peer);
    return found != answers_.end() && !found->second.recovering &&
           found->second.membership.voters.size() == kFewestVoters;
  };
  return best.voters.size() == kFewestVoters && best.leaving == kNobody &&
         std::ranges::any_of(best.voters, is_witness) &&
         (best.joining == kNobody || is_witness(best.joining));
}

std::vector<PeerId> Survey::missing(const std::vector<PeerId>& hinted) const {
  const std::vector<PeerId> referrals = state_->is_established() ? std::vector<PeerId>{} : hinted;
  const Membership membership = best().membership;
  if (membership.voters.empty()) return silent_among(referrals);

  const std::vector<PeerId> deciding = voters_and(membership.in_transit(), membership);
  std::vector<PeerId> silent;
  if (std::ranges::count(deciding, state_->self) > 0) {
    silent = silent_among(deciding);
    const auto has_recovered = [&](PeerId peer) {
      return answers_.contains(peer) && !answers_.at(peer).recovering;
    };
    if (silent.empty() && std::ranges::none_of(deciding, has_recovered)) {
      std::vector<PeerId> others = membership.demoted;
      add_all(hinted, others);
      // One that has lost its disk cannot tell of a rescue, but those that it refers to can.
      add_all(referrals_of(others), others);
      silent = silent_among(others);
    }
  } else {
    // A removal may yet be undone, so it takes a majority both with and without the leaver.
    // One copy of its promotion survives, and this replica's disk is among those that may not.
    const size_t other_old_disks = membership.fewest_copies() - 2;
    silent = short_of_majority(membership.voters, other_old_disks);
    add_all(short_of_majority(voters_and(membership.leaving, membership), other_old_disks), silent);
  }
  // A new replica may be at the address of a member that was deleted long ago. The new replica
  // cannot say that this membership is obsolete, as that member could have, but its referrals can.
  // A leader settles the matter too.
  if (!found_leader()) {
    std::vector<PeerId> referred = referrals;
    add_all(referrals_of(deciding), referred);
    referred = silent_among(referred);
    if (excuses_a_referral(membership)) {
      if (referred.size() == 1) referred.clear();
      // Any one would do, so the wait is said to be for the others.
      if (!membership.demoted.empty()) std::erase(referred, membership.demoted.front());
    }
    add_all(referred, silent);
  }
  return silent;
}

std::vector<PeerId> Survey::answered() const {
  std::vector<PeerId> peers;
  for (const auto& [peer, answer] : answers_) {
    if (has_answered(peer)) peers.push_back(peer);
  }
  return peers;
}

bool Survey::has_quorum() const {
  return best().membership.is_quorum(
      [&](PeerId voter) { return voter == state_->self || has_answered(voter); });
}

bool Survey::has_witnesses() const {
  const Membership membership = best().membership;
  const auto is_witness = [&](PeerId voter) {
    return has_answered(voter) && !answers_.at(voter).recovering;
  };
  return std::ranges::any_of(membership.voters, is_witness) &&
         membership.is_quorum(
             [&](PeerId voter) { return voter == state_->self || is_witness(voter); });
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
  std::erase_if(peers, [&](PeerId peer) { return peer == state_->self || has_answered(peer); });
  return peers;
}

// Up to `old_disks` of the members that are recovering do not count.
std::vector<PeerId> Survey::short_of_majority(const std::vector<PeerId>& peers,
                                              size_t old_disks) const {
  std::vector<PeerId> unhelpful = peers;
  std::erase_if(unhelpful,
                [&](PeerId peer) { return has_answered(peer) && !answers_.at(peer).is_empty(); });
  const size_t doubtful = std::ranges::count_if(peers, [&](PeerId peer) {
    return std::ranges::count(unhelpful, peer) == 0 && answers_.at(peer).recovering;
  });
  if (2 * (unhelpful.size() + std::min(doubtful, old_disks)) < peers.size()) unhelpful.clear();
  return unhelpful;
}

}  // namespace roamtree::raft
