#include "raft/follower.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"
#include "raft/entries.h"

namespace roamtree::raft {

Follower::Follower(State& state)
    : state_(state),
      election_timeout_(state.draw_election_timeout()),
      election_timer_(state.now + election_timeout_) {}

void Follower::receive(PeerId from, const pb::RaftMessage::Append& append) {
  if (stands_still()) return;
  Log& log = state_.log;
  leader_ = from;
  appended_at_ = state_.now;
  state_.promise_until(state_.now + state_.settings.lease);
  wait_from(state_.now);

  std::optional<LogPosition> retry_from;
  // Entries that a stalled disk has no room for are dropped, as if the network had lost them.
  if (!RT_REACHED_IF("bound: a follower's unsynced bytes",
                     log.unsynced_bytes() >= state_.settings.max_unsynced_bytes)) {
    const Merged merged = merge(append.entries(), state_.term(), log);
    if (merged.outcome == Merged::kMatches) matched_ = std::max(matched_, merged.position.index);
    if (merged.outcome == Merged::kMismatch) retry_from = merged.position;
  }
  note_commit(Index{append.entries().commit()});
  if (append.stamp() >= stamp_) {
    stamp_ = append.stamp();
    check_on(PeerId{append.suspect()});
    state_.silences.replace_by(append.silences(), log.membership());
    // One reply answers all of a turn's appends. The rejection that points furthest back says the
    // most: a leader that heard only of the later ones would make the same guess again, for ever.
    if (retry_from && retry_from_) retry_from = std::min(*retry_from, *retry_from_);
    retry_from_ = retry_from;
  }

  // Normally the reply leaves when the disk is done. But the lease must not wait for a slow disk.
  const bool at_once = append.reply_at_once() || retry_from.has_value() || matched_ <= log.synced();
  reply_by_ = std::min(reply_by_, state_.now + (at_once ? 0s : state_.settings.heartbeat / 4));
}

void Follower::note_commit(Index commit) {
  const Index stored = std::min(matched_, state_.log.synced());
  if (stored >= commit || !awaited_commit_) awaited_commit_ = {commit, state_.now};
  if (stored < awaited_commit_->first) return;
  in_step_until_ = awaited_commit_->second + state_.settings.election_min;
  awaited_commit_ = {commit, state_.now};
}

void Follower::check_on(PeerId suspect) {
  if (std::exchange(suspect_, suspect) != suspect) unanswered_pings_ = 0;
  if (suspect_ == kNobody || suspect_ == state_.self || state_.now < ping_at_) return;
  ping_at_ = state_.next_heartbeat();
  unanswered_pings_++;
  state_.send(suspect_).mutable_ping();
}

void Follower::heard_from(PeerId peer) {
  if (peer == suspect_) unanswered_pings_ = 0;
}

// Silence is counted in pings, so that a pause of this replica's is not held against the suspect.
bool Follower::defends_suspect() const {
  return (unanswered_pings_ - 1) * state_.settings.heartbeat <= state_.settings.demote_after / 4;
}

void Follower::reply(bool recovering) {
  if (leader_ == kNobody) return;
  const Index synced = std::min(matched_, state_.log.synced());
  if (state_.now < reply_by_ && synced == acknowledged_ && recovering == said_recovering_) return;

  pb::RaftMessage::AppendReply& message = *state_.send(leader_).mutable_append_reply();
  message.set_synced(raw(synced));
  message.set_stamp(stamp_);
  message.set_incarnation(state_.incarnation);
  message.set_recovering(recovering);
  message.set_disk_hangs(state_.disk_hangs);
  if (defends_suspect()) message.set_defends(raw(suspect_));
  if (retry_from_) {
    *message.mutable_retry_from() = to_proto(*retry_from_);
    *message.mutable_committed() = to_proto(state_.log.known_committed());
  }

  retry_from_.reset();
  reply_by_ = kNever;
  acknowledged_ = synced;
  said_recovering_ = recovering;
}

void Follower::postpone_election() {
  if (leader_ == kNobody || state_.now < election_timer_.deadline()) return;
  if (state_.now < appended_at_ + state_.settings.longest_postponement) wait_from(state_.now);
}

bool Follower::has_timed_out() {
  return election_timer_.has_expired(state_.now, election_timer_.deadline(),
                                     state_.settings.heartbeat);
}

}  // namespace roamtree::raft
