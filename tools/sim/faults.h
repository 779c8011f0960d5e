// The catalogue of faults. To add one, write its function and name it in its file's list.
#pragma once

#include <map>
#include <string>

namespace roamtree::sim {

class Nemesis;

// Strikes, and arranges its own undoing. Returns false if it cannot strike now.
using Fault = bool (*)(Nemesis&);
using Faults = std::map<std::string, Fault>;

Faults network_faults();
// Of processes and power, and machines that come and go.
Faults machine_faults();
Faults disk_faults();
Faults clock_faults();
// Those that a seed draws from.
Faults all_faults();
// Those that only some kinds of run have (run_kinds.h).
Faults special_faults();
Faults jump_faults();
// For clusters that have five replicas, or may get them.
Faults double_faults();
Faults resizing_faults();

}  // namespace roamtree::sim
