#include "monitor/server_snapshot.h"

#include <fmt/format.h>

#include "admin/status.h"
#include "balance/layout.h"
#include "control/reporter.h"
#include "home/group_state_machine.h"

namespace roamtree::monitor {
namespace {

std::string explain(const Soundness& unsound, GroupId group) {
  const std::string replica = fmt::format("Its replica of group {}", raw(group));
  if (unsound.has_recovered && !unsound.is_led) {
    return fmt::format("It knows of no leader in group {}.", raw(group));
  }
  if (!unsound.has_recovered || !unsound.votes) {
    return replica + " is catching up, and does not vote yet.";
  }
  return replica +
         (unsound.is_in_step ? " has yet to read all its data." : " is behind its leader.");
}

}  // namespace

ServerSnapshot ServerSnapshot::of(server::Server& server, PeerId self) {
  const replica::Host& host = server.replicas();
  const pb::Directory& directory = server.directory().get();
  ServerSnapshot snapshot{.tally = server.recorder().totals(),
                          .outages = server.outages(),
                          .stopping = server.is_stopping(),
                          .price = server.signal().price(),
                          .cluster_servers = server.directory().servers().size(),
                          .cluster_groups = server.directory().get().groups_size(),
                          .clean_bytes = host.cache().clean_bytes(),
                          .dirty_bytes = host.cache().dirty_bytes(),
                          .log_bytes = host.log().size_bytes(),
                          .unsynced_bytes = host.log().backlog_bytes(),
                          .quarantined = host.quarantined().copies().size()};
  snapshot.replicas_per_group = balance::replicas_per_group(directory);
  for (const auto& [name, value] : server.counters()) snapshot.counters[name] = value;
  for (const auto& [name, value] : server.gauges()) snapshot.gauges[name] = value;
  if (const pb::Directory::Server* listed = balance::find_server(directory, self)) {
    snapshot.is_listed = true;
    snapshot.draining = listed->draining();
  }
  for (const pb::Directory::Group& listed : directory.groups()) {
    if (!balance::names(listed, self)) continue;
    const GroupId id{listed.id()};
    const replica::Replica* replica = host.find(id);
    if (replica == nullptr) {
      snapshot.unopened.push_back(id);
      continue;
    }
    const group::Group& group = home::group_of(*replica);
    snapshot.replicas.push_back({.group = id,
                                 .status = replica->status(),
                                 .soundness = replica->soundness(),
                                 .serving = replica->can_serve(),
                                 .rows = id == kTopGroup ? 0 : group.rows(),
                                 .branches = group.branch_count(),
                                 .pins = group.intents().pin_count(),
                                 .commits = group.intents().commit_count(),
                                 .scrub_age = host.scrub_age(id)});
  }
  if (replica::Replica* top = host.find(kTopGroup)) {
    const pb::ReplicaReport report = control::describe(*top);
    snapshot.last_instant_age = admin::age_of(report.last_instant_ms(), report).value_or(0ms);
    snapshot.standby_lag = admin::age_of(report.standby_instant_ms(), report).value_or(0ms);
  }
  return snapshot;
}

std::vector<std::string> ServerSnapshot::obstacles() const {
  if (!is_listed) return {"It is in no cluster: see --join and `roamtree status`."};
  std::vector<std::string> found;
  if (stopping) found.emplace_back("It is stopping.");
  if (draining) found.emplace_back("It is being drained.");
  for (const GroupId group : unopened) {
    found.push_back(fmt::format("Its replica of group {} is being opened.", raw(group)));
  }
  for (const Replica& replica : replicas) {
    if (!replica.soundness.holds()) found.push_back(explain(replica.soundness, replica.group));
  }
  return found;
}

}  // namespace roamtree::monitor
