#include "raft/progress.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"
#include "raft/entries.h"
#include "raft/term_digest.h"

namespace roamtree::raft {

Progress::Progress(State& state, PeerId id, Instant stamp)
    : state_(&state),
      id_(id),
      next_(state.log.last_index() + 1),
      window_from_(state.log.last_index()),
      generation_(state.generations().of(id)),
      forgotten_at_(stamp),
      rewound_at_(stamp) {}

void Progress::receive(const pb::RaftMessage::AppendReply& reply, Instant stamp) {
  const Instant echoed{Duration{reply.stamp()}};
  const Index synced{reply.synced()};
  if (echoed <= forgotten_at_ || echoed > stamp || synced > state_->log.last_index()) return;
  if (incarnation_.value_or(reply.incarnation()) != reply.incarnation()) {
    // Nothing says which of the two incarnations is the later, so neither is believed until it
    // answers afresh.
    observe_incarnation(reply.incarnation(), stamp);
    return;
  }
  // An incarnation recovers only once, so a reply that says otherwise was overtaken.
  recovering_ = reply.recovering() && (recovering_ || !incarnation_);
  incarnation_ = reply.incarnation();
  heard_at_ = state_->now;
  unanswered_heartbeats_ = 0;
  state_->silences.end(id_);
  disk_hangs_ = reply.disk_hangs();
  if (synced > match_) fruitless_heartbeats_ = 0;
  defends_ = PeerId{reply.defends()};
  echoed_ = std::max(echoed_, echoed);
  if (!reply.recovering()) acked_at_ = std::max(acked_at_, echoed);

  match_ = std::max(match_, synced);
  next_ = std::max(next_, match_ + 1);
  window_from_ = std::max(window_from_, match_);
  if (!reply.has_retry_from() || echoed <= rewound_at_) return;
  if (state_->tell_if_forked(id_, reply.committed(), /*leads=*/true)) return;
  rewind(from_proto(reply.retry_from()), stamp);
}

void Progress::observe_incarnation(uint64_t incarnation, Instant stamp) {
  if (incarnation_ == incarnation) return;
  forget(stamp);
  incarnation_ = incarnation;
}

void Progress::forget_if_superseded(Instant stamp) {
  if (generation_ != state_->generations().of(id_)) forget(stamp);
}

void Progress::forget(Instant stamp) {
  if (match_ > Index{0}) {
    RT_REACHED("raft: leader forgot an earlier incarnation's acknowledgements");
  }
  generation_ = state_->generations().of(id_);
  incarnation_.reset();
  recovering_ = true;
  match_ = Index{0};
  acked_at_ = Instant::min();
  forgotten_at_ = stamp;
  probe_due_ = true;
}

void Progress::rewind(LogPosition theirs, Instant stamp) {
  const Log& log = state_->log;
  window_from_ = std::max(match_, log.last_possible_match(theirs).value_or(LogPosition{}).index);
  next_ = window_from_ + 1;
  rewound_at_ = stamp;
  // Only a rejection asks for a snapshot, so none is ever made for a dead member.
  if (next_ <= log.base().index) {
    RT_REACHED("raft: follower fell behind the leader's log");
    state_->request_snapshot(id_);
  }
}

bool Progress::has_entries_to_send() const {
  const Log& log = state_->log;
  return log.base().index < next_ && next_ <= log.last_index() &&
         !RT_REACHED_IF(
             "bound: bytes in flight to a follower",
             log.bytes_between(window_from_, next_ - 1) >= state_->settings.max_in_flight_bytes) &&
         !entries_may_wait();
}

// After a lull there is no batch to wait for.
bool Progress::entries_may_wait() const {
  const Log& log = state_->log;
  return spare_ && !is_idle_ && next_ > due_through_ &&
         log.bytes_between(next_ - 1, log.last_index()) < state_->settings.spare_batch_bytes;
}

void Progress::send(Instant stamp, bool heartbeat, PeerId suspect) {
  const Log& log = state_->log;
  const Settings& settings = state_->settings;
  if (heartbeat) {
    // A member that is behind the base stores a snapshot, of which Raft sees nothing.
    if (unanswered_heartbeats_ == 0 && match_ < log.commit() && next_ > log.base().index) {
      fruitless_heartbeats_++;
    }
    unanswered_heartbeats_++;
    if (log.membership().is_voter(id_)) state_->silences.called(id_, settings.heartbeat);
    due_through_ = log.last_index();
    is_idle_ = true;
  }
  // A member behind the base is asked whether it has the base, as it will after a snapshot.
  const Index previous = std::max(next_ - 1, log.base().index);
  Index through = previous;
  if (has_entries_to_send()) {
    through = end_of_batch(log, previous, settings.max_append_bytes);
    next_ = through + 1;
    is_idle_ = false;
  } else if (!probe_due_ && !(heartbeat && state_->now >= sent_at_ + settings.heartbeat / 2)) {
    return;
  }
  pb::RaftMessage::Append& append = *state_->send(id_).mutable_append();
  pack(log, previous, through, *append.mutable_entries());
  append.set_stamp(stamp.time_since_epoch().count());
  append.set_reply_at_once(std::exchange(wants_reply_, false));
  append.set_suspect(raw(suspect));
  state_->silences.tell(*append.mutable_silences());
  sent_at_ = state_->now;
  probe_due_ = false;
}

uint64_t Progress::term_digest() const {
  const bool counts = incarnation_ && !recovering_ && generation_ == state_->generations().of(id_);
  return counts ? raft::term_digest(state_->term(), state_->generation(), *incarnation_) : 0;
}

bool Progress::is_stalled() const {
  const Settings& settings = state_->settings;
  return disk_hangs_ || fruitless_heartbeats_ * settings.heartbeat > settings.stall_after();
}

bool Progress::is_live(Instant now) const {
  return now < heard_at_ + state_->settings.election_max;
}

}  // namespace roamtree::raft
