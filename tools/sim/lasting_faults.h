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

}  // namespace roamtree::sim
