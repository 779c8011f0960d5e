// One run: a cluster drawn from a seed serves random calls under random faults, and then must
// recover by itself and have kept every promise.
#pragma once

#include <cstdint>
#include <string>

#include "sim/report.h"
#include "sim/run_kinds.h"

namespace roamtree::sim {

// None of these changes what happens in the run.
struct RunOptions {
  // 1 prints the log, and 2 every call as well.
  int verbosity = 0;
  // Unless empty, gets the history in the form that roamtree-check reads.
  std::string history_file;
};

// The report's probe counts are those of the whole process.
Report simulate(uint64_t seed, const RunOptions& options = {}, const RunKind& kind = {});

}  // namespace roamtree::sim
