// Finds out whether a server's disk, machine or network is much slower than its peers'.
//
// At each tick a server notes how long it is being kept waiting: by its log, by a read of nodes,
// for a core, or by a network that takes longer to reach anybody than its peers' do. Its own work
// does not count, since overload would follow the groups wherever they went. A server that often
// waits tells its fellow members. If it waits far longer than one of them its ReplicaReconciler
// hands over, and it is not handed a group until it is well (journal/slow-servers.md).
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
  Duration delay() const { return delay_; }
  // How much further this server is from its peers than they are from each other, if plainly so.
  Duration remoteness() const { return remoteness_; }
  // Whether this server, or a fellow, has lately used all of a core.
  bool is_saturated(PeerId server) const;
  // Whether this server is slow, and that one should lead in its place.
  bool is_much_fitter(PeerId server) const;
  // Whether that server would soon hand a group back to this one.
  bool is_unfit(PeerId server) const;

 private:
  // What a fellow last said of itself.
  struct Word {
    Duration delay{};
    bool saturated = false;
    Instant heard_at{};
    Instant suspect_until{};
  };

  // Two seconds' worth, so that one stall is not taken for a slow machine.
  using Samples = std::array<Duration, 40>;

  static Duration upper_quartile(Samples samples);
  Duration measure_remoteness();
  Duration measure_wait(Instant due, Instant last_turn, Instant now, Duration remoteness);
  Duration delay_of(PeerId server) const;
  const Word* fresh_word_from(PeerId server) const;
  bool was_slow_lately(PeerId server) const;
  void announce();

  const ControlSettings& settings_;
  const Clock& clock_;
  net::Transport& transport_;
  replica::Host& host_;

  Samples waits_{};
  Samples remotenesses_{};
  size_t ticks_ = 0;
  // The wait that a quarter of those reach.
  Duration delay_{};
  Duration remoteness_{};
  size_t slow_ticks_ = 0;
  size_t saturated_until_tick_ = 0;
  Instant ticked_at_;
  double cpu_seconds_ = 0;
  std::map<PeerId, Word> others_;
};

}  // namespace roamtree::control
