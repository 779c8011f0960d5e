#include "model/protocol.h"

#include <span>
#include <utility>

#include "base/probes.h"
#include "model/rules.h"

namespace roamtree::model {
namespace {

// The steps that one process can take from one state. Each function returns at once if its step is
// not possible, and otherwise changes a copy of the state and hands that to `take`.
class Steps {
 public:
  Steps(const State& state, int actor, const Scope& scope, Flaw flaw, Visit visit)
      : now_(state),
        actor_(actor),
        me_(state.processes[actor]),
        self_(state.address_of(actor)),
        scope_(scope),
        flaw_(flaw),
        visit_(visit) {}

  void try_all() {
    if (me_.role == Role::kAbsent) return create_replica();
    for (int other = 0; other <= kTwin; other++) {
      if (!now_.are_in_touch(actor_, other)) continue;
      if (me_.is_surveying()) ask(other);
      if (me_.role == Role::kCatchingUp) copy_from(other);
      if (me_.role == Role::kCandidate) request_vote(other);
      if (me_.role == Role::kLeader) replicate_to(other);
    }
    if (me_.role == Role::kLeader) lead();
    stand();
    win();
    sync();
    if (actor_ == kTwin) return restart_twin();
    restart();
    kill();
    if ((scope_.fragile & self_) != 0) {
      lose_disk();
      lose_machine();
      lose_disk_evidently();
    }
    rescue();
    learn_of_rescue();
  }

 private:
  void take(State& next, std::string_view verb, int object = -1) {
    draw_conclusions(next, flaw_);
    visit_({actor_, verb, object}, next);
  }

  // ---- The fence ----

  // Every message names its sender's generation, and all but most appends and their replies carry
  // those of the others too.
  static bool sends_tables(const Process& sender, bool is_replication) {
    return !is_replication || sender.log.membership().in_transit() != 0;
  }

  bool tells_of_twin(const State& state, int sender, bool is_replication) const {
    const Process& process = state.processes[sender];
    return process.fences_twin && (sends_tables(process, is_replication) ||
                                   state.address_of(sender) == state.twin_address);
  }

  void send(State& next, int from, int to, bool is_replication = false) const {
    if (tells_of_twin(next, from, is_replication)) fence_twin(next, next.processes[to]);
    if (scope_.tokens && sends_tables(next.processes[from], is_replication)) {
      learn_claims(next, from, to);
    }
    // Whatever it says but an answer waits for its disk.
    if (is_replication) next.processes[from].fence_is_unsynced = false;
  }

  // A lost reply only holds the asker back, unless it would have told of the twin.
  void reply(State& next, int from, std::string_view verb_if_lost, bool is_replication) {
    if (!me_.fences_twin && tells_of_twin(next, from, is_replication)) {
      State lost = next;
      take(lost, verb_if_lost, from);
    }
    send(next, from, actor_, is_replication);
  }

  // ---- Recovery ----

  void ask(int other) {
    if ((me_.memory.survey.answered & now_.address_of(other)) != 0) return;
    State next = now_;
    send(next, actor_, other);
    if (flaw_ != Flaw::kKeepEarlierAcknowledgements) next.processes[other].memory.match[actor_] = 0;
    send(next, other, actor_);
    observe_term(next.processes[actor_], now_.processes[other].term);
    if (me_.role == Role::kSecondSurvey) {
      uint8_t& known = next.processes[other].claims[actor_];
      known = std::max(known, me_.claims[actor_]);
    }
    learn_claims(next, other, actor_);
    note_answer(now_, other, next.processes[actor_], flaw_);
    const Process& answerer = now_.processes[other];
    if (scope_.hung_disks && next.processes[other].fences_twin &&
        (!answerer.fences_twin || answerer.fence_is_unsynced)) {
      State hung = next;
      hung.processes[other].fence_is_unsynced = true;
      hung.processes[actor_].memory.survey.unsynced |= now_.address_of(other);
      take(hung, "gets an unsynced answer from", other);
    }
    next.processes[other].fence_is_unsynced = false;
    take(next, "is answered by", other);
  }

  void learn_claims(State& next, int from, int to) const {
    for (int server = 0; server < kMaxServers; server++) {
      learn_claim(next.processes[to], next.address_of(to), server,
                  next.processes[from].claims[server], flaw_);
    }
  }

  void copy_from(int other) {
    const Process& source = now_.processes[other];
    if (source.log.last() <= me_.log.last()) return;
    State next = now_;
    send(next, actor_, other);
    send(next, other, actor_);
    observe_term(next.processes[actor_], source.term);
    next.processes[actor_].log = source.log;
    take(next, "copies the log of", other);
  }

  // ---- Elections ----

  // In the term after its own, or after the latest, of which it may have heard from anybody.
  void stand() {
    if (now_.budget.campaigns == 0 || me_.role == Role::kLeader) return;
    if (!may_stand(now_, me_, self_, flaw_)) return;
    const uint8_t latest = now_.predates_rescue(me_)
                               ? me_.term
                               : std::ranges::max(now_.processes, {}, &Process::term).term;
    for (const uint8_t term : {me_.term, latest}) {
      State next = now_;
      next.budget.campaigns--;
      Process& candidate = next.processes[actor_];
      observe_term(candidate, term + 1);
      candidate.become(Role::kCandidate);
      candidate.voted_for = candidate.memory.votes = self_;
      take(next, "stands for election");
      if (me_.term == latest) break;
    }
  }

  void request_vote(int other) {
    const Process& voter = now_.processes[other];
    const Servers wanted = without(me_.log.membership().voters, me_.memory.votes);
    if ((wanted & now_.address_of(other)) == 0) return;
    if (!voter.has_recovered() || voter.term > me_.term) return;
    State next = now_;
    send(next, actor_, other);
    observe_term(next.processes[other], me_.term);
    next.processes[other].fence_is_unsynced = false;
    Servers& vote = next.processes[other].voted_for;
    if (vote == 0 && is_worthy(me_, self_, voter, flaw_)) vote = self_;
    if (vote != self_) return take(next, "is refused a vote by", other);
    reply(next, other, "does not hear that it has the vote of", /*is_replication=*/false);
    next.processes[actor_].memory.votes |= now_.address_of(other);
    take(next, "gets the vote of", other);
  }

  void win() {
    if (!me_.log.membership().is_quorum(me_.memory.votes)) return;
    State next = now_;
    next.term_was_won_twice = (now_.terms_won >> me_.term & 1) != 0;
    next.terms_won |= 1 << me_.term;
    next.processes[actor_].become(Role::kLeader);
    append(next, me_.log.membership());
    take(next, "becomes leader");
  }

  // ---- Leading ----

  void append(State& next, Membership membership) const {
    Process& leader = next.processes[actor_];
    if (membership != me_.log.membership()) {
      membership.fences_twin = me_.fences_twin ? 1 : 0;
      if (now_.twin_address != 0 && flaw_ != Flaw::kNoClaimsInEntries) {
        membership.twins_claim = me_.claims[std::countr_zero(now_.twin_address)];
      }
    }
    leader.log.append(me_.term, membership);
    if (scope_.slow_syncs) leader.unsynced++;
  }

  void sync() {
    if (me_.unsynced == 0) return;
    State next = now_;
    next.processes[actor_].unsynced--;
    take(next, "syncs an entry");
  }

  void replicate_to(int other) {
    const Process& follower = now_.processes[other];
    if (follower.term > me_.term) return;
    const bool may_stop_short =
        scope_.partial_copies && !follower.established && me_.log.contains(follower.log.last());
    for (uint8_t size = may_stop_short ? follower.log.size() + 1 : me_.log.size();
         size <= me_.log.size(); size++) {
      State next = now_;
      Process& receiver = next.processes[other];
      send(next, actor_, other, /*is_replication=*/true);
      observe_term(receiver, me_.term);
      if (receiver.has_recovered()) receiver.become(Role::kFollower);
      receiver.log = me_.log;
      receiver.log.keep(size);
      // A token must be safe though the few appends that carry the claims are all lost.
      if (flaw_ != Flaw::kClaimsOnlyInAnswers && !scope_.tokens) learn_claims(next, actor_, other);
      reply(next, other, "hears no reply to the log that it sends to", /*is_replication=*/true);
      if (receiver.has_recovered()) {
        next.processes[actor_].memory.match[std::countr_zero(now_.address_of(other))] = size;
      }
      take(next, size == me_.log.size() ? "sends its log to" : "sends part of its log to", other);
    }
  }

  void lead() {
    if (now_.budget.writes > 0 && (!has_left(me_, self_) || flaw_ == Flaw::kWriteAfterLeaving)) {
      State next = now_;
      next.budget.writes--;
      append(next, me_.log.membership());
      take(next, "appends a write");
    }
    if (!may_change_membership(me_)) return;
    if (me_.log.membership().in_transit() != 0) return finish_transit();
    if (me_.log.membership().swapping != 0) return end_shared_vote();
    for (int server = 0; server < kMaxServers; server++) {
      if ((me_.log.membership().voters & only(server)) != 0) {
        remove(server, /*stays=*/false);
        if (only(server) != self_) remove(server, /*stays=*/true);
      } else {
        promote(server);
        drop_demoted(server);
        delete_replica(server);
      }
    }
  }

  void change(Membership membership, std::string_view verb, int server) {
    if (now_.budget.changes == 0) return;
    State next = now_;
    next.budget.changes--;
    append(next, membership);
    take(next, verb, server);
  }

  void remove(int server, bool stays) {
    Membership membership = me_.log.membership();
    if (count(membership.voters) <= (flaw_ == Flaw::kLeaveALoneVoter ? 1 : 2)) return;
    membership.voters = without(membership.voters, only(server));
    if (flaw_ != Flaw::kRemoveInOneEntry) membership.leaving = only(server);
    if (stays) membership.demoted |= only(server);
    change(membership, stays ? "begins to demote" : "begins to remove", server);
  }

  void promote(int server) {
    if (me_.memory.match[server] == 0 || (now_.named & only(server)) == 0) return;
    Membership membership = me_.log.membership();
    membership.joining = only(server);
    membership.demoted = without(membership.demoted, only(server));
    const Servers neighbour = neighbour_of(server);
    const bool involves_demoted = (me_.log.membership().demoted & now_.one_machine) != 0;
    if (flaw_ != Flaw::kPromoteBesideNeighbour &&
        !(flaw_ == Flaw::kPromoteBesideDemotedNeighbour && involves_demoted)) {
      if ((membership.demoted & neighbour) != 0) return;
      if ((membership.voters & neighbour) != 0) {
        if (count(membership.voters) < 3) return;
        membership.swapping = now_.one_machine;
      }
    }
    change(membership, "begins to promote", server);
  }

  Servers neighbour_of(int server) const {
    return (now_.one_machine & only(server)) == 0 ? 0 : without(now_.one_machine, only(server));
  }

  // To make way for its neighbour.
  void drop_demoted(int server) {
    Membership membership = me_.log.membership();
    if ((membership.demoted & only(server)) == 0 || neighbour_of(server) == 0) return;
    membership.demoted = without(membership.demoted, only(server));
    State next = now_;
    append(next, membership);
    take(next, "drops the demoted", server);
  }

  // The program always removes the older of the two. Here it may be either.
  void end_shared_vote() {
    for (int server = 0; server < kMaxServers; server++) {
      Membership membership = me_.log.membership();
      if ((membership.swapping & only(server)) == 0) continue;
      membership.voters = without(membership.voters, only(server));
      membership.leaving = only(server);
      State next = now_;
      append(next, membership);
      take(next, "ends the swap by removing", server);
    }
  }

  void finish_transit() {
    Membership membership = me_.log.membership();
    membership.voters |= membership.joining;
    if (membership.leaving != 0) membership.swapping = 0;
    membership.joining = membership.leaving = 0;
    State next = now_;
    append(next, membership);
    take(next, "finishes the change");
  }

  // ---- The directory ----

  // Planner::record_progress: only on the word of a leader whose voters are all the others. They
  // are three in a real cluster. A scope of three servers makes do with two, and must then have no
  // twin.
  void delete_replica(int server) {
    const Membership membership = me_.log.membership();
    if (now_.budget.deletions == 0 || !holds_lease(now_, me_) || membership.demoted != 0) return;
    if ((now_.named ^ membership.voters) != only(server)) return;
    State next = now_;
    next.budget.deletions--;
    next.named = membership.voters;
    // A twin that is not fenced off yet may be taken back in, and then its disk is the one that
    // counts.
    if (only(server) != now_.twin_address) {
      next.has_lost_disk = without(now_.has_lost_disk, only(server));
    }
    next.processes[server] = {};
    next.processes[actor_].memory.match[server] = 0;
    take(next, "has the planner delete the replica of", server);
  }

  void create_replica() {
    if (actor_ == kTwin || ((scope_.voters | scope_.demoted | scope_.learners) & self_) == 0)
      return;
    RT_REACHED("model: a deleted replica was created again");
    State next = now_;
    next.named |= self_;
    start(next);
    take(next, "is given a new replica");
  }

  // ---- Faults ----

  void start(State& next) const { start(next, actor_); }

  void start(State& next, int server) const {
    Process& process = next.processes[server];
    if (std::exchange(process.fence_is_unsynced, false)) process.fences_twin = false;
    process.assurance = Assurance::kNone;
    process.log.keep(process.log.size() - process.unsynced);
    process.unsynced = 0;
    process.become(Role::kFirstSurvey);
    if (flaw_ == Flaw::kTrustHalfFilledReplica) process.established = process.log.size() > 0;
    if (only(server) == next.twin_address && flaw_ != Flaw::kNoFence) process.fences_twin = true;
  }

  void restart() {
    if (now_.budget.restarts == 0) return;
    State next = now_;
    next.budget.restarts--;
    start(next);
    if (scope_.trusted_disks && me_.established && (now_.has_lost_disk & self_) == 0) {
      State trusted = next;
      trusted.processes[actor_].assurance = Assurance::kOperator;
      take(trusted, "restarts on the operator's word");
    }
    take(next, "restarts");
  }

  bool leaves_a_token(const Process& process) const {
    if (process.fence_is_unsynced && flaw_ != Flaw::kTokenAfterUnsyncedAnswer) return false;
    if (flaw_ == Flaw::kTokenWhileRecovering) return process.established;
    return process.has_recovered() || process.assurance == Assurance::kToken;
  }

  void start_with_token(State& next, int server) const {
    start(next, server);
    next.processes[server].assurance = Assurance::kToken;
  }

  void kill() {
    if (now_.budget.kills == 0 || !leaves_a_token(me_)) return;
    State next = now_;
    next.budget.kills--;
    start_with_token(next, actor_);
    take(next, "is killed, and restarts with its token");
  }

  void restart_twin() {
    if (now_.budget.kills == 0) return;
    const auto others = std::span(now_.processes).first(kMaxServers);
    const bool successor_has_recovered = others[std::countr_zero(self_)].has_recovered();
    if (successor_has_recovered && leaves_a_token(me_) && without(now_.has_lost_disk, self_) == 0) {
      supersede_successor(Assurance::kToken,
                          "restarts with its token, and changes places with its successor");
    }
    // Recovery::must_start_over, once the twin has been told that it is superseded.
    const auto is_doubtful = [](const Process& other) {
      return other.role != Role::kAbsent && !other.has_recovered() &&
             other.assurance != Assurance::kToken;
    };
    const bool has_nobody_to_wait_for =
        std::ranges::none_of(others, is_doubtful) || flaw_ == Flaw::kStartOverBesideOldDisk;
    if ((successor_has_recovered && has_nobody_to_wait_for) || successor_seems_harmless()) {
      supersede_successor(Assurance::kNone, "starts over, and changes places with its successor");
    }
  }

  // Recovery::later_process_is_harmless, if everybody answers at once.
  bool successor_seems_harmless() const {
    const int address = std::countr_zero(self_);
    const Process* best = &me_;
    Servers unaware = 0;
    for (int server = 0; server < kMaxServers; server++) {
      const Process& other = now_.processes[server];
      if (server == address || other.role == Role::kAbsent) continue;
      if (other.log.last() > best->log.last()) best = &other;
      if (other.claims[address] <= me_.claims[address]) unaware |= only(server);
    }
    const Servers voters = without(best->log.membership().voters, self_);
    return scope_.claims && count(voters) >= 2 && without(voters, unaware) == 0;
  }

  // The machine that was replaced takes a generation above its successor's, of which nobody has
  // heard. So the two change places, and the address has an old disk again.
  void supersede_successor(Assurance assurance, std::string_view verb) {
    const int server = std::countr_zero(self_);
    State next = now_;
    next.budget.kills--;
    std::swap(next.processes[server], next.processes[kTwin]);
    for (Process& process : next.processes) {
      process.fences_twin = process.fence_is_unsynced = false;
      process.memory.survey.heard_twin = (process.memory.survey.answered & self_) != 0;
      process.log.forget_fences();
    }
    next.committed.forget_fences();
    next.has_lost_disk |= self_;
    start(next, server);
    next.processes[server].assurance = assurance;
    next.processes[server].established = assurance == Assurance::kToken;
    take(next, verb);
  }

  // Leaves the server a disk with this much of its log.
  void set_back(State& next, int server, uint8_t size) const {
    const Process& was = now_.processes[server];
    Process& process = next.processes[server];
    process = {.term = was.log.term_at(size), .established = size > 0, .log = was.log};
    process.log.keep(size);
    if (size > 0) process.claims[server] = was.claims[server];
    next.has_lost_disk |= only(server);
  }

  // A disk that the rescue gave up is an old one too, for as long as it has not heard of that.
  bool would_undo_rescue(uint8_t size) const {
    const auto predates = [&](const Process& process) { return now_.predates_rescue(process); };
    return me_.log.term_at(size) < kRescueTerm && std::ranges::any_of(now_.processes, predates);
  }

  // Two old disks could revive a membership in which they were a quorum, together with a voter
  // that has heard nothing since.
  bool all_know_that_two_are_no_quorum() const {
    const Log& log = now_.committed;
    uint8_t since = log.size();
    while (since > 1 && count(log.membership_at(since - 1).voters) > 3) since--;
    return count(log.membership().voters) > 3 && sound_voters_hold({log.term_at(since), since});
  }

  bool may_lose_another_disk() const {
    if (now_.has_lost_disk == 0) return true;
    if (!now_.has_five_replicas() || count(now_.has_lost_disk | self_) > 2) return false;
    const Membership last = now_.committed.membership();
    const Servers lost = (now_.has_lost_disk | self_) & (last.voters | last.in_transit());
    return count(lost) < last.fewest_copies() && all_know_that_two_are_no_quorum();
  }

  void lose_disk() {
    if (now_.budget.lost_disks == 0 || !may_lose_another_disk()) return;
    for (uint8_t size = 0; size <= me_.log.size() - me_.unsynced; size++) {
      if (would_undo_rescue(size)) continue;
      State next = now_;
      next.budget.lost_disks--;
      next.loss_is_hidden = now_.budget.evident_losses > 0;
      set_back(next, actor_, size);
      if (now_.budget.twins > 0 && me_.has_recovered()) {
        State twinned = next;
        twinned.budget.twins--;
        twinned.twin_address = self_;
        twinned.processes[kTwin] = me_;
        start(twinned);
        take(twinned, "is replaced while it runs on");
      }
      if (flaw_ == Flaw::kTokenForAnyDisk && size > 0 && leaves_a_token(me_)) {
        State unnoticed = next;
        start_with_token(unnoticed, actor_);
        take(unnoticed, "restarts with an old disk and its token");
      }
      start(next);
      take(next, size == 0 ? "restarts with an empty disk" : "restarts with an old disk");
    }
  }

  void lose_machine() {
    if (now_.budget.lost_machines == 0 || now_.has_lost_disk != 0) return;
    if (neighbour_of(actor_) <= self_) return;
    const int other = std::countr_zero(neighbour_of(actor_));
    const Process& neighbour = now_.processes[other];
    for (uint8_t size = 0; size <= me_.log.size() - me_.unsynced; size++) {
      for (uint8_t theirs = 0; theirs <= neighbour.log.size() - neighbour.unsynced; theirs++) {
        State next = now_;
        next.budget.lost_machines--;
        set_back(next, actor_, size);
        set_back(next, other, theirs);
        start(next, actor_);
        start(next, other);
        take(next, "loses its disk, and so does", other);
      }
    }
  }

  bool sound_voters_hold(Position entry) const {
    const Servers sound = without(now_.committed.membership().voters, now_.has_lost_disk);
    for (int server = 0; server < kMaxServers; server++) {
      if ((sound & only(server)) != 0 && !now_.processes[server].log.contains(entry)) return false;
    }
    return true;
  }

  // Otherwise the only witness of a claim may be the other disk that is lost.
  bool three_know_that_they_vote() const {
    return count(now_.committed.membership().voters) >= 3 &&
           sound_voters_hold(now_.committed.membership_since());
  }

  void lose_disk_evidently() {
    if (now_.budget.evident_losses == 0 || now_.loss_is_hidden) return;
    const auto restart_with = [&](uint8_t size, std::string_view verb, auto change_disk) {
      State next = now_;
      next.budget.evident_losses--;
      set_back(next, actor_, size);
      change_disk(next.processes[actor_]);
      start(next);
      take(next, verb);
    };
    const uint8_t synced = me_.log.size() - me_.unsynced;
    restart_with(0, "restarts with an empty disk", [](Process&) {});
    if (me_.established && (now_.has_lost_disk & self_) == 0) {
      restart_with(0, "sets its damaged replica aside", [&](Process& process) {
        process.lost_log_end = {me_.log.term_at(synced), synced};
      });
    }
    if (now_.recovered_claims[actor_] <= 1 || !three_know_that_they_vote()) return;
    for (uint8_t size = 1; size <= synced; size++) {
      restart_with(size, "restarts with a disk from before its last recovery",
                   [&](Process& process) { process.claims[actor_] = 1; });
    }
  }

  // ---- Rescue ----

  // What the replica lacks is given up. The other servers may start again, with their disks.
  void rescue() {
    if (now_.budget.rescues == 0 || me_.log.size() == 0) return;
    const Membership last = now_.committed.membership();
    if (((last.voters | last.in_transit() | last.demoted) & self_) == 0) return;
    State next = now_;
    next.budget.rescues--;
    for (int server = 0; server < kMaxServers; server++) {
      if (now_.processes[server].role == Role::kAbsent) continue;
      if (scope_.tokens && server != actor_ && leaves_a_token(now_.processes[server])) {
        start_with_token(next, server);
      } else {
        start(next, server);
      }
    }
    Process& survivor = next.processes[actor_];
    survivor.become(Role::kLeader);
    survivor.term = kRescueTerm;
    survivor.voted_for = self_;
    survivor.established = true;
    survivor.log.append(kRescueTerm, {.voters = self_});
    next.was_rescued = true;
    next.terms_won |= 1 << kRescueTerm;
    next.committed = survivor.log;
    next.has_lost_disk = 0;
    take(next, "is rescued");
  }

  // Raft::is_outdated_by.
  void learn_of_rescue() {
    if (!now_.predates_rescue(me_)) return;
    if (std::ranges::max(now_.processes, {}, &Process::term).term < kRescueTerm) return;
    State next = now_;
    next.processes[actor_] = {};
    start(next);
    take(next, "hears of the rescue, and gives up its replica");
  }

  const State& now_;
  const int actor_;
  const Process& me_;
  const Servers self_;
  const Scope& scope_;
  const Flaw flaw_;
  const Visit visit_;
};

}  // namespace

State initial_state(const Scope& scope) {
  State state{.named = static_cast<Servers>(scope.voters | scope.demoted | scope.learners),
              .one_machine = scope.one_machine,
              .budget = scope.budget,
              .terms_won = 1 << 1};
  if (scope.claims) state.latest_claims = state.recovered_claims = {1, 1, 1, 1, 1, 1};
  state.committed.append(1, {.voters = scope.voters, .demoted = scope.demoted});
  Process& leader = state.processes[0];
  for (int server = 0; server < kMaxServers; server++) {
    if ((state.named & only(server)) == 0) continue;
    state.processes[server] = {.term = 1,
                               .voted_for = A,
                               .established = true,
                               .log = state.committed,
                               .claims = state.latest_claims,
                               .role = Role::kFollower};
    if (server > 0) leader.memory.match[server] = 1;
  }
  leader.role = Role::kLeader;
  leader.memory.commit = 1;
  return state;
}

void for_each_step(const State& state, const Scope& scope, Flaw flaw, Visit visit) {
  for (int actor = 0; actor <= kTwin; actor++) Steps(state, actor, scope, flaw, visit).try_all();
}

}  // namespace roamtree::model
