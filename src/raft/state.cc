#include "raft/state.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"
#include "base/serialize.h"

namespace roamtree::raft {
namespace {

// The generations are repeated this often, in case the message that told of a change was lost.
constexpr int kHeartbeatsPerTelling = 16;

}  // namespace

State::State(PeerId id, Saved saved, const Settings& chosen, Random& chance, Instant start,
             WallTime wall)
    : self(id),
      settings(chosen),
      random(chance),
      log(saved.snapshot, saved.first_index, std::move(saved.entries), saved.committed),
      now(start),
      // Whatever the last incarnation promised has been forgotten.
      promised_until(start + chosen.lease),
      incarnation(chance.next()),
      started_(start),
      started_by_wall_(wall),
      hard_state_(std::move(saved.hard_state)),
      generation_(generations().of(self)) {
  RT_CHECK(self != kNobody);
  RT_CHECK(settings.heartbeat > 0s && settings.election_min <= settings.election_max);
  // A snapshot can reach the disk before the term that it was received in.
  if (log.last().term > term()) enter_term(log.last().term);
  supersede_earlier_eras();
  if (log.empty()) set_established(false);
}

void State::enter_term(Term later) {
  RT_CHECK(later > term());
  hard_state_.term = later;
  hard_state_.voted_for = kNobody;
  supersede_earlier_eras();
  hard_state_write_ = next_write();
}

void State::vote_for(PeerId candidate) {
  RT_CHECK(voted_for() == kNobody);
  hard_state_.voted_for = candidate;
  hard_state_write_ = next_write();
}

void State::set_established(bool established) {
  if (established == is_established()) return;
  hard_state_.established = established;
  lost_log_end.reset();
  hard_state_write_ = next_write();
}

void State::note_later_process() {
  set_established(false);
  lost_log_end.reset();
}

void State::supersede_earlier_eras() { learn(Generations::at_start_of(era_of(raw(term())))); }

void State::begin_generation() {
  const auto since_start = std::chrono::floor<std::chrono::milliseconds>(now - started_);
  generation_ = generations().draw_next(random, started_by_wall_ + since_start);
  learn(self, generation_);
  generation_write_ = next_write();
  hard_state_write_ = next_write();
}

void State::learn(PeerId peer, Generation generation) {
  if (hard_state_.generations.raise(peer, generation)) save_generations();
}

void State::learn(const Generations& others) {
  if (hard_state_.generations.merge(others)) save_generations();
}

void State::learn_from_log() {
  const LogPosition position = log.membership_since();
  if (std::exchange(learnt_from_, position) == position) return;
  learn(log.membership().generations);
  learn_claims(log.membership().claims);
}

void State::save_generations() {
  hard_state_.generations.trim(kMaxGenerations);
  hard_state_write_ = next_write();
  tell_at_.clear();
}

void State::claim_address() {
  if (hard_state_.claims.raise(self, generation_)) save_claims();
  if (is_established()) claim_write_ = hard_state_write_;
}

void State::learn_claims(const Generations& others) {
  // A disk that an older program wrote last has no claim, and nothing can be said of its age.
  const Generation own = claims().of(self);
  if (own != kNoGeneration && own < others.of(self)) {
    RT_REACHED("raft: a later claim showed that a disk is old");
    note_later_process();
  }
  // Claims that this table has no room for are no news.
  Generations merged = claims();
  if (!merged.merge(others)) return;
  std::vector<PeerId> spared = log.membership().everybody();
  spared.push_back(self);
  merged.forget_earliest(kMaxMembers, spared);
  if (std::exchange(hard_state_.claims, merged) != merged) save_claims();
}

void State::save_claims() {
  tell_at_.clear();
  hard_state_write_ = next_write();
}

bool State::is_superseded(PeerId peer, Generation generation) const {
  if (planted(Bug::kHeedSupersededProcess)) return false;
  return generation != kNoGeneration && generation < generations().of(peer);
}

Duration State::draw_election_timeout() {
  return random.between(settings.election_min, settings.election_max);
}

Instant State::next_heartbeat() const {
  return now - now.time_since_epoch() % settings.heartbeat + settings.heartbeat;
}

pb::RaftMessage& State::send(PeerId to, PeerId via) {
  Outgoing& outgoing = effects_.messages.emplace_back();
  outgoing.to = to;
  outgoing.via = via;
  outgoing.message.set_term(raw(term()));
  outgoing.message.set_generation(raw(generation_));
  return outgoing.message;
}

bool State::tell_if_forked(PeerId peer, const pb::EntryId& committed, bool leads) {
  const EntryId entry = from_proto(committed);
  const bool only_lags = !leads && log.last() < entry.position;
  if (only_lags || !log.lacks(entry)) return false;
  pb::RaftMessage::Forked& forked = *send(peer).mutable_forked();
  *forked.mutable_committed() = committed;
  forked.set_leads(leads);
  return true;
}

void State::request_snapshot(PeerId peer) {
  std::erase_if(snapshot_holds_, [&](const SnapshotHold& hold) { return hold.until <= now; });
  if (snapshot_holds_.size() >= kMaxMembers) return;
  if (std::ranges::count(snapshot_holds_, peer, &SnapshotHold::peer) > 0) return;
  snapshot_holds_.push_back({peer, kNever});
  effects_.snapshots_needed.push_back(peer);
}

void State::snapshot_ended(PeerId peer) {
  // The pause paces retries, and outlasts the complaints that the peer sent before installing it.
  for (SnapshotHold& hold : snapshot_holds_) {
    if (hold.peer == peer) hold.until = now + settings.lease;
  }
}

// Appends and their replies are nearly all of the traffic. Each needs the table only while the
// voters change: a learner's start asks just a majority, who must tell the leader that promotes it.
// Otherwise a few carry it, so that a superseded process hears of that while its group has a
// leader, and not at the next election, when the others may be waiting for it.
void State::attach_generations() {
  const bool voters_change = log.membership().in_transit() != kNobody;
  for (auto& [to, message, via] : effects_.messages) {
    if (!voters_change && (message.has_append() || message.has_append_reply())) {
      if (tell_at_.size() > kMaxMembers) tell_at_.clear();
      Instant& tell_at = tell_at_[to];
      if (now < tell_at) continue;
      tell_at = now + kHeartbeatsPerTelling * settings.heartbeat;
    }
    *message.mutable_generations() = to_proto(generations());
    if (may_tell_claims()) *message.mutable_claims() = to_proto(claims());
  }
}

void State::wrap_for_relay(Outgoing& outgoing) const {
  std::string inner = serialize(outgoing.message);
  pb::RaftMessage::Relayed& relayed = *outgoing.message.mutable_relayed();
  relayed.set_from(raw(self));
  relayed.set_to(raw(outgoing.to));
  relayed.set_message(std::move(inner));
  outgoing.to = std::exchange(outgoing.via, kNobody);
}

Effects State::take_effects() {
  if (!generation_is_durable()) effects_.messages.clear();
  attach_generations();
  for (Outgoing& outgoing : effects_.messages) {
    if (outgoing.via != kNobody) wrap_for_relay(outgoing);
  }
  const bool hard_state_changed = hard_state_write_ > last_write_;
  if (hard_state_changed || log.has_unwritten()) {
    last_write_ = next_write();
    Write& write = effects_.write.emplace(Write{.id = last_write_});
    if (hard_state_changed) write.hard_state = hard_state_;
    log.fill_write(write);
  }
  return std::exchange(effects_, {});
}

void State::on_synced(WriteId id) {
  RT_CHECK(id <= last_write_);
  last_synced_ = std::max(last_synced_, id);
  log.on_synced(id);
}

}  // namespace roamtree::raft
