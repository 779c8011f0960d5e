// A server's part in running the cluster: it finds the others, keeps the directory, makes the
// server's replicas match it, reports to the planner, and runs the planner while this server leads
// group 0. Nothing here is on the request path.
//
// Runs on the server's one thread. It stamps the mailroom with the cluster, and is the only writer
// of the walk::Directory's pb::Directory.
#pragma once

#include <functional>
#include <string>
#include <utility>

#include "server/custodian.h"
#include "server/departure.h"
#include "server/fitness.h"
#include "server/founding.h"
#include "server/gossip.h"
#include "server/identity.h"
#include "server/planner_seat.h"
#include "server/reporter.h"
#include "server/steward_settings.h"

namespace roamtree::server {

class Steward {
 public:
  // Adds what the rest of the server has to say of itself.
  using Describe = std::function<void(const pb::StatusQuery&, pb::ServerStatus&)>;

  Steward(const StewardSettings& settings, const Clock& clock, Random& random, store::Disk& disk,
          net::Mailroom& mailroom, replica::Host& host, walk::Directory& directory);

  void receive(PeerId from, const pb::ControlMessage& message);
  // May propose, so it belongs between the host's `apply` and `flush`.
  // Returns when it next has something to do, and costs one comparison until then.
  Instant turn();

  Duration remoteness() const { return fitness_.remoteness(); }
  // The planner's latest advice; empty while there is no planner.
  const pb::Guidance& guidance() const { return reporter_.guidance(); }
  void set_load(const home::Load& load) { reporter_.set_load(load); }
  void set_describer(Describe describer) { describer_ = std::move(describer); }
  // Unless ok, why this server must stop. Look after construction and after each turn.
  const store::Status& fatal_error() const { return gossip_.fatal_error(); }
  Departure& departure() { return departure_; }

 private:
  void receive(PeerId from, const pb::Report& report);
  void tick(Instant due);
  pb::ServerStatus status(const pb::StatusQuery& query) const;
  pb::ControlMessage& answer(PeerId asker) { return *mailroom_.to(asker).add_control(); }

  const StewardSettings settings_;
  const Clock& clock_;
  net::Mailroom& mailroom_;
  replica::Host& host_;
  const walk::Directory& directory_;
  Identity identity_;
  Gossip gossip_;
  Founding founding_;
  Departure departure_;
  Fitness fitness_;
  Custodian custodian_;
  PlannerSeat planner_;
  Reporter reporter_;
  Describe describer_;
  Instant tick_at_{};
  Instant last_turn_{};
};

}  // namespace roamtree::server
