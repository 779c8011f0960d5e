// This part's clients, each a process with its own cache and connections. They last from stage to
// stage, so they stay warm. Make a ClientProcesses before starting any thread.
#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "bench/driver.h"

namespace roamtree::bench {

class ClientProcesses {
 public:
  ClientProcesses(const Settings& settings, const HistoryFile& history);
  // Ends the processes.
  ~ClientProcesses();
  ClientProcesses(const ClientProcesses&) = delete;
  ClientProcesses& operator=(const ClientProcesses&) = delete;

  void begin(const Stage& stage);
  // No more operations are offered.
  void dismiss();
  // Waits until every operation of the stage has ended.
  Tally collect();

  std::span<const LiveCounts> live() const { return live_; }
  uint64_t live_total(std::atomic<uint64_t> LiveCounts::*field) const;

 private:
  struct Child {
    pid_t pid;
    // Stages go down it, and tallies come back.
    int socket;
  };

  std::span<LiveCounts> live_;
  std::vector<Child> children_;
};

}  // namespace roamtree::bench
