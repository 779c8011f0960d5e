// Knows which keys of a server's groups are not being served, since when, and why.
//
// An outage is a range of keys whose reads or writes have been refused for longer than a threshold.
// There are two kinds of evidence for one:
//
//   State. Ten times a second each replica is examined for known obstacles
//   (home/upkeep/diagnosis.h). These are found with no traffic at all. Followers time them too, so
//   a new leader reports the whole duration. A range's clock keeps running if one obstacle gives
//   way to another. Full disks are also looked for at each report.
//
//   Refusals. When a home refuses an operation and no obstacle accounts for that, the branch around
//   the key is watched. Each operation that succeeds in it narrows it towards that key, and one on
//   the key itself ends the watch. A range in which refusals go on while nothing succeeds is an
//   outage, whether or not anybody foresaw its cause.
//
// An outage for want of a majority stays listed until the threshold has passed since its last
// refusal. While links come and go, a group may serve too briefly for any retry to get through.
//
// A refusal that is the caller's own doing must never be noted here, or one bad caller could make
// the cluster seem unhealthy. Nothing here affects how an operation is handled.
#pragma once

#include <map>
#include <vector>

#include "home/settings.h"
#include "home/upkeep/diagnosis.h"
#include "replica/host.h"

namespace roamtree::home {

// Where an operation is, and what it does there.
struct Touch {
  GroupId group;
  Position at;
  bool is_write;
};

Touch touch_of(const pb::Continuation& operation);

class OutageTracker {
 public:
  OutageTracker(const OutageSettings& settings, const net::Transport& transport,
                const replica::Host& replicas)
      : settings_(settings), transport_(transport), replicas_(replicas) {}

  // Examines the replicas, if that is due.
  void check(Instant now);

  // These four note what a home has done with an operation. `led` is the home's replica.
  void note_served(const pb::Continuation& operation) {
    // A version check is answered even if the home cannot read the leaf.
    if (!watches_.empty() && !operation.has_check()) narrow_watches(touch_of(operation));
  }
  void note_served(const Touch& operation) {
    if (!watches_.empty()) narrow_watches(operation);
  }
  void note_refusal(const replica::Replica& led, const pb::Continuation& operation,
                    pb::Outage::Cause cause, Instant now);
  void note_timeout(const replica::Replica& led, const pb::Continuation& operation, Duration waited,
                    Instant now);
  // The group does not hold the key, though this server's route for that range says so.
  void note_dead_end(const replica::Replica& led, const pb::Continuation& operation,
                     const KeyRange& route, Instant now);

  // The outages of the groups that this server leads, and of its groups in which it knows no
  // leader.
  std::vector<pb::Outage> report() const;
  // Puts into a refusal the outage that the operation's key is part of, if there is one.
  void explain(const pb::Continuation& operation, pb::Reply& refusal);

 private:
  // An obstacle, and the time for which there has been evidence of it.
  struct Episode {
    Obstacle obstacle;
    Instant first_seen;
    Instant last_seen;
  };
  struct Examined {
    replica::LogIndex applied{};
    std::vector<Episode> episodes;
  };
  // A range in which operations are being refused. It holds the position of the first refusal, and
  // no position that has been served since.
  struct Watch {
    Episode episode;
    std::string key;
    bool before = false;
  };

  void watch(GroupId group, const pb::Continuation& operation, pb::Outage::Cause cause,
             const KeyRange& range, Instant now, Duration waited = {});
  void narrow_watches(const Touch& operation);
  // Why the group applies no entries, if it does not.
  std::optional<pb::Outage::Cause> stall_of(GroupId group) const;
  bool has_obstacle_for(GroupId group, const pb::Continuation& operation) const;
  // Null unless the episode has lasted long enough, and this server is the one to tell of it.
  const replica::Replica* reporter_of(GroupId group, const Episode& episode) const;
  pb::Outage make_outage(const replica::Replica& replica, const Episode& episode) const;

  const OutageSettings settings_;
  const net::Transport& transport_;
  const replica::Host& replicas_;

  Instant check_at_{};
  std::map<GroupId, Examined> examined_;
  // No group's list is empty.
  std::map<GroupId, std::vector<Watch>> watches_;
  // The outage for which each group last refused a call, and when.
  std::map<GroupId, std::pair<pb::Outage, Instant>> last_refusals_;
};

}  // namespace roamtree::home
