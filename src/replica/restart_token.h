// Tells a restart of the process, which loses nothing, from a start on an old copy of its disk.
//
// Nothing on a disk can tell the two apart, but the machine's memory can. Before any message
// leaves, the server notes there how far its log is durable, and which of its replicas have all
// their promises in that log. If the next process finds that very log, those replicas have
// forgotten nothing, and may do without some answers (raft/recovery.h). An old copy has another
// checksum, and a reboot erases the token. If the log is shorter than the token says, the disk is
// known to be old, even if no other server could tell.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "store/disk.h"
#include "store/log.h"

namespace roamtree::replica {

class RestartToken {
 public:
  RestartToken(store::Disk& disk, const store::Log& log, PeerId self)
      : disk_(disk), log_(log), self_(self) {}

  // The groups that the last process vouched for, judged by the log that has just been recovered.
  struct Verdict {
    // That is the log which the process left.
    std::vector<GroupId> current;
    // Those of them whose replicas were not warm (Replica::is_warm).
    std::vector<GroupId> cold;
    // That log is shorter, so these replicas may have forgotten what they promised.
    std::vector<GroupId> old;
  };
  Verdict load() const;
  // Vouches for these groups, with the log as it is now. This is cheap if nothing has changed.
  void save(const std::vector<GroupId>& groups, const std::vector<GroupId>& cold);

 private:
  store::Disk& disk_;
  const store::Log& log_;
  const PeerId self_;
  std::string saved_;
  // This is a member only so that its buffer is reused.
  std::string bytes_;
};

}  // namespace roamtree::replica
