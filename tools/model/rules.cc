#include "model/rules.h"

#include <utility>

#include "base/probes.h"

namespace roamtree::model {
namespace {

// Survey::may_lack_commits. Fewer of the logs that are known to be lost may reach beyond the best
// log than a committed entry has copies.
bool may_lack_commits(const Process& process, Servers self, Membership best, Flaw flaw) {
  const Survey& survey = process.memory.survey;
  const Servers deciding = best.voters | best.in_transit();
  const bool is_lone =
      count(flaw == Flaw::kTrustLoneVoterWithJoiner ? deciding : best.voters) == 1 &&
      flaw != Flaw::kTrustLoneVoter;
  std::array<Position, kMaxServers> bounds{};
  for (int server = 0; server < kMaxServers; server++) {
    if ((deciding & only(server)) == 0) continue;
    Position bound = only(server) == self && !process.established ? process.lost_log_end
                                                                  : survey.lost_log_ends[server];
    const uint8_t claim = survey.own_claims[server];
    if (claim != 0 && claim < process.claims[server] && flaw != Flaw::kIgnoreClaims) {
      bound = kUnbounded;
    }
    const bool is_trusted = only(server) == self && process.assurance == Assurance::kOperator;
    if (is_lone && !is_trusted && (best.voters & only(server) & (survey.recovering | self)) != 0)
      return true;
    Position& place = bounds[std::countr_zero((best.swapping & only(server)) != 0 ? best.swapping
                                                                                  : only(server))];
    place = std::max(place, bound);
  }
  std::ranges::sort(bounds, std::greater());
  const int copies =
      flaw == Flaw::kCountOnThePresentQuorum ? count(best.voters) / 2 + 1 : best.fewest_copies();
  return flaw != Flaw::kCountEmptyDisks &&
         std::max(survey.best, process.log.last()) < bounds[copies - 1];
}

// Survey::has_answered. One answer may come from a hung disk, if another voter will remember the
// fence.
bool fence_is_durable(const Survey& survey, Membership best, Flaw flaw) {
  if (survey.unsynced == 0 || flaw == Flaw::kUseAnyUnsyncedAnswer) return true;
  const Servers eligible = best.voters | (flaw == Flaw::kLetALeaverKeepTheFence ? best.leaving : 0);
  const Servers witnesses = without(survey.answered & eligible, survey.unsynced | survey.referring);
  return count(survey.unsynced) == 1 && witnesses != 0;
}

// Whether those who are silent need not be waited for.
bool is_vouched_for(const Process& process, Servers self, Membership best, Flaw flaw) {
  if (process.assurance == Assurance::kNone) return false;
  const Survey& survey = process.memory.survey;
  if (!fence_is_durable(survey, best, flaw) || may_lack_commits(process, self, best, flaw))
    return false;
  if (process.assurance == Assurance::kOperator || flaw == Flaw::kTokenWithoutWitness) {
    return best.is_quorum(survey.answered | self);
  }
  const Servers witnesses = without(survey.answered, survey.recovering) & best.voters;
  return witnesses != 0 && best.is_quorum(witnesses | self);
}

// Survey::excuses_a_referral, as the number of referrals that need not answer.
int excused_referrals(const Survey& survey, Membership best, Flaw flaw) {
  if (survey.found_leader || flaw == Flaw::kIgnoreReferrals) return kMaxServers;
  if (count(best.voters) != 2 || best.leaving != 0 || (survey.witnesses & best.voters) == 0) {
    return 0;
  }
  if (without(best.joining, survey.witnesses) != 0 && flaw != Flaw::kExcuseBesideAnyJoiner) {
    return 0;
  }
  return flaw == Flaw::kExcuseAllReferrals ? kMaxServers : 1;
}

// Survey::short_of_majority.
bool has_sound_majority(const Survey& survey, Membership best, Servers of, Flaw flaw) {
  const Servers helpful = without(survey.answered, survey.empty) & of;
  const int maybe_old =
      flaw == Flaw::kLearnerCountsAnyVoter
          ? 0
          : std::min(count(helpful & survey.recovering), best.fewest_copies() - 2);
  return 2 * (count(helpful) - maybe_old) > count(of);
}

bool has_heard_every_voter(Servers heard, Servers deciding, Flaw flaw) {
  if (flaw == Flaw::kAskOnlyAMajority) return is_majority(heard, deciding);
  const int excused = flaw == Flaw::kExcuseOneOfFiveVoters && count(deciding) >= 5 ? 1 : 0;
  return count(without(deciding, heard)) <= excused;
}

// Survey::missing.
bool has_heard_enough(const State& state, const Process& process, Servers self, Flaw flaw) {
  const Survey& survey = process.memory.survey;
  const Membership best =
      survey.best > process.log.last() ? survey.best_membership : process.log.membership();
  if (best.voters == 0) return false;
  if (is_vouched_for(process, self, best, flaw)) {
    if (without(best.voters, survey.answered | self) != 0)
      RT_REACHED("model: recovered without a voter");
    return true;
  }

  const Servers deciding = best.voters | best.in_transit();
  const Servers heard = survey.answered | self;
  if ((deciding & self) == 0) {
    if (!has_sound_majority(survey, best, best.voters, flaw)) return false;
    if (!has_sound_majority(survey, best, best.voters | best.leaving, flaw)) return false;
  } else if (!has_heard_every_voter(heard, deciding, flaw)) {
    return false;
  }

  Servers referred = process.established ? 0 : state.named;
  if ((survey.referring & deciding) != 0) referred |= survey.referred;
  if (count(without(referred, heard)) > excused_referrals(survey, best, flaw)) return false;

  // The program always does this. With three replicas and no rescue, it only makes it wait.
  const bool all_restarted = without(deciding, survey.recovering | self) == 0;
  if ((state.was_rescued || state.has_five_replicas()) && (deciding & self) != 0 && all_restarted &&
      without(best.demoted | state.named, heard) != 0 && flaw != Flaw::kRestartWithoutTheDemoted) {
    return false;
  }
  if (!fence_is_durable(survey, best, flaw)) return false;
  if (may_lack_commits(process, self, best, flaw)) return false;
  if (count(state.has_lost_disk) > 1 && (state.has_lost_disk & self) != 0) {
    RT_REACHED("model: a survey ended while two disks were lost");
  }

  if (without(best.demoted, heard) != 0 && !survey.found_leader) {
    if (process.established) RT_REACHED("model: recovered without the demoted member");
    if (!process.established) RT_REACHED("model: refilled without the demoted member");
  }
  return true;
}

void advance_recovery(State& state, Process& process, Servers self, Flaw flaw) {
  // Its own log only improves, so a best answer that is no better will never matter.
  if (Survey& survey = process.memory.survey; survey.best <= process.log.last()) {
    survey.best = {};
    survey.best_membership = {};
  }
  if (process.is_surveying() && has_heard_enough(state, process, self, flaw)) {
    if (process.role == Role::kFirstSurvey && flaw != Flaw::kSurveyOnce) {
      if (uint8_t& latest = state.latest_claims[std::countr_zero(self)]; latest != 0) {
        process.claims[std::countr_zero(self)] = ++latest;
      }
      return process.become(Role::kSecondSurvey);
    }
    const Position target = std::max(process.memory.survey.best, process.log.last());
    process.become(Role::kCatchingUp);
    process.memory.target = target;
    if (process.voted_for == 0 && flaw != Flaw::kForgetVote) process.voted_for = self;
  }
  if (process.role == Role::kCatchingUp && process.log.last() >= process.memory.target) {
    process.become(Role::kFollower);
    process.established = true;
    process.lost_log_end = kUnbounded;
    // The twin's address stays lost until the process that will supersede it has recovered.
    if (&process == &state.processes[kTwin]) return;
    state.has_lost_disk = without(state.has_lost_disk, self);
    if (state.has_lost_disk == 0) state.loss_is_hidden = false;
    // Otherwise only one other disk may have the claim.
    if (std::exchange(process.assurance, Assurance::kNone) == Assurance::kNone) {
      state.recovered_claims[std::countr_zero(self)] = process.claims[std::countr_zero(self)];
    }
  }
}

void record_commit(State& state, Log log, uint8_t index) {
  log.keep(index);
  if (log.contains(state.committed.last())) {
    state.committed = log;
  } else if (!state.committed.contains(log.last())) {
    state.commits_conflict = true;
  }
}

void advance_commit(State& state, Process& leader, Servers self) {
  const Log& log = leader.log;
  Process::Memory& memory = leader.memory;
  for (uint8_t index = log.size(); index > memory.commit && log.term_at(index) == leader.term;
       index--) {
    Servers holders = index <= log.size() - leader.unsynced ? self : 0;
    for (int server = 0; server < kMaxServers; server++) {
      if (memory.match[server] >= index) holders |= only(server);
    }
    if (!log.membership().is_quorum(holders)) continue;
    memory.commit = index;
    record_commit(state, log, index);
  }
  // Up to the commit, all that matters is whether a member has acknowledged anything.
  for (uint8_t& match : memory.match) {
    if (match > 0 && match <= memory.commit) match = 1;
  }
  if (has_left(leader, self) && may_change_membership(leader)) leader.become(Role::kFollower);
}

bool could_be_elected(const State& state, int candidate, Flaw flaw) {
  const Process& process = state.processes[candidate];
  const Servers self = state.address_of(candidate);
  if (!may_stand(state, process, self, flaw)) return false;
  Servers votes = self;
  for (int voter = 0; voter <= kTwin; voter++) {
    if (state.are_in_touch(candidate, voter) &&
        is_worthy(process, self, state.processes[voter], flaw)) {
      votes |= state.address_of(voter);
    }
  }
  return process.log.membership().is_quorum(votes);
}

Servers disks_with(Position entry, const State& state) {
  Servers disks = 0;
  for (int server = 0; server < kMaxServers; server++) {
    const Process& process = state.processes[server];
    if (process.log.contains(entry) && entry.index <= process.log.size() - process.unsynced) {
      disks |= only(server);
    }
  }
  return disks;
}

std::string_view find_lack_of_copies(const State& state) {
  const Membership membership = state.committed.membership();
  if (state.has_lost_disk != 0 || (state.was_rescued && count(membership.voters) == 1)) return "";
  const Servers disks = disks_with(state.committed.last(), state);
  if (count(disks) < membership.fewest_copies()) {
    return "A committed entry is on no more disks than may be lost now.";
  }
  if (disks == state.one_machine) return "A committed entry is on only one machine.";
  if (count(membership.voters) == (state.has_five_replicas() ? 6 : 4) &&
      !membership.is_quorum(~state.one_machine)) {
    return "The group would not outlive the loss of one machine.";
  }
  return "";
}

}  // namespace

bool may_stand(const State& state, const Process& process, Servers self, Flaw flaw) {
  if (!process.has_recovered() || has_left(process, self)) return false;
  if (process.log.membership().joining != self || flaw == Flaw::kLetAnyJoinerStand) return true;
  // A joiner must have been asked for its vote, by somebody whose log has got as far as the entry
  // that made it a joiner. That may have been at any time since the entry was committed.
  const Position joined = process.log.membership_since();
  const auto could_ask = [&](const Process& other) {
    return (other.log.membership().voters & self) != 0 && other.log.last() >= joined;
  };
  return state.committed.contains(joined) || std::ranges::any_of(state.processes, could_ask);
}

bool has_left(const Process& process, Servers self) {
  const Membership membership = process.log.membership();
  return ((membership.voters | membership.in_transit()) & self) == 0;
}

bool is_worthy(const Process& candidate, Servers address, const Process& voter, Flaw flaw) {
  const bool knows_it_is_leaving = voter.log.membership().leaving == address;
  const bool has_its_removal = candidate.log.membership().leaving == address &&
                               voter.log.contains(candidate.log.membership_since());
  if (knows_it_is_leaving && flaw != Flaw::kVoteForLeaver) return false;
  if (has_its_removal && flaw != Flaw::kVoteForLeaver && flaw != Flaw::kVoteForLeaverOnceGone) {
    return false;
  }
  return voter.has_recovered() && candidate.log.last() >= voter.log.last();
}

bool may_change_membership(const Process& process) {
  const uint8_t commit = process.memory.commit;
  return commit > 0 && process.log.membership_at(commit) == process.log.membership();
}

bool holds_lease(const State& state, const Process& process) {
  return process.role == Role::kLeader && state.terms_won >> process.term == 1;
}

void observe_term(Process& process, uint8_t term) {
  if (term <= process.term) return;
  process.term = term;
  process.voted_for = 0;
  process.unsynced = 0;
  if (process.has_recovered()) process.become(Role::kFollower);
}

void fence_twin(const State& state, Process& process) {
  if (process.fences_twin) return;
  process.fences_twin = true;
  process.memory.match[std::countr_zero(state.twin_address)] = 0;
  if (process.memory.survey.heard_twin) process.memory.survey = {};
}

void learn_claim(Process& process, Servers self, int server, uint8_t claim, Flaw flaw) {
  uint8_t& known = process.claims[server];
  if (only(server) != self) {
    known = std::max(known, claim);
  } else if (known != 0 && claim > known && !process.has_recovered() &&
             flaw != Flaw::kIgnoreClaims) {
    process.established = false;
    if (flaw != Flaw::kTokenDespiteLaterClaim) process.assurance = Assurance::kNone;
  }
}

void note_answer(const State& state, int from, Process& asker, Flaw flaw) {
  Survey& survey = asker.memory.survey;
  const Process& answerer = state.processes[from];
  const Servers address = state.address_of(from);
  const Membership membership = answerer.log.membership();
  survey.answered |= address;
  survey.heard_twin |= from == kTwin;
  if (answerer.log.size() == 0) survey.empty |= address;
  if (answerer.log.last() > survey.best) {
    survey.best = answerer.log.last();
    survey.best_membership = membership;
  }
  if (!answerer.established) {
    survey.referring |= address;
    survey.referred |= state.named;
    survey.lost_log_ends[std::countr_zero(address)] = answerer.lost_log_end;
  }
  survey.own_claims[std::countr_zero(address)] = answerer.claims[std::countr_zero(address)];
  const bool minds_recovery =
      state.was_rescued || state.has_five_replicas() || asker.assurance == Assurance::kToken;
  if (minds_recovery && !answerer.has_recovered()) survey.recovering |= address;

  if ((answerer.has_recovered() || flaw == Flaw::kVouchWhileRecovering) &&
      count(membership.voters) == 2) {
    survey.witnesses |= address;
  }
  survey.found_leader |= holds_lease(state, answerer);
}

void draw_conclusions(State& state, Flaw flaw) {
  for (int each = 0; each <= kTwin; each++) {
    Process& process = state.processes[each];
    if (process.role == Role::kAbsent) continue;
    if (process.log.membership().fences_twin != 0) fence_twin(state, process);
    if (const uint8_t claim = process.log.membership().twins_claim; claim != 0) {
      learn_claim(process, state.address_of(each), std::countr_zero(state.twin_address), claim,
                  flaw);
    }
    if (process.role == Role::kLeader) advance_commit(state, process, state.address_of(each));
    if (!process.has_recovered()) advance_recovery(state, process, state.address_of(each), flaw);
  }
}

std::string_view find_violation(const State& state, Flaw flaw) {
  if (state.term_was_won_twice) return "One term has had two leaders.";
  if (state.commits_conflict) return "Two entries were committed at one index.";
  const Position committed = state.committed.last();
  if (const std::string_view lack = find_lack_of_copies(state); !lack.empty()) return lack;
  for (int each = 0; each <= kTwin; each++) {
    const Process& process = state.processes[each];
    if (!process.has_recovered() || process.log.contains(committed)) continue;
    if (process.role == Role::kLeader && process.term > committed.term) {
      return "A leader lacks a committed entry.";
    }
    // Looking ahead by one election is worth one more campaign in every budget.
    if (could_be_elected(state, each, flaw)) {
      return "A replica that lacks a committed entry could be elected.";
    }
  }
  return "";
}

}  // namespace roamtree::model
