#include "raft/candidate.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"
#include "raft/entries.h"

namespace roamtree::raft {
namespace {

// A grant that is later than this tells of a pause, and not of a distance.
constexpr Duration kLongestRoundTrip = 3s;

}  // namespace

bool Candidate::is_eligible(const State& state) {
  const Membership& membership = state.log.membership();
  if (membership.joining == state.self) {
    return state.committed_joining == state.log.membership_since();
  }
  return membership.is_voter(state.self) || membership.leaving == state.self;
}

Candidate::Candidate(State& state, Reason reason) : state_(state) {
  if (reason == Reason::kLeaseGivenUp) {
    begin_vote();
    lease_given_up_ = true;
  } else {
    give_up_at_ = state.now;
  }
}

Candidate::Candidate(State& state, Duration leader_silence)
    : state_(state),
      pre_vote_(open_ballot()),
      leader_silence_(leader_silence),
      ask_at_(state.now),
      give_up_at_(state.now + state.draw_election_timeout()) {}

bool Candidate::takes_over_before(PeerId rival, LogPosition rivals_last) const {
  return leader_silence_ > 0ns &&
         std::pair(state_.log.last(), state_.self) > std::pair(rivals_last, rival);
}

bool Candidate::stands_before(PeerId rival, LogPosition rivals_last) const {
  return rounds_ == 1 && pre_vote_ && !vote_ &&
         std::ranges::count(pre_vote_->granted, rival) == 0 &&
         std::pair(state_.log.last(), state_.self) > std::pair(rivals_last, rival);
}

void Candidate::receive(PeerId from, const pb::RaftMessage::VoteReply& reply) {
  state_.silences.raise_to(reply.silences(), state_.log.membership());
  state_.silences.end(from);
  if (!reply.granted() || !state_.log.membership().is_voter(from)) return;
  if (state_.log.lacks(from_proto(reply.committed()))) return;
  for (const auto& [nonce, closed_at] : timed_out_) {
    const Duration lateness = state_.now - closed_at;
    if (nonce == reply.nonce() && lateness < kLongestRoundTrip)
      lateness_ = std::max(lateness_, lateness);
  }
  for (std::optional<Ballot>* ballot : {&pre_vote_, &vote_}) {
    if (!*ballot || (*ballot)->nonce != reply.nonce()) continue;
    std::vector<PeerId>& granted = (*ballot)->granted;
    if (std::ranges::count(granted, from) == 0) granted.push_back(from);
  }
}

// Random timeouts would not break the tie: servers whose turns are longer than the random pauses
// stay in step.
void Candidate::saw_rival(PeerId rival, LogPosition rivals_last) {
  if (!vote_ || pre_vote_ || awaits_disk_) return;
  RT_REACHED("raft: two candidates in one term");
  if (std::pair(state_.log.last(), state_.self) < std::pair(rivals_last, rival)) {
    // The rival will stand again, and this candidate's own time-out must not tie that vote too.
    give_up_at_ = std::max(give_up_at_, state_.now + state_.settings.election_min);
  } else {
    give_up_at_ = std::min(give_up_at_, state_.now + state_.settings.heartbeat);
  }
}

void Candidate::poll() {
  if (state_.now >= give_up_at_) {
    std::erase_if(timed_out_,
                  [&](const auto& each) { return state_.now - each.second >= kLongestRoundTrip; });
    const std::optional<Ballot>& last = pre_vote_ ? pre_vote_ : vote_;
    if (last) timed_out_.emplace_back(last->nonce, state_.now);
    pre_vote_ = open_ballot();
    rounds_++;
    leader_silence_ = {};
    ask_at_ = state_.now;
    give_up_at_ = end_of_round();
  }
  if (pre_vote_ && has_quorum(*pre_vote_) && !has_won()) begin_vote();

  if (awaits_disk_ && state_.vote_is_durable()) {
    awaits_disk_ = false;
    vote_->granted.push_back(state_.self);
    ask_at_ = state_.now;
    give_up_at_ = end_of_round();
  }
  // Asking again covers lost messages, and voters whose promise to the old leader has just ended.
  if (state_.now >= ask_at_) {
    canvass(pre_vote_ ? *pre_vote_ : *vote_, pre_vote_.has_value());
    ask_at_ = state_.now + state_.settings.heartbeat / 2;
    // Whoever hears the leader meanwhile refuses every later request too.
    if (leader_silence_ > 0ns) leader_silence_ += ask_at_ - state_.now;
  }
}

Candidate::Ballot Candidate::open_ballot() { return {state_.random.next(), {state_.self}}; }

void Candidate::begin_vote() {
  state_.enter_term(next(state_.term()));
  state_.vote_for(state_.self);
  pre_vote_.reset();
  vote_ = Ballot{.nonce = state_.random.next()};
  lease_given_up_ = std::exchange(leader_silence_, {}) > 0ns;
  awaits_disk_ = true;
  ask_at_ = give_up_at_ = kNever;
}

bool Candidate::has_quorum(const Ballot& ballot) const {
  return state_.log.membership().is_quorum(
      [&](PeerId voter) { return std::ranges::count(ballot.granted, voter) > 0; });
}

void Candidate::canvass(const Ballot& ballot, bool pre_vote) {
  for (PeerId voter : state_.log.membership().voters) {
    if (std::ranges::count(ballot.granted, voter) > 0) continue;
    state_.silences.called(voter, state_.settings.heartbeat / 2);
    pb::RaftMessage::VoteRequest& request = *state_.send(voter).mutable_vote_request();
    *request.mutable_last() = to_proto(state_.log.last());
    request.set_pre_vote(pre_vote);
    request.set_lease_given_up(lease_given_up_ && !pre_vote);
    request.set_leader_silence_us(leader_silence_ / 1us);
    request.set_nonce(ballot.nonce);
    if (state_.log.membership().leaving == state_.self) {
      *request.mutable_removal() = to_proto(state_.log.membership_since());
    }
  }
}

}  // namespace roamtree::raft
