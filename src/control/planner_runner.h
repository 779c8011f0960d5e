// Runs the planner while this server leads group 0, and logs its plans there, one at a time. Only a
// directory that group 0 has applied is passed on to anybody.
#pragma once

#include <optional>
#include <string>

#include "balance/planner.h"
#include "control/gossip.h"
#include "replica/host.h"

namespace roamtree::control {

class PlannerRunner {
 public:
  PlannerRunner(const ControlSettings& settings, const Clock& clock, Random& random,
                replica::Host& host, const routing::Directory& directory, Gossip& gossip);

  void tick();
  // Whether this server is the planner at this instant.
  bool is_taken() const { return logged_directory() != nullptr; }
  // PlannerAdvice, or else word of who the planner is.
  pb::ControlMessage hear(const pb::Report& report);
  pb::Verdict drain(const std::string& address);

 private:
  // Null unless this server is the planner, and so knows that none is newer.
  const pb::Directory* logged_directory() const;
  void propose(replica::Replica& top, const pb::Directory& directory);

  const ControlSettings& settings_;
  const Clock& clock_;
  Random& random_;
  replica::Host& host_;
  const routing::Directory& directory_;
  Gossip& gossip_;

  // The rest belongs to this term.
  replica::Term term_{};
  std::optional<balance::Planner> planner_;
  replica::LogIndex proposed_{};
  Instant plan_at_{};
};

}  // namespace roamtree::control
