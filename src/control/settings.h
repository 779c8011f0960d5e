// Who a server is, and the timers of its control plane.
#pragma once

#include <functional>
#include <future>
#include <string>
#include <vector>

#include "balance/settings.h"
#include "base/clock.h"
#include "base/features.h"
#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace roamtree::control {

struct ControlSettings {
  // HOST:PORT, as others dial it.
  std::string address;
  // Servers that fail together name the same machine. Empty for the address's HOST.
  std::string machine;
  // The failure domain above the machine, such as a rack. Optional.
  std::string zone;
  // Where to look for the cluster. May include this server.
  std::vector<std::string> join;
  // The highest feature level that this server offers. While it is held back, the cluster can
  // return to an older program.
  FeatureLevel feature_level = kNewestFeatureLevel;
  // How many replicas this server has memory for (server/memory.h). Zero sets no limit.
  uint32_t replica_capacity = 0;

  // How often the control plane looks over its replicas and repeats unanswered questions.
  Duration tick = 50ms;
  // How often a member compares its directory with some other server's.
  Duration gossip_period = 1s;
  // How long a --join address is given to answer, at start-up and before a founding.
  Duration join_timeout = 2s;
  // How long the wanted leader must have kept up before it is handed its group. The delay doubles
  // each time that this leader soon loses the group again.
  Duration hand_over_delay = 2s;
  // How long a clean stop waits until its groups can do without it. A restart takes less.
  Duration stop_timeout = 5s;
  // A server that often waits this long for its disk or a core hands its groups to a quicker one.
  Duration slow_delay = 20ms;
  // Returns the processor time that the whole process has used.
  std::function<double()> cpu_seconds = [] { return 0.0; };
  // Is called every few ticks (stolen_time.h).
  std::function<float()> stolen_share = [] { return 0.0F; };
  // As in net/name_hosts.h. Null on a network that has no names.
  std::function<std::future<std::vector<std::string>>(const std::string&)> look_up_hosts;

  balance::Settings placement;

  // This server, as the directory should list it.
  pb::Directory::Server self() const {
    pb::Directory::Server server;
    server.set_address(address);
    server.set_machine(machine.empty() ? address.substr(0, address.rfind(':')) : machine);
    server.set_zone(zone);
    server.set_feature_level(raw(feature_level));
    return server;
  }
};

}  // namespace roamtree::control
