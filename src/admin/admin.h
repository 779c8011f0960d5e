// What an operator asks of a cluster: init, status, drain, verify, rescue, reset-time, topology and
// replicas.
//
// `Admin` is a Process, so it runs under the simulator as it does on an event loop. It does one
// task at a time, and calls back from its turn. The functions at the end block instead.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/status.h"
#include "base/clock.h"
#include "base/network.h"
#include "base/random.h"
#include "net/tls.h"
#include "roamtree/client.h"

namespace roamtree::admin {

struct AdminSettings {
  // Any of the cluster's servers.
  std::vector<std::string> cluster;
  // A task gives up when it has made no progress for this long.
  Duration timeout = 30s;
  // An unanswered question is repeated this often.
  Duration retry_period = 100ms;
  // A server that is connected but silent for this long is shown as down.
  Duration answer_timeout = 1s;
  // An operator's or a server's credentials, for the functions that block. Null for a cluster
  // without TLS.
  std::shared_ptr<const net::TlsContext> tls;
};

struct AdminResult {
  // kDone; kNo if verify found a fault; kBadInput if the cluster will not do it; kRefused if the
  // cluster was not reached, or not ready, in time; kUnknown if it was begun and is not finished.
  Outcome outcome = Outcome::kDone;
  // For the operator: what was done, or what is wrong and what to do about it.
  std::string message;
  // The last that was seen of the cluster; empty if nothing was.
  ClusterStatus status;
};

struct DrainRequest {
  std::vector<std::string> addresses;
  // In place of those: all the servers of this machine.
  std::string machine;
};

struct RescueRequest {
  // The servers that are gone for good.
  std::vector<std::string> lost;
  // Without this, the result only says what would be done.
  bool accept_data_loss = false;
  // Is given each line about a loss before the step that causes it is sent. A rescue that is cut
  // short after that step could not name the loss when it is repeated. May be null.
  std::function<void(const std::string&)> announce;
};

class Admin final : public Process {
 public:
  using Done = std::function<void(AdminResult)>;
  // Called with a line of progress, which replaces the last one, whenever there is news.
  using Progress = std::function<void(const std::string&)>;

  Admin(const AdminSettings& settings, Network& network, const Clock& clock, Random& random);
  ~Admin() override;

  // Creates the cluster unless it exists. Done once every group is founded and serving.
  void init(Done done) { init_with(std::nullopt, std::move(done)); }
  // The same, but refused if the cluster exists with another number of replicas than this.
  void init_with(std::optional<int> replicas, Done done);
  // Asks every server directly, so it needs no group to have a leader. If all that is amiss may be
  // a change of leader, it asks again, for up to two seconds.
  void status(Done done);
  // Moves every replica off some servers, and is done once none is left. They are accepted or
  // refused together. The cluster carries on with the drain even if this task gives up.
  void drain_all(DrainRequest request, Progress progress, Done done);
  void drain(const std::string& address, Progress progress, Done done) {
    drain_all({.addresses = {address}}, std::move(progress), std::move(done));
  }
  // Checks the tree's invariants, and that each group's replicas agree.
  void verify(Progress progress, Done done);
  // Revives the groups that have lost their majority, which may lose acknowledged writes.
  void rescue(RescueRequest request, Done done);
  // Makes every server and every group go by the servers' wall clocks as they are now.
  void reset_time(Done done);
  // Fixes what the setting names, and leaves the rest of the topology to the planner.
  void set_topology(pb::TopologySetting setting, Done done);
  // Done once every group has so many replicas. The cluster carries on even if this task gives up.
  void set_replicas(int replicas, Progress progress, Done done);

  void receive(LinkId from, std::string_view packet) override;
  void link_closed(LinkId link, bool ever_connected) override;
  Instant turn() override;

 private:
  struct Job;

  Job& begin(Done done);

  const AdminSettings settings_;
  Network& network_;
  const Clock& clock_;
  Random& random_;
  std::unique_ptr<Job> job_;
};

// The same tasks over real sockets, each blocking until it ends. `progress` may be null.
AdminResult init_cluster(const AdminSettings& settings, std::optional<int> replicas);
AdminResult cluster_status(const AdminSettings& settings);
AdminResult drain_servers(const AdminSettings& settings, const DrainRequest& request,
                          Admin::Progress progress);
AdminResult verify_cluster(const AdminSettings& settings, Admin::Progress progress);
AdminResult rescue_cluster(const AdminSettings& settings, const RescueRequest& request);
AdminResult reset_cluster_time(const AdminSettings& settings);
AdminResult set_cluster_topology(const AdminSettings& settings, const pb::TopologySetting& setting);
AdminResult set_cluster_replicas(const AdminSettings& settings, int replicas,
                                 Admin::Progress progress);

}  // namespace roamtree::admin
