// Finds out whether a server's disk, machine or network is much slower than its peers'.
//
// At each tick a server measures how long it is being kept waiting: by its log, by a read of nodes,
// by checkpoints that do not end, for a core, or by a network that takes longer to reach anybody
// than its peers' networks do. Its own work does not count, since overload would follow the groups
// wherever they went. A server that often waits tells its peers. If it waits far longer than one of
// them, its ReplicaReconciler transfers leadership to that peer, and it is given no group to lead
// until it has recovered. See journal/slow-servers.md.
#pragma once

#include <array>
#include <map>

#include "control/settings.h"
#include "net/transport.h"
#include "replica/host.h"

namespace roamtree::control {

class SlowServerDetector {
 public:
  SlowServerDetector(const ControlSettings& settings, const Clock& clock, net::Transport& transport,
                     replica::Host& host);

  // `due` is when the tick should have come, and `busy` the share of its time that the loop works.
  void tick(Instant due, Instant last_turn, float busy);
  void receive(PeerId from, const pb::Slowness& slowness);
  // The upper quartile of this server's recent waits.
  Duration delay() const { return delay_; }
  // Whether those waits last for seconds, as for a disk that hangs.
  bool is_stuck() const;
  // Whether `server`, which may be this one or a peer, has lately had no time to spare.
  bool is_saturated(PeerId server) const;
  // The share of its machine's time that the host has lately taken.
  float stolen() const { return stolen_; }
  // Whether this server is slow, and `server` should lead in its place.
  bool should_take_over(PeerId server) const;
  // Whether `server` is so slow that it would soon hand a group back to this one.
  bool is_too_slow(PeerId server) const;

 private:
  // What a peer last reported about its own speed.
  struct PeerReport {
    Duration delay{};
    bool saturated = false;
    Instant heard_at{};
    Instant suspect_until{};
  };

  // Two seconds' worth, so that one stall is not taken for a slow machine.
  using Samples = std::array<Duration, 40>;

  static Duration upper_quartile(Samples samples);
  Duration measure_remoteness();
  Duration measure_farthest_majority() const;
  Duration measure_wait(Instant due, Instant last_turn, Instant now, Duration remoteness);
  bool is_still_waiting() const;
  Duration delay_of(PeerId server) const;
  const PeerReport* fresh_report_from(PeerId server) const;
  bool was_slow_lately(PeerId server) const;
  void announce();

  const ControlSettings& settings_;
  const Clock& clock_;
  net::Transport& transport_;
  replica::Host& host_;

  Samples waits_{};
  Samples remotenesses_{};
  size_t ticks_ = 0;
  // The upper quartiles of those two sets of samples.
  Duration delay_{};
  Duration remoteness_{};
  size_t slow_ticks_ = 0;
  size_t saturated_until_tick_ = 0;
  Instant ticked_at_;
  double cpu_seconds_ = 0;
  float stolen_ = 0;
  std::map<PeerId, PeerReport> others_;
};

}  // namespace roamtree::control
