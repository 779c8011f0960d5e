// Tells the planner about the groups that this server leads, and keeps its answer.
//
// A group is repaired only if its leader and the planner hear each other, and that must not depend
// on the link between the two. So while reports go unanswered, a copy of each goes through another
// member of group 0, and the answer comes back the same way.
#pragma once

#include <optional>

#include "balance/load_meter.h"
#include "control/callers.h"
#include "control/identity.h"
#include "control/planner_runner.h"
#include "net/transport.h"
#include "replica/host.h"
#include "routing/directory.h"

namespace roamtree::control {

// The state of one replica, for the planner and for `roamtree status`.
pb::ReplicaReport describe(replica::Replica& replica);

// Adds a sample of the keys at which this server's branches begin, each with the pages that it
// stands for. A few branches stand for all, so that the answer is small however many there are.
void add_landmarks(const replica::Host& host, pb::Activity& activity);

class Reporter {
 public:
  Reporter(const ControlSettings& settings, const Clock& clock, net::Transport& transport,
           replica::Host& host, routing::Directory& directory, const Identity& identity,
           PlannerRunner& local_planner, Callers& callers);

  // Both are as in SlowServerDetector.
  void tick(bool is_stuck, float stolen);
  // Keeps the advice, or forwards it if it is for another server.
  void receive(const pb::PlannerAdvice& planner_advice);
  // Sends another server's report to the planner, if this server knows who that is.
  void pass_on(const pb::Report& report);
  void receive(PeerId from, const pb::NotPlanner& refusal);

  // It must outlive the reporter's last tick.
  void set_load_meter(const balance::LoadMeter& meter) { load_meter_ = &meter; }
  // Empty once the planner has left several reports unanswered.
  const pb::PlannerAdvice& planner_advice() const { return planner_advice_; }
  // Whether the planner has lately said that there is no newer directory than this server's.
  bool directory_is_current() const;

 private:
  pb::Report compose(bool is_stuck) const;
  void send(pb::Report report);
  void send_indirectly(pb::Report report, PeerId planner);
  Duration period() const { return settings_.placement.period_for(directory_.servers().size()); }

  const ControlSettings& settings_;
  const Clock& clock_;
  net::Transport& transport_;
  replica::Host& host_;
  routing::Directory& directory_;
  const Identity& identity_;
  PlannerRunner& local_planner_;
  Callers& callers_;

  const balance::LoadMeter* load_meter_ = nullptr;
  Instant report_at_{};
  // From the last advice, however old, for the next planner.
  google::protobuf::RepeatedPtrField<pb::Silence> silences_;
  std::optional<pb::Stalls> stalls_;
  Instant stalls_described_at_{};
  // The reports sent since the server that they now go to last answered directly.
  int unanswered_ = 0;
  // The reports sent since any planner last answered directly.
  size_t without_planner_advice_ = 0;
  pb::PlannerAdvice planner_advice_;
  Instant planner_advice_ends_{};
};

}  // namespace roamtree::control
