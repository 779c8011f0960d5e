#include "net/packet_scheduler.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "net/knobs.h"

namespace roamtree::net {
namespace {

using flow::Urgency;

// The due time of a packet that waits for the convoy.
constexpr Instant kWithConvoy = kNever - 1ns;
// Fewer than a turn admits, so that the excess waits in the clients and is not refused.
const Bound kMostCallsInConvoy{"calls in a convoy", 16 << 10, /*least=*/1};
// The most that a buffer begins with.
constexpr size_t kMostReservedBytes = 1 << 20;

}  // namespace

pb::Packet& PacketScheduler::to(PeerId peer, Urgency urgency) {
  return schedule(peer, urgency).packet;
}

pb::Packet* PacketScheduler::any_outgoing(Instant heard_since) {
  for (const PeerId id : scheduled_) {
    if (Peer& peer = peer_for(id); peer.packet_at >= heard_since) return &peer.packet;
  }
  return nullptr;
}

bool PacketScheduler::has_packet_for(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr && found->due_at != kNever;
}

pb::Witnessed& PacketScheduler::witnessed_for(PeerId home) {
  Peer::WaitingCalls& waiting = peer_for(home).waiting;
  return waiting.count > 0 ? waiting.witnessed : *to(home, Urgency::kBatched).mutable_witnessed();
}

void PacketScheduler::hurry_if_holding(size_t continuations) {
  size_t held = 0;
  for (const PeerId id : scheduled_) held += peer_for(id).continuations;
  if (held < continuations) return;
  for (const PeerId id : scheduled_) schedule(id, Urgency::kAtOnce);
}

// ---- Gaps ----

Duration PacketScheduler::gap_to(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr ? gap_to(*found) : 0ns;
}

Duration PacketScheduler::gap_to(const Peer& peer) const { return std::max(gap_, peer.needed_gap); }

Instant PacketScheduler::next_departure(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr ? found->sent_at + gap_to(*found) : Instant{};
}

void PacketScheduler::set_cluster_gap(Duration gap) {
  cluster_gap_ = gap;
  meter_.set_gap(gap);
  convoy_.set_gap(gap);
  gap_ = address_.empty() ? std::max(gap, flow::gap_needed_by_client(meter_.signal())) : gap;
  network_.set_pace(flow::turn_for(gap_));
}

PacketScheduler::Peer& PacketScheduler::schedule_at(Peer& peer, Instant due_at) {
  if (peer.due_at == kNever) scheduled_.push_back(peer.id);
  peer.due_at = std::min(peer.due_at, due_at);
  return peer;
}

PacketScheduler::Peer& PacketScheduler::schedule(PeerId id, Urgency urgency) {
  Peer& peer = peer_for(id);
  if (urgency == Urgency::kAtOnce) return schedule_at(peer, peer.sent_at);
  if (peer.address.empty() && is_in_convoys(peer)) return schedule_at(peer, kWithConvoy);
  const Duration gap = gap_to(peer);
  return schedule_at(peer, peer.sent_at + (urgency == Urgency::kBatched ? gap : gap * 3 / 2));
}

// A convoy waits for its answers, and its clients take theirs only with its return.
PacketScheduler::Peer& PacketScheduler::schedule_answer(PeerId id, Urgency urgency) {
  Peer& peer = peer_for(id);
  if (!is_in_convoys(peer)) return schedule(id, urgency);
  return schedule_at(peer, peer.address.empty() ? kWithConvoy : peer.sent_at);
}

std::string& PacketScheduler::schedule_calls(PeerId id, Urgency urgency, size_t count, bool asks) {
  Peer& peer = peer_for(id);
  if (urgency == Urgency::kBatched && flushed_at_ < runs_convoys_until_ && !peer.address.empty()) {
    Peer::WaitingCalls& waiting = schedule_at(peer, kWithConvoy).waiting;
    waiting.count += count;
    waiting.asks |= asks;
    return waiting.fields;
  }
  schedule(id, urgency);
  peer.continuations += count;
  peer.asks |= asks;
  return fields_for(peer);
}

std::string& PacketScheduler::fields_for(Peer& peer) {
  // A long buffer is freed after each packet, and would otherwise grow again in a dozen steps.
  if (peer.encoded.empty())
    peer.encoded.reserve(std::min(peer.usual_encoded_bytes * 5 / 4, kMostReservedBytes));
  return peer.encoded;
}

Instant PacketScheduler::begin_flush(Instant now) {
  flushed_at_ = now;
  if (meter_.end_turn(now, network_.loop_times())) set_cluster_gap(cluster_gap_);
  if (address_.empty()) return kNever;
  const Instant next_step = move_convoy(now);
  // All of a turn's calls wait for the packets between replicas, and only a few for any other.
  std::ranges::partition(scheduled_,
                         [&](PeerId id) { return !peer_for(id).packet.replication().empty(); });
  return next_step;
}

Instant PacketScheduler::leaves_at(const Peer& peer) const {
  if (peer.due_at == kWithConvoy) return kNever;
  // The two ends take turns: if nothing has come since the last packet left, the next waits half a
  // gap longer. So a slow machine gets fewer packets, and TCP sends fewer bare acknowledgements.
  const bool is_peers_turn = peer.packet_at < peer.sent_at && peer.due_at > peer.sent_at;
  const Instant due_at = is_peers_turn ? peer.sent_at + gap_to(peer) * 3 / 2 : peer.due_at;
  // A client that is awake a little early need not wake again.
  const Duration early = address_.empty() ? (peer.due_at - peer.sent_at) / 4 : 0ns;
  return flushed_at_ >= due_at - early ? std::min(due_at, flushed_at_) : due_at;
}

bool PacketScheduler::note_departure(Peer& peer, Instant now) {
  peer.sent_at = now;
  peer.due_at = peer.waiting.count > 0 ? kWithConvoy : kNever;
  return peer.due_at != kNever;
}

// ---- Convoys ----

uint32_t PacketScheduler::invitation_from(PeerId relay) const {
  const Peer* found = find(relay);
  return found != nullptr ? found->invitation : 0;
}

bool PacketScheduler::board(PeerId relay, bool is_regular) {
  if (const Peer* found = find(relay); found == nullptr || found->continuations == 0) return false;
  Peer& peer = schedule(relay, Urgency::kAtOnce);
  peer.packet.set_in_convoy(true);
  peer.packet.set_is_regular(is_regular);
  peer.invitation = 0;
  return true;
}

void PacketScheduler::take_aboard(PeerId client, bool is_regular) {
  Peer& peer = peer_for(client);
  if (!peer.address.empty()) return;
  runs_convoys_until_ = peer.in_convoys_until;
  if (convoy_.board(peer.rider, is_regular)) aboard_.push_back({.client = client});
}

void PacketScheduler::note_calls_aboard(PeerId client, size_t calls) {
  if (!aboard_.empty() && aboard_.back().client == client) aboard_.back().calls += calls;
}

Instant PacketScheduler::move_convoy(Instant now) {
  bool has_work = !aboard_.empty();
  size_t waiting_calls = 0;
  for (const PeerId id : scheduled_) {
    const Peer& peer = peer_for(id);
    has_work |= peer.due_at == kWithConvoy;
    waiting_calls += peer.waiting.count;
  }
  if (!convoy_.is_away()) {
    if (!has_work && waiting_calls == 0) return kNever;
    if (const Instant due = convoy_.next_step_at(waiting_calls, now); now < due) return due;
    convoy_.depart(std::exchange(waiting_calls, 0), now);
    send_convoy();
  }
  if (const Instant due = convoy_.next_step_at(waiting_calls, now); now < due) return due;
  convoy_.come_back(now);
  answer_clients();
  return waiting_calls > 0 ? move_convoy(now) : kNever;
}

void PacketScheduler::send_convoy() {
  for (const PeerId id : scheduled_) {
    Peer& peer = peer_for(id);
    // Answers that missed the last return would otherwise wait for this convoy as well.
    const bool has_late_answers = peer.address.empty() && peer.due_at == kWithConvoy;
    if (has_late_answers && RT_KNOB("STRAGGLERS", 1) > 0) peer.due_at = peer.sent_at;
    if (peer.address.empty() || (peer.waiting.count == 0 && peer.due_at != kWithConvoy)) continue;
    RT_REACHED("relay: a convoy departed");
    take_in_waiting_calls(peer);
    peer.packet.set_in_convoy(true);
    peer.due_at = peer.sent_at;
  }
}

void PacketScheduler::take_in_waiting_calls(Peer& peer) {
  Peer::WaitingCalls& waiting = peer.waiting;
  if (waiting.count == 0) return;
  fields_for(peer) += waiting.fields;
  peer.continuations += waiting.count;
  peer.asks |= waiting.asks;
  if (!waiting.witnessed.groups().empty()) {
    peer.packet.mutable_witnessed()->MergeFrom(waiting.witnessed);
  }
  waiting.clear();
}

// A client may send an equal share, or else its share of the last convoy. So room that one does not
// use goes to the others, and one that wants more gets it back.
void PacketScheduler::answer_clients() {
  size_t calls = 1;
  for (const Boarded& boarded : aboard_) calls += boarded.calls;
  const size_t most = kMostCallsInConvoy.value();
  kMostCallsInConvoy.note_use(calls);
  for (const Boarded& boarded : aboard_) {
    if (find(boarded.client) == nullptr) continue;
    Peer& peer = schedule(boarded.client, Urgency::kAtOnce);
    peer.packet.set_invitation(std::max(most / aboard_.size(), most * boarded.calls / calls) + 1);
    convoy_.invite(peer.rider);
  }
  aboard_.clear();
  for (const PeerId id : scheduled_) {
    Peer& peer = peer_for(id);
    if (peer.address.empty() && peer.due_at == kWithConvoy) peer.due_at = peer.sent_at;
  }
}

}  // namespace roamtree::net
