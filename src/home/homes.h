// All the homes on one server, and the walker that carries continuations to and from them.
#pragma once

#include "home/context.h"
#include "home/group_state_machine.h"
#include "home/move/shedder.h"
#include "replica/host.h"
#include "walk/walker.h"

namespace roamtree::home {

class Homes final : private walk::LocalHomes {
 public:
  // The replicas' machines must be Members. `planner_advice` is read afresh at each turn.
  Homes(const Settings& settings, const walk::WalkerSettings& walker_settings, const Clock& clock,
        Random& random, net::Transport& transport, routing::Directory& directory,
        replica::Host& replicas, const pb::PlannerAdvice& planner_advice);

  walk::Walker& walker() { return walker_; }
  void receive(PeerId from, pb::MoveMessage& message);
  // A holder has let go of its leases.
  void release(PeerId holder, const pb::Recall& recall);
  // Between the replicas' apply and their flush.
  Instant turn();

  bool move_range(const KeyRange& range, GroupId target);
  void reset_time();
  balance::Recorder& recorder() { return context_.recorder; }
  const balance::Load& load() const { return context_.load; }
  const Counters& counters() const { return context_.counters; }
  std::vector<pb::Outage> outages() const { return outages_.report(); }

 private:
  bool take(pb::Continuation& continuation) override;
  PeerId leader_of(GroupId group) override;
  bool is_busy() const override;
  void explain_refusal(const pb::Continuation& continuation, pb::Reply& reply) override;
  bool is_between_homes(GroupId group) const;
  Home* find(GroupId group);

  replica::Host& replicas_;
  walk::Walker walker_;
  MoveChannel move_channel_;
  OutageTracker outages_;
  Context context_;
  Gauge gauge_{context_};
  Shedder shedder_{context_, gauge_};
  // For groups that are between homes.
  WaitQueue election_queue_{context_};
  Duration busy_before_{};
  uint64_t last_caller_ = 0;
  bool taken_ = false;
};

}  // namespace roamtree::home
