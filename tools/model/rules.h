// What a modelled process decides from its own state. Each names the code that it stands for.
#pragma once

#include "model/protocol.h"

namespace roamtree::model {

// Candidate::is_eligible.
bool may_stand(const State& state, const Process& process, Servers self, Flaw flaw);
// Leader::has_left.
bool has_left(const Process& process, Servers self);
// Raft::on_vote_request, apart from terms and earlier votes.
bool is_worthy(const Process& candidate, Servers address, const Process& voter, Flaw flaw);
// Leader::may_change_membership.
bool may_change_membership(const Process& process);
// Whether nobody has been elected since this process was.
bool holds_lease(const State& state, const Process& process);

// Raft::observe_term.
void observe_term(Process& process, uint8_t term);
// Raft::admit. The process ignores the twin from now on, and forgets what it has said.
void fence_twin(const State& state, Process& process);
// State::learn_claims.
void learn_claim(Process& process, Servers self, int server, uint8_t claim, Flaw flaw);
// Raft::on_question and Survey::receive.
void note_answer(const State& state, int from, Process& asker, Flaw flaw);

// Leader::advance_commit and Recovery::poll, for every process. Doing these at once loses no
// violation, since to delay them only holds a process back.
void draw_conclusions(State& state, Flaw flaw);

}  // namespace roamtree::model
