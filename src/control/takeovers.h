// Replaces a busy leader within tens of milliseconds of its stall or death, where an election
// timeout takes hundreds. This is done only while the cluster has relays.
//
//  1. A busy leader's packets come at a steady beat. A follower that misses the beat probes it.
//  2. If the probe goes unanswered too, or the link closes, the follower begins a *takeover* of
//  that server's groups:
//     a pre-vote that other voters may grant within the lease, if they have not heard the server
//     either. A leader that has lost only one follower calls on the others (raft/hedge.h), so
//     they refuse.
//  3. A member that stands in any vote tells the relays, and they tell their clients. If the former
//     leader is silent, the clients repeat the calls that they had sent to it. Those wait at the
//     member until it has won.
//
// No answer rests on a lease (raft/read_index.h), so a needless takeover costs only time. To the
// former leader it is as if its clock had stood still. Group 0 is left alone, since its leader runs
// the planner.
//
// A takeover must not add to an overload. A leader whose turns are long has no steady beat, and
// none is begun while either server is congested. A leader that is heard again soon after a
// takeover is given twice as long for a while. See journal/takeovers.md.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "control/callers.h"
#include "replica/host.h"

namespace roamtree::control {

// Watches the beat of one server's packets.
class BeatWatch {
 public:
  enum class Verdict { kNothing, kProbe, kStalled };

  // Call this in every turn. `heard_at` is when the server's last packet came.
  Verdict review(Instant heard_at, Duration least_patience, Duration round_trip, Instant now);
  // If the server is replaced while it is silent, that is a takeover, whichever follower began it.
  void note_role(bool leads, Instant now);
  // A process that has died needs neither a probe nor patience.
  void note_closed_link() { has_link_closed_ = true; }
  // Whether nothing has come since then.
  bool was_cut_off() const { return cut_off_after_ == heard_at_; }
  Instant deadline() const { return deadline_; }
  // The silence that brings a probe.
  Duration patience() const { return patience_; }
  // Whether it knows nothing that would matter if the server came to lead again.
  bool may_be_forgotten(Instant now) const;

 private:
  enum class Stage { kListening, kProbed, kStalled };

  void note_packet(Instant at);

  Stage stage_ = Stage::kListening;
  bool leads_ = true;
  // Since the last review.
  bool has_link_closed_ = false;
  Instant heard_at_{};
  Instant cut_off_after_ = kNever;
  Instant deadline_ = kNever;
  Duration patience_{};
  Duration longest_silence_{};
  // Rises with each packet that comes in time, and falls with each that does not.
  Duration steadiness_{};
  // Until then the patience is doubled.
  Instant lenient_until_{};
};

class Takeovers {
 public:
  Takeovers(net::Transport& transport, replica::Host& host, routing::Directory& directory,
            Callers& callers)
      : transport_(transport), host_(host), directory_(directory), callers_(callers) {}

  // Call this in every turn, before the host's flush. Returns when it is next needed.
  Instant turn(Instant now);
  // The last link to that server has closed.
  void note_lost(PeerId server);
  // At a relay.
  void receive(const pb::TopologyNotice& notice);
  // How often this server has found a leader stalled.
  uint64_t stalls() const { return stalls_; }

 private:
  // What one replica knew in the last turn.
  struct Seen {
    GroupId group{};
    // The last other server to lead.
    PeerId leader = kNobody;
    replica::Term announced{};
  };

  void announce(const replica::Replica& replica, Seen& seen);
  Duration least_patience_with(PeerId leader) const;
  void take_over_from(PeerId leader, Duration silence);

  net::Transport& transport_;
  replica::Host& host_;
  routing::Directory& directory_;
  Callers& callers_;

  // In the order of the host's replicas.
  std::vector<Seen> seen_;
  absl::btree_map<PeerId, BeatWatch> watches_;
  uint64_t stalls_ = 0;
};

}  // namespace roamtree::control
