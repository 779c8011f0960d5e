// Gives half of a gathered leader's groups to an idle member, once that leader has stayed full.
//
// Gathering (balance/leaders.h) saves links, but leaves one core with all the calls of a replica
// set. Hot keys can be moved away. Cold ones cannot, and may fill a slow machine by themselves.
// Spreading all leaders would cure that, and fill the relays with packets. So only a leader that is
// fuller than the relays gets help, and it takes its groups back once it could bear them with ease.
//
// A set is *shared* while the directory names several leaders for it. So a new planner needs only
// to watch for a while, and meanwhile changes nothing. See journal/shared-leads.md.
#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <vector>

#include "balance/leaders.h"
#include "base/clock.h"

namespace roamtree::balance {

// In shares of the server's time, as in flow::Signal and StolenShares.
struct LeadFigures {
  float busy = 0;
  float stolen = 0;
};

class SharedLeads {
 public:
  using MayChange = absl::FunctionRef<bool(const pb::Directory::Group&)>;

  // Call this once in a report period, with all servers that are present.
  void note(const absl::btree_map<PeerId, LeadFigures>& figures, Instant now);
  // Reorders the members of some groups. Returns the groups that must not be gathered.
  std::set<GroupId> share(pb::Directory& directory, MayChange may_change);

 private:
  struct Watched {
    // The stolen share is the latest, and the busy one a mean.
    LeadFigures figures;
    // Its present groups have been its own since then.
    Instant since{};
  };
  // The groups of one replica set, by the member that is to lead them.
  using Leads = absl::btree_map<PeerId, std::vector<pb::Directory::Group*>>;

  bool is_known(PeerId server) const;
  const LeadFigures& figures_of(PeerId server) const { return watched_.at(server).figures; }
  float least_busy_to_help(const pb::Topology& topology) const;
  void help(PeerId leader, Leads& leads, const pb::Topology& topology);
  bool would_fit_on_one(const Leads& leads) const;

  absl::btree_map<PeerId, Watched> watched_;
  Instant now_{};
  // In the last call of `share`. A new planner takes the leaders as it finds them.
  bool was_gathered_ = true;
};

}  // namespace roamtree::balance
