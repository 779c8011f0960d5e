// A server's part in running the cluster: it finds the others, keeps the directory, makes the
// server's replicas match it, reports to the planner, and runs the planner while this server leads
// group 0. Nothing here is on the request path.
//
// Runs on the server's one thread. The control plane tells the transport which cluster it is in,
// and is the only writer of the routing::Directory's pb::Directory.
#pragma once

#include <functional>
#include <string>
#include <utility>

#include "control/former_replicas.h"
#include "control/founding.h"
#include "control/gossip.h"
#include "control/graceful_shutdown.h"
#include "control/identity.h"
#include "control/last_copies.h"
#include "control/planner_runner.h"
#include "control/replica_reconciler.h"
#include "control/replicas_in_the_way.h"
#include "control/reporter.h"
#include "control/settings.h"
#include "control/slow_server_detector.h"
#include "control/takeovers.h"

namespace roamtree::control {

class ControlPlane {
 public:
  // Adds to a status answer what the server's other parts know, such as their counters.
  using Describe = std::function<void(const pb::StatusQuery&, pb::ServerStatus&)>;

  ControlPlane(const ControlSettings& settings, const Clock& clock, Random& random,
               store::Disk& disk, net::Transport& transport, replica::Host& host,
               routing::Directory& directory);

  void receive(PeerId from, const pb::ControlMessage& message);
  // The last link to that server has closed.
  void note_lost(PeerId server) {
    takeovers_.note_lost(server);
    planner_.note_lost(server);
  }
  // May propose commands, so call it between the host's `apply` and `flush`. Returns when there is
  // next something to do.
  Instant turn();

  // The planner's latest advice; empty while there is no planner.
  const pb::PlannerAdvice& planner_advice() const { return reporter_.planner_advice(); }
  void set_load_meter(const balance::LoadMeter& meter) { reporter_.set_load_meter(meter); }
  void set_describer(Describe describer) { describer_ = std::move(describer); }
  // The reason why this server must stop, or ok. Check it after construction and after each turn.
  const store::Status& fatal_error() const { return gossip_.fatal_error(); }
  GracefulShutdown& graceful_shutdown() { return graceful_shutdown_; }
  LastCopies& last_copies() { return last_copies_; }
  Callers& callers() { return callers_; }
  const Takeovers& takeovers() const { return takeovers_; }

 private:
  void receive(PeerId from, const pb::Report& report);
  void receive(PeerId from, const pb::RouteQuery& query);
  void tick(Instant due);
  pb::ServerStatus status(const pb::StatusQuery& query) const;
  pb::ControlMessage& answer(PeerId asker) { return *transport_.to(asker).add_control(); }

  const ControlSettings settings_;
  const Clock& clock_;
  net::Transport& transport_;
  replica::Host& host_;
  const routing::Directory& directory_;
  Identity identity_;
  Gossip gossip_;
  Founding founding_;
  GracefulShutdown graceful_shutdown_;
  SlowServerDetector slow_server_detector_;
  ReplicaReconciler replica_reconciler_;
  Successors successors_;
  LastCopies last_copies_;
  FormerReplicas former_replicas_;
  ReplicasInTheWay replicas_in_the_way_;
  PlannerRunner planner_;
  Callers callers_;
  Takeovers takeovers_;
  Reporter reporter_;
  Describe describer_;
  Instant tick_at_{};
  Instant last_turn_{};
};

}  // namespace roamtree::control
