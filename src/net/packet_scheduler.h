// The part of a Transport that decides when each peer's packet leaves.
//
// What is urgent leaves at the end of the turn, and takes the rest of its packet along. What can
// wait leaves a gap after the link's last packet (flow/batching.h), or else with a convoy
// (convoy.h). A server runs convoys while any client asks it to, whether or not it is listed as a
// relay. Clients that do not ask, such as those of earlier releases, are answered by the gap.
//
// A relay may also follow a home, and then answers it in every turn. Calls that went along would
// make each of those turns a batch of its own. So a convoy's calls wait outside the packet.
#pragma once

#include <string>
#include <vector>

#include "flow/batching.h"
#include "net/packet_opener.h"

namespace roamtree::net {

class PacketScheduler : public PacketOpener {
 public:
  // The packet that `peer` will get at the next flush.
  pb::Packet& to(PeerId peer, flow::Urgency urgency = flow::Urgency::kAtOnce);
  // Any packet that the next flush will send anyway, to a peer that has been heard from since
  // `heard_since`; or null.
  pb::Packet* any_outgoing(Instant heard_since);
  bool has_packet_for(PeerId peer) const;
  // That of the packet in which this turn's calls for the home will leave.
  pb::Witnessed& witnessed_for(PeerId home);
  // Makes all packets due, if they hold at least this many continuations between them.
  void hurry_if_holding(size_t continuations);

  // How far apart the packets for a peer are kept, if what is in them can wait.
  Duration gap_to(PeerId peer) const;
  // The earliest time at which such a packet could leave. It may be in the past.
  Instant next_departure(PeerId peer) const;
  // Takes the gap that the directory states (flow/batching.h).
  void set_cluster_gap(Duration gap);

  // For a client: how many calls the relay has asked for. It is zero from `board` until the next
  // invitation, and unbounded on a new link.
  uint32_t invitation_from(PeerId relay) const;
  // Uses the invitation, and returns true, if any calls are waiting for that relay. They leave at
  // the next flush.
  bool board(PeerId relay, bool is_regular);
  // For a relay: a client has done that. Call this before its calls are run, and the next after.
  void take_aboard(PeerId client, bool is_regular);
  void note_calls_aboard(PeerId client, size_t calls);
  // So many answers have come from homes.
  void note_answers(size_t count) { convoy_.note_answers(count); }

 protected:
  using PacketOpener::PacketOpener;

  Peer& schedule(PeerId id, flow::Urgency urgency);
  Peer& schedule_answer(PeerId id, flow::Urgency urgency);
  // Returns where to append the calls.
  std::string& schedule_calls(PeerId id, flow::Urgency urgency, size_t count, bool asks);
  static std::string& fields_for(Peer& peer);

  // Call this first in each flush. Returns when the convoy's next step is due.
  Instant begin_flush(Instant now);
  // kNever if the packet waits for a convoy.
  Instant leaves_at(const Peer& peer) const;
  // For a packet that must leave now, with all that waits for the peer.
  static void take_in_waiting_calls(Peer& peer);
  // The packet has left. Returns whether its peer stays in `scheduled_`.
  static bool note_departure(Peer& peer, Instant now);

  std::vector<PeerId> scheduled_;
  Instant flushed_at_{};

 private:
  struct Boarded {
    PeerId client;
    size_t calls = 0;
  };

  Duration gap_to(const Peer& peer) const;
  Peer& schedule_at(Peer& peer, Instant due_at);
  bool is_in_convoys(const Peer& peer) const { return flushed_at_ < peer.in_convoys_until; }
  Instant move_convoy(Instant now);
  void send_convoy();
  void answer_clients();

  // What the planner has published, and what this process keeps to on all its links.
  Duration cluster_gap_{};
  Duration gap_{};
  Convoy convoy_;
  Instant runs_convoys_until_{};
  // The clients that are owed an invitation.
  std::vector<Boarded> aboard_;
};

}  // namespace roamtree::net
