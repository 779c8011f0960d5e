#include "simbench/fleet.h"

namespace roamtree::sim {
namespace {

Fleet small_fleet() {
  Fleet fleet;
  fleet.machine.cores = 2;
  return fleet;
}

// Each server has two cores to itself, and the clients share the rest.
Fleet one_machine() {
  return {.servers = 12,
          .servers_per_machine = 1,
          .clients = 20,
          .client_machines = 8,
          .machine = {.cores = 2},
          .spread = 1,
          .prices = one_machine_prices(),
          .round_trip = 40us,
          .sync = 400us,
          .p99_limit = 10ms,
          .scale = 4};
}

// Alike and free of stalls, so that whatever a test sees is the doing of the code.
Fleet tiny_fleet() {
  return {.servers = 6,
          .servers_per_machine = 1,
          .clients = 12,
          .client_machines = 6,
          .machine = {.cores = 4},
          .spread = 1,
          .scale = 16};
}

}  // namespace

const std::map<std::string, Fleet>& named_fleets() {
  static const std::map<std::string, Fleet> fleets = {
      {"fleet", {}},
      {"small", small_fleet()},
      {"quarter", {.servers = 30, .clients = 100, .client_machines = 10, .scale = 4}},
      {"one", one_machine()},
      {"tiny", tiny_fleet()},
  };
  return fleets;
}

}  // namespace roamtree::sim
