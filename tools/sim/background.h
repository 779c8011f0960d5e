// Does any server's load grow with the cluster? Every setting is the default, and each server has
// the same share at every size: four groups with a branch each, and four clients' calls.
// journal/thousand-servers.md has the results.
#pragma once

#include <string>
#include <vector>

#include "sim/meter.h"

namespace roamtree::sim {

struct Phase {
  std::string name;
  Flows flows;
  uint64_t calls = 0;
  uint64_t failed_calls = 0;
  uint64_t directory_changes = 0;
};

// The phases are: idle; all clients start at once; steady; a server is lost; it is replaced.
void measure_background(size_t servers, uint64_t seed, absl::FunctionRef<void(Phase)> ended);

}  // namespace roamtree::sim
