// Logs who was refused for its prefixes, and who gave a command that changes the cluster.
//
// A caller is named as by Network::owner_of: its host, and its certificate's role and name. Each
// caller has its own allowance of lines, so a flood neither fills the disk nor hides another's.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "proto/cluster.pb.h"

namespace roamtree::server {

class AccessLog {
 public:
  static constexpr Duration kPeriod = 10s;
  static constexpr size_t kMostLinesOfCaller = 20;

  // `deed` is printable, and can follow "may not".
  void note_refusal(std::string_view caller, std::string_view deed);
  // Does nothing unless the message is such a command.
  void note_command(std::string_view caller, const pb::ControlMessage& message);
  // At the end of a period, says how many lines were left out in it.
  void turn(Instant now);

 private:
  struct Lines {
    std::vector<std::string> written;
    uint64_t left_out = 0;
  };

  // A command is repeated until it is answered, so a line is written only once in a period.
  bool should_write(std::string_view caller, std::string_view text);

  absl::btree_map<std::string, Lines> by_caller_;
  Instant period_began_{};
};

}  // namespace roamtree::server
