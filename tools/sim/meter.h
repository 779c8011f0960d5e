// Counts what each server sends and receives, by what it is for.
#pragma once

#include <array>
#include <unordered_map>

#include "sim/cluster.h"

namespace roamtree::sim {

enum Purpose {
  // Heartbeats, entries and snapshots.
  kReplication,
  kGreetings,
  // And the planner's answers.
  kReports,
  // Questions about the directory, and copies of it.
  kDirectory,
  // Fetches of the top branch that any server may answer from its copies.
  kTopFetches,
  // What only group 0's home may answer.
  kRootVisits,
  kMoves,
  // The other continuations, and all replies.
  kOperations,
};
inline constexpr std::array kPurposeNames = {"replication", "greetings",   "reports", "directory",
                                             "top fetches", "root visits", "moves",   "operations"};

// A second, over all the servers.
struct Spread {
  double mean = 0;
  double most = 0;
};

struct Flow {
  Spread messages;
  Spread bytes;
};
using Flows = std::array<Flow, kPurposeNames.size()>;

// Takes over the fabric's filter, so the cluster must intercept nothing.
class Meter {
 public:
  explicit Meter(Cluster& cluster);
  ~Meter() { cluster_.world().fabric.set_filter(nullptr); }

  // Since the meter was made.
  Flows read() const;

 private:
  struct Count {
    uint64_t messages = 0;
    uint64_t bytes = 0;
  };

  void count(const Parcel& parcel);

  Cluster& cluster_;
  const Instant began_;
  // Only summed, so the order of the pointers does not matter.
  std::unordered_map<const Host*, std::array<Count, kPurposeNames.size()>> counts_;
  pb::Packet packet_;
};

}  // namespace roamtree::sim
