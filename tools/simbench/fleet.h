// The machines that a benchmark is simulated on.
#pragma once

#include <map>
#include <string>

#include "net/event_loop.h"
#include "simbench/machine.h"
#include "simbench/prices.h"

namespace roamtree::sim {

// The default is the fleet of docs/performance.md. No machine holds both servers and clients.
struct Fleet {
  size_t servers = 120;
  size_t servers_per_machine = 2;
  size_t clients = 400;
  size_t client_machines = 40;
  MachineSettings machine{.cores = 4, .stalls_per_s = 20, .mean_stall = 2500us};
  // Work takes the middle machine `slowness` times its price, and takes the slowest machine
  // `spread` times as long as the quickest.
  double slowness = 1;
  double spread = 1.6;
  Prices prices = fleet_prices();

  Duration round_trip = 2ms;
  // A sync takes between half of this and one and a half times.
  Duration sync = 600us;
  net::LoopSettings loop;

  // The limit that a capacity is judged by.
  Duration p99_limit = 50ms;
  // See simbench/scale.h.
  double scale = 8;
};

// "fleet"; "small", with two cores a machine; "quarter", with 25 machines and 100 clients; "one",
// for one large machine; and "tiny", which is for tests.
const std::map<std::string, Fleet>& named_fleets();

}  // namespace roamtree::sim
