// Faults of one server or one link that are never undone. A group survives each with two members.
#pragma once

#include <map>
#include <string>

namespace roamtree::sim {

class Cluster;
class SimulatedServer;

// `other` is the far end, if the fault is a link's.
using LastingFault = void (*)(Cluster& cluster, SimulatedServer& victim, SimulatedServer& other);

std::map<std::string, LastingFault> lasting_faults();

// For five replicas. Both servers get one of those faults at once, or restart with any disk.
void strike_both(Cluster& cluster, SimulatedServer& victim, SimulatedServer& other);
// The victim's zone goes dark, and a server elsewhere gets such a fault once its groups have had
// the time that docs/guarantees.md names.
void darken_zone_and_strike(Cluster& cluster, SimulatedServer& victim, SimulatedServer& other);

}  // namespace roamtree::sim
