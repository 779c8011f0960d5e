#include "raft/recovery.h"

#include <algorithm>

#include "base/probes.h"
#include "base/serialize.h"
#include "raft/entries.h"

namespace roamtree::raft {
namespace {

// The founding term has no leader. Its one entry is the first membership, which is the same whoever
// writes it.
constexpr Term kFoundingTerm{1};

}  // namespace

Recovery::Recovery(State& state, const Hint& hint)
    : state_(state),
      hint_(hint),
      stands_by_(state.is_superseded()),
      survey_(state),
      survey_began_(state.now),
      repeat_at_(state.now + (stands_by_ ? state.settings.superseded_pause : 0s)),
      copy_again_at_(state.now) {}

void Recovery::receive(PeerId from, Generation generation, const pb::RaftMessage::Answer& answer) {
  if (stands_by_ && answer.recovering()) return;
  survey_.receive(from, generation, answer);
}

void Recovery::poll(bool hears_leader) {
  survey_.forget_superseded();
  if (stands_by_) return stand_by();
  if (state_.is_superseded()) return;
  if (hint_.may_found && survey_.all_agree_to_found(hint_.members)) found_group();
  while (!survey_concluded_ && has_heard_enough()) conclude_survey();
  if (has_caught_up()) return state_.set_established(true);

  if (state_.now >= repeat_at_) {
    repeat_at_ = state_.next_heartbeat();
    if (survey_concluded_) begin_survey();
    survey_.repeat();
  }
  if (!survey_concluded_) survey_.ask(hint_.members);

  if (hears_leader) {
    copy_nonce_.reset();
  } else if (source_ != kNobody && state_.now >= copy_again_at_ && state_.log.last() < *target_) {
    request_copy(state_.log.last());
  }
}

void Recovery::stand_by() {
  if (state_.now < repeat_at_) return;
  repeat_at_ = state_.next_heartbeat();
  survey_.repeat();
  survey_.ask(hint_.members);
}

bool Recovery::must_start_over() const {
  return stands_by_ ? has_heard_enough() : state_.is_superseded();
}

bool Recovery::has_heard_enough() const {
  if (has_no_trusted_membership() && !survey_.found_leader()) return false;
  return !survey_.best().is_empty() && survey_.missing(referrals()).empty();
}

void Recovery::begin_survey() {
  survey_ = Survey(state_);
  survey_began_ = state_.now;
  survey_concluded_ = false;
}

void Recovery::conclude_survey() {
  if (!has_fenced_predecessors_) {
    has_fenced_predecessors_ = true;
    begin_survey();
    return;
  }
  survey_concluded_ = true;
  const Survey::Answer best = survey_.best();
  // Every answer has raised this replica's term to its sender's. An earlier process may have voted
  // in that term, so the vote is spent.
  if (!target_ && state_.voted_for() == kNobody) state_.vote_for(state_.self);
  // An earlier process that is still running may have held or backed a lease until it was fenced.
  if (!target_) state_.promise_until(state_.now + state_.settings.lease);
  const LogPosition wanted =
      survey_.others_hold_all_entries() ? best.last : std::max(best.last, state_.lost_log_end);
  target_ = std::min(wanted, target_.value_or(wanted));

  // A replica that is not a member waits until it is added, and a leader that answered is about to
  // send its log anyway.
  const bool should_copy =
      best.from != state_.self && best.membership.contains(state_.self) && !survey_.found_leader();
  source_ = should_copy ? best.from : kNobody;
}

void Recovery::found_group() {
  const pb::Membership founders = to_proto(Membership{.voters = hint_.members});
  if (!from_proto(founders)) return;
  if (state_.term() < kFoundingTerm) state_.enter_term(kFoundingTerm);
  state_.log.append({kFoundingTerm, EntryKind::kMembership, serialize(founders)});
}

void Recovery::request_copy(LogPosition from) {
  copy_again_at_ = state_.now + state_.settings.lease;
  if (state_.log.unsynced_bytes() >= state_.settings.max_in_flight_bytes) return;
  // A repeated request keeps its nonce, so that an answer slower than the retries still counts.
  if (!copy_nonce_) copy_nonce_ = state_.random.next();
  pb::RaftMessage::CopyRequest& request = *state_.send(source_).mutable_copy_request();
  request.set_nonce(*copy_nonce_);
  *request.mutable_from() = to_proto(from);
}

bool Recovery::receive(const pb::RaftMessage::Copy& copy) {
  if (copy_nonce_ != copy.nonce()) return false;
  copy_nonce_.reset();
  // Only a better log may replace entries: it holds every committed entry that this one does.
  const LogPosition theirs = from_proto(copy.last());
  if (theirs <= state_.log.last()) return false;

  const Merged merged = merge(copy.entries(), state_.term(), state_.log);
  if (merged.outcome == Merged::kMalformed) return false;
  if (source_ != kNobody && merged.position != theirs) request_copy(merged.position);
  if (merged.outcome == Merged::kMismatch) return false;
  RT_REACHED("raft: copied the log of a member that does not lead");
  return true;
}

// A leader may promote the replica once it is done, so `established` must be on the disk first.
// Otherwise a restart would leave a voter for which not even `trust_disk` counts.
bool Recovery::is_done() const { return has_caught_up() && state_.is_established(); }

bool Recovery::has_caught_up() const {
  return target_ && state_.log.is_synced_as_far_as(*target_) && state_.vote_is_durable();
}

std::vector<PeerId> Recovery::waiting_for() const {
  if (target_ && state_.now < survey_began_ + state_.settings.lease) return {};
  return survey_.missing(referrals());
}

std::vector<PeerId> Recovery::referrals() const {
  return state_.is_established() ? std::vector<PeerId>{} : hint_.members;
}

}  // namespace roamtree::raft
