// A clean stop, from both sides: the server that leaves, and its peers (control/peers.h).
//
//   1. It says again and again that it is leaving, so that nobody hands it a group.
//   2. It hands each group that it leads to a member that stays.
//   3. Each leader tells it when the group could commit without it. It also waits until its peers'
//      reports show a majority of sound replicas (base/soundness.h) without its own.
//   4. It tells its clients to turn elsewhere, and passes on what they had already sent.
//
// All of this saves time, and none is needed for a right answer: it may be cut short anywhere.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/settings.h"
#include "net/transport.h"
#include "replica/host.h"

namespace roamtree::control {

class GracefulShutdown {
 public:
  GracefulShutdown(const ControlSettings& settings, const Clock& clock, net::Transport& transport,
                   replica::Host& host);

  void begin();
  // Returns when to call it again.
  Instant turn();
  bool has_begun() const { return began_at_ != kNever; }
  // Whether the process should end now.
  bool is_complete() const { return ends_at_ != kNever && clock_.now() >= ends_at_; }

  void receive(PeerId from, const pb::Leaving& leaving);
  void receive(PeerId from, const pb::Spared& spared);
  bool is_leaving(PeerId server) const { return leaving_since(server) != kNever; }

 private:
  struct Leaver {
    Instant since;
    Instant heard_at;
  };

  void announce();
  void hand_over(replica::Replica& replica);
  std::vector<GroupId> groups_in_need() const;
  bool is_spared(const replica::Replica& replica) const;
  bool can_spare(const replica::Replica& replica, PeerId leaver) const;
  bool is_staying(PeerId server) const;
  Instant leaving_since(PeerId server) const;

  const ControlSettings& settings_;
  const Clock& clock_;
  net::Transport& transport_;
  replica::Host& host_;

  // The other servers that have said that they are leaving.
  std::map<PeerId, Leaver> others_;
  Instant began_at_ = kNever;
  Instant step_at_ = kNever;
  Instant ends_at_ = kNever;
  // The groups that each peer last said could do without this server.
  std::map<PeerId, pb::Spared> spared_;
};

}  // namespace roamtree::control
